package io.sluice.search.count;

import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Scope;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.kept.Corrections;
import io.sluice.search.kept.Signature;
import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/** A condition and aggregations, bound to one shard. If they are additive, threads may count at once into buckets of their own. */
final class ShardCount {
    private final Aggregations aggregations;
    private final boolean global;
    private final Scope scope;
    private final Condition condition;
    private final Aggregations.Bound bound;
    private final List<Condition> filters = new ArrayList<>(0);
    private volatile boolean readClock;

    ShardCount(Aggregations aggregations, boolean global, Condition condition, Scope scope) throws IOException {
        this.aggregations = aggregations;
        this.global = global;
        this.scope = scope;
        this.condition = condition;
        this.bound = aggregations.bind(
                aggregations.isAdditive() ? scope.watched(() -> readClock = true, filters::add) : scope, global);
    }

    List<LeafReaderContext> segments() {
        return scope.searcher().getLeafContexts();
    }

    /** Adds what decides its buckets, beside the aggregations' text and the matches. */
    void sign(Signature.Builder name) {
        name.text(scope.indexName()).number(filters.size());
        for (Condition filter : filters) name.condition(filter, segments());
        if (readClock) name.fleeting();
    }

    /** About the most matches that it will count there. */
    long bound(LeafReaderContext segment) throws IOException {
        return condition instanceof Condition.Listed(MatchList list)
                ? list.in(segment).length
                : MatchList.bound(condition, segment);
    }

    void count(LeafReaderContext segment, TallyBucket bucket) throws IOException {
        if (!condition.rulesOut(segment))
            count(segment, 0, segment.reader().maxDoc(), bucket, MatchBatch.ofThisThread());
    }

    void count(LeafReaderContext segment, int from, int to, TallyBucket bucket, MatchBatch batch) throws IOException {
        Scan scan = new Scan(condition, segment, from, to);
        if (aggregations.isEmpty()) {
            bucket.addDocuments(scan.count(Long.MAX_VALUE, batch));
            return;
        }
        // Most of a shard's small segments hold no match, and opening their values would be the main cost.
        if (!scan.next(batch)) return;
        Aggregations.Filler filler = bound.open(segment);
        do filler.collect(batch, bucket);
        while (scan.next(batch));
    }

    /** Counts matches that are known. */
    void count(Corrections.Docs matches, TallyBucket bucket) throws IOException {
        if (matches.docs().length == 0) return;
        MatchBatch batch = MatchBatch.ofThisThread();
        batch.clear();
        for (int doc : matches.docs()) batch.add(doc);
        LeafReaderContext segment = matches.segment();
        Aggregations.Bound there = segments().contains(segment)
                ? bound
                : aggregations.bind(scope.with(scope.conditions().on(segment.reader()), batch.size()), global);
        there.open(segment).collect(batch, bucket);
    }
}
