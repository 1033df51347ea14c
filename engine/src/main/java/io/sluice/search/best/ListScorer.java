package io.sluice.search.best;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Rescoring;
import io.sluice.search.term.Lexicon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Scores matches that are already listed, exactly as Lucene would. */
@FunctionalInterface
public interface ListScorer {
    Cursor open(LeafReaderContext segment) throws IOException;

    /** Each call is about later documents than the last. */
    @FunctionalInterface
    interface Cursor {
        /** The documents are ascending. The next call may overwrite the result. */
        float[] score(int[] docs, int size) throws IOException;
    }

    /** Terms are scored straight from their postings, since for a few documents building Lucene's scorers is most of the work. */
    static ListScorer of(Query query, IndexSearcher shard, Lexicon lexicon) throws IOException {
        Query rewritten = shard.rewrite(query);
        if (rewritten instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return of(of(rescored.query(), shard, lexicon), rescored.functions(shard));
        Formula formula = Formula.of(rewritten, 1);
        if (!formula.hasOnlyTerms()) return of(shard.createWeight(rewritten, ScoreMode.COMPLETE, 1));
        List<ShardWord> words = new ArrayList<>();
        for (Formula.Word word : formula.words()) words.add(ShardWord.of(word, shard, lexicon));
        Scratch scratch = new Scratch();
        return segment -> open(formula, words, segment, scratch);
    }

    /** Whether a rewritten query needs none of Lucene's scorers. */
    static boolean hasOnlyTerms(Query query) {
        if (query instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return hasOnlyTerms(rescored.query());
        return Formula.of(query, 1).hasOnlyTerms();
    }

    private static Cursor open(Formula formula, List<ShardWord> words, LeafReaderContext segment, Scratch scratch)
            throws IOException {
        ShardWord.@Nullable Cursor[] cursors = new ShardWord.Cursor[words.size()];
        for (int i = 0; i < cursors.length; i++) {
            if (words.get(i).isIn(segment)) cursors[i] = words.get(i).open(segment, scratch);
        }
        float[][] scores = new float[cursors.length][0];
        return (docs, size) -> {
            if (scores.length > 0 && scores[0].length < size) {
                float[] absent = none(size);
                for (int i = 0; i < cursors.length; i++) scores[i] = cursors[i] == null ? absent : new float[size];
            }
            for (int i = 0; i < cursors.length; i++) {
                ShardWord.Cursor cursor = cursors[i];
                if (cursor != null) cursor.score(docs, size, scores[i]);
            }
            return formula.score(scores, size);
        };
    }

    private static ListScorer of(ListScorer words, Rescoring functions) {
        return segment -> {
            Cursor inner = words.open(segment);
            Rescoring.Cursor outer = functions.open(segment);
            return (docs, size) -> {
                float[] scores = Arrays.copyOf(inner.score(docs, size), size);
                for (int i = 0; i < size; i++) scores[i] = outer.score(docs[i], scores[i]);
                return scores;
            };
        };
    }

    private static ListScorer of(Weight weight) {
        return segment -> {
            ScorerSupplier supplier = weight.scorerSupplier(segment);
            ShardWord.Cursor cursor = supplier == null ? null : LuceneWord.cursorOf(supplier.get(1));
            return (docs, size) -> {
                float[] scores = none(size);
                if (cursor != null) cursor.score(docs, size, scores);
                return scores;
            };
        };
    }

    private static float[] none(int size) {
        float[] scores = new float[size];
        Arrays.fill(scores, Formula.ABSENT);
        return scores;
    }
}
