package io.sluice.control;

import static io.sluice.control.ControlledCluster.NEVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that has been acknowledged outlasts every change of controller. */
@Timeout(60)
class OrdersTest {
    private static final String CLIENT = "n001";
    private static final String TARGET = "n002";
    private static final String SLOW = "n003";
    private static final String NEXT = "n004";
    private static final String OLD = "n005";

    private final ControlledCluster cluster = new ControlledCluster(6);

    @AfterEach
    void close() {
        cluster.close();
    }

    /** A known issue: the order should be acknowledged without the coordinator. */
    @Test
    void afterALostCampaignNoOrderIsAcknowledgedUntilTheCoordinatorReturns() throws Exception {
        cluster.stopCoordinator();
        cluster.announce(cluster.layoutOf(OLD).epoch() + 1, List.of(SLOW));
        CompletableFuture<Void> order = drain(true);
        cluster.runFor(30_000);
        assertThat(cluster.layoutOf(CLIENT).nodes().get(TARGET).draining()).isTrue();
        assertThat(order.state()).isNotEqualTo(Future.State.SUCCESS);
        assertThat(cluster.inOffice()).containsExactly(OLD);

        cluster.elect(OLD);
        cluster.runFor(10_000);
        cluster.await(drain(true));
    }

    /** The successor hears most nodes every 200 ms, gives up on the slow one after 700, and its layout spreads in 10 more. */
    static IntStream momentsOfAHandOver() {
        return IntStream.of(0, 5, 15, 300, 590, 650, 690, 698, 700, 705, 720);
    }

