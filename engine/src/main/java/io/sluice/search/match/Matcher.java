package io.sluice.search.match;

import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;

/** A query's matches in one segment, deleted ones included. Each call must be about later documents than the last. */
public abstract class Matcher {
    Matcher() {}

    /** About how many documents match. */
    abstract long cost() throws IOException;

    /** Says about how many documents it will be asked about, before it is. */
    abstract void expect(long candidates);

    /** Whether it does better to check a few documents than to list its own, however many that would be. */
    abstract boolean checksOneByOne() throws IOException;

    /** It may be asked about the same document again. */
    public abstract boolean matches(int doc) throws IOException;

    /** Adds its matches to a window that begins at {@code from}. Returns a document that is not after its next match. */
    abstract int addTo(FixedBitSet window, int from, int to) throws IOException;

    /** Keeps those of the ascending documents that match, and returns how many they are. */
    public int keep(int[] docs, int size) throws IOException {
        return sift(docs, size, true);
    }

    /** Likewise for those that do not match. */
    public final int drop(int[] docs, int size) throws IOException {
        return sift(docs, size, false);
    }

    private int sift(int[] docs, int size, boolean wanted) throws IOException {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (matches(docs[i]) == wanted) docs[kept++] = docs[i];
        }
        return kept;
    }
}
