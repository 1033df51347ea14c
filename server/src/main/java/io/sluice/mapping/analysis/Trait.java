package io.sluice.mapping.analysis;

import org.apache.lucene.analysis.Analyzer;

/** What the users of an analyzer must know about its steps. */
public enum Trait {
    /** A token's offsets can take in the text's tags. */
    STRIPS_HTML,
    /** It can refuse a text; see {@link MeteredPattern}. */
    METERED,
    /** Its tokens overlap so much that a query must not follow every path through them. */
    SHINGLED;

    public boolean isOf(Analyzer analyzer) {
        return analyzer instanceof Chain.Built custom && custom.has(this);
    }
}
