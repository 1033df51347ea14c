package io.sluice.query.clause;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Terms in order, in two arrays. A term is known by its place, and those with one prefix are a range of places. Immutable. */
public final class TermList implements Accountable {
    private static final int LEAST_WITH_A_TABLE = 1_024;

    private final byte[] text;
    /** Of each term, and then the end of the last. */
    private final int[] starts;

    /** Where the terms with each first byte start, and then the end. Empty for a short list. */
    private final int[] byFirstByte;

    private TermList(byte[] text, int[] starts) {
        this.text = text;
        this.starts = starts;
        this.byFirstByte = new int[size() < LEAST_WITH_A_TABLE ? 0 : 257];
        for (int first = 0, from = 0; first < byFirstByte.length; first++)
            byFirstByte[first] = from = firstFrom(first, 0, from, size());
    }

    /** They are sorted as numbers by the bytes after those that all share, and only the ties are compared. */
    public static TermList ofDistinct(List<BytesRef> terms) {
        int shared = terms.isEmpty() ? 0 : terms.getFirst().length;
        int bytes = 0;
        for (BytesRef term : terms) {
            shared = sharedBy(terms.getFirst(), term, shared);
            bytes += term.length;
        }
        long places = Long.highestOneBit(terms.size()) * 2 - 1;
        long[] keys = new long[terms.size()];
        for (int i = 0; i < keys.length; i++) keys[i] = (numberAt(terms.get(i), shared) & ~places) | i;
        Arrays.sort(keys);
        BytesRef[] sorted = new BytesRef[keys.length];
        Builder distinct = new Builder();
        distinct.text.grow(bytes);
        distinct.starts.grow(keys.length + 1);
        for (int from = 0, to; from < keys.length; from = to) {
            for (to = from; to < keys.length && (keys[to] & ~places) == (keys[from] & ~places); to++)
                sorted[to] = terms.get((int) (keys[to] & places));
            if (to - from > 1) Arrays.sort(sorted, from, to);
            for (int i = from; i < to; i++) {
                if (i == from || !sorted[i].bytesEquals(sorted[i - 1])) distinct.add(sorted[i]);
            }
        }
        return distinct.build();
    }

    private static int sharedBy(BytesRef one, BytesRef other, int most) {
        int same = 0;
        while (same < Math.min(most, other.length) && one.bytes[one.offset + same] == other.bytes[other.offset + same])
            same++;
        return same;
    }

    /** Of two terms that agree before that index, the one with the lower number comes first. */
    private static long numberAt(BytesRef term, int index) {
        long number = 0;
        for (int i = index; i < index + Long.BYTES; i++)
            number = number << Byte.SIZE | (i < term.length ? term.bytes[term.offset + i] & 0xFF : 0);
        return number ^ Long.MIN_VALUE;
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

    /** Points a reference at it, for a loop that is to allocate nothing. */
    public BytesRef term(int place, BytesRef reused) {
        reused.bytes = text;
        reused.offset = starts[place];
        reused.length = starts[place + 1] - starts[place];
        return reused;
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

    /** The first term whose beginning compares with the prefix as more than this, which is -1 or 0. */
    private int firstPast(BytesRef prefix, int order) {
        int first = prefix.length == 0 || byFirstByte.length == 0 ? -1 : prefix.bytes[prefix.offset] & 0xFF;
        if (first >= 0 && prefix.length == 1) return byFirstByte[first + 1 + order];
        int low = first < 0 ? 0 : byFirstByte[first];
        for (int high = first < 0 ? size() : byFirstByte[first + 1]; low < high; ) {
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
    public int find(BytesRef term, int from) {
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

    /** It means nothing, but reading it brings the terms at so many places into the processor's cache. */
    public long sumOfInitials(int[] places, int count) {
        long sum = 0;
        for (int i = 0; i < count && text.length > 0; i++) sum += text[Math.min(text.length - 1, starts[places[i]])];
        return sum;
    }

    /** It reads no more than so many bytes of its own term. */
    private int compare(int place, int length, BytesRef other) {
        int start = starts[place];
        int own = Math.min(starts[place + 1] - start, length);
        // Most terms differ early, and sooner than the library's comparison has begun.
        for (int i = 0, both = Math.min(own, other.length); i < both; i++) {
            int order = (text[start + i] & 0xFF) - (other.bytes[other.offset + i] & 0xFF);
            if (order != 0) return order;
        }
        return own - other.length;
    }

    @Override
    public long ramBytesUsed() {
        return text.length + (long) Integer.BYTES * (starts.length + byFirstByte.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TermList that && Arrays.equals(starts, that.starts) && Arrays.equals(text, that.text);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(text);
    }
}
