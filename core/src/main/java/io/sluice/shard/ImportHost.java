package io.sluice.shard;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import java.util.List;

/**
 * The host of copies that follow another region's bucket. They get no hints and are in no head's list, so they read heads and logs all the
 * time. These methods run on a fiber.
 */
public interface ImportHost extends ShardHost {
    /**
     * Comes before any file of that checkpoint, or of a merge that its head names, is touched. It may wait. It throws {@link
     * java.util.concurrent.CancellationException} unless the checkpoint goes on from what this region has.
     */
    void requireDescent(ShardId shard, CheckpointId checkpoint);

    /** The shard's records in one slot of that term's log. Slots come in order, but those that a checkpoint covers may be left out. */
    void onRecords(ShardId shard, long term, long slot, List<byte[]> records);

    /** A published checkpoint of that term has every record of earlier terms and slots. */
    void onLogStart(ShardId shard, long term, long slot);
}
