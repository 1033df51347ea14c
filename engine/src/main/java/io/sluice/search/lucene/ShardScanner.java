package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.query.StoppableSearcher;
import io.sluice.query.limit.OpenClauses;
import io.sluice.query.pattern.Expansions;
import io.sluice.search.best.Sieve;
import io.sluice.search.best.ValueBar;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Scan;
import io.sluice.search.term.Lexicon;
import io.sluice.search.total.Total;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** Searches one shard for one search, and can be stopped between and within segments. */
final class ShardScanner extends StoppableSearcher implements Expansions {
    private static final int LARGE_SEGMENT_DOCS = 100_000;
    private static final double MAX_SHARE_TO_LIST = 0.25;

    final int rank;
    final Lexicon lexicon;
    final Kept kept;
    final SegmentColumns columns;
    final Pulse pulse;
    private final Map<Query, Query> expansions = new ConcurrentHashMap<>(1);
    private @Nullable Conjunction listedFor;
    private @Nullable Shortlist shortlist;

    ShardScanner(int rank, DirectoryReader reader, Kept kept, SegmentColumns columns, OpenClauses open, Pulse pulse) {
        super(reader, open);
        this.rank = rank;
        this.kept = kept;
        this.columns = columns;
        this.lexicon = kept.terms().lexicon(reader, System.identityHashCode(reader.directory()));
        this.pulse = pulse;
    }

    @Override
    public Map<Query, Query> expansions() {
        return expansions;
    }

    Conditions conditions() {
        return new Conditions(this, lexicon, columns);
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

    /** Null if the query may have many matches here. The last answer is remembered. */
    @Nullable
    Shortlist shortlist(Conjunction query) throws IOException {
        if (!query.equals(listedFor)) {
            shortlist = Shortlist.of(query, conditions(), pulse);
            listedFor = query;
        }
        return shortlist;
    }

    /** The number of matches, if that is at most the limit, or else some number above the limit. */
    long count(Conjunction query, long limit) throws IOException {
        Shortlist few = shortlist(query);
        if (few != null) return few.size();
        Conditions conditions = conditions();
        return Total.of(conditions.of(query.whole), conditions, limit, kept.totals(), pulse::beat);
    }

    /** The first matches, ascending. */
    int[] first(Conjunction query, int wanted) throws IOException {
        Condition condition = conditions().of(query.whole);
        MatchBatch batch = new MatchBatch();
        int[] docs = new int[wanted];
        int found = 0;
        for (LeafReaderContext segment : leafContexts) {
            if (found == wanted) break;
            Scan scan = new Scan(condition, segment, 0, segment.reader().maxDoc(), pulse::beat);
            while (found < wanted && scan.nextFew(batch)) {
                for (int i = 0; i < batch.size() && found < wanted; i++)
                    docs[found++] = segment.docBase + batch.docs()[i];
            }
        }
        return Arrays.copyOf(docs, found);
    }

    /** Whether to {@link #list} it. Lucene's ways of skipping by a value cost more than they save, unless much of the shard matches. */
    boolean listsQuickly(Conjunction query) throws IOException {
        if (shortlist(query) != null || leafContexts.isEmpty()) return true;
        return !query.scoring && conditions().of(query.whole).shareOf(lexicon.largest()) <= MAX_SHARE_TO_LIST;
    }

    /** Shows the collector every match that passes the bar. */
    void list(Conjunction query, @Nullable ValueBar bar, Collector collector) throws IOException {
        Shortlist few = shortlist(query);
        if (few != null) {
            few.replay(collector, bar, pulse);
            return;
        }
        Condition condition = conditions().of(query.whole);
        MatchBatch batch = new MatchBatch();
        for (LeafReaderContext segment : leafContexts) {
            Scan scan = new Scan(condition, segment, 0, segment.reader().maxDoc(), pulse::beat);
            Showing showing = new Showing(collector, segment);
            while (showing.wantsMore() && scan.next(batch)) showing.show(batch.docs(), batch.size(), bar);
            showing.finish();
        }
    }

    /** Lets Lucene skip what the collector has no use for. */
    void scan(Conjunction query, Collector collector) throws IOException {
        if (shortlist(query) != null) {
            list(query, null, collector);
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
        Sieve sieve = Sieve.of(conditions(), query.filters, List.of());
        return sieve != null && sieve.hasANarrowRange();
    }

    private void scanAmong(List<Bits> passed, Query query, Collector collector) throws IOException {
        Weight weight = createWeight(rewrite(query), collector.scoreMode(), 1);
        collector.setWeight(weight);
        for (LeafReaderContext segment : leafContexts) {
            pulse.beat();
            BulkScorer scorer = weight.bulkScorer(segment);
            if (scorer != null) score(scorer, segment, passed.get(segment.ord), collector);
        }
    }

    private void score(BulkScorer scorer, LeafReaderContext segment, Bits passed, Collector collector)
            throws IOException {
        try {
            LeafCollector leaf = collector.getLeafCollector(segment);
            for (int next = 0; next < passed.length(); pulse.beat())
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
            pulse.beat();
            // Lucene scores in many small windows once it has a timeout to check, which a small segment does not repay.
            setTimeout(
                    segment.reader().maxDoc() < LARGE_SEGMENT_DOCS
                            ? null
                            : () -> {
                                pulse.beat();
                                return false;
                            });
            searchLeaf(segment, 0, DocIdSetIterator.NO_MORE_DOCS, weight, collector);
        }
    }
}
