package io.sluice.search.insight;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.TechniqueCounts;
import io.sluice.search.plan.Techniques;

/** For Prometheus: how many searches of a shard have used each strategy and cache, and how many gave each strategy up. */
public final class TechniqueMetrics {
    private TechniqueMetrics() {}

    public static void register(LuceneSearch lucene, MeterRegistry meters) {
        for (Technique technique : Techniques.ALL) {
            // These two answer before any shard is searched.
            if (technique == Technique.Cache.BODIES || technique == Technique.Cache.RESULTS) continue;
            register("sluice.search.techniques.used", technique, lucene.used(), meters);
            if (technique instanceof Technique.Hits)
                register("sluice.search.techniques.abandoned", technique, lucene.abandoned(), meters);
        }
    }

    private static void register(String name, Technique technique, TechniqueCounts counts, MeterRegistry meters) {
        FunctionCounter.builder(name, counts, all -> (double) all.of(technique))
                .tag("technique", technique.label())
                .register(meters);
    }
}
