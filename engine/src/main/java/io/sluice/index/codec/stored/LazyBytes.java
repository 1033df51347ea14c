package io.sluice.index.codec.stored;

import org.apache.lucene.store.DataInput;
import org.jspecify.annotations.Nullable;

/**
 * A stored field's bytes, which are made only if they are read. Lucene's merge hands them from reader to writer as a stream, so the
 * writer can take them as they are stored.
 */
abstract sealed class LazyBytes extends DataInput permits Value, SplitSource {
    final int length;
    private byte @Nullable [] made;
    private int position;

    LazyBytes(int length) {
        this.length = length;
    }

    abstract byte[] make();

    final byte[] bytes() {
        if (made == null) made = make();
        return made;
    }

    @Override
    public byte readByte() {
        return bytes()[position++];
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) {
        System.arraycopy(bytes(), position, into, offset, count);
        position += count;
    }

    @Override
    public void skipBytes(long count) {
        position += Math.toIntExact(count);
    }
}
