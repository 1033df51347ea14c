package io.sluice.index.folder;

import io.sluice.binary.Crc32c;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * How far one stripe of a download has come, with the checksum of its bytes so far. One thread at a time adds to it.
 */
final class StripeProgress {
    static final String RECORD_SUFFIX = ".partial";
    final FileRange range;
    final long start;
    final long end;

    /** Whether it began with bytes that it found on the disk. */
    final boolean resumed;

    private final CRC32C checksum;
    private final AtomicLong position;

    private StripeProgress(FileRange range, long position, CRC32C checksum) {
        this.range = range;
        this.start = range.start();
        this.end = range.end();
        this.resumed = position > start;
        this.position = new AtomicLong(position);
        this.checksum = checksum;
    }

    static Path recordOf(Path file) {
        return file.resolveSibling(file.getFileName() + RECORD_SUFFIX);
    }

    /** One more byte tells a record of stages from one of as many equal stripes. */
    private static int recordBytes(List<FileRange> ranges) {
        return ranges.size() * Long.BYTES + (ranges.stream().anyMatch(range -> range.stage() > 0) ? 1 : 0);
    }

    static List<FileRange> rangesOf(List<StripeProgress> stripes) {
        return stripes.stream().map(stripe -> stripe.range).toList();
    }

    static long lackingIn(List<StripeProgress> stripes) {
        return stripes.stream()
                .mapToLong(stripe -> stripe.end - stripe.position())
                .sum();
    }

    /** How much an earlier process has downloaded. What came in stages counts as nothing, since only the file's end tells their ranges. */
    static long bytesLeftAt(Path path, IndexFile file) throws IOException {
        if (!Files.exists(recordOf(path))) return path.toFile().length();
        ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(recordOf(path)));
        if (record.limit() == 0 || record.limit() % Long.BYTES != 0) return 0;
        long bytes = 0;
        for (FileRange range : new FileRange(0, file.length(), 0).split(record.limit() / Long.BYTES))
            bytes += Math.clamp(record.getLong(), range.start(), range.end()) - range.start();
        return bytes;
    }

    /** Whether a download that was divided otherwise has left bytes there. */
    static boolean wasBegunOtherwise(Path path, List<FileRange> ranges) throws IOException {
        Path record = recordOf(path);
        return Files.exists(path)
                && Files.size(path) > 0
                && !(Files.exists(record) && Files.size(record) == recordBytes(ranges));
    }

    /** Takes up what the disk holds. Nothing here is trusted, since the checksum covers the bytes as they are now. */
    static List<StripeProgress> load(
            Path path, FileChannel channel, IndexFile file, List<FileRange> ranges, IntConsumer onRead)
            throws IOException {
        Path recordPath = recordOf(path);
        boolean hasHoles = Files.exists(recordPath);
        if (channel.size() > file.length() || (hasHoles && Files.size(recordPath) != recordBytes(ranges))) {
            channel.truncate(0);
            Files.deleteIfExists(recordPath);
        }
        long size = channel.size();
        ByteBuffer record = hasHoles && size > 0 ? ByteBuffer.wrap(Files.readAllBytes(recordPath)) : null;
        List<StripeProgress> stripes = new ArrayList<>();
        for (FileRange range : ranges) {
            long reached = record == null ? size : Math.min(size, record.getLong());
            long position = Math.clamp(reached, range.start(), range.end());
            stripes.add(new StripeProgress(
                    range, position, WholeFile.checksumOf(channel, range.start(), position, onRead)));
        }
        return stripes;
    }

    static byte[] encode(List<StripeProgress> stripes) {
        ByteBuffer record = ByteBuffer.allocate(recordBytes(rangesOf(stripes)));
        stripes.forEach(stripe -> record.putLong(stripe.position()));
        return record.array();
    }

    /** The length and checksum of the stripes' bytes joined together, found without reading them again. */
    static IndexFile describe(String name, List<StripeProgress> stripes) {
        long length = 0;
        int checksum = 0;
        for (StripeProgress stripe : stripes) {
            long bytes = stripe.position() - stripe.start;
            checksum = Crc32c.join(checksum, (int) stripe.checksum.getValue(), bytes);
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
}
