package io.sluice.replication.message;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.shard.Crowding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a copy tells its shard's writer.
 *
 * @param oldestInUse it needs no object that only earlier checkpoints use
 * @param starved its proof is running out while the store refuses its node's requests
 * @param merges the pending merges that it knows of
 * @param spareDiskBytes as {@link io.sluice.shard.ShardStorage#spareDiskBytes}
 * @param diskFloorBytes as {@link io.sluice.shard.ShardStorage#diskFloorBytes}
 */
public record CopyReport(
        ShardId shard,
        CheckpointId oldestInUse,
        boolean serving,
        boolean starved,
        Crowding crowding,
        List<MergeReport> merges,
        @Tag(1) @Nullable Long spareDiskBytes,
        @Tag(2) @Nullable Long diskFloorBytes) {
    private record Reports(List<CopyReport> reports) {}

    /** It knows its disk, and yet names no spare room. */
    public boolean hasExhaustedDisk() {
        return spareDiskBytes == null && diskFloorBytes != null && diskFloorBytes > 0;
    }

    public static byte[] encodeAll(List<CopyReport> reports) {
        return Records.toBytes(new Reports(reports));
    }

    public static List<CopyReport> decodeAll(byte[] bytes) {
        return Records.fromBytes(bytes, Reports.class).reports();
    }
}
