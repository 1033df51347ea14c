package io.sluice.membership;

import io.sluice.blob.Bucket;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import io.sluice.schema.Records;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's part in the cluster. It obeys the controller, and may become it. Any thread may call it, and no call blocks. */
public final class ClusterMember implements ClusterView {
    /** For the other nodes to learn that this one has left, and for the searches that they have sent to finish. */
    private static final long FAREWELL_MILLIS = 300;

    private static final long LONGEST_LEAVE_MILLIS = 60_000;

    /** An election is over by then, unless the store is down or nobody is left. */
    private static final long ELECTION_MILLIS = 2 * MembershipTimes.SILENCE;

    private final MemberContext node;
    private final Leases leases;
    private final FollowerState followerState;
    private final RollWatch watch;
    private final OrderService desk;
    private volatile @Nullable LeaderState term;

    public ClusterMember(
            MemberSettings settings,
            Fibers fibers,
            Bucket bucket,
            Transport transport,
            AddressBook addresses,
            MemberHost memberHost) {
        this.node = new MemberContext(
                settings, fibers, bucket, new StoredRoll(fibers), transport, addresses, memberHost, new HashSet<>());
        this.leases = new Leases(node);
        this.followerState = new FollowerState(node, leases);
        this.watch = new RollWatch(node, leases, followerState);
        this.desk = new OrderService(node, followerState, this::requireOffice);
    }

    public void start() {
        followerState.start();
        desk.start();
        node.serve(MemberContext.NUDGE, (from, _) -> {
            requireOffice().onNudge(from);
            return MemberContext.EMPTY;
        });
        node.serve(
                MemberContext.JOIN,
                (_, request) -> requireOffice()
                        .onJoin(Records.fromBytes(request, Registration.class))
                        .toBytes());
        node.fibers().start(watch::run);
        node.fibers().start(this::serveTerms);
    }

    public Leases leases() {
        return leases;
    }

    public boolean isController() {
        return term != null;
    }

    /** Whether it is counted as alive, as far as it has heard. An outage of the store alone does not change that. */
    public boolean isMember() {
        return layout().isAlive(node.name())
                && (isLedLately(MembershipTimes.SILENCE + SafetyTimes.CATALOG_LEASE) || leases.isCountedAlive());
    }

    /** Whether a controller has been at work here within the time that an election takes. */
    public boolean knowsController() {
        return isLedLately(ELECTION_MILLIS + MembershipTimes.SILENCE);
    }

    /** Gets this node's status to the controller now. It is cheap. */
    public void statusChanged() {
        followerState.nudgeController();
    }

    /**
     * Completes once the order would outlast any change of controller, and a restart of the whole cluster.
     *
     * @param isAwaited whether its client certainly still waits. Once it does not, the order is sent no more
     */
    public CompletableFuture<Void> order(OperatorOrder order, BooleanSupplier isAwaited) {
        return node.fibers().run(() -> desk.send(order, isAwaited));
    }

    /** Reads the roll. It fails with a 503 if the store does not answer, or has none yet. */
    public CompletableFuture<Roll> roll() {
        return node.fibers().supply(() -> {
            StoredRoll.Found found = node.readRoll();
            Roll roll = found == null ? null : found.roll();
            if (roll == null) throw OrderService.noController("the roll of nodes could not be read from the bucket");
            return roll;
        });
    }

    /** Completes once its primaries and its office are elsewhere, or have nowhere to go. It takes a minute at most. */
    public CompletableFuture<Void> leave() {
        followerState.beginLeaving();
        return node.fibers().run(() -> {
            long deadline = node.now() + LONGEST_LEAVE_MILLIS;
            while (layout().isAlive(node.name()) && isLedLately(ELECTION_MILLIS) && node.now() < deadline)
                node.fibers().sleep(MembershipTimes.TICK);
            deadline = node.now() + MembershipTimes.SILENCE;
            while (isController()
                    && layout().nodes().values().stream().anyMatch(Layout.Member::alive)
                    && node.now() < deadline) node.fibers().sleep(MembershipTimes.TICK);
            node.fibers().sleep(FAREWELL_MILLIS);
        });
    }

    @Override
    public String localNode() {
        return node.name();
    }

    @Override
    public Layout layout() {
        return followerState.layout();
    }

    @Override
    public void onChange(Consumer<Layout> listener) {
        followerState.onChange(listener);
    }

    @Override
    public boolean isUnled() {
        return !isLedLately(SafetyTimes.CATALOG_LEASE) && isMember() && leases.isCountedAlive();
    }

    @Override
    public boolean mayHaveTwin() {
        return leases.mayHaveTwin();
    }

    @Override
    public long soleForMillis() {
        return leases.soleForMillis();
    }

    private boolean isLedLately(long millis) {
        return node.now() - followerState.ledAt() < millis;
    }

    private void serveTerms() {
        while (true) {
            LeaderState won = new LeaderState(node, followerState, new Candidacy(node, followerState, watch).await());
            term = won;
            won.run();
            term = null;
            if (won.roll().wasCloned()) {
                leases.revoke();
                node.memberHost()
                        .onExpelled("a node on a clone of this machine has taken the name [" + node.name() + "]");
                return;
            }
        }
    }

    private LeaderState requireOffice() {
        LeaderState current = term;
        if (current == null || !current.isInOffice())
            throw OrderService.noController("[" + node.name() + "] is not the controller");
        return current;
    }
}
