package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.query.StoppableSearcher;
import io.sluice.query.clause.KnownTerms;
import io.sluice.query.knn.QuickFilters;
import io.sluice.query.limit.OpenClauses;
import io.sluice.query.pattern.Expansions;
import io.sluice.search.best.ListScorer;
import io.sluice.search.best.RandomAccessFilter;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.Scan;
import io.sluice.search.term.IndexTermStates;
import io.sluice.search.term.ShardTermStates;
import io.sluice.search.total.Total;
import io.sluice.vector.nearest.SegmentFilter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Searches one shard for one search, and can be stopped between and within segments. */
final class ShardScanner extends StoppableSearcher implements Expansions, KnownTerms, QuickFilters {
    private static final int LARGE_SEGMENT_DOCS = 100_000;
    private static final double MAX_SHARE_TO_LIST = 0.25;
    private static final double MAX_SHARE_TO_SCORE = 0.125;

    private static final int FIRST_POSTINGS = 1_024;

    final int rank;
    final ShardTermStates termStates;
    final HitCaches caches;
    final SegmentColumns columns;
    final CancellationCheck cancellation;
    private final Map<Query, Query> expansions = new ConcurrentHashMap<>(1);
    private @Nullable Conjunction compiledFor;
    private @Nullable Condition condition;
    private @Nullable Conjunction listedFor;
    private @Nullable MatchList shortlist;

    ShardScanner(
            int rank,
            DirectoryReader reader,
            IndexTermStates terms,
            HitCaches caches,
            SegmentColumns columns,
            OpenClauses open,
            CancellationCheck cancellation) {
        super(reader, open);
        this.rank = rank;
        this.caches = caches;
        this.columns = columns;
        this.termStates = terms.termStates(reader, System.identityHashCode(reader.directory()));
        this.cancellation = cancellation;
    }

    @Override
    public Map<Query, Query> expansions() {
        return expansions;
    }

