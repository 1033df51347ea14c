package io.sluice.search.lucene;

import io.sluice.search.best.ListScorer;
import io.sluice.search.best.ValueBar;
import io.sluice.search.lucene.Conjunction.Lead;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.Lexicon;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Every match in one shard of a query that requires a rare term, such as a seller's name.
 *
 * <p>Lucene opens every clause on every segment, and prepares to skip documents. With few matches that is most of the work.
 * Here the rare term's documents are listed first, and each other clause is opened only on the segments that still have some.
 * Hits, counts and facets then all read the one list.
 */
final class Shortlist {
    /** Lucene skips nothing until it has counted 10,000 matches, and little soon after. */
    static final int MAX_CANDIDATES = 16_384;

    private final List<Candidates> segments;

    private Shortlist(List<Candidates> segments) {
        this.segments = segments;
    }

    /** Null if no term is rare enough. */
    static @Nullable Shortlist of(Conjunction query, Conditions shard, Pulse pulse) throws IOException {
        List<LeafReaderContext> all = shard.searcher().getLeafContexts();
        if (query.leads.isEmpty() || all.isEmpty()) return null;
        Lead lead = rarest(query.leads, shard.lexicon());
        List<Candidates> segments = list(lead, shard.lexicon(), all);
        if (segments == null) return null;
        Shortlist shortlist = new Shortlist(segments);
        for (Query filter : query.filters) {
            if (!filter.equals(lead.clause()) && shortlist.size() > 0)
                shortlist.check(shard.of(filter), Candidates::keep, pulse);
        }
        for (Query exclusion : query.exclusions) {
            if (shortlist.size() > 0) shortlist.check(shard.of(exclusion), Candidates::drop, pulse);
        }
        if (query.scored == null || shortlist.size() == 0) return shortlist;
        if (query.scoring)
            shortlist.check(
                    ListScorer.of(query.scored, shard.searcher(), shard.lexicon()), Candidates::keepAndScore, pulse);
        else shortlist.check(shard.of(query.scored), Candidates::keep, pulse);
        return shortlist;
    }

    /** Judged by the largest segment. A poor choice only costs time. */
    private static Lead rarest(List<Lead> leads, Lexicon lexicon) throws IOException {
        Lead rarest = leads.getFirst();
        if (leads.size() == 1) return rarest;
        LeafReaderContext largest = lexicon.largest();
        long fewest = Long.MAX_VALUE;
        for (Lead lead : leads) {
            long docs = 0;
            for (Term term : lead.terms()) docs += lexicon.find(term).docFreq(largest);
            if (docs < fewest) {
                fewest = docs;
                rarest = lead;
            }
        }
        return rarest;
    }

    private static @Nullable List<Candidates> list(Lead lead, Lexicon lexicon, List<LeafReaderContext> segments)
            throws IOException {
        List<ShardTerm> terms = new ArrayList<>();
        long listed = 0;
        for (Term term : lead.terms()) {
            terms.add(lexicon.find(term));
            for (LeafReaderContext segment : segments) {
                listed += terms.getLast().docFreq(segment);
                if (listed > MAX_CANDIDATES) return null;
            }
        }
        List<Candidates> found = new ArrayList<>();
        for (LeafReaderContext segment : segments) {
            Candidates candidates = new Candidates(segment);
            for (ShardTerm term : terms) {
                if (term.docFreq(segment) > 0) candidates.add(term);
            }
            if (candidates.size() > 0) found.add(candidates);
        }
        return found;
    }

    @FunctionalInterface
    private interface Check<T> {
        void apply(Candidates candidates, T clause) throws IOException;
    }

    private <T> void check(T clause, Check<T> check, Pulse pulse) throws IOException {
        for (Candidates candidates : segments) {
            pulse.beat();
            if (candidates.size() > 0) check.apply(candidates, clause);
        }
    }

    int size() {
        int size = 0;
        for (Candidates candidates : segments) size += candidates.size();
        return size;
    }

    /** The collector is shown only the segments that have a match. */
    void replay(Collector collector, Pulse pulse) throws IOException {
        replay(collector, null, pulse);
    }

    void replay(Collector collector, @Nullable ValueBar bar, Pulse pulse) throws IOException {
        for (Candidates candidates : segments) {
            pulse.beat();
            if (candidates.size() > 0) candidates.replay(collector, bar);
        }
    }
}
