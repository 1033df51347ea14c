package io.sluice.indices.health;

import io.sluice.catalog.Region;
import io.sluice.cluster.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Why copies refuse searches, in a sentence for each cause. Hundreds of copies usually have one cause between them. */
public final class Causes {
    /** Longer than the pause between two proofs. */
    private static final long STORE_FAILING_MILLIS = 3_000;

    private static final int NAMES_SHOWN = 3;

    private Causes() {}

    /** The one with the most copies comes first. */
    public static List<String> of(ClusterHealth health) {
        Map<String, List<WantedCopy>> byCause = new TreeMap<>();
        health.shards().forEach(shard -> {
            for (WantedCopy copy : shard.copies()) {
                NodeStatus node = copy.node() == null ? null : health.nodes().get(copy.node());
                NodeStatus.CopyStatus status = copy.status();
                if (node != null && status != null && copy.refuses())
                    byCause.computeIfAbsent(cause(shard, status, node), _ -> new ArrayList<>())
                            .add(copy);
            }
        });
        Stream<String> ofCopies = byCause.entrySet().stream()
                .sorted(Comparator.comparingInt(cause -> -cause.getValue().size()))
                .map(cause -> sentence(
                        cause.getKey(), cause.getValue(), health.nodes().size()));
        return Stream.concat(ofCopies, ofRegions(health)).toList();
    }

    /** A sentence for each paused or fenced index. */
    public static Stream<String> ofRegions(ClusterHealth health) {
        return health.standingStill()
                .map(index -> "[" + index.name() + "] refuses searches, since "
                        + (index.requireRegion().role() == Region.Role.FENCED
                                ? "it is fenced. Have it follow the new leader, or delete it."
                                : "it has stopped following its leader ("
                                        + index.requireRegion().reason() + ")."));
    }

    private static String cause(ShardHealth shard, NodeStatus.CopyStatus copy, NodeStatus node) {
        if (copy.failure() != null) return "The local disk has failed (" + copy.failure() + ")";
        Region region = shard.primary().index().region();
        if (region != null && copy.awaitsPublishing() && !region.leads())
            return switch (region.role()) {
                case FENCED -> "Their index is fenced, since another region has taken the lead";
                case PAUSED -> "Their index has stopped following its leader (" + region.reason() + ")";
                default -> "Their index is behind the region that it follows";
            };
        if (copy.awaitsPublishing() && shard.checkpointsBehind(copy) == 0)
            return "Acknowledged writes have not been published in time";
        if (node.storeFailingMillis() > STORE_FAILING_MILLIS) return "The blob store cannot be reached";
        if (!node.problems().isEmpty())
            return "A node has a problem (" + node.problems().getFirst().reason() + ")";
        if (shard.checkpointsBehind(copy) > 0) return "New checkpoints are not fetched in time";
        return "The blob store has not confirmed their checkpoints in time";
    }

    private static String sentence(String cause, List<WantedCopy> copies, int nodeCount) {
        List<String> nodes = copies.stream()
                .map(WantedCopy::node)
                .map(String::valueOf)
                .distinct()
                .sorted()
                .toList();
        String where = nodes.size() > NAMES_SHOWN
                ? (nodes.size() == nodeCount ? "all " : "") + nodes.size() + " nodes"
                : String.join(", ", nodes);
        return cause + ": " + (copies.size() == 1 ? "1 copy refuses" : copies.size() + " copies refuse")
                + " searches, on " + where + ".";
    }
}