    @Override
    public TermStates statesOf(Term term) throws IOException {
        return termStates.find(term).states();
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
    public Query rewrite(Query query) throws IOException {
        try {
            return super.rewrite(query);
        } catch (IllegalArgumentException e) {
            throw SluiceException.illegalArgument("failed to create query: " + e.getMessage());
        }
    }

    /** Every match, or null if there are many. The last answer is remembered, and serves that query with a post filter too. */
    @Nullable
    MatchList shortlist(Conjunction query, MatchListPolicy.Use use) throws IOException {
        if (query.equals(listedFor)) return shortlist;
        shortlist = shortlist != null
                        && query.narrowing != null
                        && query.narrowing.wider().equals(listedFor)
                ? shortlist.narrowed(conditions().of(query.narrowing.filter()), leafContexts, cancellation::check)
                : MatchListPolicy.of(conditionOf(query), use, this, cancellation);
        listedFor = query;
        return shortlist;
    }

    /** The last is remembered. */
    Condition conditionOf(Conjunction query) throws IOException {
        if (condition == null || !query.equals(compiledFor))
            condition = conditions().of(query.whole);
        compiledFor = query;
        return condition;
    }

    private @Nullable MatchList alreadyListed(Conjunction query) {
        return query.equals(listedFor) ? shortlist : null;
    }

    /** The number of matches, if that is at most the limit, or else some number above the limit. */
    long count(Conjunction query, long limit) throws IOException {
        MatchList few = alreadyListed(query);
        if (few != null) return few.size();
        return Total.of(conditionOf(query), conditions(), limit, caches.totals(), cancellation::check);
    }

    /** The first matches, ascending. */
    int[] first(Conjunction query, int wanted) throws IOException {
        Condition matching = conditionOf(query);
        int[] docs = new int[wanted];
        int found = 0;
        for (LeafReaderContext segment : leafContexts) {
            if (found == wanted) break;
            Scan scan = new Scan(matching, segment, 0, segment.reader().maxDoc(), cancellation::check);
            while (found < wanted && scan.reached() < segment.reader().maxDoc()) {
                IntsRef some = scan.step(FIRST_POSTINGS);
                for (int i = 0; i < some.length && found < wanted; i++) docs[found++] = segment.docBase + some.ints[i];
            }
        }
        return Arrays.copyOf(docs, found);
    }

    /** Whether to {@link #list} it. Lucene's ways of skipping cost more than they save, unless much of the shard matches. */
    boolean listsQuickly(Conjunction query) throws IOException {
        if (shortlist(query, MatchListPolicy.Use.RANKING) != null || leafContexts.isEmpty()) return true;
        if (query.scoring) {
            if (query.scored == null) return false;
            Query scored = rewrite(query.scored);
            if (!ListScorer.goesByImpacts(scored)) return ListScorer.goesByFamilies(scored);
        }
        LeafReaderContext largest = termStates.largest();
        double share = query.scoring ? MAX_SHARE_TO_SCORE : MAX_SHARE_TO_LIST;
        // The terms alone mostly tell, and spare estimating a range.
        return MatchList.bound(conditionOf(query), largest)
                        <= share * largest.reader().maxDoc()
                || conditionOf(query).shareOf(largest) <= share;
    }

    /** Whether a {@link Ranking} can tell which matches may reach a score. */
    boolean scoresOnlyTerms(Conjunction query) throws IOException {
        return query.scored != null
                && ListScorer.goesByImpacts(rewrite(query.scored))
                && MatchListPolicy.opensCheaply(conditionOf(query));
    }

    /** Whether terms in memory lead it, so that a {@link Ranking} skips most matches. */
    boolean ranksByNotes(Conjunction query) throws IOException {
        if (alreadyListed(query) != null || leafContexts.isEmpty()) return true;
        if (!listsQuickly(query) || !MatchListPolicy.opensCheaply(conditionOf(query))) return false;
        // Totals are counted in the first segments, so those are the first to have terms in memory.
        return Scan.readsNotes(conditionOf(query), termStates.largest())
                || Scan.readsNotes(conditionOf(query), leafContexts.getFirst());
    }

    /** As {@link Ranking#run}. */
    boolean list(Conjunction query, int base, MatchSink sink) throws IOException {
        MatchList few = alreadyListed(query);
        return (few != null && few.size() == 0) || new Ranking(this, query, sink).run(few, base);
    }

    /** Lets Lucene skip what the collector has no use for. */
    void scan(Conjunction query, Collector collector) throws IOException {
        if (shortlist(query, MatchListPolicy.Use.FIRST_FEW) != null) {
            MatchFeeder.All showing = new MatchFeeder.All(collector);
            list(query, 0, showing);
            showing.finish();
            return;
        }
        boolean onlyFiltered = !query.filters.isEmpty() && query.exclusions.isEmpty();
        Query words = onlyFiltered && !(query.scored instanceof MatchAllDocsQuery) ? query.scored : null;
        List<Bits> passed =
                words == null || hasANarrowRange(query) ? null : InRanges.of(query.filters, leafContexts, columns);
        if (words == null || passed == null) scan(query.whole, collector);
        else scanAmong(passed, words, collector);
    }

    private boolean hasANarrowRange(Conjunction query) throws IOException {
        RandomAccessFilter accessFilter = RandomAccessFilter.of(conditions(), query.filters, List.of());
        return accessFilter != null && accessFilter.hasANarrowRange();
    }

    private void scanAmong(List<Bits> passed, Query query, Collector collector) throws IOException {
        Weight weight = createWeight(rewrite(query), collector.scoreMode(), 1);
        collector.setWeight(weight);
        for (LeafReaderContext segment : leafContexts) {
            cancellation.check();
            BulkScorer scorer = weight.bulkScorer(segment);
            if (scorer != null) score(scorer, segment, passed.get(segment.ord), collector);
        }
    }

    private void score(BulkScorer scorer, LeafReaderContext segment, Bits passed, Collector collector)
            throws IOException {
        try {
            LeafCollector leaf = collector.getLeafCollector(segment);
            for (int next = 0; next < passed.length(); cancellation.check())
                next = scorer.score(leaf, passed, next, Math.min(passed.length(), next + LARGE_SEGMENT_DOCS));
            leaf.finish();
        } catch (CollectionTerminatedException enough) {
            // That is how a collector says that it wants no more of this segment.
        }
    }

    private void scan(Query query, Collector collector) throws IOException {
        Weight weight = createWeight(rewrite(query), collector.scoreMode(), 1);
        collector.setWeight(weight);
        for (LeafReaderContext segment : leafContexts) {
            cancellation.check();
            // Lucene scores in many small windows once it has a timeout to check, which a small segment does not repay.
            setTimeout(
                    segment.reader().maxDoc() < LARGE_SEGMENT_DOCS
                            ? null
                            : () -> {
                                cancellation.check();
                                return false;
                            });
            searchLeaf(segment, 0, DocIdSetIterator.NO_MORE_DOCS, weight, collector);
        }
    }
}
