package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.ShortPhraseWeight;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A short phrase. The impacts of its terms tell which documents may have it, and bound their scores, with no position read. */
final class PhraseWord implements ListedWord {
    private final PhraseQuery phrase;
    private final Conditions shard;
    private final ShortPhraseWeight weight;

    /** Each scores a document as if the phrase came as often as that term allows. Empty if the shard lacks one. */
    private final List<TermWord> terms = new ArrayList<>();

    /** If so, Lucene counts the phrase by the places of its first term. Another may come less often, where an analyzer repeats a token. */
    private final boolean byFirstTerm;

    private @Nullable Condition matching;

    static boolean takes(PhraseQuery phrase) {
        return ShortPhraseWeight.takes(phrase);
    }

    PhraseWord(PhraseQuery phrase, float boost, Conditions shard) throws IOException {
        this.phrase = phrase;
        this.shard = shard;
        this.byFirstTerm = phrase.getSlop() == 0 && phrase.getPositions()[1] > phrase.getPositions()[0];
        this.weight = ShortPhraseWeight.of(phrase, ScoreMode.COMPLETE, boost, shard);
        SimScorer scoring = weight.scoring();
        if (scoring == null) return;
        // Otherwise each position of each term may begin a match.
        float matchesAPosition = byFirstTerm ? 1 : phrase.getTerms().length;
        SimScorer bounding = new SimScorer() {
            @Override
            public float score(float freq, long norm) {
                return scoring.score(Math.min(Float.MAX_VALUE, matchesAPosition * freq), norm);
            }
        };
        for (ShardTerm term : weight.terms()) terms.add(new TermWord(term, bounding));
    }

    @Override
    public float most() throws IOException {
        return terms.isEmpty() ? Formula.ABSENT : terms.getFirst().most();
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        for (TermWord term : terms) {
            if (!term.isIn(segment)) return false;
        }
        return !terms.isEmpty();
    }

    @Override
    public Condition reaching(float least) throws IOException {
        if (matching == null) matching = shard.of(phrase);
        return matching;
    }

    @Override
    public Condition around(float least) throws IOException {
        List<Condition> each = new ArrayList<>(terms.size());
        for (TermWord term : terms) each.add(term.reaching(byFirstTerm && each.isEmpty() ? least : 0));
        return each.isEmpty() ? new Condition.Any(each) : new Condition.All(each, List.of());
    }

    @Override
    public ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        Scorer scorer = weight.scorer(segment);
        return scorer != null
                ? LuceneWord.cursorOf(scorer)
                : (_, size, scores) -> Arrays.fill(scores, 0, size, Formula.ABSENT);
    }

    @Override
    public ShardWord.Cursor openBounds(LeafReaderContext segment, PostingsBatch postingsBatch) {
        List<ShardWord.Cursor> each = new ArrayList<>(terms.size());
        for (TermWord term : terms) each.add(term.open(segment, postingsBatch));
        return new ShardWord.Cursor() {
            private float[] own = {};

            @Override
            public void score(int[] docs, int size, float[] bounds) throws IOException {
                own = ArrayUtil.grow(own, size);
                each.getFirst().score(docs, size, bounds);
                for (ShardWord.Cursor term : each.subList(1, each.size())) {
                    term.score(docs, size, own);
                    for (int i = 0; i < size; i++) {
                        if (Math.min(bounds[i], own[i]) == Formula.ABSENT) bounds[i] = Formula.ABSENT;
                        else if (!byFirstTerm) bounds[i] = Math.max(bounds[i], own[i]);
                    }
                }
            }
        };
    }
}
