package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.StatusDelta;
import io.sluice.cluster.plan.Planner;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@link ClusterAdmin} over the transport, with the controller's end of each order. */
final class AdminClient implements ClusterAdmin {

    /** An order waits for every live node, and so for the verdict on one that has just fallen silent. */
    private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(10);

    private static final String NO_CONTROLLER = "cluster_manager_not_discovered_exception";
    private static final long RETRY_MILLIS = 200;
    private static final int ATTEMPTS = 25;

    private final Transport transport;
    private final Supplier<Layout> layout;
    private final String localNode;
    private final LongFunction<Executor> afterMillis;

    AdminClient(Transport transport, Supplier<Layout> layout, String localNode) {
        this(transport, layout, localNode, millis -> CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
    }

    AdminClient(Transport transport, Supplier<Layout> layout, String localNode, LongFunction<Executor> afterMillis) {
        this.transport = transport;
        this.layout = layout;
        this.localNode = localNode;
        this.afterMillis = afterMillis;
    }

    static SluiceException noController(String detail) {
        return new SluiceException(503, NO_CONTROLLER, "the cluster has no controller at present: " + detail);
    }

    static void serve(
            Transport transport,
            Agent agent,
            LongSupplier millis,
            Function<Consumer<Planner>, CompletableFuture<Void>> office) {
        OrderTickets tickets = new OrderTickets(millis);
        agent.onChange(tickets::notice);
        tickets.notice(agent.layout());
        transport.register(
                Actions.TICKET,
                (_, _) -> CompletableFuture.completedFuture(
                        tickets.draw().writeTo(new Encoder()).toBytes()));
        transport.register(Actions.MOVE, (_, request) -> {
            Decoder in = new Decoder(request);
            Ticket ticket = Ticket.readFrom(in);
            List<Move> moves = in.list(Move::readFrom);
            boolean repeated = in.flag();
            List<String> shards =
                    moves.stream().map(Move::shard).map(Layout::subjectOf).toList();
            return office.apply(planner ->
                            tickets.redeem(ticket, planner.layout(), shards, () -> planner.move(moves, repeated)))
                    .thenApply(_ -> Actions.EMPTY);
        });
        transport.register(Actions.DRAIN, (_, request) -> {
            Decoder in = new Decoder(request);
            Ticket ticket = Ticket.readFrom(in);
            String node = in.string();
            boolean draining = in.flag();
            return office.apply(planner -> tickets.redeem(
                            ticket, planner.layout(), List.of(node), () -> planner.drain(node, draining)))
                    .thenApply(_ -> Actions.EMPTY);
        });
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        Stream<String> alive = layout.get().nodes().values().stream()
                .filter(Layout.Member::alive)
                .map(Layout.Member::name);
        List<String> asked =
                Stream.concat(Stream.of(localNode), alive).distinct().toList();
        return Broadcast.call(transport, asked, Actions.FETCH_STATUS, Actions.EMPTY)
                .thenApplyAsync(replies -> {
                    SortedMap<String, NodeStatus> answers = new TreeMap<>();
                    replies.forEach((node, reply) ->
                            answers.put(node, StatusDelta.read(StatusDelta.NOTHING, new Decoder(reply))));
                    return new ClusterStatus(layout.get(), answers);
                });
    }

    @Override
    public CompletableFuture<Void> move(List<Move> moves, Origin origin) {
        return order(
                Actions.MOVE, (out, attempt) -> out.list(moves, Move::writeTo).flag(attempt > 1), origin, 1);
    }

    @Override
    public CompletableFuture<Void> drain(String node, boolean draining, Origin origin) {
        return order(Actions.DRAIN, (out, _) -> out.string(node).flag(draining), origin, 1);
    }

    /**
     * Waits out a change of controller, whose successor may have inherited the order. One that timed out may still be waiting
     * at the same controller, so it is not sent again.
     */
    private CompletableFuture<Void> order(
            Transport.Action action, ObjIntConsumer<Encoder> request, Origin origin, int attempt) {
        String controller = layout.get().controller();
        return ticketFor(origin, controller)
                .thenCompose(ticket -> {
                    Encoder out = ticket.writeTo(new Encoder());
                    request.accept(out, attempt);
                    return transport.call(controller, action, out.toBytes(), ORDER_TIMEOUT);
                })
                .thenRun(() -> {})
                .exceptionallyCompose(failure -> {
                    if (!(Failures.unwrap(failure) instanceof SluiceException error) || error.status() != 503)
                        return CompletableFuture.failedFuture(failure);
                    if (attempt == ATTEMPTS
                            || (error instanceof UnreachableException unreachable && unreachable.timedOut())) {
                        return CompletableFuture.failedFuture(new SluiceException(
                                503,
                                NO_CONTROLLER,
                                "no controller confirmed the order, which may still take effect: " + error.reason()));
                    }
                    return CompletableFuture.runAsync(() -> {}, afterMillis.apply(RETRY_MILLIS))
                            .thenCompose(_ -> order(action, request, origin, attempt + 1));
                });
    }

    private CompletableFuture<Ticket> ticketFor(Origin origin, String controller) {
        return draw(controller).thenCompose(first -> {
            // Asked only now, so that whatever the operator orders after giving up has a later ticket.
            if (origin.isAwaited()) return CompletableFuture.completedFuture(first);
            // The date is as vague as the call was slow, and a slow first call is the usual reason for leaving.
            long leastAge = origin.leastAgeMillis();
            Ticket.Reading abandoned =
                    origin.isAbandoned() ? new Ticket.Reading(localNode, origin.readAtNanos()) : null;
            return draw(controller).thenApply(second -> second.backdated(leastAge, origin.mostAgeMillis(), abandoned));
        });
    }

    private CompletableFuture<Ticket> draw(String controller) {
        return transport
                .call(controller, Actions.TICKET, Actions.EMPTY, ORDER_TIMEOUT)
                .thenApply(reply -> Ticket.readFrom(new Decoder(reply)));
    }
}
