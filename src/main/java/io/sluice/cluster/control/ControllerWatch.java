package io.sluice.cluster.control;

import io.sluice.cluster.Layout;
import io.sluice.common.Decoder;
import io.sluice.common.Encoder;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices that the controller has stopped probing, so that a dead one need not hold the election until its session expires.
 * It first asks a few other nodes whether they miss the controller too. A node that is itself cut off would otherwise unseat
 * a healthy one.
 */
final class ControllerWatch {
    private static final long MISSED_AFTER_MILLIS = 500;
    /** Shorter, since the others were probed a little later or earlier. */
    private static final long WITNESS_MISSES_AFTER_MILLIS = 300;

    private static final long ASK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Duration TIMEOUT = Duration.ofMillis(400);
    private static final int WITNESSES = 8;

    private final Transport transport;
    private final Agent agent;
    private final Runnable onMissed;
    private long askedAtNanos = System.nanoTime();

    ControllerWatch(Transport transport, Agent agent, Runnable onMissed) {
        this.transport = transport;
        this.agent = agent;
        this.onMissed = onMissed;
    }

    void start() {
        transport.register(
                Actions.TIME_UNPROBED,
                (_, _) -> CompletableFuture.completedFuture(
                        new Encoder().number(agent.unprobedMillis()).toBytes()));
    }

    void tick() {
        if (agent.unprobedMillis() < MISSED_AFTER_MILLIS || System.nanoTime() - askedAtNanos < ASK_EVERY_NANOS) return;
        askedAtNanos = System.nanoTime();
        List<Layout.Member> members = new ArrayList<>(agent.layout().nodes().values());
        Collections.shuffle(members);
        List<Layout.Member> asked =
                members.stream().filter(Layout.Member::alive).limit(WITNESSES).toList();
        AtomicInteger stillNeeded = new AtomicInteger(Math.ceilDiv(asked.size(), 2));
        for (Layout.Member member : asked) {
            transport
                    .call(member.name(), Actions.TIME_UNPROBED, Actions.EMPTY, TIMEOUT)
                    .thenAccept(reply -> {
                        boolean agrees = new Decoder(reply).number() >= WITNESS_MISSES_AFTER_MILLIS;
                        if (agrees && stillNeeded.decrementAndGet() == 0) onMissed.run();
                    });
        }
    }
}
