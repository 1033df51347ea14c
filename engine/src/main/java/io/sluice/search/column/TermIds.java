package io.sluice.search.column;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * Numbers the terms of one field across all its segments and shards on this node, so that their counts add up in one array.
 * It only grows, so no refresh or merge renumbers it. Any thread may call it.
 */
public final class TermIds {
    /** Stands for a document without a term. */
    public static final int NONE = 0;

    private final BytesRefHash terms = new BytesRefHash();

    /** Columns name it by this, so that they do not keep it alive. */
    final Object identity = new Object();

    synchronized int add(BytesRef term) {
        int found = terms.add(term);
        return found < 0 ? -found : found + 1;
    }

    /** {@link #NONE} if it has none. */
    public synchronized int find(String term) {
        return terms.find(new BytesRef(term)) + 1;
    }

    public synchronized String term(int id) {
        return terms.get(id - 1, new BytesRef()).utf8ToString();
    }

    synchronized long bytes() {
        return terms.ramBytesUsed();
    }
}
