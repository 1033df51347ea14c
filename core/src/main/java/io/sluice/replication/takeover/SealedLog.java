package io.sluice.replication.takeover;

import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log that can grow no more, as a takeover found it. It holds only as many slots as a short log has.
 *
 * @param slots one for each in the range
 */
record SealedLog(Owner.LogRange range, List<Slot> slots) {
    static final SealedLog EMPTY = new SealedLog(new Owner.LogRange("", 0, 0), List.of());

    /** The content is null if it must be read again. It takes {@code plainLength} bytes of memory. */
    record Slot(
            String key,
            int length,
            int plainLength,
            @Nullable LogSlot content) {}

    /** Those with records in the slots that it holds. */
    Stream<ShardId> knownShards() {
        return slots.stream()
                .flatMap(slot -> Stream.ofNullable(slot.content()))
                .flatMap(content -> content.items().stream())
                .map(LogSlot.Item::shard)
                .distinct();
    }

    /** A gap in a sealed log means that its shards have moved on, and that it has been removed. */
    static CancellationException gone(String key) {
        return new CancellationException("the log with " + key + " is gone");
    }
}
