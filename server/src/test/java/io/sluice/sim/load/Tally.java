package io.sluice.sim.load;

import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;

/** What happened in one stretch of a simulation. */
final class Tally {
    /** One kind of request. Only those that succeed are timed. */
    static final class Requests {
        private final Histogram micros = new Histogram(2);
        private long failed;
        long begun;

        void ended(long tookMicros, boolean succeeded) {
            if (succeeded) micros.recordValue(tookMicros);
            else failed++;
        }

        double millis(double percentile) {
            return (double) micros.getValueAtPercentile(percentile) / 1_000;
        }

        /** Of those that have ended. */
        double answered() {
            return 1 - (double) failed / (double) Math.max(1, failed + micros.getTotalCount());
        }

        long failed() {
            return failed;
        }

        long unanswered() {
            return begun - micros.getTotalCount();
        }

        /** One that is still waiting counts as unanswered. */
        double answeredOfAll() {
            return begun == 0 ? 1 : (double) micros.getTotalCount() / (double) begun;
        }
    }

    final Requests routed = new Requests();
    final Requests catalog = new Requests();

    /** The routed searches of a hot group. */
    final Requests hot = new Requests();

    /** From a batch's arrival at its writer until it has been applied. The log's time comes on top. */
    final Requests writes = new Requests();

    final Map<String, Long> calls = new TreeMap<>();
    final Set<Long> links = new HashSet<>();

    /** The numbers of the nodes that were asked to relay. */
    final Set<Integer> relays = new HashSet<>();

    /** The numbers of the nodes that the load balancer found aside. */
    final Set<Integer> aside = new TreeSet<>();

    double nodeSeconds;
    int nodes;
    double meanCores;
    double mostCores;

    double callsPerNode(String action) {
        return (double) calls.getOrDefault(action, 0L) / nodeSeconds;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "routed p99 %6.1f ms, %7.3f%% | catalog p50 %5.0f, p99 %5.0f ms, %7.3f%% | write wait p99 %5.0f ms"
                        + " | cores %.2f, most %.2f | a node calls %3d peers: queries %5.1f/s, fetches %4.1f, pings %4.1f | it sends %3.0f messages/s | %d aside",
                routed.millis(99),
                100 * routed.answeredOfAll(),
                catalog.millis(50),
                catalog.millis(99),
                100 * catalog.answeredOfAll(),
                writes.millis(99),
                meanCores,
                mostCores,
                links.size() / nodes,
                callsPerNode("search/query"),
                callsPerNode("search/fetch"),
                callsPerNode("search/ping"),
                callsPerNode("message"),
                aside.size());
    }
}
