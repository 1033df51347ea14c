package io.sluice.search.best;

import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;

/** A word of a formula in one shard. */
sealed interface ShardWord permits TermWord, LuceneWord {
    static ShardWord of(Formula.Word word, IndexSearcher shard, ShardTermStates termStates) throws IOException {
        return word.query() instanceof TermQuery term
                ? new TermWord(term, word.boost(), shard.getSimilarity(), termStates)
                : new LuceneWord(word, shard);
    }

    /** No document scores higher for it. {@link Formula#ABSENT} if none has it. */
    float most() throws IOException;

    /** The same in one segment, where it may be much lower. */
    float most(LeafReaderContext segment) throws IOException;

    /** About how many documents have it. */
    long docFreq() throws IOException;

    /** If false, no document of the segment has it. The methods that follow need it to be true. */
    boolean isIn(LeafReaderContext segment) throws IOException;

    /** At least the documents that have it. */
    DocIdSetIterator docs(LeafReaderContext segment) throws IOException;

    Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException;

    /** Offers each document whose score for this word alone may be of interest. */
    void findAlone(LeafReaderContext segment, Finds finds, PostingsBatch postingsBatch) throws IOException;

    /** Takes documents in ascending order. */
    interface Finds {
        /** No lower score is of interest, for this document or a later one. */
        float leastFrom(int doc);

        void offer(float score, int doc) throws IOException;

        void beat();
    }

    /** Each call is about later documents than the last. */
    interface Cursor {
        void score(int[] docs, int size, float[] scores) throws IOException;
    }
}
