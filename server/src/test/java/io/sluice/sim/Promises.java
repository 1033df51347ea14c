package io.sluice.sim;

import io.sluice.blob.BlobStore;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.LogSlot;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.shard.Freshness;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Judges a run against P1 to P5, from what the store did and what clients and readers saw. */
final class Promises implements SimBucket.Observer {
    private final World world;
    private final SimBucket bucket;
    private final List<SimNode> nodes;
    private final SortedMap<ShardId, ShardHistory> shards = new TreeMap<>();
    private final Map<String, Head> sealedHeads = new HashMap<>();
    private final StoredLogs logs = new StoredLogs();
    private long longestLogBytes = Long.MAX_VALUE;

    Promises(World world, SimBucket bucket, List<SimNode> nodes, List<ShardId> shardIds) {
        this.world = world;
        this.bucket = bucket;
        this.nodes = nodes;
        shardIds.forEach(shard -> shards.put(shard, new ShardHistory()));
    }

    void limitLogsTo(long bytes) {
        longestLogBytes = bytes;
    }

    ShardHistory history(ShardId shard) {
        return shards.get(shard);
    }

    @Override
    public void onPut(String key, byte[] bytes) {
        long logBytes = logs.onPut(key, bytes);
        require(logBytes <= longestLogBytes, () -> key + " leaves " + logBytes + " bytes of log to replay");
        if (key.endsWith("/owner")) {
            ShardHistory history = history(ShardId.parse(key.split("/", -1)[1]));
            long term = Owner.decode(bytes).term();
            require(
                    term == history.ownerTerm + 1,
                    () -> "P4: " + key + " goes from term " + history.ownerTerm + " to " + term);
            require(!history.retired, () -> key + " is replaced after its tombstone");
            ShardId claimed = ShardId.parse(key.split("/", -1)[1]);
            require(
                    sealedHeads.values().stream().noneMatch(head -> head.withholds(claimed)),
                    () -> "P3: " + claimed + " is claimed while a sealed head withholds it");
            history.ownerTerm = term;
            history.retired = Owner.decode(bytes).isTombstone();
        } else if (key.endsWith("/head")) {
            Head head = Head.decode(bytes);
            require(
                    head.sealed() || !sealedHeads.containsKey(head.writer()),
                    () -> "P4: " + key + " is unsealed again");
            Head before = sealedHeads.get(head.writer());
            require(
                    before == null || before.withheld().containsAll(head.withheld()),
                    () -> "P3: " + key + " withholds a shard again");
            if (head.sealed()) sealedHeads.put(head.writer(), head);
            else head.entries().forEach(this::onEntry);
        } else if (key.contains("/log/")) {
            LogSlot.decode(bytes)
                    .items()
                    .forEach(item -> history(item.shard()).logged.set(ModelPrimary.operationOf(item.payload())));
        }
    }

    private void onEntry(Head.Entry entry) {
        ShardHistory history = history(entry.shard());
        CheckpointId id = entry.checkpoint().id();
        if (entry.term() == history.ownerTerm) {
            history.listedSince.keySet().retainAll(entry.copies());
            entry.copies().forEach(node -> history.listedSince.putIfAbsent(node, world.now()));
        }
        require(
                entry.released() || entry.term() == history.ownerTerm,
                () -> "P4: " + entry.shard() + " is held in the past term " + entry.term());
        if (history.published.containsKey(id)) return;
        Manifest manifest = Manifest.decode(read(entry.checkpoint().manifest()));
        BitSet operations = ModelStorage.operationsIn(manifest.files().stream().map(file -> read(file.extent())));
        ShardHistory.Published before = history.latest();
        if (before != null) {
            require(
                    id.isAfter(before.id) && includes(operations, before.operations),
                    () -> "P2: " + entry.shard() + " rolls back from " + before.id + " to " + id);
            before.supersededAt = world.now();
        }
        require(entry.term() == history.ownerTerm, () -> "P4: a deposed primary publishes " + entry.shard() + " " + id);
        history.acknowledgedInTerm
                .headMap(id.term())
                .forEach((term, acknowledged) -> require(
                        includes(operations, acknowledged),
                        () -> "P1: " + entry.shard() + " " + id + " lacks writes acknowledged in term " + term));
        Set<String> keys = new HashSet<>(Set.of(entry.checkpoint().slice().key()));
        manifest.files().forEach(file -> keys.add(file.key()));
        history.published.put(
                id,
                new ShardHistory.Published(
                        id, operations, keys, manifest.files().size(), world.now()));
    }

