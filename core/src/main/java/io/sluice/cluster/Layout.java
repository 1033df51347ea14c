package io.sluice.cluster;

import io.sluice.id.ShardId;
import io.sluice.schema.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The controller's current orders.
 *
 * @param epoch rises with each new controller; 0 until this node has heard from one
 * @param version rises with each change within an epoch
 * @param lastOrders for each node or shard that an operator has given an order for, by {@link #subjectOf subject}, the layout that
 *     took the last one. An order that changed nothing counts too.
 */
public record Layout(
        long epoch,
        long version,
        String controller,
        SortedMap<String, Member> nodes,
        SortedMap<ShardId, Assignment> shards,
        SortedMap<String, LayoutVersion> lastOrders) {
    public static final Layout NONE = new Layout(0, 0, "", new TreeMap<>(), new TreeMap<>());

    /** For a cluster that has had no orders. */
    public Layout(
            long epoch,
            long version,
            String controller,
            SortedMap<String, Member> nodes,
            SortedMap<ShardId, Assignment> shards) {
        this(epoch, version, controller, nodes, shards, new TreeMap<>());
    }

    /** A node's subject is its name, which has no space. */
    public static String subjectOf(ShardId shard) {
        return "shard " + shard;
    }

    public boolean isAlive(String node) {
        Member member = nodes.get(node);
        return member != null && member.alive();
    }

    public boolean isSearchOnly(String node) {
        Member member = nodes.get(node);
        return member != null && member.searchOnly();
    }

    /** Whether it is far slower than its peers, by its own report. */
    public boolean isSlow(String node) {
        Member member = nodes.get(node);
        return member != null && member.seat().slow();
    }

    /** How many of the replicas that a shard normally has are absent, slow or loading. One that is only moving is not missed. */
    public int missingReplicas(Assignment shard) {
        int ready = 0;
        for (String node : shard.replicas()) {
            Member member = nodes.get(node);
            if (member != null
                    && member.alive()
                    && !member.seat().slow()
                    && !shard.loading().contains(node)) ready++;
        }
        return Math.max(0, Math.min(shard.goal().replicas(), shard.replicas().size()) - ready);
    }

    /** Whether it lacks at least half of them, so that the rest cannot carry it without the primary's whole node. */
    public boolean isShorthanded(Assignment shard) {
        int missing = missingReplicas(shard);
        return missing > 0 && 2 * missing >= shard.goal().replicas();
    }

    /** A node. One that is absent for a short while stays here, with its copies, as not alive. */
    public record Member(
            String name,
            String zone,
            String httpUrl,
            String transportAddress,
            boolean alive,
            boolean draining,
            Seat seat) {
        /** A node in no group. */
        public Member(
                String name, String zone, String httpUrl, String transportAddress, boolean alive, boolean draining) {
            this(name, zone, httpUrl, transportAddress, alive, draining, Seat.NONE);
        }

        public boolean searchOnly() {
            return seat.searchOnly();
        }
    }

    /** A node's group, numbered from 1, and its part there. A search-only node holds one more replica of each of the group's shards. */
    public record Seat(int group, boolean writer, boolean searchOnly, boolean slow) {
        public static final Seat NONE = new Seat(0, false, false, false);
    }

    /**
     * Where a shard is heading. Only the next controller needs it.
     *
     * @param replicas how many its index asks for
     * @param copies the nodes that should end up with a copy, the primary's first
     * @param spreadFromBytesPerSecond unless 0, that node has the primary only for a feed, of which the group's writer took so much alone
     */
    public record Goal(
            int group,
            int replicas,
            List<String> copies,
            Pin pin,
            Order order,
            @Tag(1) long spreadFromBytesPerSecond) {
        public Goal(int group, int replicas, List<String> copies, Pin pin, Order order) {
            this(group, replicas, copies, pin, order, 0);
        }

        /** For a shard that no operator has moved. */
        public Goal(int group, int replicas, List<String> copies, Pin pin) {
            this(group, replicas, copies, pin, Order.NONE);
        }

        /** How many replicas it has beyond those: lent for being hot, or on search-only nodes. */
        public int loans() {
            return Math.max(0, copies.size() - 1 - replicas);
        }
    }

    /**
     * A shard's goal as an operator's last move left it. A restart of the whole cluster goes back to it, since stopping the nodes
     * changes the goals.
     */
    public record Order(List<String> copies, Pin pin) {
        public static final Order NONE = new Order(List.of(), Pin.NONE);
    }

    /** What an operator's move has fixed in place. */
    public enum Pin {
        NONE,
        COPIES,
        COPIES_AND_PRIMARY
    }

    /**
     * Where one shard belongs.
     *
     * @param primary the node that should hold it, or null while there is none to choose
     * @param replacesTerm the order is void once the owner record's term is higher, so that a late duplicate cannot
     *     depose a successor. The node then reports that term, and the controller may repeat the order with it.
     * @param handOver whether to wait for the present owner's release, and not seal its writer. A primary releases a
     *     shard as soon as it sees that it is no longer the one named.
     * @param replicas every other node with a copy, loading or not
     * @param loading those replicas that have not yet caught up since they were added or their node started, or that wait
     *     for that node to warm up
     */
    public record Assignment(
            @Nullable String primary,
            long replacesTerm,
            boolean handOver,
            List<String> replicas,
            List<String> loading,
            Goal goal) {
        /** A shard that is where it should be, and in no group. */
        public Assignment(
                @Nullable String primary,
                long replacesTerm,
                boolean handOver,
                List<String> replicas,
                List<String> loading) {
            this(primary, replacesTerm, handOver, replicas, loading, new Goal(0, replicas.size(), List.of(), Pin.NONE));
        }

        /** Every node with a copy, the primary's first. */
        public List<String> copies() {
            if (primary == null) return replicas;
            List<String> all = new ArrayList<>(1 + replicas.size());
            all.add(primary);
            all.addAll(replicas);
            return all;
        }
    }
}
