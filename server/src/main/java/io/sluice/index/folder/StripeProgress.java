package io.sluice.index.folder;

import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * How far one stripe of a download has come, with the checksum of its bytes so far. One thread at a time adds to it.
 */
final class StripeProgress {
    static final String RECORD_SUFFIX = ".partial";
    /** Polynomials have x⁰ in the highest bit, as in CRC-32C itself. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int ONE = 1 << 31;

    final long start;
    final long end;
    private final CRC32C checksum;
    private final AtomicLong position;

    private StripeProgress(long start, long end, long position, CRC32C checksum) {
        this.start = start;
        this.end = end;
        this.position = new AtomicLong(position);
        this.checksum = checksum;
    }

    static Path recordOf(Path file) {
        return file.resolveSibling(file.getFileName() + RECORD_SUFFIX);
    }

    /** Takes up what the disk holds. Nothing here is trusted, since the checksum covers the bytes as they are now. */
    static List<StripeProgress> load(Path path, FileChannel channel, IndexFile file, int count) throws IOException {
        Path recordPath = recordOf(path);
        boolean hasHoles = Files.exists(recordPath);
        if (channel.size() > file.length() || (hasHoles && Files.size(recordPath) != (long) count * Long.BYTES)) {
            channel.truncate(0);
            Files.deleteIfExists(recordPath);
        }
        long size = channel.size();
        ByteBuffer record = hasHoles && size > 0 ? ByteBuffer.wrap(Files.readAllBytes(recordPath)) : null;
        List<StripeProgress> stripes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long start = file.length() * i / count;
            long end = file.length() * (i + 1) / count;
            long reached = record == null ? size : Math.min(size, record.getLong());
            long position = Math.clamp(reached, start, end);
            stripes.add(new StripeProgress(
                    start, end, position, WholeFile.checksumOf(channel, start, position, Duration.ZERO)));
        }
        return stripes;
    }

    static byte[] encode(List<StripeProgress> stripes) {
        ByteBuffer record = ByteBuffer.allocate(stripes.size() * Long.BYTES);
        stripes.forEach(stripe -> record.putLong(stripe.position()));
        return record.array();
    }

    /** The length and checksum of the stripes' bytes joined together, found without reading them again. */
    static IndexFile describe(String name, List<StripeProgress> stripes) {
        long length = 0;
        int checksum = 0;
        for (StripeProgress stripe : stripes) {
            long bytes = stripe.position() - stripe.start;
            checksum = shift(checksum, bytes) ^ (int) stripe.checksum.getValue();
            length += bytes;
        }
        return new IndexFile(name, length, checksum);
    }

    long position() {
        return position.get();
    }

    void add(byte[] bytes, int offset, int length) {
        checksum.update(bytes, offset, length);
        position.addAndGet(length);
    }

    /** What a checksum contributes to that of a text which goes on for so many more bytes. */
    private static int shift(int checksum, long bytes) {
        int shifted = checksum;
        int factor = ONE >>> Byte.SIZE;
        for (long left = bytes; left > 0 && shifted != 0; left >>= 1) {
            if ((left & 1) != 0) shifted = multiply(shifted, factor);
            factor = multiply(factor, factor);
        }
        return shifted;
    }

    private static int multiply(int a, int b) {
        int product = 0;
        int term = b;
        for (int bit = ONE; bit != 0; bit >>>= 1) {
            if ((a & bit) != 0) product ^= term;
            term = (term & 1) == 0 ? term >>> 1 : (term >>> 1) ^ POLYNOMIAL;
        }
        return product;
    }
}
