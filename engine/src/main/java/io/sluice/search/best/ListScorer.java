package io.sluice.search.best;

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

/** Scores documents that are already listed, exactly as Lucene would. A document that does not match gets a negative score. */
@FunctionalInterface
public interface ListScorer {
    /** The documents are ascending. */
    float[] score(LeafReaderContext segment, int[] docs, int size) throws IOException;

    /** Terms are scored straight from their postings, since for a few documents building Lucene's scorers is most of the work. */
    static ListScorer of(Query query, IndexSearcher shard, Lexicon lexicon) throws IOException {
        Query rewritten = shard.rewrite(query);
        Formula formula = Formula.of(rewritten, 1);
        if (!formula.hasOnlyTerms()) return of(shard.createWeight(rewritten, ScoreMode.COMPLETE, 1));
        List<ShardWord> words = new ArrayList<>();
        for (Formula.Word word : formula.words()) words.add(ShardWord.of(word, shard, lexicon));
        Scratch scratch = new Scratch();
        return (segment, docs, size) -> {
            float[][] scores = new float[words.size()][];
            float[] absent = none(size);
            for (int i = 0; i < scores.length; i++) {
                boolean present = words.get(i).isIn(segment);
                scores[i] = present ? new float[size] : absent;
                if (present) words.get(i).open(segment, scratch).score(docs, size, scores[i]);
            }
            return formula.score(scores, size);
        };
    }

    private static ListScorer of(Weight weight) {
        return (segment, docs, size) -> {
            float[] scores = none(size);
            ScorerSupplier supplier = weight.scorerSupplier(segment);
            if (supplier != null) LuceneWord.cursorOf(supplier.get(size)).score(docs, size, scores);
            return scores;
        };
    }

    private static float[] none(int size) {
        float[] scores = new float[size];
        Arrays.fill(scores, Formula.ABSENT);
        return scores;
    }
}
