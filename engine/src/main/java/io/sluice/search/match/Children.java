package io.sluice.search.match;

import io.sluice.index.document.Families;
import io.sluice.mapping.Descent;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matching children of listed parents in one segment. Families differ in size, so a loop over one would end where the processor
 * does not expect it. A family is therefore taken as a word of bits. Each call must be about later parents than the last.
 */
public final class Children {
    private static final int AT_ONCE = 2_048;
    private static final int UNROLLED = 8;

    private final int atOnce = Thresholds.size(AT_ONCE, 32);
    private final Descent descent;
    private final @Nullable Matcher matcher;
    private int[] docs = {};
    private int[] owners = {};
    private int size;

    /** Without a matcher, every child matches. */
    public Children(Descent descent, @Nullable Matcher matcher) {
        this.descent = descent;
        this.matcher = matcher;
    }

    /** For asking about a small part of the segment. Null if no child there matches. */
    public static @Nullable Children of(Condition.HasChild wanted, LeafReaderContext segment) throws IOException {
        Descent descent = Descent.of(segment.reader(), wanted.level(), wanted.path());
        return descent == null || wanted.rulesOut(segment)
                ? null
                : new Children(descent, wanted.child().open(segment, 1));
    }

    /** Finds those of the ascending documents from one place on, and returns the place where it has stopped. Only parents have any. */
    public int find(int[] parents, int from, int end) throws IOException {
        FixedBitSet likely = matcher == null ? null : matcher.bitsAround();
        int to = list(parents, from, end, likely == null ? descent.children() : likely);
        if (matcher != null) size = matcher.keep(docs, size);
        return to;
    }

    private int list(int[] parents, int from, int end, FixedBitSet likely) {
        long[] outer = descent.parents().getBits();
        long[] inner = descent.children().getBits();
        size = 0;
        int place = from;
        for (; place < end && size < atOnce; place++) {
            int parent = parents[place];
            if (!descent.parents().get(parent)) continue;
            long earlier = parent < Long.SIZE ? 0 : wordBefore(parent, outer);
            if (earlier == 0) addLargeFamily(parent);
            else
                add(
                        wordBefore(parent, inner)
                                & wordBefore(parent, likely.getBits())
                                & ~(-1L >>> Long.numberOfLeadingZeros(earlier)),
                        parent - Long.SIZE);
        }
        return place;
    }

    /** The bits of the 64 documents before this one. */
    private static long wordBefore(int doc, long[] words) {
        return (words[(doc >>> 6) - 1] >>> doc) | (words[doc >>> 6] << 1 << ~doc);
    }

    private void add(long word, int first) {
        if (size + Long.SIZE > docs.length) makeRoom();
        int[] out = docs;
        int next = size;
        size += Long.bitCount(word);
        long rest = word;
        do {
            for (int k = 0; k < UNROLLED; k++) {
                out[next + k] = first + Long.numberOfTrailingZeros(rest);
                rest &= rest - 1;
            }
            next += UNROLLED;
        } while (next < size);
    }

    private void addLargeFamily(int parent) {
        for (int child = Families.startOf(parent, descent.parents()); child < parent; child++) {
            if (size == docs.length) makeRoom();
            if (descent.children().get(child)) docs[size++] = child;
        }
    }

    private void makeRoom() {
        docs = ArrayUtil.growExact(docs, 2 * (docs.length + Long.SIZE));
    }

    public int size() {
        return size;
    }

    /** Ascending. The array may be longer, and is the caller's until the next {@link #find}. */
    public int[] docs() {
        return docs;
    }

    /** For each child, its parent's place. The arguments are those of the last {@link #find}. */
    public int[] owners(int[] parents, int from) {
        owners = ArrayUtil.growNoCopy(owners, size);
        for (int i = 0, place = from; i < size; ) {
            int isOwn = (docs[i] - parents[place]) >>> 31;
            owners[i] = place;
            i += isOwn;
            place += 1 - isOwn;
        }
        return owners;
    }
}
