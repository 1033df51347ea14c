package io.sluice.search.best;

import java.io.IOException;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Some postings of a term, on their way to scores. Their norms are read together, so that the cache misses overlap. */
final class PostingsBatch {
    final DocAndFloatFeatureBuffer postings = new DocAndFloatFeatureBuffer();
    private long[] norms = {};

    /** Replaces each posting's frequency with its score. */
    void score(SimScorer scoring, @Nullable NumericDocValues lengths) throws IOException {
        int size = postings.size;
        float[] features = postings.features;
        norms = ArrayUtil.growNoCopy(norms, size);
        if (lengths != null) lengths.longValues(size, postings.docs, norms, 1);
        for (int i = 0; i < size; i++) features[i] = scoring.score(features[i], lengths == null ? 1 : norms[i]);
    }
}
