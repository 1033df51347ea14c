package io.sluice.teststore.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.type.TypeReference;
import io.sluice.json.Json;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file of lines, each a checksum and the JSON of one batch of changes. A batch survives a crash whole or not at all. */
final class ChangeFile implements Closeable {
    private static final TypeReference<List<Change>> BATCH = new TypeReference<>() {};
    private static final int CHECKSUM_DIGITS = 8;
    private static final int CHANGES_PER_REWRITTEN_LINE = 1000;
    private static final long MIN_BYTES_TO_COMPACT = 32 << 20;

    private final FileChannel channel;
    private final long initialBytes;

    private ChangeFile(FileChannel channel) throws IOException {
        this.channel = channel;
        this.initialBytes = channel.position();
    }

    static void replay(Path file, Consumer<Change> consumer) throws IOException {
        // Latin-1 reads any bytes, and a torn line may hold any.
        try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
            long number = 0;
            long firstBad = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                number++;
                byte[] json =
                        line.substring(Math.min(line.length(), CHECKSUM_DIGITS)).getBytes(StandardCharsets.ISO_8859_1);
                if (json.length == 0 || !line.startsWith(checksum(json))) {
                    if (firstBad == 0) firstBad = number;
                } else if (firstBad != 0) {
                    // Each line is synced before the next is written, so only the last can be torn by a crash.
                    throw new IOException(file + " is corrupt at line " + firstBad + "; restore it from a backup");
                } else {
                    Json.MAPPER.readValue(json, BATCH).forEach(consumer);
                }
            }
        }
    }

    /** Atomically replaces the log with one that holds these changes. */
    static ChangeFile rewrite(Path file, List<Change> changes) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        FileChannel channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING);
        try {
            for (int from = 0; from < changes.size(); from += CHANGES_PER_REWRITTEN_LINE) {
                write(channel, changes.subList(from, Math.min(changes.size(), from + CHANGES_PER_REWRITTEN_LINE)));
            }
            // An empty last line keeps damage to the line before it from passing for a torn write.
            write(channel, List.of());
            channel.force(false);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            Disk.syncParentOf(file);
            return new ChangeFile(channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    void append(List<Change> batch) throws IOException {
        write(channel, batch);
        channel.force(false);
    }

    boolean isWorthRewriting() throws IOException {
        return channel.position() > 2 * initialBytes + MIN_BYTES_TO_COMPACT;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static void write(FileChannel channel, List<Change> batch) throws IOException {
        byte[] json = Json.MAPPER.writerFor(BATCH).writeValueAsBytes(batch);
        ByteBuffer line = ByteBuffer.allocate(CHECKSUM_DIGITS + json.length + 1);
        Disk.write(
                channel,
                line.put(checksum(json).getBytes(StandardCharsets.US_ASCII))
                        .put(json)
                        .put((byte) '\n')
                        .flip());
    }

    private static String checksum(byte[] json) {
        CRC32C crc = new CRC32C();
        crc.update(json);
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }
}
