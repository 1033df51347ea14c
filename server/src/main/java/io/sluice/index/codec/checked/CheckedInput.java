package io.sluice.index.codec.checked;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.binary.Crc32c;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.BufferedIndexInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;

/**
 * Gives ids, delete markers, and the stored fields of releases before 0.3.0, the checks that their formats lack. Their file is read once, against its own
 * checksum, to note one for each block, and every later read tests those.
 */
public final class CheckedInput extends BufferedIndexInput {
    private static final int BLOCK_BYTES = 4 << 10;
    private static final int READ_AHEAD_BYTES = 2 << 20;

    /** So that a new primary need not read again what the copy beside it has open. */
    private static final Cache<String, int[]> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final int[] checksums;
    private final int blockBytes;
    private IndexInput in;
    private boolean original = true;
    private byte[] block = new byte[0];
    private int blockNumber = -1;

    private CheckedInput(IndexInput in, int[] checksums, int blockBytes) {
        super(in.toString(), Math.min(BUFFER_SIZE, blockBytes));
        this.in = in;
        this.checksums = checksums;
        this.blockBytes = blockBytes;
    }

    /** It takes over the input, which is of that file of the segment. */
    public static IndexInput over(IndexInput in, SegmentInfo segment, String file) throws IOException {
        return over(in, segment, file, BLOCK_BYTES);
    }

    /** A file must always be given the same size of block, a power of two. */
    public static IndexInput over(IndexInput in, SegmentInfo segment, String file, int blockBytes) throws IOException {
        String key = HexFormat.of().formatHex(segment.getId()) + file;
        try {
            int[] checksums = IN_USE.getIfPresent(key);
            if (checksums == null)
                checksums = checksumsOf(
                        in, blockBytes, new CRC32(), in.length() - Long.BYTES, CodecUtil.retrieveChecksum(in));
            IN_USE.put(key, checksums);
            return new CheckedInput(in, checksums, blockBytes);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(in);
            throw e;
        }
    }

    /** For a file with no footer, whose whole has that CRC-32C. Closing the result closes the input. */
    public static CheckedInput ofFile(IndexInput in, int crc32c, int blockBytes) throws IOException {
        int[] checksums = checksumsOf(in, blockBytes, new CRC32C(), in.length(), Integer.toUnsignedLong(crc32c));
        return new CheckedInput(in, checksums, blockBytes);
    }

    private static int[] checksumsOf(IndexInput in, int blockBytes, Checksum whole, long covered, long expected)
            throws IOException {
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(in.length(), blockBytes))];
        byte[] block = new byte[0];
        for (int number = 0; number < checksums.length; number++) {
            long start = (long) number * blockBytes;
            if (start % READ_AHEAD_BYTES == 0) in.prefetch(start, Math.min(READ_AHEAD_BYTES, in.length() - start));
            block = read(in, number, blockBytes, block);
            checksums[number] = Crc32c.of(block);
            whole.update(block, 0, Math.clamp(covered - start, 0, block.length));
        }
        if (whole.getValue() != expected) throw new CorruptIndexException("it fails its checksum", in);
        return checksums;
    }

    private static byte[] read(IndexInput in, int number, int blockBytes, byte[] reusable) throws IOException {
        long start = (long) number * blockBytes;
        int length = (int) Math.min(blockBytes, in.length() - start);
        byte[] block = reusable.length == length ? reusable : new byte[length];
        in.seek(start);
        in.readBytes(block, 0, length);
        return block;
    }

    @Override
    protected void readInternal(ByteBuffer into) throws IOException {
        long position = getFilePointer();
        if (position + into.remaining() > length()) throw new EOFException("a read past the end of " + this);
        while (into.hasRemaining()) {
            load((int) (position / blockBytes));
            int from = (int) (position % blockBytes);
            int count = Math.min(into.remaining(), block.length - from);
            into.put(block, from, count);
            position += count;
        }
    }

    private void load(int number) throws IOException {
        if (number == blockNumber) return;
        blockNumber = -1;
        block = read(in, number, blockBytes, block);
        if (Crc32c.of(block) != checksums[number])
            throw new CorruptIndexException("block " + number + " is damaged", in);
        blockNumber = number;
    }

    @Override
    protected void seekInternal(long position) {}

    @Override
    public void prefetch(long offset, long length) throws IOException {
        in.prefetch(offset, length);
    }

    @Override
    public long length() {
        return in.length();
    }

    @Override
    public CheckedInput clone() {
        CheckedInput clone = (CheckedInput) super.clone();
        clone.in = in.clone();
        clone.original = false;
        clone.block = new byte[0];
        clone.blockNumber = -1;
        return clone;
    }

    @Override
    public void close() throws IOException {
        if (original) in.close();
    }
}
