package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.Registration;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * How a node that was dropped asks to return, for a controller that cannot learn of it from the coordinator. The controller may
 * have changed, so it asks the nodes of its last layout in turn, and they pass that on.
 */
final class Readmission {
    private static final Duration ASK_EVERY = Duration.ofSeconds(1);

    private final Transport transport;
    private final Agent agent;
    private long askAtMillis = Long.MIN_VALUE;
    private int turn;

    Readmission(Transport transport, Agent agent) {
        this.transport = transport;
        this.agent = agent;
    }

    /** {@code controller} is given each node that asks, and the epoch of the controller that it means. */
    void start(ObjLongConsumer<Registration> controller) {
        transport.register(Actions.READMIT, (from, request) -> {
            Decoder in = new Decoder(request);
            Registration node = Registration.readFrom(in);
            if (agent.layout().controller().equals(agent.name())) controller.accept(node, in.number());
            else if (from.equals(node.name()))
                transport.call(agent.layout().controller(), Actions.READMIT, request, ASK_EVERY);
            return CompletableFuture.completedFuture(Actions.EMPTY);
        });
    }

    void tick(long nowMillis) {
        if (nowMillis < askAtMillis) return;
        askAtMillis = nowMillis + ASK_EVERY.toMillis();
        long epoch = agent.host().droppedInEpoch();
        // A later layout would outrank that controller, and no other can be elected.
        if (epoch == 0 || epoch < agent.layout().epoch() || agent.isLeaving()) return;
        List<String> others = agent.layout().nodes().keySet().stream()
                .filter(node -> !node.equals(agent.name()))
                .toList();
        if (others.isEmpty()) return;
        Encoder request = new Encoder();
        agent.self().writeTo(request);
        turn = (turn + 1) % others.size();
        transport.call(others.get(turn), Actions.READMIT, request.number(epoch).toBytes(), ASK_EVERY);
    }
}
