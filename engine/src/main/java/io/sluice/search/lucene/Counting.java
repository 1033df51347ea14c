package io.sluice.search.lucene;

import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.count.AggregationPhase;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.count.KeptCount;
import io.sluice.search.kept.Question;
import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Technique.Facets;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Counts the matches of one search into the buckets of some aggregations.
 *
 * @param requests one for each shard
 * @param hasLargeFilters whether a shard's filters take so much memory that it must not wait for the others
 * @param whole whether no other node adds to the buckets
 */
record Counting(
        Aggregations aggregations,
        Workspace workspace,
        List<ShardScanner> shards,
        List<CompiledRequest> requests,
        Scopes scopes,
        Recall recall,
        IdleThreads idleThreads,
        BooleanSupplier hasLargeFilters,
        boolean whole) {
    @FunctionalInterface
    interface Scopes {
        /** As the {@link Scope} has them. */
        Scope of(ShardScanner shard, Query query, long candidates, Workspace workspace);
    }

    /** @param forHitsToo whether hits will be ranked */
    TallyBucket count(Function<CompiledRequest, Conjunction> queries, boolean forHitsToo) throws IOException {
        shards.getFirst().cancellation.hold(AggregationPhase.bindingBytes(aggregations, shards.size()));
        TallyBucket root = count(queries, false, forHitsToo);
        if (aggregations.hasGlobal()) root.takeGlobal(count(compiled -> compiled.everything, true, false));
        return root;
    }

    private TallyBucket count(Function<CompiledRequest, Conjunction> queries, boolean global, boolean forHitsToo)
            throws IOException {
        Question question = recall.about(queries);
        boolean keeps = question != null
                && shards.getFirst().plan.allows(Cache.COUNTS)
                && shards.getFirst().plan.allows(Facets.SCAN)
                && KeptCount.takes(aggregations, shards.size());
        TallyBucket known = keeps && question != null ? recalled(question, global) : null;
        if (known != null) {
            // A scan made the kept count, and scans correct it.
            shards.forEach(shard -> shard.plan.onUsed(Facets.SCAN));
            return known;
        }

        AggregationPhase phase = new AggregationPhase(aggregations, global, workspace, idleThreads);
        for (int i = 0; i < shards.size(); i++) {
            add(shards.get(i), queries.apply(requests.get(i)), global, forHitsToo, phase);
            if (hasLargeFilters.getAsBoolean()) phase.finish();
        }
        boolean listed = question != null && recall.keepsList(question);
        phase.finish(keeps && !listed ? question : null, whole);
        return phase.bucket();
    }

    private @Nullable TallyBucket recalled(Question question, boolean global) throws IOException {
        return KeptCount.recall(
                question,
                aggregations,
                global,
                whole,
                place -> scopes.of(
                        shards.get(place), question.shards().get(place).query(), Long.MAX_VALUE, workspace),
                workspace);
    }

    private void add(ShardScanner shard, Conjunction query, boolean global, boolean forHitsToo, AggregationPhase phase)
            throws IOException {
        Facets strategy = !global
                ? Planner.forFacets(shard, query, forHitsToo)
                : shard.plan.allows(Facets.SCAN) ? Facets.SCAN : Facets.LUCENE;
        shard.plan.onUsed(strategy);
        MatchList few = shard.listFor(Facets.MATCH_LIST, query);
        Scope scope = scopes.of(shard, query.whole, few == null ? Long.MAX_VALUE : few.size(), workspace);
        if (strategy != Facets.LUCENE) {
            phase.add(scope, few != null ? new Condition.Listed(few) : shard.conditionOf(query));
            return;
        }
        Aggregations.Bound bound = aggregations.bind(scope, global);
        shard.forEachMatch(query.whole, segment -> {
            Aggregations.Filler filler = bound.open(segment);
            return doc -> filler.collect(doc, phase.bucket());
        });
    }
}
