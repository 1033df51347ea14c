package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.cluster.StatusDelta;
import io.sluice.id.ShardId;
import io.sluice.load.DiskReserve;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the {@link Planner} knows about one node. */
final class NodeState {

    final String name;
    String zone = "";
    String httpUrl = "";
    String transportAddress = "";
    boolean alive;

    boolean draining;
    boolean leaving;
    /** Cut off from the store or from its peers, though it answers the controller. */
    boolean troubled;

    /** Far slower than its peers, by its own report. It can still hand its primaries over. */
    boolean slow;

    /** Something has filled its disk, so that its primaries would refuse every write. */
    boolean diskExhausted;

    boolean controller;
    boolean searchOnly;

    /** As last reported, also while it is absent. */
    int processors = 1;

    /** A node that has just returned has usually restarted, and its code is slow until it is compiled. */
    long coldUntilMillis = Long.MIN_VALUE;

    @Nullable
    Group group;

    /** The shards whose assignment names it. */
    final Set<ShardState> assigned = new LinkedHashSet<>();
    /** The shards whose goal names it. */
    final Set<ShardState> intended = new LinkedHashSet<>();

    /** The shards that are being handed over to it, and some that were. */
    final Set<ShardState> arriving = new LinkedHashSet<>();

    NodeStatus status = StatusDelta.NOTHING;
    Map<ShardId, CopyStatus> copies = Map.of();
    Map<ShardId, PrimaryStatus> primaries = Map.of();
    Set<ShardId> stored = Set.of();

    /** As {@link ClusterState#changes}, when its status was last gone through. */
    long changesSeen = -1;

    /** Of its intended shards: the bytes that it does not serve yet, and the largest file. They are added up once for each plan. */
    private long incomingBytes;

    private long largestBytes;
    private boolean bytesAreKnown;

    NodeState(String name) {
        this.name = name;
    }

    void setStatus(NodeStatus next) {
        if (!next.copies().equals(status.copies())) copies = StatusDelta.byShard(next.copies(), CopyStatus::shard);
        if (!next.primaries().equals(status.primaries()))
            primaries = StatusDelta.byShard(next.primaries(), PrimaryStatus::shard);
        if (!next.storedShards().equals(status.storedShards())) stored = new LinkedHashSet<>(next.storedShards());
        if (alive) processors = next.load().processors();
        slow = next.problems().stream().anyMatch(NodeStatus.Problem::slow);
        diskExhausted = DiskReserve.isExhausted(next.freeDiskBytes(), next.totalDiskBytes());
        status = next;
        forgetBytes();
    }

    void intend(ShardState shard) {
        if (intended.add(shard) && bytesAreKnown) count(shard);
    }

    void unintend(ShardState shard) {
        if (intended.remove(shard) && bytesAreKnown && !serves(shard)) incomingBytes -= shard.sizeBytes;
    }

    /** Call it when sizes or copies may have changed. */
    void forgetBytes() {
        bytesAreKnown = false;
    }

    private void count(ShardState shard) {
        if (!serves(shard)) incomingBytes += shard.sizeBytes;
        largestBytes = Math.max(largestBytes, shard.largestFileBytes);
    }

    /** Whether it is here and will stay. */
    boolean isPresent() {
        return alive && !leaving;
    }

    /** Whether a new copy would get anywhere on it. */
    boolean canLoad() {
        return isPresent() && !status.diskHangs();
    }

    /** Whether it can hold a primary, if no better node is left. */
    boolean canLead() {
        return isPresent() && !searchOnly;
    }

    /** Whether it should be given primaries. */
    boolean isFit() {
        return isPresent() && !draining && !troubled && !slow && !diskExhausted && !searchOnly;
    }

    boolean isWarm() {
        return status.load().warm();
    }

    /** Whether it would be slow to take over as a writer. */
    boolean isCold(long nowMillis) {
        return nowMillis < coldUntilMillis
                || (!isWarm() && assigned.stream().anyMatch(shard -> shard.loading.contains(this)));
    }

