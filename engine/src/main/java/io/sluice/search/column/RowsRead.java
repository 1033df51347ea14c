package io.sluice.search.column;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The words of {@link Rows} that have been read for one batch's documents. Each serves several fields. */
final class RowsRead {
    private static final int KEPT = 4;

    private final @Nullable Object[] names = new Object[KEPT];
    private final long[][] words = new long[KEPT + 1][0];
    private int readings;
    private int size;

    void forget() {
        if (readings > 0) Arrays.fill(names, null);
        readings = 0;
    }

    /** For a batch that now has so many documents. */
    RowsRead of(int docs) {
        if (size != docs) forget();
        size = docs;
        return this;
    }

    long @Nullable [] find(Object name) {
        for (int i = 0; i < KEPT; i++) {
            if (name.equals(names[i])) return words[i];
        }
        return null;
    }

    /** The caller fills it. It takes the place of the words that were read longest ago. */
    long[] roomFor(Object name) {
        int place = readings++ % KEPT;
        names[place] = name;
        return grown(place);
    }

    /** The next call overwrites it. */
    long[] spare() {
        return grown(KEPT);
    }

    private long[] grown(int place) {
        if (words[place].length < size) words[place] = ArrayUtil.growNoCopy(words[place], size);
        return words[place];
    }
}
