package io.sluice.cluster.plan;

import io.sluice.cluster.Layout.Pin;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.load.ShardCost;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a group's primaries to some of its other members while a feed fills the writer, and takes them back afterwards. Those members have the
 * files already, so a move copies nothing. journal/spreading-feeds.md has the measurements.
 */
final class FeedSpread {
    private static final Logger LOG = LoggerFactory.getLogger(FeedSpread.class);

    /** Two reports, so a burst is sat out. */
    private static final long PATIENCE_MILLIS = 4_000;

    /** Until then a new primary's reports are of its start. */
    private static final long SETTLING_MILLIS = 14_000;

    /** After searches have ended a spread, so that a group does not go back and forth. */
    private static final long REST_MILLIS = 60_000;

    /** With less than this for each processor, something else has filled the node. */
    private static final long LEAST_BYTES_A_SECOND = 1_000_000;

    /** A node that is behind with its writes gives searches half its processors at most; see {@link io.sluice.load.Duty}. */
    private static final double MOST_SEARCHED_TO_SPREAD = 0.36;

    private static final double MOST_SEARCHED_TO_STAY = 0.45;

    /** Fewer cores than this are a client's polling, and no member is kept for them. */
    private static final double LEAST_SEARCHED_CORES = 0.02;

    /** Of the members that are kept for searches. What they cannot take goes to the replicas on the others. */
    private static final double FULLEST_SEARCHERS = 0.75;

    /** A move must leave both its nodes with less than this much of what the full one had. */
    private static final double MOST_LEFT = 0.9;

    /** A group's feed, from when it first fills a node. */
    private static final class Feed {
        long actsAtMillis;
        /** What the writer took alone, or 0 before any move. */
        long aloneBytesPerSecond;

        boolean wasSlight;

        Feed(long actsAtMillis) {
            this.actsAtMillis = actsAtMillis;
        }
    }

    private record Move(ShardState shard, NodeState to, double heavier) {}

    private final ClusterState state;
    private final RequestShares shares;
    private final Map<Group, Feed> feeds = new HashMap<>();
    private boolean resumed;

    FeedSpread(ClusterState state, RequestShares shares) {
        this.state = state;
        this.shares = shares;
    }

    /** Call it every five seconds, which is how often nodes report their costs. */
    void round(long nowMillis) {
        feeds.keySet().retainAll(Set.copyOf(state.groups.all()));
        if (!resumed) resume(nowMillis);
        int promised =
                feeds.keySet().stream().mapToInt(FeedSpread::requestsToCome).sum();
        for (Group group : state.groups.all()) {
            Feed feed = feeds.get(group);
            boolean isSpread = feed != null && feed.aloneBytesPerSecond > 0;
            for (ShardState shard : group.shards) {
                if (shard.feedsOn != null && !(isSpread && mayLead(shard.feedsOn, shard))) lend(shard, null);
            }
            if (feed != null && (nowMillis < feed.actsAtMillis || hasNewPrimaries(group, nowMillis))) continue;
            List<ShardState> fed =
                    group.shards.stream().filter(shard -> bytesOf(shard) > 0).toList();
            boolean full = group.members.stream().anyMatch(node -> isFull(node, fed));
            if (feed == null) {
                if (full) feeds.put(group, new Feed(nowMillis + PATIENCE_MILLIS));
            } else if (isSpread && shouldGather(group, feed, fed)) {
                LOG.info("group {} gives its primaries back to its writer", group.id);
                group.shards.forEach(shard -> lend(shard, null));
                feeds.put(group, new Feed(nowMillis + (feed.wasSlight ? SETTLING_MILLIS : REST_MILLIS)));
            } else if (!full && !isSpread) {
                feeds.remove(group);
            } else if (full
                    && isSteady(group)
                    && searchedShare(group) <= MOST_SEARCHED_TO_SPREAD
                    && (isSpread || shares.affords(promised + RequestShares.needOfSpreading(group)))
                    && spread(group, fed)) {
                if (!isSpread) feed.aloneBytesPerSecond = totalOf(fed);
                if (!isSpread) promised += RequestShares.needOfSpreading(group);
                fed.forEach(shard -> shard.spreadFromBytesPerSecond = feed.aloneBytesPerSecond);
                feed.actsAtMillis = nowMillis + SETTLING_MILLIS;
            }
        }
    }

    /** A controller that is given primaries passes its office on, so a spread often begins with a new one. */
    private void resume(long nowMillis) {
        resumed = true;
        for (ShardState shard : state.shards.values()) {
            if (shard.feedsOn == null || shard.home == null) continue;
            feeds.computeIfAbsent(shard.home, _ -> new Feed(nowMillis + SETTLING_MILLIS)).aloneBytesPerSecond =
                    shard.spreadFromBytesPerSecond;
        }
    }

    /** A hand-over may come long after it was decided. */
    private static boolean hasNewPrimaries(Group group, long nowMillis) {
        return group.shards.stream()
                .anyMatch(shard -> shard.feedsOn != null && nowMillis - shard.orderedAtMillis < SETTLING_MILLIS);
    }

    /** The shares count a writer only once it has primaries. */
    private static int requestsToCome(Group group) {
        boolean waiting =
                group.shards.stream().anyMatch(shard -> shard.feedsOn != null && !shard.feedsOn.equals(shard.primary));
        return waiting ? RequestShares.needOfSpreading(group) : 0;
    }

