package io.sluice.search.term;

/** What something takes of the heap, and outside it. */
public record Footprint(long heapBytes, long offHeapBytes) {
    static final Footprint NONE = new Footprint(0, 0);

    Footprint plus(Footprint other) {
        return new Footprint(heapBytes + other.heapBytes, offHeapBytes + other.offHeapBytes);
    }

    Footprint minus(Footprint other) {
        return new Footprint(heapBytes - other.heapBytes, offHeapBytes - other.offHeapBytes);
    }
}
