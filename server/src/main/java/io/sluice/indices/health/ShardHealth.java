package io.sluice.indices.health;

import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One shard, judged by comparing the controller's orders with what the nodes say.
 *
 * @param copies the primary first, and an unassigned one for each replica that is missing
 * @param writer what the primary's node says about its writing side
 * @param loans how many replicas it is meant to have beyond its index's
 */
public record ShardHealth(List<WantedCopy> copies, @Nullable PrimaryStatus writer, int loans) {

    /** One node's status, by shard. */
    record NodeShards(
            Map<ShardId, CopyStatus> copies,
            Map<ShardId, PrimaryStatus> primaries,
            List<NodeStatus.Problem> problems,
            boolean diskHangs) {
        static NodeShards of(NodeStatus status) {
            return new NodeShards(
                    status.copies().stream().collect(Collectors.toMap(CopyStatus::shard, copy -> copy)),
                    status.primaries().stream()
                            .collect(Collectors.toMap(PrimaryStatus::shard, primary -> primary, (_, later) -> later)),
                    status.problems(),
                    status.diskHangs());
        }
    }

    /** @param alone whether no replica is missed, since the cluster has never had a node for one */
    static ShardHealth judge(
            IndexMetadata index, int number, Layout layout, Map<String, NodeShards> nodes, boolean alone) {
        ShardId shard = index.shard(number);
        Layout.Assignment orders =
                layout.shards().getOrDefault(shard, new Layout.Assignment(null, 0, false, List.of(), List.of()));
        NodeShards primaryNode = orders.primary() == null ? null : nodes.get(orders.primary());
        PrimaryStatus writer =
                primaryNode == null ? null : primaryNode.primaries().get(shard);
        List<WantedCopy> copies = new ArrayList<>();
        copies.add(asPrimary(judgeCopy(index, number, orders.primary(), orders, nodes), writer, orders.handOver()));
        // No index asks for a search-only node's copies, so they are not missed when it goes.
        List<String> replicas = orders.replicas().stream()
                .filter(node -> nodes.containsKey(node) || !layout.isSearchOnly(node))
                .toList();
        int surplus = replicas.size() - index.replicas();
        for (String node : replicas) {
            WantedCopy copy = judgeCopy(index, number, node, orders, nodes);
            boolean replacesAnother = surplus > 0
                    && copy.state() == WantedCopy.State.INITIALIZING
                    && (orders.loading().contains(node) || isPartial(copy.status()));
            if (replacesAnother) surplus--;
            copies.add(
                    replacesAnother
                            ? new WantedCopy(
                                    index,
                                    number,
                                    false,
                                    WantedCopy.State.RELOCATING,
                                    node,
                                    copy.reason(),
                                    copy.status())
                            : copy);
        }
        while (!alone && copies.size() <= index.replicas()) copies.add(judgeCopy(index, number, null, orders, nodes));
        return new ShardHealth(copies, writer, orders.goal().loans());
    }

    private static boolean isPartial(@Nullable CopyStatus status) {
        return status != null && status.keepsUpInPart();
    }

    private static WantedCopy judgeCopy(
            IndexMetadata index,
            int number,
            @Nullable String node,
            Layout.Assignment orders,
            Map<String, NodeShards> nodes) {
        NodeShards answer = node == null ? null : nodes.get(node);
        if (answer == null) {
            return new WantedCopy(
                    index,
                    number,
                    false,
                    WantedCopy.State.UNASSIGNED,
                    null,
                    node == null ? whyUnplaced(index.shard(number), nodes) : node + " does not answer",
                    null);
        }
        CopyStatus status = answer.copies().get(index.shard(number));
        boolean neverLoaded = status == null || status.applied().equals(CheckpointId.NONE);
        if (neverLoaded && answer.diskHangs() && orders.replicas().contains(node)) {
            return new WantedCopy(
                    index,
                    number,
                    false,
                    WantedCopy.State.UNASSIGNED,
                    null,
                    "the disk of " + node + " does not answer",
                    null);
        }
        String reason = null;
        if (status != null && status.failure() != null) reason = status.failure();
        else if (isPartial(status)) reason = "loading its sources";
        else if (status != null && status.keepsUp() && orders.loading().contains(node)) reason = "warming up";
        else if (status == null || neverLoaded || orders.loading().contains(node)) reason = "loading";
        else if (status.awaitsPublishing()) reason = "refuses searches: may lack acknowledged writes that are overdue";
        else if (!status.serving())
            reason = "refuses searches: not shown to be fresh in the last " + Freshness.LIMIT_MILLIS / 1000 + " s";
        return new WantedCopy(
                index,
                number,
                false,
                reason == null ? WantedCopy.State.STARTED : WantedCopy.State.INITIALIZING,
                node,
                reason,
                status);
    }

