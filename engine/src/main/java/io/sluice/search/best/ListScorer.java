package io.sluice.search.best;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Scores matches that are already listed, exactly as Lucene would. One thread uses it. */
@FunctionalInterface
public interface ListScorer {
    Cursor open(LeafReaderContext segment) throws IOException;

    /** From now on, a document that scores less than this may be given any score that is less. */
    default void raiseBar(float least) throws IOException {}

    /** Some of the query's matches, among which are all that reach the minimum competitive score. Null if it can tell none from the rest. */
    default @Nullable Condition contenders() throws IOException {
        return null;
    }

    /** Whether the {@link #contenders} tend to be a small part of the matches. */
    default boolean hasFewContenders() throws IOException {
        return false;
    }

    /** Each call is about later documents than the last. */
    @FunctionalInterface
    interface Cursor {
        /** The documents are ascending. The result must not be changed, and the next call may overwrite it. */
        float[] score(int[] docs, int size) throws IOException;
    }

    /** Terms are scored straight from their postings, since for a few documents building Lucene's scorers is most of the work. */
    static ListScorer of(Query query, Conditions shard) throws IOException {
        IndexSearcher searcher = shard.searcher();
        Query rewritten = searcher.rewrite(query);
        if (!shard.plan().allows(Technique.Query.SCORERS))
            return of(searcher.createWeight(rewritten, ScoreMode.COMPLETE, 1));
        shard.plan().onUsed(Technique.Query.SCORERS);
        if (rewritten instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return new ListRescorer(of(rescored.query(), shard), rescored, shard);
        Formula formula = Formula.of(rewritten, 1);
        ListScorer phrase =
                !formula.hasOnlyTerms() && ListedPhrase.takes(formula) ? ListedPhrase.of(formula, shard) : null;
        return phrase != null ? phrase : of(formula, rewritten, 1, shard);
    }

    /** For a part of a rewritten query. It may be asked about documents that do not match. */
    static ListScorer of(Query part, float boost, Conditions shard) throws IOException {
        return of(Formula.of(part, boost), part, boost, shard);
    }

    private static ListScorer of(Formula formula, Query query, float boost, Conditions shard) throws IOException {
        if (ListedWord.takes(formula, shard)) return new FormulaScorer(formula, shard);
        if (ListedFamilies.takes(formula)) return ListedFamilies.of(formula, shard);
        return of(shard.searcher().createWeight(query, ScoreMode.COMPLETE, boost));
    }

    /** Whether a rewritten query scores by nested objects, for which Lucene has no bounds to skip by, and lists of them can be scored. */
    static boolean goesByFamilies(Query query) {
        return ListedFamilies.takes(Formula.of(query, 1));
    }

    /** Whether a rewritten query has clauses within clauses. Lucene's scorers then skip little, and take long for each match. */
    static boolean isLayered(Query query) {
        return query instanceof FunctionScoreQuery rescored
                ? isLayered(rescored.query())
                : !Formula.of(query, 1).isFlat();
    }

    /** Whether the impacts of its terms tell which matches of a rewritten query may reach a score. */
    static boolean goesByImpacts(Query query, Conditions shard) throws IOException {
        return hasListedWords(query, shard) || ListedPhrase.takes(Formula.of(query, 1));
    }

    private static boolean hasListedWords(Query query, Conditions shard) throws IOException {
        if (query instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return hasListedWords(rescored.query(), shard);
        return ListedWord.takes(Formula.of(query, 1), shard);
    }

    static ListScorer of(Weight weight) {
        return segment -> {
            ScorerSupplier supplier = weight.scorerSupplier(segment);
            ShardWord.Cursor cursor = supplier == null ? null : LuceneWord.cursorOf(supplier.get(1));
            return (docs, size) -> {
                float[] scores = new float[size];
                Arrays.fill(scores, Formula.ABSENT);
                if (cursor != null) cursor.score(docs, size, scores);
                return scores;
            };
        };
    }
}
