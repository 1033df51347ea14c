package io.sluice.index.codec.postings;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * How far a merge has come in one field of one segment. It decodes hundreds of postings at a time into its <i>slice</i> of an array
 * that all inputs share. A load's merge has hundreds of inputs with a posting or two for each term, and turning to a segment's
 * readers for so little would wait for memory at every step.
 *
 * <p>The slice has, for each term, its length and its first sixteen bytes; then for each live posting its merged document, and its
 * frequency and positions if the field has those; and then {@code NO_MORE_DOCS}.
 */
final class MergeInput {
    /** The positions of a posting that has more are not decoded ahead. */
    static final int MOST_POSITIONS_AHEAD = 64;

    private static final int KEY_BYTES = 2 * Long.BYTES;
    private static final int INTS_OF_A_TERM = 1 + KEY_BYTES / Integer.BYTES;

    /** Any one term or posting fits in so many. */
    private static final int MARGIN = MOST_POSITIONS_AHEAD + 2;

    static final int LEAST_SLICE = 8 * MARGIN;

    private final TermsEnum terms;
    private final MergeState.DocMap docs;
    private final @Nullable Bits live;

    /** The places of the postings that this refill has decoded, which still have the segment's own ids. */
    private final int[] unmapped;

    private int unmappedCount;
    private final int flags;
    private final int number;
    private final int[] ahead;
    private final int sliceStart;
    private final int sliceEnd;

    // The merge's side.
    private int at;
    private final BytesRef term = new BytesRef(KEY_BYTES);

    /** The term's first sixteen bytes, which settle most comparisons. Their signs are turned, so that they compare as numbers. */
    private long start;

    private long more;
    private int length;
    private boolean ended;
    private int nextLongTerm;

    // The segment's side.
    private int end;
    private final BytesRefBuilder longTerms = new BytesRefBuilder();
    private @Nullable PostingsEnum postings;

    /** Where the postings start of a term that is only partly decoded. It is past the slice if there is no such term. */
    private int partlyFrom = Integer.MAX_VALUE;

    private int lastDoc;

    /** The last posting's positions are still in the segment, so nothing more is decoded until the merge has read them. */
    private boolean waits;

    private boolean exhausted;

    /** @param number which of the room's slices is its own */
    MergeInput(TermsEnum terms, MergeState.DocMap docs, @Nullable Bits live, int flags, MergeBuffers room, int number) {
        this.terms = terms;
        this.docs = docs;
        this.live = live;
        this.flags = flags;
        this.number = number;
        this.ahead = room.slices;
        this.unmapped = room.places;
        this.sliceStart = number * room.sliceLength;
        this.sliceEnd = sliceStart + room.sliceLength;
        this.at = sliceStart;
        this.end = sliceStart;
    }

    /** Once all the postings of the one before are taken. After its last term it comes after every other. */
    void nextTerm() throws IOException {
        if (at == end) refill();
        ended = at == end;
        if (ended) {
            start = Long.MAX_VALUE;
            more = Long.MAX_VALUE;
            return;
        }
        length = ahead[at];
        start = longAt(at + 1) ^ Long.MIN_VALUE;
        more = longAt(at + 3) ^ Long.MIN_VALUE;
        at += INTS_OF_A_TERM;
        if (length <= KEY_BYTES) return;
        term.bytes = ArrayUtil.growNoCopy(term.bytes, length);
        term.length = length;
        System.arraycopy(longTerms.bytes(), nextLongTerm, term.bytes, 0, length);
        nextLongTerm += length;
    }

    private long longAt(int place) {
        return (long) ahead[place] << Integer.SIZE | Integer.toUnsignedLong(ahead[place + 1]);
    }

    boolean hasEnded() {
        return ended;
    }

    BytesRef term() {
        if (length > KEY_BYTES) return term;
        BitUtil.VH_LE_LONG.set(term.bytes, 0, Long.reverseBytes(start ^ Long.MIN_VALUE));
        BitUtil.VH_LE_LONG.set(term.bytes, Long.BYTES, Long.reverseBytes(more ^ Long.MIN_VALUE));
        term.length = length;
        return term;
    }

    int compareTerms(MergeInput other) {
        if (start != other.start) return start < other.start ? -1 : 1;
        if (more != other.more) return more < other.more ? -1 : 1;
        if (ended || other.ended) return Boolean.compare(ended, other.ended);
        if (Math.min(length, other.length) <= KEY_BYTES) return length - other.length;
        return term.compareTo(other.term);
    }

