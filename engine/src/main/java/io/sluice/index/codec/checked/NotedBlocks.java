package io.sluice.index.codec.checked;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.binary.Crc32c;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;

/**
 * Blocks of a file that stores no checksums for them, as in the segments of earlier releases. They are noted in one read of the file,
 * which is tested against the checksum of its whole.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw, and a finally would stop inlining.
public final class NotedBlocks extends Blocks {
    private static final int READ_AHEAD_BYTES = 2 << 20;
    private static final int BUFFER_BYTES = 64 << 10;

    /** A reader of these takes whole documents, and they are most of a segment. */
    private static final int STORED_FIELDS_BLOCK_BYTES = 4 << 10;

    /** So that a new primary need not read again what the copy beside it has open. */
    private static final Cache<String, Checksums> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final Checksums checksums;

    private NotedBlocks(IndexInput file, int blockBytes, Checksums checksums) throws IOException {
        super(file, blockBytes, file.length());
        this.checksums = checksums;
    }

    /** It takes over the input, which is that part of the segment with that id, and ends in Lucene's footer. */
    public static CheckedInput openPart(IndexInput in, byte[] segmentId, String part) throws IOException {
        String key = HexFormat.of().formatHex(segmentId) + part;
        int blockBytes = part.endsWith(".fdt") ? STORED_FIELDS_BLOCK_BYTES : SealedBlocks.BLOCK_BYTES;
        try {
            Checksums checksums = IN_USE.getIfPresent(key);
            if (checksums == null) {
                checksums = note(in, blockBytes, new CRC32(), in.length() - Long.BYTES, CodecUtil.retrieveChecksum(in));
                IN_USE.put(key, checksums);
            }
            return new CheckedInput(new NotedBlocks(in, blockBytes, checksums));
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(in);
            throw e;
        }
    }

    /** For a file with no footer, whose whole has that CRC-32C. Closing the result closes the input. */
    public static CheckedInput openFile(IndexInput in, int crc32c, int blockBytes) throws IOException {
        Checksums checksums = note(in, blockBytes, new CRC32C(), in.length(), Integer.toUnsignedLong(crc32c));
        return new CheckedInput(new NotedBlocks(in, blockBytes, checksums));
    }

    private static Checksums note(IndexInput in, int blockBytes, Checksum whole, long covered, long expected)
            throws IOException {
        Checksums checksums = new Checksums(Math.ceilDiv(in.length(), blockBytes));
        int wholeBlocks = Math.ceilDiv(BUFFER_BYTES, blockBytes) * blockBytes;
        byte[] buffer = new byte[(int) Math.min(in.length(), wholeBlocks)];
        long number = 0;
        long askedFor = 0;
        in.seek(0);
        for (long start = 0; start < in.length(); start += buffer.length) {
            int count = (int) Math.min(buffer.length, in.length() - start);
            if (start + count > askedFor) {
                in.prefetch(askedFor, Math.min(READ_AHEAD_BYTES, in.length() - askedFor));
                askedFor += READ_AHEAD_BYTES;
            }
            in.readBytes(buffer, 0, count);
            whole.update(buffer, 0, Math.clamp(covered - start, 0, count));
            for (int at = 0; at < count; at += blockBytes)
                checksums.set(number++, Crc32c.of(buffer, at, Math.min(blockBytes, count - at)));
        }
        if (whole.getValue() != expected) throw new CorruptIndexException("it fails its checksum", in);
        return checksums;
    }

    @Override
    boolean read(long number, byte[] into, int offset, int count) throws IOException {
        int expected = checksums.get(number);
        copy(number * blockBytes, into, offset, count);
        return Crc32c.of(into, offset, count) == expected;
    }

    @Override
    long placeOf(long position) {
        return position;
    }

    /** They grow with a node's data, so all but a few are off the heap, and outside the limit that the network's buffers share. */
    private static final class Checksums {
        private static final int MOST_ON_THE_HEAP = 128;
        private static final Cleaner CLEANER = Cleaner.create();

        private final MemorySegment values;

        @SuppressWarnings("MustBeClosedChecker") // Readers share it, and it goes with the last.
        Checksums(long count) {
            if (count <= MOST_ON_THE_HEAP) {
                values = MemorySegment.ofArray(new int[(int) count]);
            } else {
                Arena arena = Arena.ofShared();
                values = arena.allocate(ValueLayout.JAVA_INT, count);
                CLEANER.register(this, arena::close);
            }
        }

        int get(long number) {
            try {
                return values.getAtIndex(ValueLayout.JAVA_INT, number);
            } finally {
                Reference.reachabilityFence(this);
            }
        }

        void set(long number, int checksum) {
            values.setAtIndex(ValueLayout.JAVA_INT, number, checksum);
        }
    }
}
