package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Drops each token that the same value has had before. The tokens after it move up, as in OpenSearch. */
final class UniqueFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private Set<String> seen = new HashSet<>();

    UniqueFilter(TokenStream input) {
        super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
        while (input.incrementToken()) {
            if (seen.add(term.toString())) return true;
        }
        return false;
    }

    /** A thread keeps its streams, and must not keep a long text's words with them. */
    @Override
    public void close() throws IOException {
        super.close();
        seen = new HashSet<>();
    }
}
