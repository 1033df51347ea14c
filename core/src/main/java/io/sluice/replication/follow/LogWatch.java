package io.sluice.replication.follow;

import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Acknowledged;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.schema.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Tells this node's copies which writes their writers have acknowledged. It asks each writer, which costs no request to the store, and
 * reads the log of one that does not answer. An answer is dated from its question, so one that waited in a queue only proves less.
 */
final class LogWatch {
    private static final long ASK_EVERY_MILLIS = 1_000;

    /** Many shards begin a term together. */
    private static final long MIN_GAP_MILLIS = 20;

    private static final long ANSWER_PATIENCE_MILLIS = 500;

    /** An ordinary failover is over by then, and a longer one leaves 6 s for the reading before a copy would refuse. */
    private static final long READ_LOG_AFTER_MILLIS = 3_000;

    /** No writer of another region can be asked, so its log is read all the time. */
    private static final long LEADERS_LOG_EVERY_MILLIS = 500;

    private final NodeContext node;
    private final Map<ShardId, Copy> copies;
    private final Signal wake;
    private final Set<String> scanning = new HashSet<>();

    /** How many slots the last reading of each leader's log has found. */
    private final Map<String, Integer> lastFound = new HashMap<>();

    /** @param copies a view of all on this node */
    LogWatch(NodeContext node, Map<ShardId, Copy> copies) {
        this.node = node;
        this.copies = copies;
        this.wake = new Signal(node.fibers());
    }

    /** A copy has heard of a new term, and cannot serve it before it knows what that has acknowledged. */
    void askSoon() {
        wake.raise();
    }

    void run() {
        while (true) {
            SortedMap<String, List<Copy>> byWriter = new TreeMap<>();
            for (Copy copy : copies.values()) {
                Owner.LogRange unread = copy.unseen().unread();
                if (copy.isOpen() && unread != null)
                    byWriter.computeIfAbsent(unread.writer(), _ -> new ArrayList<>())
                            .add(copy);
            }
            boolean ofLeader = node.importHost() != null;
            BiConsumer<String, List<Copy>> watching = ofLeader ? this::readLeadersLog : this::watch;
            byWriter.forEach((writer, group) -> node.fibers().start(() -> watching.accept(writer, group)));
            lastFound.keySet().retainAll(byWriter.keySet());
            int shards = byWriter.values().stream().mapToInt(List::size).sum();
            long gap = Math.clamp(2 * node.passes().urgentGapMillis(shards), MIN_GAP_MILLIS, ASK_EVERY_MILLIS);
            node.fibers().sleep(gap);
            wake.await(Math.max(0, (ofLeader ? LEADERS_LOG_EVERY_MILLIS : ASK_EVERY_MILLIS) - gap));
        }
    }

    private void readLeadersLog(String writer, List<Copy> group) {
        if (!scanning.add(writer)) return;
        try {
            lastFound.put(writer, new LogScan(node, writer, group).readFor(group, lastFound.getOrDefault(writer, 0)));
        } finally {
            scanning.remove(writer);
        }
    }

    private void watch(String writer, List<Copy> group) {
        Moment askedAt = Moment.now(node.fibers());
        byte[] question = Records.toBytes(new Acknowledged.Question(writer));
        CompletableFuture<Void> answered = node.transport()
                .call(Keys.nodeOf(writer), Messages.ACKNOWLEDGED, question, Messages.TIMEOUT)
                .thenAcceptAsync(
                        answer -> onAnswer(Records.fromBytes(answer, Acknowledged.class), askedAt),
                        node.fibers()::start);
        node.fibers().waitFor(answered, ANSWER_PATIENCE_MILLIS);
        List<Copy> blind = group.stream()
                .filter(copy -> copy.unseen().blindForMillis() > READ_LOG_AFTER_MILLIS)
                .toList();
        if (blind.isEmpty() || !scanning.add(writer)) return;
        try {
            new LogScan(node, writer, group).readFor(blind, 0);
            for (Copy copy : group) {
                long doubted = copy.unseen().takeDoubted();
                if (doubted >= 0) node.host().hasten(copy.shard(), doubted);
            }
        } finally {
            scanning.remove(writer);
        }
    }

    void onAnswer(Acknowledged answer, Moment askedAt) {
        for (Acknowledged.Shard shard : answer.shards()) {
            Copy copy = copies.get(shard.shard());
            if (copy == null) continue;
            copy.unseen().onAnswer(shard, answer.slots(), askedAt);
            if (shard.leader() != null) copy.leaders().onAnswer(shard.leader(), askedAt);
            copy.reviewFreshness();
        }
    }
}
