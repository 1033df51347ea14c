package io.sluice.search.term;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** The terms of one search of one shard. Its hits, its total and its facets all find them here. Any thread may call it. */
public final class Lexicon {
    private final ShardFields fields;
    private final int identity;
    private final @Nullable KeptTerms kept;
    private final Map<Term, ShardTerm> terms = new ConcurrentHashMap<>();

    /** For a reader that nothing is kept of. */
    public Lexicon(IndexReader shard) {
        this(new ShardFields(shard), 0, null);
    }

    Lexicon(ShardFields fields, int identity, @Nullable KeptTerms kept) {
        this.fields = fields;
        this.identity = identity;
        this.kept = kept;
    }

    public ShardTerm find(Term term) {
        return terms.computeIfAbsent(term, this::open);
    }

    private ShardTerm open(Term term) {
        ShardField field = fields.get(term.field());
        return kept != null && ShardTerm.isNeverAmended(term)
                ? new ShardTerm(term, field, kept.of(identity, term, fields.keys), kept)
                : new ShardTerm(term, field, new SegmentTerm[fields.keys.length], null);
    }

    /** Stands for the shard, where a wrong guess only costs time. */
    public int identity() {
        return identity;
    }

    /** Names the segment as it was written. */
    public IndexReader.CacheKey keyOf(LeafReaderContext segment) {
        return fields.keys[segment.ord];
    }

    /** The segment to judge the shard by, which must have one. */
    public LeafReaderContext largest() {
        return fields.segments.get(fields.largest);
    }
}
