package io.sluice.search.kept;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import java.util.List;
import org.apache.lucene.index.IndexReader.CacheKey;

/** The segments that a part of an answer is about, each at a checkpoint. They are in the order of their shards. Immutable. */
public final class Coverage {
    private static final int OVERHEAD_BYTES = 64;
    private static final int BYTES_A_SEGMENT = 24;

    private final CacheKey[] keys;
    /** Two numbers for each. */
    private final long[] marks;

    /** From now on, the segments' changes are logged. */
    Coverage(List<ShardSegment> segments) {
        this.keys = new CacheKey[segments.size()];
        this.marks = new long[2 * keys.length];
        for (int i = 0; i < keys.length; i++) {
            LiveSegment view = segments.get(i).view();
            // An answer whose changes are forgotten still serves its own checkpoint.
            boolean _ = view.followChanges();
            Mark mark = view.mark();
            keys[i] = view.coreKey().getKey();
            marks[2 * i] = mark.deleted();
            marks[2 * i + 1] = mark.amendedThrough();
        }
    }

    int size() {
        return keys.length;
    }

    CacheKey keyOf(int place) {
        return keys[place];
    }

    Mark markOf(int place) {
        return new Mark((int) marks[2 * place], marks[2 * place + 1]);
    }

    long bytes() {
        return OVERHEAD_BYTES + (long) BYTES_A_SEGMENT * keys.length;
    }
}
