package io.sluice.replication.message;

import io.sluice.blob.Bucket;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.memory.MemoryBudget;
import io.sluice.runtime.Fibers;
import io.sluice.shard.ImportHost;
import io.sluice.shard.ShardHost;
import io.sluice.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * What every part of replication needs from its node.
 *
 * @param cleanupGraceMillis how long an object stays after its last use. Other cleanup periods are multiples of it.
 * @param packBytes the largest merged segment that rides in a pack, which also sets how large a pack may grow
 * @param logBytes how much log a writer keeps unpublished before it holds writes back
 * @param memory is charged for downloads
 * @param statusChanged asks for the node's status to be sent to the controller soon
 */
public record NodeContext(
        Fibers fibers,
        Bucket bucket,
        Transport transport,
        ClusterView cluster,
        ShardHost host,
        long cleanupGraceMillis,
        long packBytes,
        long logBytes,
        MemoryBudget memory,
        Runnable statusChanged,
        Passes passes) {

    /** One request moves this much in about 45 ms. */
    public static final long PACK_BYTES = 4L << 20;

    public NodeContext(
            Fibers fibers,
            Bucket bucket,
            Transport transport,
            ClusterView cluster,
            ShardHost host,
            long cleanupGraceMillis,
            long packBytes,
            long logBytes,
            MemoryBudget memory,
            Runnable statusChanged) {
        this(
                fibers,
                bucket,
                transport,
                cluster,
                host,
                cleanupGraceMillis,
                packBytes,
                logBytes,
                memory,
                statusChanged,
                Passes.USUAL);
    }

    /**
     * What a node like this one replays, flushes and publishes in about half of the 10 s in which writes must resume. It is
     * also the most that the log's uploads and replays keep in the heap.
     */
    public static long logBytesFor(int cores, long memoryBytes) {
        return Math.min(Math.clamp(cores, 3, 6) * (12L << 20), memoryBytes);
    }

    /** The part of a limit on the log at which a load is held back. */
    public static long forBusyShards(long logBytes) {
        return logBytes - logBytes / 8;
    }

    /** More is quicker as several packs side by side, but each costs a request of the writer and of every follower. */
    public long fullPackBytes() {
        return 2 * packBytes;
    }

    /** For copies that follow another region's bucket. Their status is not this node's. */
    public NodeContext inBucket(Bucket leaders, ImportHost importers) {
        return new NodeContext(
                fibers,
                leaders,
                transport,
                cluster,
                importers,
                cleanupGraceMillis,
                packBytes,
                logBytes,
                memory,
                () -> {},
                passes);
    }

    /** Null unless the bucket is another region's. */
    public @Nullable ImportHost importHost() {
        return host instanceof ImportHost importers ? importers : null;
    }

    public String name() {
        return cluster.localNode();
    }

    public long now() {
        return fibers.millis();
    }

    public Layout.@Nullable Assignment assignment(ShardId shard) {
        return cluster.layout().shards().get(shard);
    }
}
