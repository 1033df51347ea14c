package io.sluice.replication;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.follow.Follower;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.publish.PrimaryTerm;
import io.sluice.replication.publish.WonTerm;
import io.sluice.replication.publish.Writer;
import io.sluice.replication.takeover.ShardLog;
import io.sluice.replication.takeover.Takeover;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ShardTurns;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's attempt to hold one shard as primary: the takeover, then the primary term. */
final class PrimaryRole implements Takeover.Order {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryRole.class);
    private static final long COPY_POLL_MILLIS = 50;
    private static final long RETRY_MILLIS = 200;
    private static final long TERM_PATIENCE_MILLIS = 20_000;

    /** Long enough for the controller to see the failure and choose another node. */
    private static final long FAILED_MILLIS = 5_000;

    /** A node that a controller has failed over has read by then that it is counted out. */
    private static final long UNLED_MILLIS = 3_000;

    private final NodeContext node;
    private final ShardId shard;
    private final Follower follower;
    private final Takeover takeover;
    private final ShardTurns turns;
    private final Supplier<Writer> writers;
    private final DamagedShards damaged;
    private final boolean first;
    private final Changes layouts;
    private NodeStatus.PrimaryState state = NodeStatus.PrimaryState.TAKING_OVER;
    private long highestTerm;
    private long wonTerm;

    /** A term of its own that it replaces without an order. */
    private long resumedTerm;

    private @Nullable PrimaryTerm primaryTerm;
    private @Nullable Writer claimant;

    PrimaryRole(
            NodeContext node,
            ShardId shard,
            Follower follower,
            Takeover takeover,
            ShardTurns turns,
            Supplier<Writer> writers,
            DamagedShards damaged,
            boolean first) {
        this.first = first;
        this.damaged = damaged;
        this.node = node;
        this.shard = shard;
        this.follower = follower;
        this.takeover = takeover;
        this.turns = turns;
        this.writers = writers;
        this.layouts = new Changes(node.fibers());
    }

    /** Returns when the layout names another node and the shard has been let go. */
    void run() {
        while (order() != null) {
            if (isOfPastEra()) resumedTerm = wonTerm;
            if (orderIsVoid()) {
                enter(NodeStatus.PrimaryState.ORDER_VOID);
                awaitOrder();
                continue;
            }
            enter(NodeStatus.PrimaryState.TAKING_OVER);
            try {
                takeInTurn();
            } catch (CancellationException e) {
                LOG.info("stopped taking {}: {}", shard, e.getMessage());
                if (order() != null && !orderIsVoid()) node.fibers().sleep(RETRY_MILLIS);
            } catch (RuntimeException e) {
                LOG.error("cannot hold {}", shard, e);
                takeover.forgetDeposed();
                damaged.onFailure(shard, knownTerm(), e);
                enter(NodeStatus.PrimaryState.FAILED);
                layouts.await(() -> order() == null, FAILED_MILLIS);
            }
        }
    }

    /**
     * With no controller to repeat the order, the last one stands against the term that it won. The owner record is read before
     * that is replaced, so a shard that another node has taken meanwhile stays there.
     */
    private void awaitOrder() {
        while (order() != null && orderIsVoid()) {
            layouts.await(
                    () -> order() == null || !orderIsVoid(), highestTerm == wonTerm ? UNLED_MILLIS : Fibers.FOREVER);
            if (node.cluster().isUnled() && !node.host().isDeleted(shard)) resumedTerm = wonTerm;
        }
    }

    void onLayout() {
        // A deletion must not wait for a controller to drop the shard, or it would seal this node's writer.
        if (primaryTerm != null && (order() == null || node.host().isDeleted(shard) || isOfPastEra()))
            primaryTerm.release();
        if (primaryTerm == null && order() == null) turns.end(shard);
        layouts.announce();
    }

    void onCatalog() {
        if (node.host().isDeleted(shard) || isOfPastEra()) onLayout();
        if (primaryTerm != null) primaryTerm.onCatalog();
    }

    /** Its index has begun to follow or to lead since it won its term, which it then replaces without an order. */
    boolean isOfPastEra() {
        return wonTerm > 0 && wonTerm < firstTerm();
    }

    @Override
    public long firstTerm() {
        return node.host().firstTerm(shard);
    }

    NodeStatus.PrimaryStatus status() {
        if (primaryTerm != null) return primaryTerm.status();
        // That write is followed to its end. The store may fail it for this node only, so another should try meanwhile.
        boolean cannotClaim = node.bucket().health().failsAlone(Keys.owner(shard));
        return new NodeStatus.PrimaryStatus(
                shard, cannotClaim ? NodeStatus.PrimaryState.FAILED : state, highestTerm, CheckpointId.NONE, 0);
    }

    @Override
    public void check(long ownerTerm) {
        highestTerm = Math.max(highestTerm, ownerTerm);
        if (order() == null || orderIsVoid())
            throw new CancellationException("the order does not stand against term " + ownerTerm);
    }

    @Override
    public boolean awaitsRelease() {
        Layout.Assignment order = order();
        return order != null && order.handOver() && highestTerm != resumedTerm;
    }

    @Override
    public void awaitNews(long millis) {
        copy().awaitRelease(highestTerm, millis);
    }

    @Override
    public long knownTerm() {
        Layout.Assignment order = order();
        return Math.max(highestTerm, order == null ? 0 : order.replacesTerm());
    }

    @Override
    public long heardTerm() {
        Copy copy = follower.copy(shard);
        return copy == null ? 0 : copy.heardTerm();
    }

    @Override
    public @Nullable String heardHolder() {
        Copy copy = follower.copy(shard);
        return copy == null ? null : copy.heardHolder(knownTerm());
    }

    @Override
    public Head.@Nullable Entry heardRelease(long term) {
        return copy().heardRelease(term);
    }

    @Override
    public boolean isFirst() {
        return first;
    }

    @Override
    public boolean needsItsData() {
        return true;
    }

    /** A hand-over stops the shard's writes, and the controller paces those. */
    private void takeInTurn() {
        try {
            // A cluster that starts afresh gives its orders before it knows any term. One head shows most of them to be
            // void.
            if (!first && knownTerm() == 0 && node.passes().areMany(follower.size()))
                check(copy().awaitTerm(TERM_PATIENCE_MILLIS));
            if (!awaitsRelease()) turns.await(shard);
            if (order() != null) takeAndHold();
        } finally {
            turns.end(shard);
        }
    }

    private void takeAndHold() {
        TakeoverTimes times = new TakeoverTimes(node.fibers());
        CompletableFuture<Writer> starting = node.fibers().supply(writers);
        Takeover.Won won = takeover.claim(
                shard,
                () -> {
                    node.fibers().await(starting);
                    claimant = writers.get();
                    return claimant.id();
                },
                this);
        Owner owner = won.owner().value();
        highestTerm = owner.term();
        if (owner.isTombstone()) throw new CancellationException("its index is deleted");
        wonTerm = owner.term();
        times.ended("to claim");
        LOG.info(
                "claimed {} in term {} with {} bytes of log to replay",
                shard,
                owner.term(),
                won.log().storedBytes());
        if (!loadAndHold(owner, won.log(), times)) takeover.retireUnopened(shard, won.owner());
    }

    /** Returns false if the index was deleted before the primary opened. */
    private boolean loadAndHold(Owner owner, ShardLog log, TakeoverTimes times) {
        Copy copy = copy();
        Manifest base;
        try {
            if (owner.base().checkpoint() == null)
                takeover.markBegun(shard, () -> order() != null && !node.host().isDeleted(shard));
            base = copy.prepareForPromotion(owner.base().checkpoint(), () -> order() != null);
        } catch (RuntimeException e) {
            if (node.host().isDeleted(shard)) return false;
            Objects.requireNonNull(claimant).forfeitUnopened(shard, owner.term());
            throw e;
        }
        times.ended("to catch up");
        try {
            return Objects.requireNonNull(claimant)
                    .hold(new WonTerm(shard, owner.term(), owner.base(), base, copy.storage(), log), opened -> {
                        primaryTerm = opened;
                        opened.watchStart(() -> onFirstCapture(times), () -> onActive(times));
                        onLayout();
                    });
        } finally {
            primaryTerm = null;
        }
    }

    private void onFirstCapture(TakeoverTimes times) {
        times.ended("to open, replay and flush");
        turns.share(shard);
    }

    private void onActive(TakeoverTimes times) {
        times.ended("to publish");
        LOG.info("took {} over in {}", shard, times);
        turns.end(shard);
    }

    /** A role keeps its copy open, but an earlier copy of the shard may still be closing. */
    private Copy copy() {
        Copy copy;
        while ((copy = follower.copy(shard)) == null) node.fibers().sleep(COPY_POLL_MILLIS);
        return copy;
    }

    private Layout.@Nullable Assignment order() {
        Layout.Assignment assignment = node.assignment(shard);
        return assignment != null && node.name().equals(assignment.primary()) ? assignment : null;
    }

    private boolean orderIsVoid() {
        Layout.Assignment order = order();
        return order != null && highestTerm > Math.max(order.replacesTerm(), resumedTerm);
    }

    private void enter(NodeStatus.PrimaryState next) {
        state = next;
        node.statusChanged().run();
    }
}
