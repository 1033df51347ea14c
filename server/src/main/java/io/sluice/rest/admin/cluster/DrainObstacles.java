package io.sluice.rest.admin.cluster;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Says why a shard stays on a node that is being drained, where waiting for a download will not be enough. */
record DrainObstacles(String node, Layout layout, Map<String, NodeStatus> statuses) {
    Optional<String> of(ShardId shard) {
        Layout.Assignment assignment = layout.shards().get(shard);
        if (assignment == null || !assignment.copies().contains(node)) return Optional.empty();
        List<String> targets = assignment.goal().copies().stream()
                .filter(target -> !layout.isSearchOnly(target))
                .toList();
        if (targets.contains(node)) return Optional.of("no other node can take its primary");
        boolean lacksTarget = targets.size() <= assignment.goal().replicas();
        return targets.stream()
                .flatMap(target -> failureOn(target, shard).stream())
                .findFirst()
                .or(() -> layout.nodes().values().stream()
                        .filter(member -> !member.alive() && !member.draining() && !member.searchOnly())
                        .map(Layout.Member::name)
                        .filter(absent -> lacksTarget || targets.contains(absent))
                        .findFirst()
                        .map(absent -> "it waits for node [" + absent + "] to return, or to be replaced or drained"));
    }

    private Optional<String> failureOn(String target, ShardId shard) {
        return Optional.ofNullable(statuses.get(target)).stream()
                .flatMap(status -> status.copies().stream())
                .filter(copy -> copy.shard().equals(shard) && copy.failure() != null)
                .map(copy -> "node [" + target + "] cannot load it: " + copy.failure())
                .findFirst();
    }
}
