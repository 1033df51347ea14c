package io.sluice.search.lucene;

import io.sluice.search.best.Sieve;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.lucene.Conjunction.Lead;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Every match in one shard of a query that requires a rare term, such as a seller's name.
 *
 * <p>Lucene opens every clause on every segment, and prepares to skip documents. With few matches that is most of the work.
 * Here the rare term's documents are listed first, and each other clause is opened only on the segments that still have some.
 * Lucene's own scorers do the checking and the scoring. Hits, counts and facets then all read the one list.
 */
final class Shortlist {
    /** Lucene skips nothing until it has counted 10,000 matches, and little soon after. */
    static final int MAX_CANDIDATES = 16_384;

    private final List<Candidates> segments;

    private Shortlist(List<Candidates> segments) {
        this.segments = segments;
    }

    /** Null if no term is rare enough. */
    static @Nullable Shortlist of(Conjunction query, IndexSearcher searcher, SegmentColumns columns, Pulse pulse)
            throws IOException {
        if (query.leads.isEmpty() || searcher.getLeafContexts().isEmpty()) return null;
        Lead lead = rarest(query.leads, searcher.getLeafContexts());
        List<Candidates> segments = list(lead, searcher.getLeafContexts());
        if (segments == null) return null;
        Shortlist shortlist = new Shortlist(segments);
        for (Query filter : query.filters) {
            if (filter.equals(lead.clause())) continue;
            if (shortlist.size() > 0) shortlist.check(Sieve.checker(filter, searcher), keeping(filter, columns), pulse);
        }
        for (Query exclusion : query.exclusions) {
            if (shortlist.size() > 0) shortlist.check(Sieve.checker(exclusion, searcher), Candidates::drop, pulse);
        }
        if (query.scored == null || shortlist.size() == 0) return shortlist;
        if (query.scoring) {
            Weight scorer = searcher.createWeight(searcher.rewrite(query.scored), ScoreMode.COMPLETE, 1);
            shortlist.check(scorer, Candidates::keepAndScore, pulse);
        } else {
            shortlist.check(Sieve.checker(query.scored, searcher), Candidates::keep, pulse);
        }
        return shortlist;
    }

    /** Judged by the largest segment. A poor choice only costs time. */
    private static Lead rarest(List<Lead> leads, List<LeafReaderContext> segments) throws IOException {
        Lead rarest = leads.getFirst();
        if (leads.size() == 1) return rarest;
        LeafReaderContext largest = segments.getFirst();
        for (LeafReaderContext segment : segments) {
            if (segment.reader().maxDoc() > largest.reader().maxDoc()) largest = segment;
        }
        long fewest = Long.MAX_VALUE;
        for (Lead lead : leads) {
            TermsEnum terms = Terms.getTerms(largest.reader(), lead.field()).iterator();
            long docs = 0;
            for (BytesRef term : lead.terms()) docs += terms.seekExact(term) ? terms.docFreq() : 0;
            if (docs < fewest) {
                fewest = docs;
                rarest = lead;
            }
        }
        return rarest;
    }

    private static @Nullable List<Candidates> list(Lead lead, List<LeafReaderContext> segments) throws IOException {
        List<Candidates> found = new ArrayList<>();
        long listed = 0;
        for (LeafReaderContext segment : segments) {
            TermsEnum terms = Terms.getTerms(segment.reader(), lead.field()).iterator();
            Candidates candidates = new Candidates(segment);
            for (BytesRef term : lead.terms()) {
                if (!terms.seekExact(term)) continue;
                listed += terms.docFreq();
                if (listed > MAX_CANDIDATES) return null;
                candidates.add(terms);
            }
            if (candidates.size() > 0) found.add(candidates);
        }
        return found;
    }

    private static Check keeping(Query filter, SegmentColumns columns) {
        NumberRange range = NumberRange.of(filter);
        if (range == null) return Candidates::keep;
        return (candidates, weight) -> {
            if (!candidates.keptFromMemory(range, columns)) candidates.keep(weight);
        };
    }

    @FunctionalInterface
    private interface Check {
        void apply(Candidates candidates, Weight weight) throws IOException;
    }

    private void check(Weight weight, Check check, Pulse pulse) throws IOException {
        for (Candidates candidates : segments) {
            pulse.beat();
            if (candidates.size() > 0) check.apply(candidates, weight);
        }
    }

    int size() {
        int size = 0;
        for (Candidates candidates : segments) size += candidates.size();
        return size;
    }

    /** The collector is shown only the segments that have a match. */
    void replay(Collector collector, Pulse pulse) throws IOException {
        for (Candidates candidates : segments) {
            pulse.beat();
            if (candidates.size() > 0) candidates.replay(collector);
        }
    }
}
