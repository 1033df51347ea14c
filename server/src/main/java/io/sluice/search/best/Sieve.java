package io.sluice.search.best;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** What a hit must satisfy in one shard, for asking about a few scattered documents. */
public final class Sieve {
    /** Lucene opens the terms of a set up to this size one by one. For a larger one it lists all their documents first. */
    private static final int MAX_TERMS_OF_A_SET = 16;

    /** @param share of the shard's documents that a scan led by it would step through. A poor guess only costs time */
    private record Clause(Query query, Weight weight, boolean wanted, double share) {}

    private final List<LeafReaderContext> segments;
    private final int docs;

    /** The narrowest first. */
    private final List<Clause> clauses = new ArrayList<>();

    private Sieve(IndexSearcher shard, List<Query> required, List<Query> excluded) throws IOException {
        this.segments = shard.getLeafContexts();
        this.docs = shard.getIndexReader().maxDoc();
        LeafReaderContext largest = shard.getLeafContexts().stream()
                .max(Comparator.comparingInt(segment -> segment.reader().maxDoc()))
                .orElse(null);
        for (Query query : required) {
            if (query instanceof MatchAllDocsQuery) continue;
            Weight weight = checker(query, shard);
            boolean unknown = query instanceof IndexOrDocValuesQuery;
            clauses.add(new Clause(query, weight, true, largest == null || unknown ? 1 : shareIn(largest, weight)));
        }
        for (Query query : excluded) clauses.add(new Clause(query, checker(query, shard), false, 1));
        clauses.sort(Comparator.comparingDouble(Clause::share));
    }

    private static double shareIn(LeafReaderContext segment, Weight weight) throws IOException {
        ScorerSupplier matches = weight.scorerSupplier(segment);
        return matches == null
                ? 0
                : Math.min(1, (double) matches.cost() / segment.reader().maxDoc());
    }

    /** Null if a clause costs as much to open for one document as for all, since each pass over a segment opens it anew. */
    public static @Nullable Sieve of(IndexSearcher shard, List<Query> required, List<Query> excluded)
            throws IOException {
        return Stream.concat(required.stream(), excluded.stream()).allMatch(Sieve::opensCheaply)
                ? new Sieve(shard, required, excluded)
                : null;
    }

    private static boolean opensCheaply(Query query) {
        return switch (query) {
            case TermQuery _, SynonymQuery _, PhraseQuery _, IndexOrDocValuesQuery _, FieldExistsQuery _ -> true;
            case MatchAllDocsQuery _, MatchNoDocsQuery _ -> true;
            case TermInSetQuery set -> set.getTermsCount() <= MAX_TERMS_OF_A_SET;
            case ConstantScoreQuery constant -> opensCheaply(constant.getQuery());
            case BoostQuery boosted -> opensCheaply(boosted.getQuery());
            case DisjunctionMaxQuery best -> best.getDisjuncts().stream().allMatch(Sieve::opensCheaply);
            case BooleanQuery bool -> bool.clauses().stream().allMatch(clause -> opensCheaply(clause.query()));
            default -> false;
        };
    }

    /** Terms and doc values are as quick to check as to look up in the filter cache, and need no rewriting. */
    public static Weight checker(Query query, IndexSearcher searcher) throws IOException {
        ScoreMode mode = ScoreMode.COMPLETE_NO_SCORES;
        return switch (query) {
            case TermQuery term -> term.createWeight(searcher, mode, 1);
            case IndexOrDocValuesQuery either -> either.getRandomAccessQuery().createWeight(searcher, mode, 1);
            default -> searcher.createWeight(searcher.rewrite(query), mode, 1);
        };
    }

    /** About how many documents a scan would step through. */
    long scanLength() {
        return clauses.isEmpty() ? docs : (long) (docs * clauses.getFirst().share);
    }

    /** Whether the narrowest clause is worth reading as a list. */
    boolean narrows() {
        return !clauses.isEmpty() && clauses.getFirst().share < 0.5;
    }

    @Nullable
    Term narrowingTerm() {
        return narrows() && clauses.getFirst().query instanceof TermQuery term ? term.getTerm() : null;
    }

    /** Whether what it narrows down to, if anything, is what the segments were written with. A boolean can be amended. */
    boolean narrowsForGood() {
        Term term = narrowingTerm();
        if (term == null) return !narrows();
        return segments.stream()
                .noneMatch(
                        segment -> LiveSegment.of(segment.reader()).position().amends(term.field()));
    }

    /** At least the documents that pass the narrowest clause, of which there must be one. */
    DocIdSetIterator narrowestIn(LeafReaderContext segment) throws IOException {
        return open(segment).open(0);
    }

    Cursor open(LeafReaderContext segment) {
        return new Cursor(segment);
    }

    /** It takes one segment's documents in ascending order, and opens a clause only when a document gets that far. */
    final class Cursor {
        private final LeafReaderContext segment;
        private final Position position;
        private final @Nullable DocIdSetIterator[] matches = new DocIdSetIterator[clauses.size()];
        private final @Nullable TwoPhaseIterator[] confirmations = new TwoPhaseIterator[clauses.size()];

        private Cursor(LeafReaderContext segment) {
            this.segment = segment;
            this.position = LiveSegment.of(segment.reader()).position();
        }

        /** Whether it passes the narrowing term, if there is one. */
        boolean passesNarrowing(int doc) throws IOException {
            return narrowingTerm() == null || matches(0, doc);
        }

        boolean passes(int doc) throws IOException {
            for (int i = 0; i < matches.length; i++) {
                if (matches(i, doc) != clauses.get(i).wanted) return false;
            }
            return position.isLive(doc);
        }

        private boolean matches(int clause, int doc) throws IOException {
            DocIdSetIterator docs = matches[clause];
            if (docs == null) {
                docs = open(clause);
                matches[clause] = docs;
            }
            if ((docs.docID() < doc ? docs.advance(doc) : docs.docID()) != doc) return false;
            TwoPhaseIterator confirmation = confirmations[clause];
            return confirmation == null || confirmation.matches();
        }

        private DocIdSetIterator open(int clause) throws IOException {
            ScorerSupplier supplier = clauses.get(clause).weight.scorerSupplier(segment);
            if (supplier == null) return DocIdSetIterator.empty();
            Scorer scorer = supplier.get(1);
            TwoPhaseIterator confirmation = scorer.twoPhaseIterator();
            confirmations[clause] = confirmation;
            return confirmation == null ? scorer.iterator() : confirmation.approximation();
        }
    }
}
