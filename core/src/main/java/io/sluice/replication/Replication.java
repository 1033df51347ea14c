package io.sluice.replication;

import io.sluice.blob.Priority;
import io.sluice.cluster.ChangedShards;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.follow.Follower;
import io.sluice.replication.message.Acknowledged;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.publish.PlannedStops;
import io.sluice.replication.publish.PrimaryTerm;
import io.sluice.replication.publish.Writer;
import io.sluice.replication.publish.WriterFigures;
import io.sluice.replication.takeover.Seals;
import io.sluice.replication.takeover.Takeover;
import io.sluice.replication.takeover.Witnesses;
import io.sluice.runtime.ShardTurns;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One node's replication: it opens the copies and takes the primaries that the layout names. For fibers only. */
public final class Replication {
    /** The owner record is read and written, and the rest is shared. */
    private static final double REQUESTS_A_TAKEOVER = 2.5;

    private final NodeContext node;
    private final Follower follower;
    private final Witnesses witnesses;
    private final Takeover takeover;
    private final ShardTurns turns;
    private final DamagedShards damaged;
    private final SortedMap<ShardId, PrimaryRole> roles = new TreeMap<>();

    /** The shards for which this process has seen a primary named. */
    private final Set<ShardId> everLed = new HashSet<>();

    /** Their roles have gone by a later layout than the last that was followed. */
    private final Set<ShardId> endedRoles = new HashSet<>();

    private Layout followed = Layout.NONE;
    private @Nullable CompletableFuture<Writer> writer;
    private WriterFigures earlierWriters = WriterFigures.NONE;

    public Replication(NodeContext node) {
        this.node = node;
        this.damaged = new DamagedShards(node);
        this.follower = new Follower(node, this::onSealed, this::onDamagedHead);
        this.witnesses = new Witnesses(node);
        this.takeover = new Takeover(node.fibers(), node.bucket(), node.logBytes(), node.passes(), witnesses::ask);
        this.turns = new ShardTurns(
                node.fibers(), node.passes(), () -> node.bucket().budget().share() / REQUESTS_A_TAKEOVER);
        takeover.onLogged(turns::hasten);
        takeover.expect(turns::upcoming);
    }

    public void start() {
        witnesses.start();
        follower.start();
        node.transport()
                .register(
                        Messages.WRITER_ID,
                        (_, _) -> node.fibers().supply(() -> {
                            Writer running = runningWriter();
                            return OneField.of(running == null ? "" : running.id());
                        }));
        node.transport()
                .register(
                        Messages.ACKNOWLEDGED,
                        (_, request) -> node.fibers().supply(() -> {
                            Writer running = runningWriter();
                            Acknowledged.Question asked = Records.fromBytes(request, Acknowledged.Question.class);
                            return Records.toBytes(
                                    running != null && running.id().equals(asked.writer())
                                            ? running.acknowledged(asked.shards())
                                            : Acknowledged.NOTHING);
                        }));
        node.transport()
                .register(
                        Messages.FAREWELL,
                        (from, _) -> node.fibers().supply(() -> {
                            Writer running = runningWriter();
                            return OneField.of(running == null || PlannedStops.accept(node, running, from));
                        }));
        new PrimaryTermRequests(node, shard -> {
                    Writer running = runningWriter();
                    return running == null ? null : running.primaryTerm(shard);
                })
                .register();
        node.cluster().onChange(_ -> node.fibers().start(this::followLayout));
        followLayout();
    }

    /** The last step of a planned stop: see {@link PlannedStops}. No writer drops a node that the layout still has alive. */
    public void leave() {
        if (roles.isEmpty() && !node.cluster().layout().isAlive(node.name())) follower.leave();
    }

    /** The shard's copy on this node, if it has one. Any thread may call it. */
    public @Nullable Copy copy(ShardId shard) {
        return follower.copy(shard);
    }

    /** The last checkpoint that a running primary on this node has published for the shard, or null. */
    public @Nullable Manifest published(ShardId shard) {
        Writer running = runningWriter();
        PrimaryTerm primaryTerm = running == null ? null : running.primaryTerm(shard);
        return primaryTerm == null ? null : primaryTerm.published();
    }

    public List<NodeStatus.CopyStatus> copies() {
        return follower.status();
    }

    public List<NodeStatus.PrimaryStatus> primaries() {
        return roles.values().stream().map(PrimaryRole::status).toList();
    }

