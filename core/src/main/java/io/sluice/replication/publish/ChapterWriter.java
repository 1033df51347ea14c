package io.sluice.replication.publish;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.SlotShards;
import io.sluice.history.ConfirmedRead;
import io.sluice.history.HistoryEntry;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores one primary term's chapters, from records in memory or from a writer's log. For fibers only. */
final class ChapterWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ChapterWriter.class);
    private static final int MOST_SLOTS_AT_ONCE = 16;

    /** The entries for a log's slots below {@code nextSlot}. */
    record Copied(List<HistoryEntry> entries, long nextSlot) {}

    private final NodeContext node;
    private final Requests requests;
    private final ShardId shard;
    private final long term;
    private final Consumer<String> onStoring;
    private long written;
    private long plainBytes;

    /** @param onStoring is told each key before its upload */
    ChapterWriter(NodeContext node, Requests requests, ShardId shard, long term, Consumer<String> onStoring) {
        this.node = node;
        this.requests = requests;
        this.shard = shard;
        this.term = term;
        this.onStoring = onStoring;
    }

    /** A running total, before compression. */
    long plainBytes() {
        return plainBytes;
    }

    /** One chapter, unless there are no records. */
    List<HistoryEntry> store(List<LogSlot.Item> records) {
        if (records.isEmpty()) return List.of();
        String key = Keys.chapter(shard, term, written++);
        byte[] bytes = node.fibers().call(new LogSlot(false, records)::encode);
        onStoring.accept(key);
        requests.putWhole(key, BlobStore.Body.of(bytes));
        plainBytes += bytesOf(records);
        return List.of(node.fibers().call(() -> HistoryEntry.Chapter.of(key, bytes.length, records, node.host())));
    }

    /** Copies the shard's records of that term from the start of the range, until it has a chapter's worth or meets a bad slot. */
    Copied copy(long ofTerm, Owner.LogRange log) {
        List<LogSlot.Item> records = new ArrayList<>();
        long next = log.from();
        for (int window = 2;
                next < log.to() && bytesOf(records) < node.packBytes();
                window = Math.min(2 * window, MOST_SLOTS_AT_ONCE)) {
            List<String> keys = LongStream.range(next, Math.min(log.to(), next + window))
                    .mapToObj(slot -> Keys.log(log.writer(), slot))
                    .toList();
            for (Optional<List<LogSlot.Item>> found : node.fibers().map(keys, window, key -> read(key, ofTerm))) {
                String key = Keys.log(log.writer(), next++);
                found.ifPresent(records::addAll);
                if (found.isPresent()) continue;
                LOG.error("{} is damaged or missing, so the history of {} gets a gap", key, shard);
                List<HistoryEntry> entries = new ArrayList<>(store(records));
                entries.add(new HistoryEntry.Gap(key));
                return new Copied(entries, next);
            }
        }
        return new Copied(store(records), next);
    }

    /** Empty if the slot is lost. A record with no stamp is older than the history's first waypoint. */
    private Optional<List<LogSlot.Item>> read(String key, long ofTerm) {
        ConfirmedRead<LogSlot> read = ConfirmedRead.of(node.fibers(), requests, key, LogSlot.decoderAt(key));
        LogSlot slot = read.value();
        if (slot != null && !slot.seal())
            return Optional.of(slot.items().stream()
                    .filter(item -> item.shard().equals(shard) && item.term() == ofTerm && item.isStamped())
                    .toList());
        boolean ofOthers =
                read.blob() != null && !SlotShards.mayInclude(read.blob().bytes(), shard);
        return ofOthers ? Optional.of(List.of()) : Optional.empty();
    }

    private static long bytesOf(List<LogSlot.Item> records) {
        return records.stream().mapToLong(record -> record.payload().length).sum();
    }
}
