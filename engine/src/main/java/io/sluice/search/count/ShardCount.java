package io.sluice.search.count;

import io.sluice.index.document.Families;
import io.sluice.index.reader.Changes;
import io.sluice.index.reader.LiveSegment;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Scan;
import io.sluice.search.plan.ShardPlan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;

/** A query and aggregations, bound to one shard. If they are additive, threads may count at once into buckets of their own. */
final class ShardCount {
    private final Aggregations aggregations;
    private final boolean global;
    private final Query query;
    private final Scope scope;
    private final Condition condition;
    private final Condition scanned;
    private final Condition fixedPart;
    private final Aggregations.Bound bound;
    private boolean readClock;

    ShardCount(Aggregations aggregations, boolean global, Query query, Scope scope) throws IOException {
        this.aggregations = aggregations;
        this.global = global;
        this.query = query;
        this.scope = scope;
        this.condition = scope.conditions().of(query);
        this.scanned = scope.conditions().toScan(query, condition);
        this.fixedPart = FixedPart.of(condition);
        this.bound = aggregations.bind(
                scope.with(scope.conditions(), scope.candidates(), () -> {
                    readClock = true;
                    return scope.nowMillis().getAsLong();
                }),
                global);
    }

    ShardPlan plan() {
        return scope.conditions().plan();
    }

    List<LeafReaderContext> segments() {
        return scope.searcher().getLeafContexts();
    }

    CountCache.Question question(Object shard) {
        return new CountCache.Question(
                shard, query, aggregations.text(), global, scope.conditions().meanings());
    }

    /** Whether a count of this segment stays true for as long as its documents do not change. */
    boolean lasts(LeafReaderContext segment) {
        return !readClock && scope.conditions().dependOnlyOnTheDocument(segment);
    }

    void count(LeafReaderContext segment, int from, int to, TallyBucket bucket, MatchBatch batch) throws IOException {
        Scan scan = new Scan(scanned, segment, from, to, scope.checkCancelled());
        if (aggregations.isEmpty()) {
            bucket.addDocuments(scan.count(Long.MAX_VALUE, batch));
            return;
        }
        // Most of a shard's small segments hold no match, and opening their values would be the main cost.
        if (!scan.next(batch)) return;
        Aggregations.Filler filler = bound.open(segment);
        do filler.collect(batch, bucket, scope.checkCancelled());
        while (scan.next(batch));
    }

    /** Counts the changed documents of a segment as they were, and as they are. */
    void countChanges(LeafReaderContext segment, Changes changes, TallyBucket were, TallyBucket are, MatchBatch batch)
            throws IOException {
        // Most changes are to documents that the search's words or keywords rule out, and their old values are costly
        // to open.
        int[] docs = changes.docs();
        int possible = fixedPart.open(segment, docs.length).keep(docs, docs.length);
        if (possible == 0) return;
        LiveSegment view = LiveSegment.of(segment.reader());
        Families families = view.position().families();
        int[] roots = Arrays.stream(docs, 0, possible)
                .filter(doc -> families == null || families.roots().get(doc))
                .toArray();
        countAmong(
                Arrays.stream(roots).filter(view.position()::isLive).toArray(),
                segment,
                scope.conditions(),
                are,
                batch);
        LiveSegment before = changes.before(roots, view);
        if (before.equals(segment.reader())) countAmong(roots, segment, scope.conditions(), were, batch);
        else countAmong(roots, before.getContext(), scope.conditions().on(before), were, batch);
    }

    private void countAmong(
            int[] docs, LeafReaderContext segment, Conditions conditions, TallyBucket bucket, MatchBatch batch)
            throws IOException {
        if (docs.length == 0) return;
        scope.checkCancelled().run();
        // Other threads may be using the shard's own.
        Conditions own = conditions.copy();
        batch.clear();
        for (int doc : docs) batch.add(doc);
        Condition matching = conditions.equals(scope.conditions()) ? condition : own.of(query);
        batch.narrow(matching.open(segment, docs.length).keep(batch.docs(), batch.size()));
        if (batch.size() == 0) return;
        aggregations
                .bind(scope.with(own, batch.size(), scope.nowMillis()), global)
                .open(segment)
                .collect(batch, bucket, scope.checkCancelled());
    }
}
