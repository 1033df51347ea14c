package io.sluice.search.match;

import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ExactPhraseMatcher;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseMatcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PhraseQuery.PostingsAndFreq;
import org.apache.lucene.search.PhraseWeight;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SloppyPhraseMatcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/** Lucene's matchers for a phrase, on terms that the search has found already. Its own weight looks each up again in every segment. */
public final class ShortPhraseWeight extends FilterWeight {
    /** So few get through any document soon, and take no more memory than as many clauses. Longer phrases are watched. */
    private static final int MOST_TERMS = 6;

    private final List<ShardTerm> terms;
    private final @Nullable SimScorer scoring;

    public static boolean takes(PhraseQuery phrase) {
        return phrase.getTerms().length > 1 && phrase.getTerms().length <= MOST_TERMS;
    }

    private ShortPhraseWeight(Weight weight, List<ShardTerm> terms, @Nullable SimScorer scoring) {
        super(weight);
        this.terms = terms;
        this.scoring = scoring;
    }

    /** It neither skips by scores nor gives offsets. */
    public static ShortPhraseWeight of(PhraseQuery phrase, ScoreMode mode, float boost, Conditions shard)
            throws IOException {
        List<ShardTerm> terms = new ArrayList<>();
        for (Term term : phrase.getTerms()) terms.add(shard.termStates().find(term));
        SimScorer scoring = mode.needsScores() ? scoringOf(terms, boost, shard.searcher()) : null;
        Weight weight = new PhraseWeight(phrase, phrase.getField(), shard.searcher(), mode) {
            @Override
            protected @Nullable SimScorer getStats(IndexSearcher searcher) {
                return scoring;
            }

            @Override
            protected @Nullable PhraseMatcher getPhraseMatcher(
                    LeafReaderContext segment, SimScorer scorer, boolean offsets) throws IOException {
                PostingsAndFreq[] postings = open(phrase, terms, segment);
                if (postings == null) return null;
                if (phrase.getSlop() > 0)
                    return new SloppyPhraseMatcher(postings, phrase.getSlop(), mode, scorer, postings.length, false);
                Arrays.sort(postings);
                return new ExactPhraseMatcher(postings, mode, scorer, postings.length);
            }
        };
        return new ShortPhraseWeight(weight, terms, scoring);
    }

    private static @Nullable SimScorer scoringOf(List<ShardTerm> terms, float boost, IndexSearcher searcher)
            throws IOException {
        List<TermStatistics> statistics = new ArrayList<>(terms.size());
        for (ShardTerm term : terms) {
            TermStatistics own = term.statistics();
            if (own == null) return null;
            statistics.add(own);
        }
        return searcher.getSimilarity()
                .scorer(boost, terms.getFirst().fieldStatistics(), statistics.toArray(TermStatistics[]::new));
    }

    /** Null if the segment lacks one. */
    private static PostingsAndFreq @Nullable [] open(
            PhraseQuery phrase, List<ShardTerm> terms, LeafReaderContext segment) throws IOException {
        for (ShardTerm term : terms) {
            if (term.docFreq(segment) == 0) return null;
        }
        PostingsAndFreq[] all = new PostingsAndFreq[terms.size()];
        for (int i = 0; i < all.length; i++) {
            PostingsEnum postings = terms.get(i).postings(segment, PostingsEnum.POSITIONS);
            all[i] = new PostingsAndFreq(
                    postings, new SlowImpactsEnum(postings), phrase.getPositions()[i], phrase.getTerms()[i]);
        }
        return all;
    }

    /** In the phrase's order. */
    public List<ShardTerm> terms() {
        return terms;
    }

    /** Null if it was not asked to score, or if the shard lacks a term. */
    public @Nullable SimScorer scoring() {
        return scoring;
    }
}
