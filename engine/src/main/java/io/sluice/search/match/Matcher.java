package io.sluice.search.match;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.DocLanes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** A query's matches in one segment, deleted ones included. Each call must be about later documents than the last. */
public abstract class Matcher {
    /** A batch may go through a thousand matchers. */
    private static final int DOCS_WORTH_A_CHECK = 1_024;

    Matcher() {}

    /** About how many documents match. */
    abstract long cost() throws IOException;

    /** The same without asking Lucene, which may be costly. What only Lucene knows is taken to match every document. */
    long roughCost() throws IOException {
        return cost();
    }

    /** Says about how many documents it will be asked about, before it is. */
    abstract void expect(long candidates);

    /** Whether it does better to check a few documents than to list its own, however many that would be. */
    abstract boolean checksOneByOne() throws IOException;

    /** It may be asked about the same document again. */
    public abstract boolean matches(int doc) throws IOException;

    /** Adds its matches to a window that begins at {@code from}. Returns a document that is not after its next match. */
    abstract int addTo(FixedBitSet window, int from, int to) throws IOException;

    /** Appends its matches from one document up to another. */
    abstract void list(int from, int to, IntsRefBuilder out) throws IOException;

    /** Its matches, if they are in memory as bits. */
    @Nullable
    FixedBitSet bits() {
        return null;
    }

    /** Likewise for some documents among which are all its matches. */
    @Nullable
    FixedBitSet bitsAround() throws IOException {
        return bits();
    }

    /** Keeps those of the ascending documents that match, and returns how many they are. */
    public final int keep(int[] docs, int size) throws IOException {
        if (size >= DOCS_WORTH_A_CHECK) RequestWork.checkIn();
        return size == 0 ? 0 : sift(docs, size, true);
    }

    /** Likewise for those that do not match. */
    public final int drop(int[] docs, int size) throws IOException {
        if (size >= DOCS_WORTH_A_CHECK) RequestWork.checkIn();
        return size == 0 ? 0 : sift(docs, size, false);
    }

    /** There is at least one. */
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (matches(docs[i]) == wanted) docs[kept++] = docs[i];
        }
        return kept;
    }

    /** Whether to {@link #mark} documents costs no more than to sift them. */
    boolean marksQuickly() {
        return false;
    }

    /** Adds the {@linkplain DocLanes marks} of the ascending documents that match. */
    void mark(int[] docs, int size, long[] marks) throws IOException {
        int[] passed = Arrays.copyOf(docs, size + 1);
        passed[keep(passed, size)] = -1;
        for (int i = 0, next = 0; i < size; i++) {
            long same = (Integer.toUnsignedLong(docs[i] ^ passed[next]) - 1) >>> 63;
            marks[i >>> 6] |= same << i;
            next += (int) same;
        }
    }

    static void sortByRoughCost(List<Matcher> matchers) throws IOException {
        if (matchers.size() < 2) return;
        long[] keys = new long[matchers.size()];
        for (int i = 0; i < keys.length; i++)
            keys[i] = (Math.min(Integer.MAX_VALUE, matchers.get(i).roughCost()) << Integer.SIZE) | i;
        Arrays.sort(keys);
        Matcher[] given = matchers.toArray(Matcher[]::new);
        for (int i = 0; i < keys.length; i++) matchers.set(i, given[(int) keys[i]]);
    }
}
