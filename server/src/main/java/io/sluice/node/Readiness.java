package io.sluice.node;

import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Fibers;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a node that has started may be given requests, and a rolling restart may stop the next one. It waits while any shard is
 * <i>short</i>: its copy here is not started, or it has none here and fewer than two started elsewhere. After {@link #PATIENCE_MILLIS}
 * only a shard that the next stop could harm counts, and only while the other nodes carry the traffic, as they do in a roll.
 *
 * <p>From then on it stays ready while it is a member: an outage of the store or a new index affects every node alike, and taking them
 * all out of the pool would only hide the cluster's own answers.
 */
final class Readiness {
    static final long PATIENCE_MILLIS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
    private static final long REVIEW_EVERY_MILLIS = 1_000;

    /** So many nodes stand for the rest, or a restart of a large cluster would connect every pair. */
    private static final int SAMPLED_NODES = 8;

    /**
     * What a node says of itself.
     *
     * @param ready whether its own wait is over
     * @param loaded those that serve, and those that have served and now refuse, as in an outage of the store
     */
    record Account(boolean ready, Set<ShardId> loaded, Set<ShardId> serving) {}

    interface Others {
        /** It waits for them, and leaves out those that do not answer. */
        Map<String, Account> ask(Collection<String> nodes);
    }

    private record Progress(long count, long sinceMillis) {}

    private final Clock clock;
    private final ClusterView cluster;
    private final Supplier<Stream<ShardId>> shards;
    private final Supplier<List<CopyStatus>> ownCopies;
    private volatile boolean caughtUp;
    /** It still waits, but every other node has been absent for so long that it serves what it has until one is back. */
    private volatile boolean standsIn;

    // Only the fiber that reviews uses these.
    private final Map<ShardId, Progress> progress = new HashMap<>();
    private long joinedAt = -1;
    private long hadCompanyAt;
    private @Nullable ShardId awaited;

    Readiness(Clock clock, ClusterView cluster, CatalogService catalog, StatusCache status) {
        this(
                clock,
                cluster,
                () -> catalog.current().indices().values().stream()
                        .filter(Readiness::canServe)
                        .flatMap(index -> index.shardIds().stream()),
                () -> status.current().copies());
    }

    Readiness(
            Clock clock, ClusterView cluster, Supplier<Stream<ShardId>> shards, Supplier<List<CopyStatus>> ownCopies) {
        this.clock = clock;
        this.cluster = cluster;
        this.shards = shards;
        this.ownCopies = ownCopies;
    }

    /** One that is paused or fenced refuses searches until an operator acts. */
    private static boolean canServe(IndexMetadata index) {
        return index.region() == null || !index.region().standsStill();
    }

    /** Any thread may call it, and it does not block. */
    boolean isReady() {
        Layout layout = cluster.layout();
        if (!layout.isAlive(cluster.localNode())) return false;
        if (!caughtUp && shortShards(layout).isEmpty()) caughtUp = true;
        return caughtUp || standsIn;
    }

    /** Any thread may call it. */
    Account account() {
        List<CopyStatus> copies = ownCopies.get();
        return new Account(
                caughtUp,
                idsOf(copies.stream().filter(copy -> !copy.applied().equals(CheckpointId.NONE))),
                idsOf(copies.stream().filter(CopyStatus::serving)));
    }

    private Set<ShardId> partial() {
        return idsOf(ownCopies.get().stream().filter(CopyStatus::keepsUpInPart));
    }

    private static Set<ShardId> idsOf(Stream<CopyStatus> copies) {
        return copies.map(CopyStatus::shard).collect(Collectors.toSet());
    }

    /** Starts a fiber, which ends once the node is ready. */
    void watch(Fibers fibers, Others others) {
        fibers.start(() -> {
            while (!caughtUp) {
                review(others);
                fibers.sleep(REVIEW_EVERY_MILLIS);
            }
        });
    }

    void review(Others others) {
        Layout layout = cluster.layout();
        if (!layout.isAlive(cluster.localNode()) || (isReady() && caughtUp)) return;
        List<String> sample = sampleOfOthers(layout, cluster.localNode());
        boolean deserted = sample.isEmpty() && layout.nodes().size() > 1;
        if (joinedAt < 0 || !deserted) hadCompanyAt = clock.millis();
        if (joinedAt < 0) joinedAt = clock.millis();
        standsIn = clock.millis() - hadCompanyAt >= PATIENCE_MILLIS
                && !account().serving().isEmpty();
        Set<ShardId> advancing = advancing();
        if (clock.millis() - joinedAt < PATIENCE_MILLIS) return;

        Set<ShardId> serving = account().serving();
        List<ShardId> lacking = shortShards(layout).stream()
                .filter(shard -> !serving.contains(shard))
                .toList();
        Set<String> asked = new TreeSet<>(sample);
        lacking.forEach(shard -> liveOthers(layout, otherHolders(layout, shard)).forEach(asked::add));
        Map<String, Account> accounts = others.ask(asked);
        ShardId harmable = lacking.stream()
                .filter(shard ->
                        advancing.contains(shard) || hangsOnOneNode(shard, otherHolders(layout, shard), accounts))
                .findFirst()
                .orElse(null);
        boolean hasNothingYet = serving.isEmpty() && partial().isEmpty() && !advancing.isEmpty();
        if (harmable == null || !(hasNothingYet || deserted || carryTheTraffic(sample, accounts))) caughtUp = true;
        else if (!harmable.equals(awaited))
            LOG.warn("not ready until shard {} has loaded, since stopping another node could take it down", harmable);
        awaited = harmable;
    }

    private List<ShardId> shortShards(Layout layout) {
        String self = cluster.localNode();
        Set<ShardId> serving = new HashSet<>(account().serving());
        // No restart counts on such a node's copies.
        if (layout.isSearchOnly(self)) serving.addAll(partial());
        // An absent node counts, since its copies are waited for.
        long places = layout.nodes().values().stream()
                .filter(node -> !node.draining())
                .count();
        return shards.get()
                .filter(shard -> {
                    Layout.Assignment placed = layout.shards().get(shard);
                    if (placed == null || placed.copies().isEmpty()) return true;
                    if (placed.copies().contains(self))
                        return !serving.contains(shard) || placed.loading().contains(self);
                    long started = placed.copies().stream()
                            .filter(node ->
                                    layout.isAlive(node) && !placed.loading().contains(node))
                            .count();
                    return started < 2 && placed.goal().replicas() > 0 && places > 1;
                })
                .toList();
    }

    /** The copies here that are still loading, and have got nearer lately. */
    private Set<ShardId> advancing() {
        Set<ShardId> advancing = new TreeSet<>();
        for (CopyStatus copy : ownCopies.get()) {
            if (!copy.applied().equals(CheckpointId.NONE) || copy.failure() != null) continue;
            Progress last = progress.merge(
                    copy.shard(),
                    new Progress(copy.progress(), clock.millis()),
                    (before, now) -> now.count() == before.count() ? before : now);
            if (last.count() > 0 && clock.millis() - last.sinceMillis() < PATIENCE_MILLIS) advancing.add(copy.shard());
        }
        return advancing;
    }

    private List<String> otherHolders(Layout layout, ShardId shard) {
        Layout.Assignment placed = layout.shards().get(shard);
        return placed == null
                ? List.of()
                : placed.copies().stream()
                        .filter(node -> !node.equals(cluster.localNode()))
                        .toList();
    }

    private Stream<String> liveOthers(Layout layout, Collection<String> nodes) {
        return nodes.stream().filter(node -> layout.isAlive(node) && !node.equals(cluster.localNode()));
    }

    /** The same nodes each time, since one lucky draw would end the wait. */
    static List<String> sampleOfOthers(Layout layout, String self) {
        return layout.nodes().keySet().stream()
                .filter(node -> layout.isAlive(node) && !node.equals(self))
                .sorted(Comparator.comparingLong(node -> (node.hashCode() ^ self.hashCode()) * 0x9E3779B97F4A7C15L))
                .limit(SAMPLED_NODES)
                .toList();
    }

    /** A shard that no node has loaded has nothing to lose. A silent or absent node may have the last copy. */
    private static boolean hangsOnOneNode(ShardId shard, List<String> holders, Map<String, Account> accounts) {
        List<Account> said =
                holders.stream().map(accounts::get).filter(Objects::nonNull).toList();
        boolean loaded = said.size() < holders.size()
                || said.stream().anyMatch(account -> account.loaded().contains(shard));
        return loaded
                && said.stream()
                                .filter(account -> account.serving().contains(shard))
                                .count()
                        < 2;
    }

    /** Whether at least half of them are ready. If not, this is no roll, and waiting would keep the sound indices out of service. */
    private static boolean carryTheTraffic(List<String> nodes, Map<String, Account> accounts) {
        long unready = nodes.stream()
                .map(accounts::get)
                .filter(account -> account != null && !account.ready())
                .count();
        return !nodes.isEmpty() && 2 * unready <= nodes.size();
    }
}
