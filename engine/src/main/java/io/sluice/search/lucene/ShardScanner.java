package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.query.StoppableSearcher;
import io.sluice.query.clause.KnownTerms;
import io.sluice.query.knn.QuickFilters;
import io.sluice.query.limit.OpenClauses;
import io.sluice.query.limit.Strides;
import io.sluice.query.pattern.Expansions;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.kept.Question;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.Scan;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Technique.Hits;
import io.sluice.search.plan.Technique.Total;
import io.sluice.search.term.IndexTermStates;
import io.sluice.search.term.ShardTermStates;
import io.sluice.vector.nearest.SegmentFilter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Searches one shard for one search, and can be stopped between and within segments. */
final class ShardScanner extends StoppableSearcher implements Expansions, KnownTerms, QuickFilters {
    private static final int FIRST_POSTINGS = 1_024;

    /** @param conditions know what the query means in this shard */
    private record Compiled(Conjunction query, Conditions conditions, Condition condition) {}

    private record Rewritten(Query given, Query meaning) {}

    final int rank;
    final ShardPlan plan;
    final ShardTermStates termStates;
    final HitCaches caches;
    final SegmentColumns columns;
    final CancellationCheck cancellation;
    private final Map<Query, Query> expansions = new ConcurrentHashMap<>(1);
    /** The last. The planner asks about the scoring clause several times, and then its scorer does. */
    private volatile @Nullable Rewritten rewritten;

    private @Nullable Compiled compiled;
    private @Nullable Conjunction listedFor;
    private @Nullable MatchList shortlist;

    ShardScanner(
            int rank,
            DirectoryReader reader,
            ShardPlan plan,
            IndexTermStates terms,
            HitCaches caches,
            SegmentColumns columns,
            OpenClauses open,
            CancellationCheck cancellation) {
        super(reader, open);
        this.rank = rank;
        this.caches = caches;
        this.plan = plan;
        this.columns = columns.under(plan);
        this.termStates = terms.termStates(reader, System.identityHashCode(reader.directory()), plan);
        this.cancellation = cancellation;
    }

    @Override
    public Map<Query, Query> expansions() {
        return expansions;
    }

    @Override
    public TermStates statesOf(Term term) throws IOException {
        return plan.allows(Cache.TERMS) ? termStates.find(term).states() : TermStates.build(this, term, true);
    }

    @Override
    public @Nullable List<Neighbour> neighboursOf(FuzzyQuery word, int most) throws IOException {
        return termStates.neighbours(word, most);
    }

    @Override
    public Function<LeafReaderContext, SegmentFilter> inEachSegment(Query filter) throws IOException {
        Condition matching = conditions().of(filter);
        return segment -> new NeighbourFilter(matching, segment, cancellation);
    }

    LeafReaderContext segmentOf(int doc) {
        return leafContexts.get(ReaderUtil.subIndex(doc, leafContexts));
    }

    Conditions conditions() {
        return new Conditions(this, termStates, columns);
    }

    /** Some mistakes show only now, such as boosts that multiply to more than a float holds. No other copy would do better. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public Query rewrite(Query query) throws IOException {
        Rewritten known = rewritten;
        if (known != null && (query == known.given || query == known.meaning)) return known.meaning;
        try {
            Query meaning = super.rewrite(query);
            rewritten = new Rewritten(query, meaning);
            return meaning;
        } catch (IllegalArgumentException e) {
            throw SluiceException.illegalArgument("failed to create query: " + e.getMessage());
        }
    }

    /**
     * Lists every match, or returns null if there are too many. The last answer is remembered, and serves that query with a post filter too.
     *
     * @param most gives the longest list that is wanted, or a negative number for none
     */
    @Nullable
    MatchList list(Conjunction query, IOSupplier<Long> most) throws IOException {
        if (query.equals(listedFor)) return shortlist;
        shortlist = shortlist != null
                        && query.narrowing != null
                        && query.narrowing.wider().equals(listedFor)
                ? shortlist.narrowed(conditions().of(query.narrowing.filter()), leafContexts)
                : listUpTo(query, most.get());
        listedFor = query;
        return shortlist;
    }

    private @Nullable MatchList listUpTo(Conjunction query, long most) throws IOException {
        if (most < 0) return null;
        MatchList matches = MatchList.of(conditionOf(query), leafContexts, most, _ -> null);
        if (matches != null) cancellation.hold((long) Integer.BYTES * matches.size());
        return matches;
    }

    /** The query's matches, if they are listed already and the strategy that would read them is allowed. */
    @Nullable
    MatchList listFor(Technique strategy, Conjunction query) {
        return query.equals(listedFor) && plan.allows(strategy) ? shortlist : null;
    }

    /** Says that these are the query's matches. */
    void adopt(Conjunction query, MatchList matches) {
        listedFor = query;
        shortlist = matches;
    }

    /** The last is remembered. */
    Condition conditionOf(Conjunction query) throws IOException {
        return compile(query).condition;
    }

