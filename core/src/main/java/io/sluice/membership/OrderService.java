package io.sluice.membership;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.plan.Planner;
import io.sluice.error.SluiceException;
import io.sluice.schema.Records;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Both ends of an order, which is a compare-and-set. The sender reads the stamp of the controller's layout, and only then asks whether
 * its client still waits. The controller refuses the order if a later layout has taken another for the same subject. So an order that
 * was held up undoes none that was given after its client had left. It is acknowledged once it is in the roll.
 * {@code model/orders.pml} checks the rules.
 */
final class OrderService {
    private static final String NO_CONTROLLER = "cluster_manager_not_discovered_exception";

    /** As for a change of the catalog. On starved nodes a change of controller and one more try take over half of it. */
    private static final long PATIENCE_MILLIS = 30_000;

    private static final long COMMIT_MILLIS = 5_000;
    private static final long RETRY_MILLIS = 200;

    private final MemberContext node;
    private final FollowerState followerState;
    private final Supplier<LeaderState> office;

    /** {@code office} throws a 503 unless this node is the controller. */
    OrderService(MemberContext node, FollowerState followerState, Supplier<LeaderState> office) {
        this.node = node;
        this.followerState = followerState;
        this.office = office;
    }

    void start() {
        node.serve(
                MemberContext.ORDER_BASE,
                (_, _) ->
                        Records.toBytes(LayoutVersion.of(driverOf(office.get()).layout())));
        node.serve(MemberContext.ORDER, (_, request) -> carryOut(Records.fromBytes(request, OrderRequest.class)));
    }

    static SluiceException noController(String detail) {
        return new SluiceException(503, NO_CONTROLLER, detail);
    }

    /** Waits out a change of controller. After a 503 the order may stand or not. */
    void send(OperatorOrder order, BooleanSupplier isAwaited) {
        long deadline = node.now() + PATIENCE_MILLIS;
        boolean repeated = false;
        while (true) {
            String controller = followerState.layout().controller();
            try {
                byte[] base = node.fibers().await(node.call(controller, MemberContext.ORDER_BASE, MemberContext.EMPTY));
                if (!isAwaited.getAsBoolean()) break;
                byte[] request = Records.toBytes(
                        new OrderRequest(Records.fromBytes(base, LayoutVersion.class), repeated, order));
                repeated = true;
                node.fibers()
                        .await(node.transport()
                                .call(
                                        controller,
                                        MemberContext.ORDER,
                                        request,
                                        Duration.ofMillis(COMMIT_MILLIS + MembershipTimes.SILENCE)));
                return;
            } catch (SluiceException e) {
                if (e.status() != 503) throw e;
                if (node.now() >= deadline)
                    throw noController("no controller confirmed the order, which may still take effect: " + e.reason());
            }
            node.fibers().sleep(RETRY_MILLIS);
        }
        throw noController("the order was not confirmed, since its client may have left. Send it again");
    }

    /** The base is the layout that the controller had when the order was about to be sent. */
    private record OrderRequest(LayoutVersion base, boolean repeated, OperatorOrder order) {}

    private byte[] carryOut(OrderRequest request) {
        LayoutVersion base = request.base();
        OperatorOrder order = request.order();
        LeaderState term = office.get();
        Planner planner = driverOf(term).awaitPlanner();
        Layout layout = planner.layout();
        if (base.epoch() != layout.epoch()
                || order.subjects().stream()
                        .anyMatch(subject -> layout.lastOrders()
                                .getOrDefault(subject, LayoutVersion.NONE)
                                .isAfter(base)))
            throw noController("a later order or controller has overtaken this order");
        switch (order) {
            case OperatorOrder.MoveCopies move -> planner.move(move.moves(), request.repeated());
            case OperatorOrder.Drain drain -> planner.drain(drain.node(), drain.draining());
            case OperatorOrder.RaiseLevel raise -> raise(term.roll(), raise.level());
        }
        planner.awaitStoredOrders(order.subjects());
        term.publish();
        if (!term.roll().commit(COMMIT_MILLIS)) throw noController("[" + node.name() + "] could not store the order");
        return MemberContext.EMPTY;
    }

    private static void raise(RollUpdater roll, int level) {
        if (level < roll.level())
            throw SluiceException.illegalArgument(
                    "the feature level is " + roll.level() + ", and cannot be lowered to " + level);
        List<String> lacking = roll.entries.lacking(level);
        if (!lacking.isEmpty()) {
            throw SluiceException.illegalArgument("the nodes " + lacking + " run a release without feature level "
                    + level + ". Upgrade them, or wait until they are dropped from the cluster");
        }
        roll.setLevel(level);
    }

    private PlannerDriver driverOf(LeaderState term) {
        PlannerDriver driver = term.plannerDriver();
        if (driver == null) throw noController("[" + node.name() + "] is still taking office");
        return driver;
    }
}
