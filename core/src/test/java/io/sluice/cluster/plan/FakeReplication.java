package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.load.ShardCost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** One run of a node's replication side, reduced to how it answers orders. Each {@link #step} is a moment of its time. */
public final class FakeReplication {
    static final long SHARD_BYTES = 1L << 30;
    private static final Traits IDLE = new Traits(SHARD_BYTES, 0, 0);
    static final long INDEXED_BYTES_A_SECOND = 8_000_000;
    private static final int STEPS_TO_LOAD = 3;

    record Owner(long term, FakeReplication node, boolean released) {}

    /** A shard's size, the processor time of all its searches on average hosts, and its writes. */
    public record Traits(long bytes, double searchCores, double writesPerSecond) {}

    /** The owner records, and how many takeovers had to seal a writer. */
    static final class Bucket {
        final Map<ShardId, Owner> owners = new HashMap<>();
        /** The bytes a second that are offered to each shard. */
        final Map<ShardId, Long> feeds = new HashMap<>();

        /** If it is set, each node has so much for its shards' folders, and deletes those that are spare. */
        long usableDiskBytes;

        /** Of any shard, or 0 if copies do not tell it. */
        long largestFileBytes;

        int seals;
        int downloads;
        /** Of a shard's searches, those that its primary answers. */
        final Map<ShardId, Double> spilledShares = new HashMap<>();

        final Map<ShardId, Traits> traits = new HashMap<>();

        Traits traitsOf(ShardId shard) {
            return traits.getOrDefault(shard, IDLE);
        }
    }

    final String name;
    final Set<ShardId> disk;
    long storeFailingMillis;
    boolean reportsSlowness;
    boolean diskHangs;
    long freeDiskBytes = 1L << 50;
    boolean diskFailed;
    boolean primariesFail;
    boolean stalled;
    boolean slow;
    /** Its copies keep their checkpoint, but get no newer one. */
    boolean heldBack;

    /** Its copies have what searches read, and are fetching the rest. */
    boolean partial;

    boolean backlog;
    /** Its copies of these shards fetch files again and again, and find them damaged. */
    Predicate<ShardId> damaged = _ -> false;

    double speed = 1;
    int processors = 2;
    long lagMillis;
    long bytesBehind;
    boolean warm = true;
    List<ShardId> coldCopies = List.of();
    Predicate<ShardId> merging = _ -> false;

    private final Bucket bucket;
    private final Map<ShardId, Integer> stepsLeft = new HashMap<>();
    private long bytesFetched;
    private boolean busy;

    FakeReplication(String name, Bucket bucket, Set<ShardId> disk) {
        this.name = name;
        this.bucket = bucket;
        this.disk = disk;
    }

    /** Whether another step could change its status, even with the same layout. */
    boolean isBusy() {
        return busy;
    }

    NodeStatus step(Layout layout, Collection<ShardId> assigned) {
        synchronized (bucket) {
            busy = false;
            for (ShardId shard : List.copyOf(stepsLeft.keySet())) {
                if (assigned.contains(shard)) continue;
                release(shard);
                stepsLeft.remove(shard);
                disk.remove(shard);
            }
            List<CopyStatus> copies = new ArrayList<>();
            List<PrimaryStatus> primaries = new ArrayList<>();
            Map<ShardId, ShardCost> costs = new HashMap<>();
            for (ShardId shard : assigned) {
                Assignment order = layout.shards().get(shard);
                if (name.equals(order.primary())) primaries.add(lead(shard, order));
                else release(shard);
                copies.add(partial ? follow(shard).asPartial() : follow(shard));
                if (bucket.traits.containsKey(shard)) costs.put(shard, cost(shard, order));
            }
            if (bucket.usableDiskBytes > 0) tendDisk(layout);
            return new NodeStatus(
                    storeFailingMillis,
                    freeDiskBytes,
                    1L << 50,
                    0,
                    0,
                    List.copyOf(disk),
                    copies,
                    primaries,
                    new NodeLoad(warm, coldCopies, processors, costs),
                    diskHangs
                            ? List.of(NodeStatus.Problem.hungDisk("hung"))
                            : reportsSlowness ? List.of(NodeStatus.Problem.slowness("slow")) : List.of());
        }
    }

