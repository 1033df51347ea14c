package io.sluice.search.match;

import java.util.Arrays;

/** Documents in the first places of an array. */
public final class DocLists {
    private DocLists() {}

    /** Leaves each once, ascending, and returns how many they are. */
    public static int sortDistinct(int[] docs, int size) {
        Arrays.sort(docs, 0, size);
        int distinct = 0;
        for (int i = 0; i < size; i++) {
            if (distinct == 0 || docs[i] != docs[distinct - 1]) docs[distinct++] = docs[i];
        }
        return distinct;
    }
}
