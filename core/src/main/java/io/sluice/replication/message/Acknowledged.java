package io.sluice.replication.message;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import io.sluice.shard.LeaderProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a writer had acknowledged at one instant. It holds whether or not the writer was deposed by then, and says nothing of later
 * terms.
 *
 * @param slots every record in so many slots of its log had been acknowledged, so a copy need not read them
 * @param shards those for which it has published a checkpoint, and which it still holds
 */
public record Acknowledged(long slots, List<Shard> shards) {
    /** Asks one run of a node's primary side about those shards, or about all if there are none. */
    public record Question(@Tag(1) String writer, @Tag(2) List<ShardId> shards) {}

    /** The answer for a writer that has ended. */
    public static final Acknowledged NOTHING = new Acknowledged(0, List.of());

    /**
     * One shard. The three numbers are about its acknowledged writes that {@code published} lacks. They have no tags, which
     * cost far more to write and read, since an answer may have thousands.
     *
     * @param maxSeqNo -1 if there are none
     * @param ageMillis how long ago the first was acknowledged
     * @param refreshMillis the shortest refresh interval under which one was taken
     * @param leader if the shard follows another region
     */
    public record Shard(
            ShardId shard,
            CheckpointId published,
            @PlusOne long maxSeqNo,
            long ageMillis,
            long refreshMillis,
            @Tag(6) @Nullable LeaderProof leader) {
        public Shard with(@Nullable LeaderProof proof) {
            return new Shard(shard, published, maxSeqNo, ageMillis, refreshMillis, proof);
        }
    }
}
