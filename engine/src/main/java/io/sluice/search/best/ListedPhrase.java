package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Scores the matches of an exact phrase, mostly without reading their positions again. Lucene counts a phrase by the places of its first word,
 * so if a match has that word once, the word's impacts give its score. Lucene scores the others.
 */
final class ListedPhrase implements ListScorer {
    /** It is above any score, so those documents always contend. */
    private static final float UNKNOWN = Float.POSITIVE_INFINITY;

    private final Formula.Word phrase;
    private final Conditions shard;
    private final TermWord first;
    private final PostingsBatch postingsBatch = new PostingsBatch();
    private @Nullable ListScorer byPositions;
    private float[] scores = {};
    private float least;

    private ListedPhrase(Formula.Word phrase, Conditions shard, TermWord first) {
        this.phrase = phrase;
        this.shard = shard;
        this.first = first;
    }

    /** Only if the phrase is all of the formula is each document that it is asked about known to have it. The query is rewritten. */
    static boolean takes(Formula formula) {
        return formula.root() instanceof Formula.One
                && formula.words().getFirst().query() instanceof PhraseQuery phrase
                && phrase.getSlop() == 0
                && phrase.getPositions()[1] > phrase.getPositions()[0];
    }

    /** For a formula that it {@link #takes}. Null if the shard lacks a word. */
    static @Nullable ListedPhrase of(Formula formula, Conditions shard) throws IOException {
        Formula.Word phrase = formula.words().getFirst();
        Term[] terms = ((PhraseQuery) phrase.query()).getTerms();
        TermStatistics[] statistics = new TermStatistics[terms.length];
        for (int i = 0; i < terms.length; i++) {
            TermStatistics own = shard.termStates().find(terms[i]).statistics();
            if (own == null) return null;
            statistics[i] = own;
        }
        ShardTerm term = shard.termStates().find(terms[0]);
        SimScorer whole = shard.searcher().getSimilarity().scorer(phrase.boost(), term.fieldStatistics(), statistics);
        SimScorer ifOnce = new SimScorer() {
            @Override
            public float score(float freq, long norm) {
                return freq > 1 ? UNKNOWN : whole.score(freq, norm);
            }
        };
        return new ListedPhrase(phrase, shard, new TermWord(term, ifOnce));
    }

    @Override
    public void raiseBar(float bar) {
        least = bar;
    }

    @Override
    public @Nullable Condition contenders() throws IOException {
        return shard.of(phrase.query()) instanceof Condition.All all ? all.and(first.reaching(least)) : null;
    }

    @Override
    public Cursor open(LeafReaderContext segment) {
        ShardWord.Cursor byImpacts = first.open(segment, postingsBatch);
        return new Cursor() {
            private @Nullable Cursor ofLucene;

            @Override
            public float[] score(int[] docs, int size) throws IOException {
                scores = ArrayUtil.grow(scores, size);
                byImpacts.score(docs, size, scores);
                for (int i = 0; i < size; i++) {
                    if (scores[i] != UNKNOWN) continue;
                    if (ofLucene == null) ofLucene = byPositions().open(segment);
                    scores[i] = ofLucene.score(Arrays.copyOfRange(docs, i, i + 1), 1)[0];
                }
                return scores;
            }
        };
    }

    private ListScorer byPositions() throws IOException {
        if (byPositions == null)
            byPositions = ListScorer.of(shard.weigh((PhraseQuery) phrase.query(), ScoreMode.COMPLETE, phrase.boost()));
        return byPositions;
    }
}
