package io.sluice.region;

import io.sluice.binary.Crc32c;
import io.sluice.catalog.Definition;
import io.sluice.catalog.RecordStart;
import io.sluice.format.LogSlot;
import io.sluice.shard.Imported;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.Primary;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The records that an importer has read in the leader's log, on their way into {@linkplain Imported#tail tail files}. Only those that go on
 * from the last without a gap are taken, so a promotion always replays a prefix of the leader's history. They are all of the term of the
 * checkpoint before them, since a term that does without a damaged slot uses its records' numbers again.
 */
public final class Tail {
    private record Read(long term, long slot, Definition.Id definition, byte[] record) {}

    private final NavigableMap<Long, Read> waiting = new TreeMap<>();

    /** Gives a new primary the tail of its base. It blocks. */
    public static void replay(Imported base, ShardStorage storage, Primary primary) throws IOException {
        for (Imported.TailFile part : base.tail()) {
            try (InputStream in = storage.read(part.file(), 0, part.file().length())) {
                primary.replay(LogSlot.decode(in.readAllBytes()).items().stream()
                        .map(LogSlot.Item::payload)
                        .toList());
            }
        }
    }

    /** Puts the records on the disk as a file, which the caller holds already. With no room they go on waiting. It blocks. */
    static Optional<IndexFile> write(String name, List<LogSlot.Item> records, ShardStorage storage) throws IOException {
        byte[] bytes = new LogSlot(false, records).encode();
        IndexFile file = new IndexFile(name, bytes.length, Crc32c.of(bytes));
        try {
            ImportFolder.requireRoomToGrow(storage, bytes.length);
            try (ShardStorage.Download download = storage.download(file, 1)) {
                for (ShardStorage.Stripe only : download.stripes()) only.append(bytes, 0, bytes.length);
                download.finish();
            }

        } catch (NoRoomException _) {
            return Optional.empty();
        }
        return Optional.of(file);
    }

    void add(long term, long slot, List<byte[]> records) {
        for (byte[] record : records) {
            RecordStart start = RecordStart.readFrom(RecordStart.open(record));
            waiting.put(start.number(), new Read(term, slot, start.definition(), record));
        }
    }

    /** They will come with a checkpoint. So it holds no more than the leader's log does, however long that takes to load. */
    void dropBefore(long term, long slot) {
        waiting.values().removeIf(read -> read.term() < term || (read.term() == term && read.slot() < slot));
    }

    boolean goesOnFrom(long term, long lastRecord) {
        Read next = waiting.get(lastRecord + 1);
        return next != null && next.term() == term;
    }

    void clear() {
        waiting.clear();
    }

    /**
     * The records after that one, up to the first gap.
     *
     * @param usable whether a record that names the definition can be replayed. It may wait
     */
    List<byte[]> after(long term, long lastRecord, Predicate<Definition.Id> usable) {
        waiting.headMap(lastRecord, true).values().removeIf(read -> read.term() <= term);
        List<byte[]> records = new ArrayList<>();
        for (Read next;
                (next = waiting.get(lastRecord + 1 + records.size())) != null
                        && next.term() == term
                        && usable.test(next.definition()); ) records.add(next.record());
        return records;
    }
}
