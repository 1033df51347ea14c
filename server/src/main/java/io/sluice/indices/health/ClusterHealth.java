package io.sluice.indices.health;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterAdmin.ClusterStatus;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The health of some indices at one instant.
 *
 * @param nodes those that answered
 * @param indices each index's shards in order, by its name
 */
public record ClusterHealth(
        Layout layout, SortedMap<String, NodeStatus> nodes, SortedMap<String, List<ShardHealth>> indices) {

    /** @param wasAlone as the catalog has it, which hears of a second node a little later than the layout */
    static ClusterHealth of(ClusterStatus status, List<IndexMetadata> indices, boolean wasAlone) {
        boolean alone = wasAlone && status.layout().nodes().size() == 1;
        Map<String, ShardHealth.NodeShards> nodes = new HashMap<>();
        status.nodes().forEach((name, node) -> nodes.put(name, ShardHealth.NodeShards.of(node)));
        SortedMap<String, List<ShardHealth>> judged = new TreeMap<>();
        for (IndexMetadata index : indices) {
            judged.put(
                    index.name(),
                    IntStream.range(0, index.shards())
                            .mapToObj(number -> ShardHealth.judge(index, number, status.layout(), nodes, alone))
                            .toList());
        }
        return new ClusterHealth(status.layout(), status.nodes(), judged);
    }

    /** Scripts take a green target for the end of a split or shrink. */
    ClusterHealth whileFilling(Catalog catalog) {
        SortedMap<String, List<ShardHealth>> judged = new TreeMap<>(indices);
        judged.replaceAll((_, shards) -> {
            IndexMetadata index = shards.getFirst().primary().index();
            return catalog.rebuildInto(index.uuid()) != null && index.closed()
                    ? shards.stream().map(ShardHealth::beingFilled).toList()
                    : shards;
        });
        return new ClusterHealth(layout, nodes, judged);
    }

    /** The same cluster, as if it had only these shards. */
    public ClusterHealth narrowedTo(String index, List<ShardHealth> shards) {
        return new ClusterHealth(layout, nodes, new TreeMap<>(Map.of(index, shards)));
    }

    public List<ClusterHealth> byIndex() {
        return indices.entrySet().stream()
                .map(index -> narrowedTo(index.getKey(), index.getValue()))
                .toList();
    }

    /** The first index, which after {@link #byIndex} is the only one. */
    public IndexMetadata index() {
        return indices.firstEntry().getValue().getFirst().primary().index();
    }

    public Stream<ShardHealth> shards() {
        return indices.values().stream().flatMap(List::stream);
    }

    public Stream<WantedCopy> copies() {
        return shards().flatMap(shard -> shard.copies().stream());
    }

    public boolean hasController() {
        return !layout.controller().isEmpty();
    }

    /** A paused or fenced index refuses searches, however well its copies are. */
    public Status status() {
        Status status = statusOfCopies();
        return status == Status.GREEN && standingStill().findAny().isPresent() ? Status.YELLOW : status;
    }

    /** The indices that are paused or fenced. */
    public Stream<IndexMetadata> standingStill() {
        return indices.values().stream()
                .map(shards -> shards.getFirst().primary().index())
                .filter(index -> index.region() != null && index.region().standsStill());
    }

    /** What a rolling restart waits for. A node's problem counts against every index, since any of them may come to need that node. */
    public Status statusOfCopies() {
        if (!hasController() || shards().anyMatch(this::writesAreStopped)) return Status.RED;
        Status best =
                nodes.values().stream().allMatch(node -> node.problems().isEmpty()) ? Status.GREEN : Status.YELLOW;
        return Stream.concat(Stream.of(best), shards().map(ShardHealth::status))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private boolean writesAreStopped(ShardHealth shard) {
        if (shard.writer() != null && shard.writer().refusesWrites()) return true;
        String primary = shard.primary().node();
        NodeStatus node = primary == null ? null : nodes.get(primary);
        return node != null && node.problems().stream().anyMatch(NodeStatus.Problem::stopsWrites);
    }

    public long count(WantedCopy.State state) {
        return copies().filter(copy -> copy.state() == state).count();
    }

    /** Whether every primary serves, and every replica that has a node and can load. */
    public boolean isLoaded() {
        return activePrimaries() == shards().count()
                && copies().noneMatch(copy -> copy.state() == WantedCopy.State.INITIALIZING && copy.failure() == null);
    }

    public long activePrimaries() {
        return shards().filter(shard -> shard.primary().active()).count();
    }

    public long active() {
        return copies().filter(WantedCopy::active).count();
    }

    public long relocating() {
        return shards().filter(ShardHealth::relocating).count();
    }

    public double activePercent() {
        long inactive = count(WantedCopy.State.INITIALIZING) + count(WantedCopy.State.UNASSIGNED);
        return inactive == 0 ? 100 : 100.0 * active() / (active() + inactive);
    }
}
