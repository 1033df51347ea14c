package io.sluice.replication.follow;

import io.sluice.format.Head;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells this node's copies which writes their writers have acknowledged. It asks each writer, which costs no request to the store, and
 * reads the log of one that does not answer. An answer is dated from its question, so one that waited in a queue only proves less.
 */
final class LogWatch {
    private static final long ASK_EVERY_MILLIS = 1_000;

    /** About thousands of shards. That adds less to a copy's age than its proofs do, and is well short of a read of the log. */
    private static final long ASK_SELDOM_MILLIS = 2_000;

    /** Many shards begin a term together. */
    private static final long MIN_GAP_MILLIS = 20;

    private static final long ANSWER_PATIENCE_MILLIS = 500;

    /** An ordinary failover is over by then, and a longer one leaves 6 s for the reading before a copy would refuse. */
    static final long READ_LOG_AFTER_MILLIS = 3_000;

    /** No writer of another region can be asked, so its log is watched all the time. */
    private static final long LEADERS_LOG_EVERY_MILLIS = 250;

    private final NodeContext node;
    private final Collection<Copy> copies;
    private final Function<ShardId, @Nullable Copy> copyOf;
    private final Set<Copy> inNewTerms = new LinkedHashSet<>();
    private final Signal wake;
    private final Set<String> scanning = new HashSet<>();
    private final Map<String, LeadersLog> leadersLogs = new HashMap<>();

    /** @param copies a view of all on this node */
    LogWatch(NodeContext node, Collection<Copy> copies, Function<ShardId, @Nullable Copy> copyOf) {
        this.copyOf = copyOf;
        this.node = node;
        this.copies = copies;
        this.wake = new Signal(node.fibers());
    }

    /** A copy has heard of a new term, and cannot serve it before it knows what that has acknowledged. */
    void askSoon(Copy copy) {
        inNewTerms.add(copy);
        wake.raise();
    }

    void onHead(Head head) {
        LeadersLog log = leadersLogs.get(head.writer());
        if (log != null && log.onStart(head.logStart())) wake.raise();
    }

    void run() {
        boolean ofLeader = node.importHost() != null;
        long allDueAt = 0;
        while (true) {
            if (ofLeader) {
                SortedMap<String, List<Copy>> byWriter = byWriter(copies);
                byWriter.forEach((writer, group) -> node.fibers().start(() -> tend(writer, group)));
                leadersLogs.keySet().retainAll(byWriter.keySet());
                allDueAt = node.now() + LEADERS_LOG_EVERY_MILLIS;
            } else {
                boolean all = node.now() >= allDueAt;
                if (all) allDueAt = node.now() + askEveryMillis();
                byWriter(all ? copies : inNewTerms)
                        .forEach((writer, group) -> node.fibers().start(() -> watch(writer, group, all)));
            }
            inNewTerms.clear();
            node.fibers().sleep(MIN_GAP_MILLIS);
            wake.await(Math.max(0, allDueAt - node.now()));
        }
    }

    private long askEveryMillis() {
        return Math.min(ASK_SELDOM_MILLIS, node.passes().routineGapMillis(2 * copies.size(), ASK_EVERY_MILLIS));
    }

    private static SortedMap<String, List<Copy>> byWriter(Collection<Copy> some) {
        SortedMap<String, List<Copy>> byWriter = new TreeMap<>();
        for (Copy copy : some) {
            Owner.LogRange unread = copy.unseen().unread();
            if (copy.isOpen() && unread != null)
                byWriter.computeIfAbsent(unread.writer(), _ -> new ArrayList<>())
                        .add(copy);
        }
        return byWriter;
    }

    private void tend(String writer, List<Copy> group) {
        leadersLogs.computeIfAbsent(writer, _ -> new LeadersLog(node, writer)).tend(group);
    }

    private void watch(String writer, List<Copy> group, boolean all) {
        Moment askedAt = Moment.now(node.fibers());
        List<ShardId> shards = all ? List.of() : group.stream().map(Copy::shard).toList();
        byte[] question = Records.toBytes(new Acknowledged.Question(writer, shards));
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
            // One reading serves all that follow the writer.
            List<Copy> followers = byWriter(copies).getOrDefault(writer, List.of());
            new LogScan(node, writer, followers).readFor(blind, 0);
            for (Copy copy : followers) {
                long doubted = copy.unseen().takeDoubted();
                if (doubted >= 0) node.host().hasten(copy.shard(), doubted);
            }
        } finally {
            scanning.remove(writer);
        }
    }

    void onAnswer(Acknowledged answer, Moment askedAt) {
        for (Acknowledged.Shard shard : answer.shards()) {
            Copy copy = copyOf.apply(shard.shard());
            if (copy == null) continue;
            copy.unseen().onAnswer(shard, answer.slots(), askedAt);
            if (shard.leader() != null) copy.leaders().onAnswer(shard.leader(), askedAt);
            copy.reviewFreshness();
        }
    }
}
