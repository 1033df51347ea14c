package io.sluice.search.term;

import java.util.Arrays;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/** Terms in order, in two arrays. A term is known by its place, and those with one prefix are a range of places. Immutable. */
public final class TermList implements Accountable {
    private final byte[] text;
    /** Of each term, and then the end of the last. */
    private final int[] starts;

    private TermList(byte[] text, int[] starts) {
        this.text = text;
        this.starts = starts;
    }

    public static final class Builder {
        private final BytesRefBuilder text = new BytesRefBuilder();
        private final IntsRefBuilder starts = new IntsRefBuilder();

        /** It is not before the last. */
        public void add(BytesRef term) {
            starts.append(text.length());
            text.append(term);
        }

        public long bytes() {
            return text.length() + (long) Integer.BYTES * starts.length();
        }

        public TermList build() {
            starts.append(text.length());
            return new TermList(Arrays.copyOf(text.bytes(), text.length()), starts.toIntsRef().ints);
        }
    }

    public int size() {
        return starts.length - 1;
    }

    /** The bytes are not to be changed, and last. */
    public BytesRef term(int place) {
        return new BytesRef(text, starts[place], starts[place + 1] - starts[place]);
    }

    /** Unsigned, or -1 if the term ends before it. */
    public int byteAt(int place, int index) {
        return starts[place] + index < starts[place + 1] ? text[starts[place] + index] & 0xFF : -1;
    }

    /** The first term that has the prefix, or else comes after it. */
    public int startOf(BytesRef prefix) {
        return firstPast(prefix, -1);
    }

    /** The first term after all that have the prefix. */
    public int endOf(BytesRef prefix) {
        return firstPast(prefix, 0);
    }

    /** The first term whose beginning compares with the prefix as more than this. */
    private int firstPast(BytesRef prefix, int order) {
        int low = 0;
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (compare(middle, prefix.length, prefix) > order) high = middle;
            else low = middle + 1;
        }
        return low;
    }

    /** Among terms that agree before that index, the first that has at least this byte there. */
    public int firstFrom(int least, int index, int from, int to) {
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if (byteAt(middle, index) >= least) high = middle;
            else low = middle + 1;
        }
        return low;
    }

    /** As {@link Arrays#binarySearch(int[], int)}, among the terms from one place on. The nearer it is, the sooner it is found. */
    int find(BytesRef term, int from) {
        int low = from;
        int high = from;
        for (int step = 8; high < size() && compare(high, term.length + 1, term) < 0; step *= 4) {
            low = high + 1;
            high = (int) Math.min(size(), (long) high + step);
        }
        for (high = Math.min(high, size() - 1); low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = compare(middle, term.length + 1, term);
            if (order == 0) return middle;
            if (order < 0) low = middle + 1;
            else high = middle - 1;
        }
        return ~low;
    }

    /** It reads no more than so many bytes of its own term. */
    private int compare(int place, int length, BytesRef other) {
        int end = Math.min(starts[place + 1], starts[place] + length);
        return Arrays.compareUnsigned(text, starts[place], end, other.bytes, other.offset, other.offset + other.length);
    }

    @Override
    public long ramBytesUsed() {
        return text.length + (long) Integer.BYTES * starts.length;
    }
}
