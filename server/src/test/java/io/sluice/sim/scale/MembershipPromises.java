package io.sluice.sim.scale;

import io.sluice.format.Roll;
import java.util.List;

/** What must hold at every instant, whatever has failed. */
final class MembershipPromises {
    private static final long CHECK_EVERY_MILLIS = 20;

    private final ElectedCluster cluster;

    /** The version of a catalog that had the last acknowledged change. */
    private long acknowledgedVersion;

    int acknowledgedChanges;

    MembershipPromises(ElectedCluster cluster) {
        this.cluster = cluster;
        cluster.world.every(CHECK_EVERY_MILLIS, this::check);
    }

    void changeCatalogThrough(ElectedNode node) {
        if (node.catalog == null) return;

        var _ = node.changeCatalog().thenAccept(version -> {
            acknowledgedVersion = Math.max(acknowledgedVersion, version);
            acknowledgedChanges++;
        });
    }

    private void check() {
        List<ElectedNode> nodes = cluster.nodes();
        long[] epochs = nodes.stream()
                .filter(node -> node.leases().knowsMembers())
                .mapToLong(node -> node.member.layout().epoch())
                .distinct()
                .toArray();
        require(epochs.length <= 1, "two controllers vouch at once");
        Roll roll = cluster.roll();
        for (ElectedNode node : nodes) {
            if (node.trustsCatalog())
                require(
                        node.catalog.current().version() >= acknowledgedVersion,
                        node.address() + " trusts a catalog that lacks an acknowledged change");
            // A writer with an old layout may ask a process that the roll no longer has.
            if (!node.leases().mayHaveTwin())
                require(
                        nodes.stream()
                                .noneMatch(twin -> !twin.equals(node)
                                        && twin.name().equals(node.name())
                                        && twin.leases().soleForMillis() >= 0),
                        node.address() + " would confirm a refresh that its twin misses");
            if (roll == null) continue;
            require(node.leases().level() <= roll.office().level(), node.address() + " is ahead of the feature level");
            Roll.Entry entry = roll.entry(node.name());
            if (entry == null || entry.incarnation() != node.settings.self().incarnation()) continue;
            require(node.settings.highestLevel() >= roll.office().level(), node.address() + " lacks the feature level");
        }
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) throw new AssertionError("at " + cluster.world.now() + " ms, " + otherwise);
    }
}
