package io.sluice.search.aggregation;

import java.util.function.Predicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;

/** Counts keywords by their texts, once their ids are of no more use, as when a search goes on to another index. */
final class TextCounts implements SortedCounts {
    /** Beside its text. A bucket would take five times as much. */
    private static final int BYTES_FOR_A_TERM = 32;

    private final Predicate<Object> wanted;
    private final @Nullable String missing;
    private final Workspace workspace;
    private final BytesRefHash terms = new BytesRefHash();
    private long[] counts = {};

    TextCounts(Predicate<Object> wanted, @Nullable String missing, Workspace workspace) {
        this.wanted = wanted;
        this.missing = missing;
        this.workspace = workspace;
    }

    void add(String term, int documents) {
        BytesRef bytes = new BytesRef(term);
        int place = terms.add(bytes);
        if (place >= 0) workspace.holdBeside(BYTES_FOR_A_TERM + bytes.length);
        counts = ArrayUtil.grow(counts, terms.size());
        counts[place < 0 ? ~place : place] += documents;
    }

    @Override
    public Cursor cursor() {
        int size = terms.size();
        int[] inOrder = terms.sort();
        return new Cursor() {
            private int place;

            @Override
            boolean next() {
                if (place == size) return false;
                terms.get(inOrder[place], term);
                count = counts[inOrder[place++]];
                return true;
            }
        };
    }

    @Override
    public Predicate<Object> wanted() {
        return wanted;
    }

    @Override
    public @Nullable String missing() {
        return missing;
    }
}
