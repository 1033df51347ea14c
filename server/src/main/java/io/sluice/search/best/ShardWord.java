package io.sluice.search.best;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A word of a formula, looked up once in each segment of a shard.
 *
 * @param index its place among the formula's words
 * @param most no document scores higher for it
 */
record ShardWord(int index, Term term, TermStates states, SimScorer scoring, float most, float meanLength) {
    /** Null if no document has it. */
    static @Nullable ShardWord of(int index, Formula.Word word, IndexSearcher shard) throws IOException {
        Term term = word.term();
        TermStates states = TermStates.build(shard, term, true);
        if (states.docFreq() == 0) return null;
        CollectionStatistics field = shard.collectionStatistics(term.field());
        SimScorer scoring = shard.getSimilarity()
                .scorer(word.boost(), field, shard.termStatistics(term, states.docFreq(), states.totalTermFreq()));
        return new ShardWord(
                index,
                term,
                states,
                scoring,
                scoring.score(Float.MAX_VALUE, 1),
                (float) field.sumTotalTermFreq() / field.docCount());
    }

    /** Null if this segment lacks it. */
    @Nullable
    TermsEnum in(LeafReaderContext segment) throws IOException {
        IOSupplier<TermState> found = states.get(segment);
        TermState state = found == null ? null : found.get();
        if (state == null) return null;
        TermsEnum terms = segment.reader().terms(term.field()).iterator();
        terms.seekExact(term.bytes(), state);
        return terms;
    }

    @Nullable
    NumericDocValues norms(LeafReaderContext segment) throws IOException {
        return segment.reader().getNormValues(term.field());
    }
}