    /** A shard that fails everywhere is on no node between its attempts. */
    private static String whyUnplaced(ShardId shard, Map<String, NodeShards> nodes) {
        return nodes.values().stream()
                .flatMap(node -> node.problems().stream())
                .filter(problem -> problem.withoutPrimary().contains(shard))
                .map(NodeStatus.Problem::reason)
                .findFirst()
                .orElse("no node to hold it");
    }

    private static WantedCopy asPrimary(WantedCopy copy, @Nullable PrimaryStatus writer, boolean handOver) {
        PrimaryState progress = writer == null ? PrimaryState.TAKING_OVER : writer.state();
        if (copy.node() == null || progress == PrimaryState.ACTIVE) {
            return new WantedCopy(
                    copy.index(), copy.shard(), true, copy.state(), copy.node(), copy.reason(), copy.status());
        }
        boolean planned = handOver && progress == PrimaryState.TAKING_OVER && copy.serving();
        return new WantedCopy(
                copy.index(),
                copy.shard(),
                true,
                planned ? WantedCopy.State.RELOCATING : WantedCopy.State.INITIALIZING,
                copy.node(),
                progress.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                copy.status());
    }

    ShardHealth beingFilled() {
        return new ShardHealth(
                copies.stream()
                        .map(copy -> copy.state() != WantedCopy.State.STARTED
                                ? copy
                                : new WantedCopy(
                                        copy.index(),
                                        copy.shard(),
                                        copy.primary(),
                                        WantedCopy.State.INITIALIZING,
                                        copy.node(),
                                        "being filled from another index",
                                        copy.status()))
                        .toList(),
                writer,
                loans);
    }

    public WantedCopy primary() {
        return copies.getFirst();
    }

    public int active() {
        return primary().active()
                ? (int) copies.stream().filter(WantedCopy::active).count()
                : 0;
    }

    /** Whether a move has yet to end, which it does when the copy that was replaced is gone. */
    boolean relocating() {
        return primary().state() == WantedCopy.State.RELOCATING
                || copies.size() > primary().index().replicas() + 1 + loans;
    }

    Status status() {
        boolean takesWrites = primary().active() || (writer != null && writer.state() == PrimaryState.ACTIVE);
        if (!takesWrites || copies.stream().noneMatch(WantedCopy::serving)) return Status.RED;
        boolean whole = primary().state() == WantedCopy.State.STARTED
                && copies.stream()
                        .allMatch(copy -> copy.state() == WantedCopy.State.STARTED
                                || copy.state() == WantedCopy.State.RELOCATING);
        return whole ? Status.GREEN : Status.YELLOW;
    }

    /** A shard's checkpoints are numbered without gaps, across terms too. */
    public long checkpointsBehind(CopyStatus status) {
        CheckpointId latest = latest();
        return latest.isAfter(status.applied())
                ? Math.max(1, latest.number() - status.applied().number())
                : 0;
    }

    /** A copy that refuses though it has the newest checkpoint known, as in a store outage, may be stale since its last proof. */
    public long lagMillis(CopyStatus status) {
        if (checkpointsBehind(status) > 0) {
            // The copy counts only from when it heard of the checkpoint, if it has.
            return Math.max(
                    status.worstLagMillis(), writer == null ? 0 : writer.millisSinceReplacing(status.applied()));
        }
        return status.serving() ? 0 : Math.max(0, status.proofAgeMillis());
    }

    /** The newest checkpoint that any node knows of. */
    public CheckpointId latest() {
        CheckpointId latest = writer == null ? CheckpointId.NONE : writer.published();
        for (WantedCopy copy : copies) {
            CopyStatus status = copy.status();
            if (status != null && status.latest().isAfter(latest)) latest = status.latest();
        }
        return latest;
    }
}