    /** The share of its processors that the replicas which it is meant to hold would fill. */
    double searchLoad() {
        return intended.stream()
                        .filter(shard -> !shard.isMeantToLead(this))
                        .mapToDouble(shard -> shard.searchCoresPerReplica(0))
                        .sum()
                / processors;
    }

    boolean isWriter() {
        return group != null && equals(group.writer);
    }

    boolean holds(ShardState shard) {
        return assigned.contains(shard);
    }

    boolean stores(ShardState shard) {
        return stored.contains(shard.id);
    }

    boolean serves(ShardState shard) {
        CopyStatus copy = copies.get(shard.id);
        return alive && copy != null && copy.serving() && copy.failure() == null && holds(shard);
    }

    boolean keepsUpWith(ShardState shard) {
        CopyStatus copy = copies.get(shard.id);
        return copy != null && copy.keepsUp() && serves(shard);
    }

    /** What it must fetch before it could take the shard over. That shows sooner than a lag. */
    long bytesBehind(ShardState shard) {
        CopyStatus copy = copies.get(shard.id);
        return copy == null || !serves(shard) ? 0 : copy.bytesBehind();
    }

    boolean isBehind() {
        return alive && assigned.stream().anyMatch(shard -> !keepsUpWith(shard));
    }

    /** Leaves room for the copies that are on their way, and a quarter more. A copy in the {@link DiskReserve} would stop writes. */
    boolean hasRoomFor(ShardState shard) {
        if (status.totalDiskBytes() == 0 || holds(shard) || stores(shard)) return true;
        if (!bytesAreKnown) {
            incomingBytes = 0;
            largestBytes = 0;
            intended.forEach(this::count);
            bytesAreKnown = true;
        }
        long neededBytes = incomingBytes + (intended.contains(shard) ? 0 : shard.sizeBytes);
        long reserveBytes = DiskReserve.bytes(status.totalDiskBytes(), Math.max(largestBytes, shard.largestFileBytes));
        return status.freeDiskBytes() - reserveBytes >= neededBytes + neededBytes / 4;
    }

    /** It says this a little before the node refuses writes. */
    boolean isDownToReserve() {
        long total = status.totalDiskBytes();
        long nearly = nearlyFullBytes();
        return total > 0
                && status.freeDiskBytes() < DiskReserve.bytes(total, Long.MAX_VALUE) + nearly
                && spareDiskBytes() < nearly;
    }

    boolean isOverfilledBy(ShardState shard) {
        return intended.contains(shard) && shard.sizeBytes > largestCopyToKeep();
    }

    /** There is no limit unless it will still be down to its reserve once the copies that are leaving have gone. */
    long largestCopyToKeep() {
        if (!isDownToReserve()) return Long.MAX_VALUE;
        long spareBytes = spareDiskBytes()
                + assigned.stream()
                        .filter(shard -> !intended.contains(shard) && serves(shard))
                        .mapToLong(shard -> shard.sizeBytes)
                        .sum();
        // One of that size would fit here again as soon as it had gone.
        return spareBytes < nearlyFullBytes() ? Math.max(0, 4 * spareBytes) : Long.MAX_VALUE;
    }

    private long nearlyFullBytes() {
        return DiskReserve.floorBytes(status.totalDiskBytes()) / 2;
    }

    /** What is free beyond the reserve. */
    private long spareDiskBytes() {
        long largest = assigned.stream()
                .mapToLong(shard -> shard.largestFileBytes)
                .max()
                .orElse(0);
        return status.freeDiskBytes() - DiskReserve.bytes(status.totalDiskBytes(), largest);
    }

    Layout.Member toMember() {
        Layout.Seat seat = new Layout.Seat(group == null ? 0 : group.id, isWriter(), searchOnly, slow);
        return new Layout.Member(name, zone, httpUrl, transportAddress, alive, draining, seat);
    }
}
