package io.sluice.search.term;

/** Stands for one segment in every term's {@link Places}. Once the segment has closed, another's seat may get the same number. */
final class Seat {
    final int number;

    /** For all the terms that the segment lacks. */
    final SegmentTerm absent;

    volatile boolean vacated;

    Seat(int number) {
        this.number = number;
        this.absent = new SegmentTerm(this, null, 0, 0);
    }
}