    private void tendDisk(Layout layout) {
        disk.removeIf(shard -> {
            Assignment order = layout.shards().get(shard);
            return order != null
                    && order.primary() != null
                    && order.loading().isEmpty()
                    && !order.copies().contains(name);
        });
        long used =
                disk.stream().mapToLong(shard -> bucket.traitsOf(shard).bytes()).sum();
        freeDiskBytes = Math.max(0, bucket.usableDiskBytes - used);
        busy |= disk.size() > stepsLeft.size();
    }

    private ShardCost cost(ShardId shard, Assignment order) {
        Traits traits = bucket.traitsOf(shard);
        int sharers = order.replicas().size() - order.loading().size();
        boolean searched = sharers == 0
                ? name.equals(order.primary())
                : order.replicas().contains(name) && !order.loading().contains(name);
        double spilled = traits.searchCores() * bucket.spilledShares.getOrDefault(shard, 0.0);
        double cores = searched ? (traits.searchCores() - spilled) / Math.max(1, sharers) : 0;
        return new ShardCost(
                Math.round(1_000 * (name.equals(order.primary()) ? cores + spilled : cores) / speed),
                Math.round(60 * traits.writesPerSecond()),
                name.equals(order.primary()) ? Math.round(bucket.feeds.getOrDefault(shard, 0L) * takenShare()) : 0,
                name.equals(order.primary()) && bucket.feeds.containsKey(shard) && takenShare() < 1);
    }

    /** Of what its primaries are fed. */
    private double takenShare() {
        long offered = bucket.feeds.entrySet().stream()
                .filter(feed -> equals(bucket.owners.get(feed.getKey()).node()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return Math.min(1, (double) INDEXED_BYTES_A_SECOND / Math.max(1, offered));
    }

    private PrimaryStatus lead(ShardId shard, Assignment order) {
        Owner owner = bucket.owners.getOrDefault(shard, new Owner(0, null, true));
        PrimaryState state = PrimaryState.ACTIVE;
        if (primariesFail) {
            state = PrimaryState.FAILED;
        } else if (!equals(owner.node()) || owner.released()) {
            if (owner.term() > order.replacesTerm()) {
                state = PrimaryState.ORDER_VOID;
            } else if (storeFailingMillis > 0 || (order.handOver() && !owner.released())) {
                state = PrimaryState.TAKING_OVER;
                busy = true;
            } else {
                if (!owner.released()) bucket.seals++;
                owner = new Owner(owner.term() + 1, this, false);
                bucket.owners.put(shard, owner);
            }
        }
        return new PrimaryStatus(
                shard,
                state,
                owner.term(),
                new CheckpointId(owner.term(), 1),
                merging.test(shard) ? 1 : 0,
                backlog,
                false,
                List.of());
    }

    private void release(ShardId shard) {
        Owner owner = bucket.owners.get(shard);
        if (owner != null && equals(owner.node()) && storeFailingMillis == 0 && !diskHangs)
            bucket.owners.put(shard, new Owner(owner.term(), this, true));
    }

    private CopyStatus follow(ShardId shard) {
        if (!stepsLeft.containsKey(shard)) {
            boolean download = disk.add(shard);
            if (download) bucket.downloads++;
            stepsLeft.put(shard, download ? STEPS_TO_LOAD : 1);
        }
        Owner owner = bucket.owners.get(shard);
        if (owner != null && !stalled && !diskHangs && stepsLeft.get(shard) > 0) {
            bytesFetched++;
            if (!slow && !damaged.test(shard)) stepsLeft.merge(shard, -1, Integer::sum);
        }
        if (partial) bytesFetched++;
        boolean loaded = stepsLeft.get(shard) == 0 && !diskFailed;
        boolean serving = loaded && !heldBack;
        busy |= !serving || partial;
        CheckpointId applied = loaded ? new CheckpointId(owner.term(), 1) : CheckpointId.NONE;
        return new CopyStatus(
                shard,
                applied,
                applied,
                serving,
                lagMillis,
                0,
                bucket.traitsOf(shard).bytes(),
                bytesBehind,
                bytesFetched,
                bytesFetched,
                diskFailed ? "no space left" : !loaded && damaged.test(shard) ? "bad checksum" : null,
                false,
                bucket.largestFileBytes);
    }
}
