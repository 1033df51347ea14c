package io.sluice.index.codec.checked;

import io.sluice.binary.Crc32c;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BitUtil;

/**
 * Blocks that are each followed by their checksum. So nothing is read or kept ahead of a search, and a check touches no other page.
 * Each checksum is mixed with a salt and the block's number, which exposes a whole page that the disk took from elsewhere.
 */
public final class SealedBlocks extends Blocks {
    /** Part of the format. A reader at random pays for a block at each step, and every iterator keeps one. */
    private static final int SEALED_BYTES = 512;

    static final int BLOCK_BYTES = SEALED_BYTES - Integer.BYTES;

    private final int salt;

    private SealedBlocks(IndexInput file, long length, int salt) throws IOException {
        super(file, BLOCK_BYTES, length);
        this.salt = salt;
    }

    /** It takes over the input, to which a {@link Writer} was given that many bytes. */
    public static CheckedInput open(IndexInput file, long length, int salt) throws IOException {
        return new CheckedInput(new SealedBlocks(file, length, salt));
    }

    /** What that many bytes take once they are sealed. */
    public static long sealedLength(long length) {
        return length + Math.ceilDiv(length, BLOCK_BYTES) * Integer.BYTES;
    }

    private static int seal(byte[] block, int offset, int count, int salt, long number) {
        return Crc32c.of(block, offset, count) ^ (salt + (int) number);
    }

    @Override
    boolean read(long number, byte[] into, int offset, int count) throws IOException {
        copy(number * SEALED_BYTES, into, offset, count + Integer.BYTES);
        return seal(into, offset, count, salt, number) == (int) BitUtil.VH_LE_INT.get(into, offset + count);
    }

    @Override
    long placeOf(long position) {
        return position + position / BLOCK_BYTES * Integer.BYTES;
    }

    /** Call {@link #finish} after the last byte. */
    public static final class Writer extends DataOutput {
        private final DataOutput out;
        private final int salt;
        private final byte[] block = new byte[SEALED_BYTES];
        private int filled;
        private long number;

        public Writer(DataOutput out, int salt) {
            this.out = out;
            this.salt = salt;
        }

        @Override
        public void writeByte(byte value) throws IOException {
            block[filled] = value;
            added(1);
        }

        @Override
        public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
            for (int i = 0; i < length; i++) writeByte(bytes[offset + i]);
        }

        @Override
        public void copyBytes(DataInput in, long length) throws IOException {
            for (long left = length; left > 0; ) {
                int count = (int) Math.min(left, BLOCK_BYTES - filled);
                in.readBytes(block, filled, count);
                added(count);
                left -= count;
            }
        }

        private void added(int count) throws IOException {
            filled += count;
            if (filled == BLOCK_BYTES) finish();
        }

        public void finish() throws IOException {
            if (filled == 0) return;
            BitUtil.VH_LE_INT.set(block, filled, seal(block, 0, filled, salt, number++));
            out.writeBytes(block, filled + Integer.BYTES);
            filled = 0;
        }
    }
}
