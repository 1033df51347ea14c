package io.sluice.blob;

/** A range of an object in the heap, which any number of tries fill together. No byte is written twice. */
final class HeapRange implements Requests.Resumable {
    private final long start;
    private final byte[] bytes;
    private volatile long nextOffset;

    HeapRange(long start, int length) {
        this.start = start;
        this.bytes = new byte[length];
        this.nextOffset = start;
    }

    @Override
    public long nextOffset() {
        return nextOffset;
    }

    @Override
    public synchronized void accept(long offset, byte[] source, int from, int length) {
        long next = nextOffset;
        long known = next - offset;
        if (known >= length) return;
        System.arraycopy(source, from + (int) known, bytes, (int) (next - start), length - (int) known);
        nextOffset = offset + length;
    }

    byte[] bytes() {
        return bytes;
    }
}