    @ParameterizedTest
    @MethodSource("momentsOfAHandOver")
    void aDrainOutlastsAHandOver(int atMillis) throws Exception {
        beginHandOver(atMillis);
        cluster.await(drain(true));
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("momentsOfAHandOver")
    void theEndOfADrainOutlastsAHandOver(int atMillis) throws Exception {
        cluster.await(drain(true));
        beginHandOver(atMillis);
        cluster.await(drain(false));
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isFalse();
    }

    @Test
    void aDrainOutlastsTheReturnOfANodeThatHeldOfficeAlone() throws Exception {
        cluster.network = (from, to, _) -> from.equals(NEXT) == to.equals(NEXT) ? 1 : NEVER;
        cluster.register(List.of(NEXT));
        cluster.elect(NEXT);
        cluster.runFor(10_000);
        assertThat(cluster.inOffice()).containsExactly(NEXT, OLD);
        cluster.seeIncumbent.add(NEXT);
        cluster.runFor(2_000);
        cluster.overruled.add(NEXT);
        cluster.await(drain(true));

        cluster.network = (_, _, _) -> 1;
        cluster.register(cluster.names);
        cluster.runFor(4_000);
        cluster.seeIncumbent.clear();
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    /** At some of these moments the successor inherits the move, and must not refuse it when it is repeated. */
    @ParameterizedTest
    @MethodSource("momentsOfAHandOver")
    void aMoveOutlastsAHandOver(int atMillis) throws Exception {
        String from = cluster.layoutOf(CLIENT).shards().get(cluster.shard()).primary();
        beginHandOver(atMillis);
        cluster.await(move(from, TARGET));
        Layout.Goal goal = settledUnder(NEXT).shards().get(cluster.shard()).goal();
        assertThat(goal.copies()).containsExactly(TARGET);
        assertThat(goal.pin()).isEqualTo(Layout.Pin.COPIES_AND_PRIMARY);
    }

    @ParameterizedTest
    @MethodSource("momentsOfAHandOver")
    void aDrainOutlastsAHandOverThatTheOldControllerHearsOfLast(int atMillis) throws Exception {
        beginHandOver(OLD, atMillis);
        cluster.await(drain(true));
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void aControllerThatHasHeardOfItsSuccessorLeavesOrdersToIt() throws Exception {
        beginHandOver(100);
        CompletableFuture<Void> order = drain(true);
        cluster.runFor(100);
        assertThat(cluster.layoutOf(CLIENT).nodes().get(TARGET).draining()).isFalse();
        cluster.await(order);
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void anOrderOutlastsAControllerKilledAsItAcknowledges() throws Exception {
        cluster.network = (from, to, _) -> !from.equals(OLD) ? 1 : to.equals(NEXT) ? 400 : 100;
        cluster.await(drain(true).thenRun(() -> cluster.kill(OLD)));
        // The successor has only its own layout to go by.
        cluster.network = (_, _, _) -> 1_000;
        cluster.elect(NEXT);
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void aSuccessorWithNoLayoutWaitsForSlowNodesAndFetchesTheirsAgain() throws Exception {
        cluster.await(drain(true));
        cluster.kill(OLD);
        cluster.restart(NEXT);
        long fetchesWorkFrom = cluster.nowMillis() + 2_000;
        cluster.network = (_, _, action) ->
                action.equals(Actions.FETCH_LAYOUT) && cluster.nowMillis() < fetchesWorkFrom ? NEVER : 900;
        cluster.elect(NEXT);
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void anOrderWaitsForAPausedNodeOnlyUntilItsVerdict() {
        cluster.pause(SLOW);
        assertThat(cluster.runUntil(drain(true)::isDone)).isBetween(2_500L, 3_100L);
        assertThat(cluster.layoutOf(CLIENT).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void aCampaignThatNeverEndsHoldsUpNoOrder() throws Exception {
        beginHandOver(15);
        cluster.kill(NEXT);
        cluster.elect(OLD);
        cluster.await(drain(true));
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainThatWasHeldUpDoesNotUndoItsEnd(boolean controllerChanges) throws Exception {
        giveUpOn(Actions.DRAIN, () -> drain(true));
        if (controllerChanges) cluster.elect(NEXT);
        cluster.runFor(2_000);
        cluster.await(cluster.adminOf(SLOW).drain(TARGET, false, FakeOrigin.patient()));
        cluster.elect(OLD);
        cluster.runFor(10_000);
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isFalse();
    }

    @Test
    void aMoveThatWasHeldUpForAWholeTermIsNotMade() {
        String from = cluster.layoutOf(CLIENT).shards().get(cluster.shard()).primary();
        giveUpOn(Actions.MOVE, () -> move(from, TARGET));
        cluster.elect(NEXT);
        cluster.runFor(2_000);
        cluster.elect(OLD);
        cluster.runFor(10_000);
        assertThat(settledUnder(OLD).shards().get(cluster.shard()).goal().pin()).isEqualTo(Layout.Pin.NONE);
    }

    @Test
    void anOrderThatWasOvertakenIsSentAgainWhileItsSenderWaits() throws Exception {
        cluster.network = (from, _, action) -> from.equals(CLIENT) && action.equals(Actions.DRAIN) ? 300 : 1;
        CompletableFuture<Void> slow = drain(true);
        cluster.runFor(10);
        cluster.await(cluster.adminOf(SLOW).drain(TARGET, false, FakeOrigin.patient()));
        cluster.await(slow);
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhoseClientHasLeftUndoesNoLaterOne(boolean hasTicket) throws Exception {
        Transport.Action held = hasTicket ? Actions.DRAIN : Actions.TICKET;
        cluster.network = (from, _, action) -> from.equals(CLIENT) && action.equals(held) ? 300 : 1;
        FakeOrigin origin = new FakeOrigin(cluster::nowMillis);
        CompletableFuture<Void> slow = cluster.adminOf(CLIENT).drain(TARGET, true, origin);
        cluster.runFor(10);
        origin.leave();
        cluster.await(cluster.adminOf(SLOW).drain(TARGET, false, FakeOrigin.patient()));
        assertThatThrownBy(() -> cluster.await(slow)).hasMessageContaining("no controller confirmed the order");
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isFalse();
    }

    @Test
    void anOrderWhoseClientHasLeftRunsDespiteEarlierAndUnrelatedOnes() throws Exception {
        cluster.await(drain(false));
        CompletableFuture<Void> left = drainAndLeave(true, 300);
        cluster.await(cluster.adminOf(SLOW).drain(NEXT, false, FakeOrigin.patient()));
        cluster.await(left);
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400})
    void theLaterOfTwoOrdersWhoseClientsHaveLeftStands(int firstHeldMillis) throws Exception {
        CompletableFuture<Void> first = drainAndLeave(false, firstHeldMillis);
        cluster.await(drainAndLeave(true, 300));
        cluster.await(first.exceptionally(_ -> null));
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void anOrderWhoseClientHasLeftUndoesNoneThatAnotherControllerTook() throws Exception {
        CompletableFuture<Void> left = drainAndLeave(true, 3_000);
        cluster.await(drain(false));
        cluster.elect(NEXT);
        cluster.runFor(3_000);
        assertThatThrownBy(() -> cluster.await(left)).hasMessageContaining("overtaken");
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isFalse();
    }

    @Test
    void anOrderWhoseClientHasLeftOutlastsAnElectionDespiteEarlierAndUnrelatedOnes() {
        cluster.await(drain(false));
        CompletableFuture<Void> left = drainAndLeave(true, 1_000);
        cluster.await(cluster.adminOf(SLOW).drain(NEXT, false, FakeOrigin.patient()));
        cluster.kill(OLD);
        cluster.elect(NEXT);
        cluster.await(left);
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isTrue();
    }

    /** A known issue: no later order was given, so this one should stand. */
    @Test
    void aSuccessorThatWasAwayForAnEarlierOrderDropsAnAbandonedOne() {
        cluster.network = (from, to, _) -> from.equals(NEXT) == to.equals(NEXT) ? 1 : NEVER;
        cluster.await(drain(false));
        cluster.kill(OLD);
        CompletableFuture<Void> left = drainAndLeave(true, 1_000);
        cluster.elect(NEXT);
        assertThatThrownBy(() -> cluster.await(left)).hasMessageContaining("overtaken");
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isFalse();
    }

    @Test
    void aSuccessorThatWasAwayForALaterOrderLetsNoneUndoIt() {
        CompletableFuture<Void> left = drainAndLeave(true, 8_000);
        cluster.network = (from, to, _) -> from.equals(NEXT) == to.equals(NEXT) ? 1 : NEVER;
        cluster.await(drain(false));
        cluster.kill(OLD);
        cluster.network = (_, _, _) -> 1;
        cluster.elect(NEXT);
        assertThatThrownBy(() -> cluster.await(left)).hasMessageContaining("overtaken");
        assertThat(settledUnder(NEXT).nodes().get(TARGET).draining()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"n001, 1", "n001, 50", "n003, 1", "n003, 50"})
    void ofTwoAbandonedOrdersTooCloseToDateTheOneReadLastStands(String secondThrough, int firstHeldMillis) {
        cluster.network = (_, _, action) -> action.equals(Actions.TICKET) ? firstHeldMillis : 1;
        leaveInDoubt(CLIENT, false, 5);
        cluster.network = (_, _, _) -> 1;
        cluster.runFor(3);
        leaveInDoubt(secondThrough, true, 5);
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isTrue();
    }

    @Test
    void anOrderThatMayPrecedeAnAcknowledgedOneGivesWayThoughAnAbandonedOneCameBetween() {
        cluster.runFor(10_000);
        cluster.await(drain(false));
        cluster.await(drainAndLeave(false, 1));
        leaveInDoubt(CLIENT, true, 2_000);
        assertThat(settledUnder(OLD).nodes().get(TARGET).draining()).isFalse();
    }

    private void leaveInDoubt(String through, boolean draining, long doubtMillis) {
        FakeOrigin origin = new FakeOrigin(cluster::nowMillis, doubtMillis);
        origin.leave();
        var _ = cluster.adminOf(through).drain(TARGET, draining, origin);
    }

    /** Its first call for a ticket is held up. */
    private CompletableFuture<Void> drainAndLeave(boolean draining, int heldMillis) {
        cluster.runFor(10);
        cluster.network = (_, _, action) -> action.equals(Actions.TICKET) ? heldMillis : 1;
        FakeOrigin origin = new FakeOrigin(cluster::nowMillis);
        CompletableFuture<Void> order = cluster.adminOf(CLIENT).drain(TARGET, draining, origin);
        origin.leave();
        cluster.network = (_, _, _) -> 1;
        return order;
    }

    /** That order arrives about 10 s after its sender has given up. */
    private void giveUpOn(Transport.Action held, Supplier<CompletableFuture<Void>> order) {
        cluster.deliversLate = true;
        cluster.network = (_, _, action) -> action.equals(held) ? 20_000 : 1;
        cluster.runUntil(order.get()::isCompletedExceptionally);
        cluster.network = (_, _, _) -> 1;
    }

    private CompletableFuture<Void> move(String from, String to) {
        return cluster.adminOf(CLIENT)
                .move(List.of(new ClusterAdmin.Move(cluster.shard(), from, to)), FakeOrigin.patient());
    }

    private CompletableFuture<Void> drain(boolean draining) {
        return cluster.adminOf(CLIENT).drain(TARGET, draining, FakeOrigin.patient());
    }

    private void beginHandOver(int millis) {
        beginHandOver(SLOW, millis);
    }

    private void beginHandOver(String slow, int millis) {
        cluster.network = (from, to, _) -> !from.equals(NEXT) ? 1 : to.equals(slow) ? 900 : 10;
        cluster.elect(NEXT);
        cluster.runFor(millis);
    }

    private Layout settledUnder(String controller) {
        cluster.runFor(10_000);
        assertThat(cluster.layoutOf(CLIENT).controller()).isEqualTo(controller);
        return cluster.layoutOf(CLIENT);
    }
}
