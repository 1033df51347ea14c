package io.sluice.search.term;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the segments that searches have asked say of one term, by their {@link SegmentSlot}s. It needs no change when a checkpoint brings other
 * segments. Any thread may call it, and a race only makes a segment be asked again.
 */
class TermLocations {
    private static final int BYTES_A_FIND = 152;
    /** A reference, and a share of a closed segment's slot. */
    private static final int BYTES_A_SEAT = 12;

    private static final int SPARE_SEATS = 4;
    private static final @Nullable SegmentTerm[] NONE = {};

    private volatile @Nullable SegmentTerm[] found = NONE;

    /** Null if the segment has not been asked. */
    @SuppressWarnings("ReferenceEquality")
    final @Nullable SegmentTerm at(SegmentSlot segmentSlot) {
        @Nullable SegmentTerm[] all = found;
        SegmentTerm known = segmentSlot.number < all.length ? all[segmentSlot.number] : null;
        return known != null && known.segmentSlot == segmentSlot ? known : null;
    }

    final void note(SegmentTerm term) {
        @Nullable SegmentTerm[] all = found;
        int number = term.segmentSlot.number;
        int before = all.length;
        if (number >= before) {
            all = Arrays.copyOf(all, number + number / 2 + SPARE_SEATS);
            found = all;
        }
        all[number] = term;
        int bytes = BYTES_A_SEAT * (all.length - before) + (term.docFreq == 0 ? 0 : BYTES_A_FIND);
        if (bytes > 0) onGrown(new Footprint(bytes, 0));
    }

    void onGrown(Footprint more) {}

    /** Lets go of the segments that have closed, and returns what the rest takes. */
    final Footprint tidy() {
        @Nullable SegmentTerm[] all = found;
        long bytes = (long) BYTES_A_SEAT * all.length;
        long offHeapBytes = 0;
        for (int i = 0; i < all.length; i++) {
            SegmentTerm term = all[i];
            if (term == null) continue;
            if (term.segmentSlot.vacated) {
                all[i] = null;
            } else if (term.docFreq > 0) {
                Footprint held = term.footprint();
                bytes += BYTES_A_FIND + held.heapBytes();
                offHeapBytes += held.offHeapBytes();
            }
        }
        return new Footprint(bytes, offHeapBytes);
    }
}
