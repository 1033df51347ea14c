package io.sluice.tool.load;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the last line for each id. An input can have more ids than the heap holds, so they are in a
 * hash table in a temporary file, by 127 bits of their SHA-256. One thread uses it at a time.
 */
final class SeenIds implements Closeable {
    private static final int LONGS_PER_SLOT = 6;
    private static final long FIRST_SLOTS = 1 << 10;
    private static final long NO_ROUTING = -1;

    /** @param skippedSource {@link #LOADED}, or a hash of the source of a line that the index turned down as not newer */
    record Seen(@Nullable String routing, long version, long origin, long skippedSource) {
        static final long LOADED = 0;
    }

    private final MessageDigest digest;
    private final FileChannel routings = temporaryFile();
    private Table table = new Table(FIRST_SLOTS);
    private long size;

    SeenIds() throws IOException {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    @Nullable
    Seen get(String id) throws IOException {
        ByteBuffer hash = hash(id);
        long slot = table.find(hash.getLong() | 1, hash.getLong());
        return table.get(slot, 0) == 0
                ? null
                : new Seen(readRouting(table.get(slot, 2)), table.get(slot, 3), table.get(slot, 4), table.get(slot, 5));
    }

    void put(String id, Seen seen) throws IOException {
        ByteBuffer hash = hash(id);
        if (table.put(
                hash.getLong() | 1,
                hash.getLong(),
                writeRouting(seen.routing()),
                seen.version(),
                seen.origin(),
                seen.skippedSource())) size++;
        if (size * 4 < table.slots * 3) return;
        try (Table full = table) {
            table = new Table(full.slots * 2);
            for (long slot = 0; slot < full.slots; slot++) {
                if (full.get(slot, 0) != 0)
                    table.put(
                            full.get(slot, 0),
                            full.get(slot, 1),
                            full.get(slot, 2),
                            full.get(slot, 3),
                            full.get(slot, 4),
                            full.get(slot, 5));
            }
        }
    }

    private ByteBuffer hash(String id) {
        return ByteBuffer.wrap(digest.digest(id.getBytes(StandardCharsets.UTF_8)));
    }

    private long writeRouting(@Nullable String routing) throws IOException {
        if (routing == null) return NO_ROUTING;
        long place = routings.position();
        byte[] text = routing.getBytes(StandardCharsets.UTF_8);
        Channels.newOutputStream(routings)
                .write(ByteBuffer.allocate(Integer.BYTES + text.length)
                        .putInt(text.length)
                        .put(text)
                        .array());
        return place;
    }

    private @Nullable String readRouting(long place) throws IOException {
        if (place == NO_ROUTING) return null;
        DataInputStream in = new DataInputStream(Channels.newInputStream(routings.position(place)));
        String routing = new String(in.readNBytes(in.readInt()), StandardCharsets.UTF_8);
        routings.position(routings.size());
        return routing;
    }

    private static FileChannel temporaryFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile("sluice-load", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void close() throws IOException {
        table.close();
        routings.close();
    }

    /** Open addressing. A slot is the two halves of a hash, the first of which is never zero, and four values. */
    private static final class Table implements AutoCloseable {
        private final long slots;
        private final Arena arena = Arena.ofShared();
        private final MemorySegment longs;

        Table(long slots) throws IOException {
            this.slots = slots;
            long bytes = slots * LONGS_PER_SLOT * Long.BYTES;
            try (FileChannel file = temporaryFile()) {
                // Written out first, so that a full disk is an exception here and not a crash later.
                byte[] zeros = new byte[(int) FIRST_SLOTS * LONGS_PER_SLOT * Long.BYTES];
                for (OutputStream out = Channels.newOutputStream(file); file.position() < bytes; ) out.write(zeros);
                longs = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
            }
        }

        long find(long first, long second) {
            long slot = second & (slots - 1);
            while (get(slot, 0) != 0 && (get(slot, 0) != first || get(slot, 1) != second))
                slot = (slot + 1) & (slots - 1);
            return slot;
        }

        long get(long slot, int part) {
            return longs.getAtIndex(ValueLayout.JAVA_LONG, slot * LONGS_PER_SLOT + part);
        }

        /** Returns whether the hash is new. */
        boolean put(long... parts) {
            long slot = find(parts[0], parts[1]);
            boolean added = get(slot, 0) == 0;
            MemorySegment.copy(
                    parts, 0, longs, ValueLayout.JAVA_LONG, slot * LONGS_PER_SLOT * Long.BYTES, parts.length);
            return added;
        }

        @Override
        public void close() {
            arena.close();
        }
    }
}
