package io.sluice.region;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.Region;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.Takeover;
import io.sluice.runtime.SafetyTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Ends an index's writes through its bucket alone. The catalog there is changed first, and every later primary reads it before its first write.
 * The primaries that are there already are deposed as in any failover. For fibers only.
 */
final class Fence {

    static final int AT_ONCE = 128;

    private final NodeContext node;
    private final Requests requests;
    private final Takeover takeover;
    private final long standsAt;

    /** The catalog there has the fence already. */
    Fence(NodeContext node, Leader leader, BooleanSupplier wanted) {
        Bucket bucket = leader.bucket();
        this.node = node;
        this.standsAt = node.now() + SafetyTimes.FENCE_STANDS;
        this.requests = bucket.requests(Priority.URGENT, wanted);
        this.takeover = new Takeover(
                node.fibers(), bucket, node.logBytes() / 2, Passes.USUAL, this::withoutWitnesses, leader::format);
    }

    /** The catalog in which the index is fenced. A rebuild's switch would move its aliases to an index that is not. */
    static Catalog closing(Catalog catalog, IndexMetadata index, Region.Peer successor, boolean byForce) {
        Region region = index.region();
        // A step of an earlier try may come late, and its fence could be lifted.
        if (region != null
                && region.role() == Region.Role.FENCED
                && region.peer().uuid().equals(successor.uuid())
                && region.peer().era() >= successor.era()) return catalog;
        Rebuild rebuild = catalog.rebuildFrom(index.uuid());
        return (rebuild == null ? catalog : Rebuild.cancelled(catalog, rebuild.job()))
                .with(index.with(Region.fenced(region, successor, byForce)));
    }

    /** They are in the other region, so this waits as a takeover does that reaches none. That region's own failover usually comes first. */
    private long withoutWitnesses(Head sealed) {
        node.fibers().sleep(SafetyTimes.BETWEEN_SEALS);
        return sealed.testimony() == null ? 0 : sealed.testimony().storedSlots();
    }

    /** The term of a shard's last checkpoint, and its last write, which no later one can follow. */
    record End(long term, long seqNo) {}

    /** For indices that are fenced in the catalog. */
    List<End> endWrites(List<ShardId> shards) {
        // All terms are noted first, or the later shards' successors would be sealed in their turn.
        Map<ShardId, Owner> owners = new HashMap<>();
        node.fibers().map(shards, AT_ONCE, shard -> {
            Stored<Owner> stored = Stored.owner(requests, shard);
            if (stored != null) owners.put(shard, stored.value());
            return shard;
        });
        return node.fibers().map(shards, AT_ONCE, shard -> {
            Owner owner = owners.get(shard);
            return owner == null || owner.isTombstone()
                    ? new End(0, -1)
                    : endOf(takeover.depose(shard, owner, new Watch(shard)));
        });
    }

    /** Afterwards no node there counts a new proof without having read of the fence, even one that never knew of a follower. */
    void awaitReaders() {
        if (node.now() < standsAt) node.fibers().sleep(standsAt - node.now());
    }

    private End endOf(Takeover.Remains remains) {
        Pointer checkpoint = remains.checkpoint();
        AtomicLong last = new AtomicLong(-1);
        remains.log()
                .replay(
                        items -> last.accumulateAndGet(
                                node.fibers()
                                        .call(() -> items.stream()
                                                .mapToLong(item -> node.host().maxSeqNoOf(item.payload()))
                                                .max()
                                                .orElse(-1)),
                                Math::max),
                        () -> {});
        if (checkpoint == null) return new End(0, last.get());
        Extent place = checkpoint.manifest();
        Manifest manifest = Manifest.decode(requests.read(place.key(), place.offset(), checkpoint.manifestLength()));
        return new End(checkpoint.id().term(), Math.max(last.get(), manifest.maxSeqNo()));
    }

    /** Looks whether the shard has failed over meanwhile. */
    private final class Watch implements Takeover.Order {
        private final ShardId shard;

        Watch(ShardId shard) {
            this.shard = shard;
        }

        @Override
        public long heardTerm() {
            Stored<Owner> stored = Stored.owner(requests, shard);
            return stored == null ? 0 : stored.value().term();
        }

        @Override
        public void check(long ownerTerm) {}

        @Override
        public boolean awaitsRelease() {
            return false;
        }

        @Override
        public void awaitNews(long millis) {}

        @Override
        public long knownTerm() {
            return 0;
        }

        @Override
        public boolean isFirst() {
            return false;
        }

        @Override
        public boolean needsItsData() {
            return true;
        }
    }
}
