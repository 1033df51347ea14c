package io.sluice.bench.sale;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Results;
import io.sluice.bench.measure.Timing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Some seconds of steady traffic. Its results are complete once every answer is in, which may be during a later spell.
 *
 * @param elsewhere leaves out the searches that the balancer gave to the troubled node
 * @param usedCores by node
 */
public record SteadyPeriod(
        SaleDemand demand,
        CompletableFuture<Results> all,
        CompletableFuture<Results> elsewhere,
        Map<String, Double> usedCores,
        double storeRequestsPerSecond) {

    /** The two kinds of search, which must each meet a target. */
    enum Reach {
        ROUTED("routed", Timing.ROUTED),
        SEARCH_BOX("search-box", Timing.CATALOG);

        final String label;
        final Timing timing;

        Reach(String label, Timing timing) {
            this.label = label;
            this.timing = timing;
        }

        double percentAnswered(Results results) {
            long sent = own(results, Count.SEARCHES_SENT, Count.SEARCHES_CATALOG_SENT);
            return sent == 0 ? 100 : 100.0 * answered(results) / sent;
        }

        double percentAnsweredWithin(long millis, Results results) {
            return percentAnswered(results)
                    * results.histogram(timing).getPercentileAtOrBelowValue(1_000 * millis)
                    / 100;
        }

        double goodput(Results results) {
            return (double) answered(results) / results.seconds();
        }

        private long answered(Results results) {
            return own(results, Count.SEARCHES_ANSWERED, Count.SEARCHES_CATALOG_ANSWERED);
        }

        private long own(Results results, Count both, Count catalog) {
            return this == SEARCH_BOX ? results.count(catalog) : results.count(both) - results.count(catalog);
        }
    }

    /** For their counts and times. The rest is that of the last. */
    static SteadyPeriod together(List<SteadyPeriod> periods) {
        SteadyPeriod last = periods.getLast();
        var all = CompletableFuture.completedFuture(periods.stream()
                .map(SteadyPeriod::results)
                .reduce(Results::plus)
                .orElseThrow());
        return new SteadyPeriod(last.demand, all, all, last.usedCores, last.storeRequestsPerSecond);
    }

    Results results() {
        return all.join();
    }

    double millis(Timing timing, double percentile) {
        return millis(results(), timing, percentile);
    }

    static double millis(Results results, Timing timing, double percentile) {
        return results.histogram(timing).getValueAtPercentile(percentile) / 1e3;
    }
}