    @Override
    public void onDelete(String key) {
        require(!key.endsWith("/head") && !key.endsWith("/owner"), () -> key + " is deleted");
        if (key.contains("/log/")) return;
        shards.forEach((shard, history) -> {
            if (history.retired) return;
            ShardHistory.Published latest = history.latest();
            require(
                    latest == null || !latest.keys.contains(key),
                    () -> "P5: " + key + " is deleted under the latest checkpoint of " + shard);
            for (SimNode node : nodes) {
                Copy copy =
                        node.run().fibers.dead() ? null : node.run().replication.copy(shard);
                if (copy == null || copy.freshness() == null) continue;
                ShardHistory.Published current = history.published.get(((ModelStorage) copy.storage()).served());
                boolean live = serves(node, copy)
                        || history.listedSince.getOrDefault(node.name(), Long.MAX_VALUE) <= current.at;
                require(
                        !live || !current.keys.contains(key),
                        () -> "P5: " + key + " is deleted under " + shard + " " + current.id + " on " + node.name());
            }
        });
    }

    void onServe(ShardId shard, CheckpointId id, BitSet operations) {
        ShardHistory.Published published = history(shard).published.get(id);
        require(published != null, () -> "P4: " + shard + " applies " + id + ", which no head named");
        require(
                published.operations.equals(operations),
                () -> "P2: " + shard + " " + id + " is applied with other content");
    }

    /** @param refreshMillis the shard's interval when it took the write, or -1 */
    void onAcknowledged(ShardId shard, long term, int operation, long refreshMillis) {
        ShardHistory history = history(shard);
        require(
                history.logged.get(operation),
                () -> "P1: operation " + operation + " is acknowledged before it is in the log");
        ShardHistory.Published latest = history.latest();
        require(
                latest.id.term() == term || latest.operations.get(operation),
                () -> "P1: operation " + operation + " is acknowledged after " + latest.id + " left it out");
        history.acknowledged.set(operation);
        long dueAfter = refreshMillis < 0 ? 30_000 : Math.min(refreshMillis, 30_000);
        history.dueWrites.add(new ShardHistory.DueWrite(operation, world.now() + dueAfter));
        history.acknowledgedInTerm.computeIfAbsent(term, _ -> new BitSet()).set(operation);
    }

    /** What would a search that reached any copy at this instant be told? */
    void checkSearches() {
        for (SimNode node : nodes) {
            if (!node.run().fibers.responsive()) continue;
            shards.forEach((shard, history) -> {
                Copy copy = node.run().replication.copy(shard);
                Freshness freshness = copy == null ? null : copy.freshness();
                if (freshness != null)
                    checkSearch(node.name(), history, (ModelStorage) copy.storage(), freshness.ageMillis(), shard);
            });
        }
    }

    private void checkSearch(String node, ShardHistory history, ModelStorage storage, long claimedAge, ShardId shard) {
        CheckpointId served = storage.served();
        CheckpointId before = history.answeredFrom.put(node, served);
        require(
                before == null || !before.isAfter(served),
                () -> "P2: " + shard + " on " + node + " goes back from " + before + " to " + served);
        long trueAge = world.now() - history.staleSince(history.published.get(served));
        require(
                trueAge <= claimedAge,
                () -> "P3: " + shard + " on " + node + " is " + trueAge + " ms stale and claims " + claimedAge);
        require(
                claimedAge > Freshness.LIMIT_MILLIS || storage.servedSeqNo() >= history.visibleSeqNo,
                () -> "refresh: " + shard + " on " + node + " serves " + served + " without operation "
                        + history.visibleSeqNo);
    }

    private static boolean serves(SimNode node, Copy copy) {
        return node.run().fibers.responsive() && copy.freshness().ageMillis() <= Freshness.LIMIT_MILLIS;
    }

    private byte[] read(Extent extent) {
        BlobStore.Blob blob = bucket.objects().get(extent.key());
        require(blob != null, () -> "P5: a head names a checkpoint that lacks " + extent.key());
        return Arrays.copyOfRange(blob.bytes(), (int) extent.offset(), (int) extent.end());
    }

    static boolean includes(BitSet all, BitSet some) {
        BitSet rest = (BitSet) some.clone();
        rest.andNot(all);
        return rest.isEmpty();
    }

    /** Fails the run from its own loop, since a future would swallow the error. */
    void require(boolean holds, Supplier<String> violation) {
        if (holds) return;
        AssertionError error = new AssertionError("at " + world.now() + " ms: " + violation.get());
        world.after(0, () -> {
            throw error;
        });
        throw error;
    }
}
