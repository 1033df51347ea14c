package io.sluice.bench.sale;

import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.launch.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Starts and stops search-only nodes by the signal that docs/recipes/sale-day.md gives, as Kubernetes would: in proportion to the
 * ready replicas' mean, and with fewer only once a minute has asked for no more.
 */
final class Autoscaler {
    static final Duration PERIOD = Duration.ofSeconds(15);
    static final double TARGET = 0.5;

    private static final double TOLERANCE = 0.1;
    private static final int PERIODS_IN_A_MINUTE = 4;

    private record Reading(long nanos, double demandSeconds, double cpuShare) {}

    private final LocalCluster processes;
    private final Client client;
    private final List<String> fixed;
    private final Deque<String> spare;
    private final List<String> added = new ArrayList<>();
    private final Map<String, Deque<Reading>> readings = new HashMap<>();
    private final Deque<Integer> wishes = new ArrayDeque<>();

    /** @param fixed the replicas' nodes that always stay */
    Autoscaler(LocalCluster processes, Client client, List<String> fixed, List<String> spare) {
        this.processes = processes;
        this.client = client;
        this.fixed = fixed;
        this.spare = new ArrayDeque<>(spare);
    }

    List<String> added() {
        return List.copyOf(added);
    }

    /** Call it once in each {@link #PERIOD}. Returns the signal. */
    double step(Collection<String> ready) throws IOException, InterruptedException {
        List<Double> signals = new ArrayList<>();
        for (String node : ready) {
            if (fixed.contains(node) || added.contains(node)) signalOf(node).ifPresent(signals::add);
        }
        double sum = signals.stream().mapToDouble(signal -> signal).sum();
        if (signals.isEmpty()) return 0;
        double mean = sum / signals.size();
        boolean nearEnough = Math.abs(mean / TARGET - 1) <= TOLERANCE;
        wishes.add(nearEnough ? added.size() : (int) Math.ceil(sum / TARGET) - fixed.size());
        if (wishes.size() > PERIODS_IN_A_MINUTE) wishes.remove();
        int wanted = wishes.stream().mapToInt(wish -> wish).max().orElseThrow();
        while (added.size() < wanted && !spare.isEmpty()) {
            added.add(spare.remove());
            processes.launch(added.getLast());
        }
        // A node that is still starting will be needed, or else it would not have been asked for.
        while (added.size() > Math.max(0, wanted) && ready.containsAll(added)) removeLast();
        return mean;
    }

    void removeAll() {
        while (!added.isEmpty()) removeLast();
    }

    private void removeLast() {
        String node = added.removeLast();
        processes.member(node).process().ifPresent(ProcessHandle::destroy);
        readings.remove(node);
        spare.add(node);
    }

    private OptionalDouble signalOf(String node) {
        Reply reply = client.sendOnce(
                        new Endpoint(URI.create(processes.member(node).url())),
                        Request.get("/_metrics").within(Duration.ofSeconds(2)))
                .await();
        if (!reply.ok()) return OptionalDouble.empty();
        String text = new String(reply.body(), StandardCharsets.UTF_8);
        Reading now = new Reading(
                System.nanoTime(),
                metric(text, "sluice_search_demand_seconds_total"),
                metric(text, "process_cpu_usage"));
        Deque<Reading> minute = readings.computeIfAbsent(node, _ -> new ArrayDeque<>());
        minute.add(now);
        if (minute.size() > PERIODS_IN_A_MINUTE + 1) minute.remove();
        if (minute.size() == 1) return OptionalDouble.empty();
        Reading then = minute.element();
        double demand = (now.demandSeconds() - then.demandSeconds()) * 1e9 / (double) (now.nanos() - then.nanos());
        return OptionalDouble.of(Math.max(demand, now.cpuShare()));
    }

    private static double metric(String text, String name) {
        return text.lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