    /** The shards that a damaged object has lately kept this node from taking, each with the cause. */
    public SortedMap<ShardId, String> damagedShards() {
        return damaged.causes(this::copies);
    }

    /** As {@link Witnesses#ask}. */
    public long witnessedSlots(Head head) {
        return witnesses.ask(head);
    }

    /** Why some primaries here have been refusing writes, or null. */
    public @Nullable String writeRefusal() {
        Writer running = runningWriter();
        return running == null ? null : running.refusal();
    }

    public WriterFigures writerFigures() {
        Writer last = lastWriter();
        return last == null ? earlierWriters : last.figures().after(earlierWriters);
    }

    /** Whether a copy of the shard is open or still closing. Any thread may call it. */
    public boolean usesFolder(ShardId shard) {
        return follower.has(shard);
    }

    /** Starts a copy again whose files went bad. It checks what is left, and serves nothing until it has caught up. */
    public void reopen(ShardId shard) {
        follower.reopen(shard);
    }

    /** A request waits for the shard's takeover, which then goes before the others. */
    public void hastenTakeover(ShardId shard) {
        // The request may have come before this node has followed the layout.
        if (!roles.containsKey(shard)) followLayout();
        turns.hasten(shard);
    }

    /** The catalog has changed, and an index may be gone, have begun an era or have another refresh interval. */
    public void onCatalog() {
        follower.onCatalog();
        roles.values().forEach(PrimaryRole::onCatalog);
    }

    private void followLayout() {
        Layout layout = node.cluster().layout();

        SortedSet<ShardId> changed = new TreeSet<>(ChangedShards.between(followed, layout));
        changed.addAll(endedRoles);
        endedRoles.clear();
        followed = layout;
        changed.forEach(this::follow);
        wakeWriter();
    }

    private void follow(ShardId shard) {
        Layout.Assignment assignment = followed.shards().get(shard);
        PrimaryRole role = roles.get(shard);
        if (role != null) role.onLayout();
        else if (assignment != null && node.name().equals(assignment.primary())) startRole(shard);

        if (roles.containsKey(shard)
                || (assignment != null && assignment.replicas().contains(node.name()))) follower.add(shard);
        else follower.drop(shard);

        if (assignment != null && assignment.primary() != null) everLed.add(shard);
        else if (assignment == null && !followed.shards().isEmpty()) everLed.remove(shard);
    }

    private void wakeWriter() {
        Writer running = runningWriter();
        if (running != null) running.onLayout();
    }

    private void startRole(ShardId shard) {
        boolean first = !everLed.contains(shard) && !node.host().existedAtStart(shard);
        PrimaryRole role = new PrimaryRole(node, shard, follower, takeover, turns, this::writer, damaged, first);
        roles.put(shard, role);
        turns.expect(shard);
        node.fibers().start(() -> {
            role.run();
            onRoleEnded(shard);
        });
    }

    /** A thousand roles may end together, so none goes through the whole layout. */
    private void onRoleEnded(ShardId shard) {
        roles.remove(shard);
        endedRoles.add(shard);
        turns.end(shard);
        Layout.Assignment assignment = node.assignment(shard);
        if (assignment == null || !assignment.copies().contains(node.name())) follower.drop(shard);
        wakeWriter();
        node.statusChanged().run();
    }

    /** The running writer, or a new one. */
    private Writer writer() {
        if (writer == null || (writer.isDone() && runningWriter() == null)) {
            earlierWriters = writerFigures();
            writer = node.fibers().supply(() -> Writer.create(node, witnesses, follower::onPublishedHere));
        }
        return node.fibers().await(writer);
    }

    private @Nullable Writer lastWriter() {
        return writer == null || writer.state() != Future.State.SUCCESS ? null : writer.resultNow();
    }

    private @Nullable Writer runningWriter() {
        Writer created = lastWriter();
        return created != null && created.running() ? created : null;
    }

    /** An idle writer makes no request that could meet its seal, so it learns of it from this node's copies. */
    private void onDamagedHead(String damaged) {
        Writer running = runningWriter();
        if (running == null || !running.id().equals(damaged)) return;
        // One bad read may have been the network's fault.
        if (new Seals(node.fibers(), node.bucket().requests(Priority.URGENT, () -> true)).hasDamagedHead(damaged))
            running.end("the store has damaged or lost its head");
    }

    private void onSealed(String sealed) {
        Writer running = runningWriter();
        if (running != null && running.id().equals(sealed)) running.onSealed("head");
    }
}