    Question.Shard asked(Conjunction query, long mappingVersion) throws IOException {
        Compiled known = compile(query);
        return new Question.Shard(known.conditions, query.whole, known.condition, mappingVersion);
    }

    private Compiled compile(Conjunction query) throws IOException {
        if (compiled == null || !query.equals(compiled.query)) {
            Conditions conditions = conditions();
            compiled = new Compiled(query, conditions, conditions.of(query.whole));
        }
        return compiled;
    }

    /** The number of matches, if that is at most the limit, or else some number above the limit. */
    long count(Conjunction query, long limit) throws IOException {
        Total strategy = Planner.toCount(this, query);
        plan.onUsed(strategy);
        return switch (strategy) {
            case MATCH_LIST -> Objects.requireNonNull(shortlist).size();
            case SCAN -> countByScanning(conditionOf(query), limit);
            default -> countInLucene(query.whole, limit);
        };
    }

    private long countByScanning(Condition matching, long limit) throws IOException {
        MatchBatch batch = new MatchBatch();
        long count = 0;
        for (int i = 0; i < leafContexts.size() && count <= limit; i++) {
            LeafReaderContext segment = leafContexts.get(i);
            count += new Scan(matching, segment, 0, segment.reader().maxDoc()).count(limit - count, batch);
        }
        return count;
    }

    private long countInLucene(Query query, long limit) throws IOException {
        long[] count = {0};
        forEachMatch(query, _ -> _ -> {
            if (++count[0] > limit) throw new CollectionTerminatedException();
        });
        return count[0];
    }

    interface DocAction {
        void accept(int doc) throws IOException;
    }

    /** Goes through Lucene's own matches. A segment's action is made when Lucene comes to it, and is given its documents in order. */
    void forEachMatch(Query query, IOFunction<LeafReaderContext, DocAction> actions) throws IOException {
        scan(query, new SimpleCollector() {
            private DocAction action = _ -> {};

            @Override
            protected void doSetNextReader(LeafReaderContext segment) throws IOException {
                action = actions.apply(segment);
            }

            @Override
            public void collect(int doc) throws IOException {
                action.accept(doc);
            }

            @Override
            public ScoreMode scoreMode() {
                return ScoreMode.COMPLETE_NO_SCORES;
            }
        });
    }

    /** The first matches, ascending. */
    int[] first(Conjunction query, int wanted) throws IOException {
        Condition matching = conditionOf(query);
        int[] docs = new int[wanted];
        int found = 0;
        for (LeafReaderContext segment : leafContexts) {
            if (found == wanted) break;
            Scan scan = new Scan(matching, segment, 0, segment.reader().maxDoc());
            while (found < wanted && scan.reached() < segment.reader().maxDoc()) {
                IntsRef some = scan.step(FIRST_POSTINGS);
                for (int i = 0; i < some.length && found < wanted; i++) docs[found++] = segment.docBase + some.ints[i];
            }
        }
        return Arrays.copyOf(docs, found);
    }

    /** As {@link Ranking#run}, from the list of the matches if there is one, and else from a scan. */
    boolean rank(Conjunction query, int base, MatchSink sink) throws IOException {
        MatchList few = listFor(Hits.MATCH_LIST, query);
        plan.onUsed(few != null ? Hits.MATCH_LIST : Hits.PRUNED_SCAN);
        return (few != null && few.size() == 0) || new Ranking(this, query, sink).run(few, base);
    }

    /** Offers the collector every match that it does not rule out. */
    void collect(Conjunction query, Collector collector) throws IOException {
        switch (Planner.toCollect(this, query)) {
            case MATCH_LIST -> {
                MatchFeeder.All feeder = new MatchFeeder.All(collector);
                rank(query, 0, feeder);
                feeder.finish();
            }
            case RANGE_MASK -> collectAmongRanges(query, collector);
            default -> collectInLucene(query, collector);
        }
    }

    private void collectInLucene(Conjunction query, Collector collector) throws IOException {
        plan.onUsed(Hits.LUCENE);
        scan(query.whole, collector);
    }

    private void collectAmongRanges(Conjunction query, Collector collector) throws IOException {
        List<Bits> passed = InRanges.of(query.filters, leafContexts, columns);
        if (passed == null) {
            plan.onAbandoned(Hits.RANGE_MASK);
            collectInLucene(query, collector);
            return;
        }
        plan.onUsed(Hits.RANGE_MASK);
        Weight weight = createWeight(rewrite(Objects.requireNonNull(query.scored)), collector.scoreMode(), 1);
        collector.setWeight(weight);
        Strides strides = strides();
        for (LeafReaderContext segment : leafContexts)
            score(weight, segment, passed.get(segment.ord), collector, strides);
    }

    private void scan(Query query, Collector collector) throws IOException {
        Weight weight = createWeight(rewrite(query), collector.scoreMode(), 1);
        collector.setWeight(weight);
        Strides strides = strides();
        for (LeafReaderContext segment : leafContexts)
            score(weight, segment, segment.reader().getLiveDocs(), collector, strides);
    }
}
