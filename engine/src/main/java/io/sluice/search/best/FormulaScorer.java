package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** Scores a formula of terms, a term at a time. */
final class FormulaScorer implements ListScorer {
    private final List<TermWord> words = new ArrayList<>();
    private final PostingsBatch postingsBatch = new PostingsBatch();
    private final Formula.Sheet sheet = new Formula.Sheet();
    private final CompetitiveCondition competitive;

    /** The formula, less the alternatives that cannot reach the minimum competitive score. */
    private Formula.Node root;

    private final BitSet wordsInUse = new BitSet();
    private float least;

    /** Each word's, for the batch in hand. */
    private final float[][] scores;

    private float[] absent = {};

    FormulaScorer(Formula formula, Conditions shard) {
        for (Formula.Word word : formula.words())
            words.add(new TermWord(
                    (TermQuery) word.query(), word.boost(), shard.searcher().getSimilarity(), shard.termStates()));
        this.root = formula.root();
        this.competitive = new CompetitiveCondition(words);
        this.scores = new float[words.size()][];
        Arrays.fill(scores, absent);
        wordsInUse.set(0, words.size());
    }

    @Override
    public void raiseBar(float bar) throws IOException {
        least = bar;
        root = competitive.withoutHopelessAlternatives(root, bar);
        wordsInUse.clear();
        root.addWordsTo(wordsInUse);
    }

    @Override
    public @Nullable Condition contenders() throws IOException {
        return reaching(least);
    }

    /** The same for a score that is no lower than the minimum competitive score. */
    @Nullable
    Condition reaching(float score) throws IOException {
        return competitive.of(root, score);
    }

    @Override
    public boolean hasFewContenders() {
        return CompetitiveCondition.oneWordSuffices(root);
    }

    /** No document scores more. */
    float most() throws IOException {
        return (float) competitive.most(root) * ScorePasses.SLACK;
    }

    @Override
    public Cursor open(LeafReaderContext segment) {
        ShardWord.@Nullable Cursor[] cursors = new ShardWord.Cursor[words.size()];
        float[][] each = new float[cursors.length][];
        return (docs, size) -> {
            if (absent.length < size) {
                absent = new float[Math.max(size, 4 * absent.length)];
                Arrays.fill(absent, Formula.ABSENT);
            }
            Arrays.fill(each, absent);
            for (int i = wordsInUse.nextSetBit(0); i >= 0; i = wordsInUse.nextSetBit(i + 1)) {
                if (cursors[i] == null && words.get(i).isIn(segment))
                    cursors[i] = words.get(i).open(segment, postingsBatch);
                ShardWord.Cursor cursor = cursors[i];
                if (cursor == null) continue;
                if (scores[i].length < size) scores[i] = new float[absent.length];
                each[i] = scores[i];
                cursor.score(docs, size, each[i]);
            }
            return root.score(each, size, sheet);
        };
    }
}
