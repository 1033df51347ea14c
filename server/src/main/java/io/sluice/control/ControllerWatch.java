package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.Layout;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices that the controller has stopped probing, so that a dead one need not hold the election until its session expires.
 * Only a few nodes keep watch, from every zone, and one first asks the others whether they miss the controller too. A node
 * that is itself cut off would otherwise unseat a healthy one.
 */
final class ControllerWatch {
    /** How late a probe must be. */
    private static final long MISSED_AFTER_MILLIS = FailureTimers.STANDARD.stall();
    /** Shorter, since the others were probed a little later or earlier. */
    private static final long WITNESS_MISSES_AFTER_MILLIS = FailureTimers.STANDARD.probeSlack();

    private static final long ASK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(FailureTimers.STANDARD.longestProbeGap());
    private static final Duration TIMEOUT = Duration.ofMillis(2 * FailureTimers.STANDARD.probeEvery());
    private static final int WATCHERS = 8;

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
        Layout layout = agent.layout();
        long gap = Prober.quietGapMillis(layout.nodes().size());
        if (agent.unprobedMillis() < gap + MISSED_AFTER_MILLIS || System.nanoTime() - askedAtNanos < ASK_EVERY_NANOS)
            return;
        askedAtNanos = System.nanoTime();
        List<String> asked = watchers(layout);
        if (asked.size() == WATCHERS && !asked.contains(agent.name())) return;
        AtomicInteger stillNeeded = new AtomicInteger(Math.ceilDiv(asked.size(), 2));
        for (String watcher : asked) {
            transport
                    .call(watcher, Actions.TIME_UNPROBED, Actions.EMPTY, TIMEOUT)
                    .thenAccept(reply -> {
                        boolean agrees = new Decoder(reply).number() >= gap + WITNESS_MISSES_AFTER_MILLIS;
                        if (agrees && stillNeeded.decrementAndGet() == 0) onMissed.run();
                    });
        }
    }

    /** The first live node of each zone, then the second, and so on. */
    private static List<String> watchers(Layout layout) {
        Map<String, Integer> seenInZone = new HashMap<>();
        Map<String, Integer> ranks = new LinkedHashMap<>();
        for (Layout.Member member : layout.nodes().values()) {
            if (member.alive()) ranks.put(member.name(), seenInZone.merge(member.zone(), 1, Integer::sum));
        }
        return ranks.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .limit(WATCHERS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
