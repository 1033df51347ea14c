package io.sluice.search.best;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Some documents of a segment, each with the key of its value. None is there twice. */
final class KeyedDocs {
    /** A document, and in the low half the place of its key. */
    private long[] entries = {};

    private long[] keys = {};
    private int size;

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    /** Not after {@link #retain}, unless it has been cleared since. */
    void add(int doc, long key) {
        entries = ArrayUtil.grow(entries, size + 1);
        keys = ArrayUtil.grow(keys, size + 1);
        entries[size] = ((long) doc << Integer.SIZE) | size;
        keys[size++] = key;
    }

    int doc(int index) {
        return (int) (entries[index] >>> Integer.SIZE);
    }

    long key(int index) {
        return keys[(int) entries[index]];
    }

    /** Puts them in ascending order, and returns a copy. */
    int[] sorted() {
        Arrays.sort(entries, 0, size);
        int[] docs = new int[size];
        for (int i = 0; i < size; i++) docs[i] = doc(i);
        return docs;
    }

    /** Keeps only these of the {@link #sorted} documents. */
    void retain(int[] docs, int count) {
        for (int i = 0, kept = 0; kept < count; i++) {
            if (doc(i) == docs[kept]) entries[kept++] = entries[i];
        }
        size = count;
    }
}
