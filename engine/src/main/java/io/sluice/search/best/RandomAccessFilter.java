package io.sluice.search.best;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Matcher;
import io.sluice.search.match.OpeningCost;
import io.sluice.search.term.ShardTerm;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** What a hit must satisfy in one shard, for asking about a few scattered documents. */
public final class RandomAccessFilter {
    private static final int FEW_IN_A_RANGE = 10_000;
    private static final int DOCS_A_MATCH_OF_A_NARROW_RANGE = 50;

    /** @param share of the shard's documents that a scan led by it would step through. A poor guess only costs time */
    private record Clause(Query query, Condition condition, double share) {}

    private final List<LeafReaderContext> segments;
    private final long scanLength;

    /** Null unless it is worth reading as a list. */
    private final @Nullable Clause narrowest;

    /** The narrowest clause, if it narrows, is a term, and is true of the same documents at every checkpoint. */
    private final Condition.@Nullable HasTerm narrowing;

    /** All but that, the narrowest first. */
    private final Condition rest;

    private final List<Condition> ranges = new ArrayList<>();
    private final ShardTermStates termStates;
    private final IndexSearcher searcher;
    private @Nullable Weight narrowestWeight;

    /** Each pass over a segment opens the clauses anew, so their {@link OpeningCost} should be low. */
    public RandomAccessFilter(Conditions shard, List<Query> filters, List<Query> exclusions) throws IOException {
        this.segments = shard.searcher().getLeafContexts();
        List<Clause> clauses = new ArrayList<>();
        for (Query filter : filters) {
            Condition condition = shard.of(filter);
            // Most searches end sooner than a range is estimated.
            boolean unknown = segments.isEmpty() || condition instanceof Condition.InRange;
            if (unknown && !segments.isEmpty()) ranges.add(condition);
            clauses.add(new Clause(
                    filter,
                    condition,
                    unknown ? 1 : condition.shareOf(shard.termStates().largest())));
        }
        clauses.sort(Comparator.comparingDouble(Clause::share));
        this.narrowest = clauses.isEmpty() || clauses.getFirst().share >= 0.5 ? null : clauses.getFirst();
        this.narrowing = narrowest != null && narrowest.condition instanceof Condition.HasTerm has && lasts(has.term())
                ? has
                : null;
        List<Condition> required = new ArrayList<>();
        for (Clause clause : clauses.subList(narrowing == null ? 0 : 1, clauses.size())) required.add(clause.condition);
        if (required.isEmpty()) required.add(new Condition.Everything());
        List<Condition> excluded = new ArrayList<>();
        for (Query exclusion : exclusions) excluded.add(shard.of(exclusion));
        this.rest = new Condition.All(required, excluded);
        this.searcher = shard.searcher();
        this.termStates = shard.termStates();
        this.scanLength =
                (long) (searcher.getIndexReader().maxDoc() * (clauses.isEmpty() ? 1 : clauses.getFirst().share));
    }

    private boolean lasts(ShardTerm term) {
        if (term.isNeverAmended()) return true;
        for (LeafReaderContext segment : segments) {
            if (positionOf(segment).amends(term.term().field())) return false;
        }
        return true;
    }

    /** About how many documents a scan would step through. */
    long scanLength() {
        return scanLength;
    }

    /** About how many documents its narrowest range has. That is worth finding out once a search has turned many away. */
    long leftByRanges() throws IOException {
        double share = 1;
        for (Condition range : ranges) share = Math.min(share, range.shareOf(termStates.largest()));
        return (long) (share * searcher.getIndexReader().maxDoc());
    }

    /** Such a range does better to lead than to be checked. */
    public boolean hasANarrowRange() throws IOException {
        return !ranges.isEmpty()
                && leftByRanges()
                        <= Math.min(
                                FEW_IN_A_RANGE, searcher.getIndexReader().maxDoc() / DOCS_A_MATCH_OF_A_NARROW_RANGE);
    }

    /** Whether the narrowest clause is worth reading as a list. */
    boolean narrows() {
        return narrowest != null;
    }

    @Nullable
    ShardTerm narrowingTerm() {
        return narrowing == null ? null : narrowing.term();
    }

    /** Whether what it narrows down to, if anything, is what the segments were written with. */
    boolean narrowsForGood() {
        return narrowing != null || narrowest == null;
    }

    /** At least the documents that pass the narrowest clause, which must narrow. */
    DocIdSetIterator narrowestIn(LeafReaderContext segment) throws IOException {
        Clause clause = Objects.requireNonNull(narrowest);
        if (clause.condition instanceof Condition.HasTerm(ShardTerm term))
            return term.docFreq(segment) == 0 ? DocIdSetIterator.empty() : term.postings(segment, PostingsEnum.NONE);
        if (narrowestWeight == null)
            narrowestWeight = searcher.createWeight(searcher.rewrite(clause.query), ScoreMode.COMPLETE_NO_SCORES, 1);
        ScorerSupplier supplier = narrowestWeight.scorerSupplier(segment);
        return supplier == null ? DocIdSetIterator.empty() : LuceneWord.approximation(supplier.get(1));
    }

    /** The documents with the narrowing term, or all if there is none. */
    Matcher openNarrowed(LeafReaderContext segment, long candidates) throws IOException {
        return (narrowing != null ? narrowing : new Condition.Everything()).open(segment, candidates);
    }

    /** The other clauses. Deleted documents match too. */
    Matcher openTheRest(LeafReaderContext segment, long candidates) throws IOException {
        return rest.open(segment, candidates);
    }

    /** Keeps those of the ascending documents that are live and pass every clause, and returns how many they are. */
    int keep(LeafReaderContext segment, int[] docs, int size) throws IOException {
        int narrowed = size == 0 || narrowing == null
                ? size
                : openNarrowed(segment, size).keep(docs, size);
        int passed = narrowed == 0 ? 0 : openTheRest(segment, narrowed).keep(docs, narrowed);
        Position position = positionOf(segment);
        int kept = 0;
        for (int i = 0; i < passed; i++) {
            if (position.isLive(docs[i])) docs[kept++] = docs[i];
        }
        return kept;
    }

    static Position positionOf(LeafReaderContext segment) {
        return LiveSegment.of(segment.reader()).position();
    }
}