    private static boolean shouldGather(Group group, Feed feed, List<ShardState> fed) {
        boolean wasSlight = feed.wasSlight;
        feed.wasSlight = 2 * totalOf(fed) < feed.aloneBytesPerSecond;
        return (wasSlight && feed.wasSlight) || searchedShare(group) > MOST_SEARCHED_TO_STAY;
    }

    private static boolean isSteady(Group group) {
        return group.isCalm()
                && group.shards.stream()
                        .allMatch(shard -> shard.primary != null
                                && shard.isMeantToLead(shard.primary)
                                && shard.isIn(PrimaryState.ACTIVE));
    }

    /** Returns whether it moved any. */
    private boolean spread(Group group, List<ShardState> fed) {
        Map<NodeState, Double> loads = new HashMap<>();
        for (NodeState node : group.members) loads.put(node, (double) bytesOn(node, fed) / node.processors);
        int mostWriters = mostWriters(group, fed.size());
        boolean moved = false;
        for (NodeState from : group.members) {
            if (!isFull(from, fed)) continue;
            for (Move move; (move = bestMove(from, fed, loads, mostWriters)) != null; moved = true) {
                LOG.info("a feed fills [{}], so [{}] takes the primary of {}", from.name, move.to.name, move.shard.id);
                loads.merge(from, (double) -bytesOf(move.shard) / from.processors, Double::sum);
                loads.merge(move.to, (double) bytesOf(move.shard) / move.to.processors, Double::sum);
                lend(move.shard, move.to);
            }
        }
        return moved;
    }

    /**
     * A search on a node that is being fed waits for its cores and its collector. So enough members are kept for the searches, and
     * also any that would not lessen the most shards that one node has.
     */
    private static int mostWriters(Group group, int fedShards) {
        double cores = searchedCores(group);
        double left =
                cores < LEAST_SEARCHED_CORES ? 0 : cores / FULLEST_SEARCHERS - processorsOf(group.searchers.stream());
        double each = (double) processorsOf(group.members.stream()) / group.members.size();
        int writers = group.members.size() - (int) Math.ceil(Math.max(0, left) / each);
        while (left > 0 && writers > 2 && Math.ceilDiv(fedShards, writers - 1) == Math.ceilDiv(fedShards, writers))
            writers--;
        return writers;
    }

    private static @Nullable Move bestMove(
            NodeState from, List<ShardState> fed, Map<NodeState, Double> loads, int mostWriters) {
        boolean mayAddWriter =
                loads.values().stream().filter(bytes -> bytes > 0).count() < mostWriters;
        double load = loads.getOrDefault(from, 0.0);
        return fed.stream()
                .filter(shard -> from.equals(shard.primary) && (shard.feedsOn == null || shard.feedsOn.equals(from)))
                .flatMap(shard -> shard.goal().stream()
                        .filter(to -> mayLead(to, shard) && to.serves(shard) && !isFull(to, fed))
                        .filter(to -> mayAddWriter || loads.getOrDefault(to, 0.0) > 0)
                        .map(to -> new Move(
                                shard,
                                to,
                                Math.max(
                                        load - (double) bytesOf(shard) / from.processors,
                                        loads.getOrDefault(to, 0.0) + (double) bytesOf(shard) / to.processors))))
                .filter(move -> move.heavier < load
                        && loads.getOrDefault(move.to, 0.0) + (double) bytesOf(move.shard) / move.to.processors
                                < MOST_LEFT * load)
                .min(Comparator.comparingDouble(Move::heavier)
                        .thenComparingDouble(move -> loads.getOrDefault(move.to, 0.0)))
                .orElse(null);
    }

    private void lend(ShardState shard, @Nullable NodeState node) {
        if (Objects.equals(node, shard.feedsOn)) return;
        shard.feedsOn = node;
        state.touch(shard);
    }

    private static boolean mayLead(NodeState node, ShardState shard) {
        return shard.pin == Pin.NONE && node.isFit() && Objects.equals(node.group, shard.home) && !shard.shuns(node);
    }

    private static boolean isFull(NodeState node, List<ShardState> fed) {
        return bytesOn(node, fed) >= LEAST_BYTES_A_SECOND * node.processors
                && fed.stream()
                        .anyMatch(shard ->
                                node.equals(shard.primary) && costOf(shard).fillsNode());
    }

    /** Of the processors that can search the group's shards. */
    private static double searchedShare(Group group) {
        return searchedCores(group)
                / Math.max(1, processorsOf(Stream.concat(group.members.stream(), group.searchers.stream())));
    }

    private static double searchedCores(Group group) {
        return group.shards.stream()
                .mapToDouble(shard -> shard.demand.searchCores)
                .sum();
    }

    private static int processorsOf(Stream<NodeState> nodes) {
        return nodes.filter(NodeState::isPresent)
                .mapToInt(node -> node.processors)
                .sum();
    }

    private static long bytesOn(NodeState node, List<ShardState> fed) {
        return totalOf(fed.stream().filter(shard -> node.equals(shard.primary)).toList());
    }

    private static long totalOf(List<ShardState> fed) {
        return fed.stream().mapToLong(FeedSpread::bytesOf).sum();
    }

    private static long bytesOf(ShardState shard) {
        return costOf(shard).fedBytesPerSecond();
    }

    private static ShardCost costOf(ShardState shard) {
        return shard.primary == null
                ? ShardCost.NONE
                : shard.primary.status.load().costs().getOrDefault(shard.id, ShardCost.NONE);
    }
}
