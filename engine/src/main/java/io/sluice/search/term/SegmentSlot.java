package io.sluice.search.term;

/** Stands for one segment in every term's {@link TermLocations}. Once the segment has closed, another's slot may get the same number. */
final class SegmentSlot {
    final int number;

    /** For all the terms that the segment lacks. */
    final SegmentTerm absent;

    volatile boolean vacated;

    SegmentSlot(int number) {
        this.number = number;
        this.absent = new SegmentTerm(this, null, 0, 0);
    }
}