    /** Returns a document up to which all the term's postings are decoded. It may move those that have not been taken. */
    int decodedThrough() throws IOException {
        if (at >= partlyFrom && (waits ? at == end : 2 * (end - at) < sliceEnd - sliceStart)) refill();
        return at >= partlyFrom ? lastDoc : NO_MORE_DOCS - 1;
    }

    /**
     * Appends the term's postings up to that document, each as its document above its place in the shared array. Returns how many
     * the list then has.
     */
    int takeThrough(int doc, long[] list, int count) {
        int next = at;
        int taken = count;
        while (next < end && ahead[next] <= doc) {
            list[taken++] = (long) ahead[next] << Integer.SIZE | next;
            if (flags != PostingsEnum.POSITIONS) next += flags == PostingsEnum.NONE ? 1 : 2;
            else next += 2 + (ahead[next + 1] <= MOST_POSITIONS_AHEAD ? ahead[next + 1] : 1);
        }
        at = next;
        return taken;
    }

    /** Steps past the end of the term's postings if all are taken, and says so. */
    boolean finishTerm() {
        if (at == end || ahead[at] != NO_MORE_DOCS) return false;
        at++;
        return true;
    }

    /** For a posting with over {@link #MOST_POSITIONS_AHEAD}. In their place it has the input's number. */
    int nextPosition() throws IOException {
        return Objects.requireNonNull(postings).nextPosition();
    }

    /** What is left in the slice is of one term, whose bytes have been taken. */
    private void refill() throws IOException {
        System.arraycopy(ahead, at, ahead, sliceStart, end - at);
        end = sliceStart + end - at;
        at = sliceStart;
        longTerms.clear();
        nextLongTerm = 0;
        waits = false;
        unmappedCount = 0;
        decode();
        // Each look in the map waits for memory, and in a loop of their own the waits overlap.
        for (int i = 0; i < unmappedCount; i++) ahead[unmapped[i]] = docs.get(ahead[unmapped[i]]);
        if (unmappedCount > 0) lastDoc = ahead[unmapped[unmappedCount - 1]];
    }

    private void decode() throws IOException {
        if (partlyFrom != Integer.MAX_VALUE && !decodePostings(sliceStart)) return;
        while (!exhausted && end < sliceEnd - 2 * MARGIN && longTerms.length() < sliceEnd - sliceStart) {
            BytesRef next = terms.next();
            exhausted = next == null;
            if (next == null) return;
            decodeTerm(next);
            if (!decodePostings(end)) return;
        }
    }

    private void decodeTerm(BytesRef next) throws IOException {
        long first = wordAt(next, 0);
        long second = wordAt(next, Long.BYTES);
        ahead[end] = next.length;
        ahead[end + 1] = (int) (first >>> Integer.SIZE);
        ahead[end + 2] = (int) first;
        ahead[end + 3] = (int) (second >>> Integer.SIZE);
        ahead[end + 4] = (int) second;
        end += INTS_OF_A_TERM;
        if (next.length > KEY_BYTES) longTerms.append(next);
        postings = terms.postings(postings, flags);
    }

    private static long wordAt(BytesRef term, int from) {
        int length = Math.clamp(term.length - from, 0, Long.BYTES);
        int at = term.offset + from;
        // In two shifts, since one of 64 would do nothing.
        if (at + Long.BYTES <= term.bytes.length)
            return Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(term.bytes, at))
                    & ~(-1L >>> (4 * length) >>> (4 * length));
        long word = 0;
        for (int i = 0; i < length; i++) word |= (term.bytes[at + i] & 0xFFL) << (56 - i * Byte.SIZE);
        return word;
    }

    /** Returns whether it reached the term's last. If not, at least one is in the slice. */
    private boolean decodePostings(int termsFrom) throws IOException {
        PostingsEnum from = Objects.requireNonNull(postings);
        int next = end;
        while (next < sliceEnd - MARGIN && !waits) {
            int doc = from.nextDoc();
            if (doc == NO_MORE_DOCS) {
                ahead[next] = NO_MORE_DOCS;
                end = next + 1;
                partlyFrom = Integer.MAX_VALUE;
                return true;
            }
            if (live != null && !live.get(doc)) continue;
            unmapped[unmappedCount++] = next;
            ahead[next++] = doc;
            if (flags == PostingsEnum.NONE) continue;
            int freq = from.freq();
            ahead[next++] = freq;
            if (flags != PostingsEnum.POSITIONS) continue;
            waits = freq > MOST_POSITIONS_AHEAD;
            if (waits) ahead[next++] = number;
            else for (int left = freq; left > 0; left--) ahead[next++] = from.nextPosition();
        }
        end = next;
        partlyFrom = termsFrom;
        return false;
    }
}
