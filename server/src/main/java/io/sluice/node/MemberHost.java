package io.sluice.node;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.StoredOrders;
import io.sluice.control.Host;
import io.sluice.format.Roll;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the controller's probes to a node's {@link Standing}, and ends a process that must not be in the cluster. */
final class MemberHost implements Host {
    private static final Logger LOG = LoggerFactory.getLogger(MemberHost.class);

    private final Standing standing;
    private final RollCall roll;
    private final RollKeeper keeper;
    private final EarlierRuns predecessors;
    private final boolean usedDisk;
    private volatile Map<String, Registration> registered = Map.of();
    private volatile boolean bucketIsFree;
    private boolean asking;

    MemberHost(Standing standing, RollCall roll, RollKeeper keeper, EarlierRuns predecessors, boolean usedDisk) {
        this.standing = standing;
        this.roll = roll;
        this.keeper = keeper;
        this.predecessors = predecessors;
        this.usedDisk = usedDisk;
    }

    @Override
    public void onProbe(boolean confirmsLast, boolean unrivalled, boolean holdsRoll) {
        // A new controller has not heard the process that had the name meanwhile, and cannot tell this one of it.
        if (standing.state() == Standing.State.REPLACED && !predecessors.mayServe()) predecessors.onDisplaced();
        standing.onProbe(confirmsLast, unrivalled, holdsRoll);
    }

    @Override
    public void onCountedOut() {
        standing.onCountedOut();
    }

    @Override
    public void onDisplacedAnother() {
        predecessors.onDisplaced();
    }

    @Override
    public long droppedInEpoch() {
        return standing.droppedInEpoch();
    }

    @Override
    public boolean isOverruled() {
        return standing.isOverruled();
    }

    @Override
    public boolean isSuperseded() {
        return standing.isSuperseded();
    }

    @Override
    public boolean holdsRoll(long epoch) {
        return keeper.holdsRoll(epoch);
    }

    @Override
    public boolean knowsEveryMember() {
        return keeper.knowsEveryMember();
    }

    @Override
    public boolean isOutsider(Supplier<Map<String, Long>> heard) {
        return roll.incumbent().isOutsider(heard);
    }

    @Override
    public boolean knowsOfIncumbent(long epoch, Supplier<Map<String, Long>> heard) {
        return roll.incumbent().isAtWorkBeside(epoch, heard);
    }

    @Override
    public boolean mayFound(Map<String, Registration> listed) {
        registered = listed;
        if (!asking) roll.fibers().start(this::lookForRivals);
        asking = true;
        return bucketIsFree;
    }

    @Override
    public Layout foundation() {
        return StoredOrders.toLayout(keeper.lastClustersOrders());
    }

    @Override
    public Map<String, String> survivors() {
        return keeper.survivors();
    }

    @Override
    public boolean hasStored(Stamp layout) {
        return !layout.isAfter(keeper.storedLayout());
    }

    private void lookForRivals() {
        List<Roll.Entry> rivals = keeper.rivals(usedDisk, () -> registered);
        if (rivals.isEmpty() || standing.state() != Standing.State.JOINING) {
            bucketIsFree = true;
        } else {
            onExpelled("a cluster with another coordinator is running on this bucket, with ["
                    + rivals.getFirst().name() + "] at " + rivals.getFirst().address()
                    + ". To join it, give its --coordinator. To replace it, stop its nodes first.");
        }
    }

    @Override
    public void onExpelled(String reason) {
        LOG.error(reason);
        // The exit waits for the node's stop, which needs the calling thread.
        Thread.ofPlatform().name("expulsion").start(() -> System.exit(1));
    }
}
