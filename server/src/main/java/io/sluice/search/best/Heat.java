package io.sluice.search.best;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/**
 * Scores a batch of one segment's documents, a word at a time and the weightiest first. After each word, those that the
 * rest could not lift onto the podium drop out. A batch's norms are read together, so that their cache misses overlap.
 */
final class Heat {
    private static final int SIZE = 512;

    interface Finisher {
        void finish(int doc, float score) throws IOException;
    }

    private final BestScores best;
    private final Formula formula;
    private final List<ShardWord> words;
    private final int[] docs = new int[SIZE];
    private final long[] norms = new long[SIZE];
    private final float[] sums = new float[SIZE];

    /** Where in {@link #scores} each document that is still in has its own. */
    private final int[] lanes = new int[SIZE];

    private final float[][] scores;
    private final @Nullable PostingsEnum[] postings;
    private final @Nullable NumericDocValues[] lengths;
    private int size;

    /** @param words the weightiest first */
    Heat(BestScores best, Formula formula, List<ShardWord> words) {
        this.best = best;
        this.formula = formula;
        this.words = words;
        this.scores = new float[words.size()][SIZE];
        this.postings = new PostingsEnum[words.size()];
        this.lengths = new NumericDocValues[words.size()];
    }

    /** Returns whether it is now full. Documents come in ascending order. */
    boolean add(int doc) {
        docs[size] = doc;
        lanes[size] = size;
        sums[size] = 0;
        return ++size == SIZE;
    }

    void run(LeafReaderContext segment, Finisher finisher) throws IOException {
        if (needed(-1) > 0) size = 0;
        for (int word = 0; word < words.size() && size > 0; word++) score(word, segment);
        float[] own = new float[formula.words().size()];
        Arrays.fill(own, Formula.ABSENT);
        for (int i = 0; i < size; i++) {
            for (int word = 0; word < words.size(); word++) own[words.get(word).index()] = scores[word][lanes[i]];
            finisher.finish(docs[i], formula.score(own));
        }
        size = 0;
    }

    void leaveSegment() {
        Arrays.fill(postings, null);
    }

    private void score(int place, LeafReaderContext segment) throws IOException {
        ShardWord word = words.get(place);
        PostingsEnum list = postings[place] != null ? postings[place] : open(place, segment);
        NumericDocValues length = lengths[place];
        if (list == null || length == null) Arrays.fill(norms, 0, size, 1);
        else length.longValues(size, docs, norms, 1);
        float needed = needed(place);
        float[] own = scores[place];
        int kept = 0;
        for (int i = 0; i < size; i++) {
            float score = list != null && Intersection.has(list, docs[i])
                    ? word.scoring().score(list.freq(), norms[i])
                    : Formula.ABSENT;
            own[lanes[i]] = score;
            docs[kept] = docs[i];
            lanes[kept] = lanes[i];
            sums[kept] = sums[i] + Math.max(0, score);
            kept += sums[kept] >= needed ? 1 : 0;
        }
        size = kept;
    }

    /** What the words up to this place must add up to. No formula gives more than the sum of its words' scores. */
    private float needed(int place) {
        double rest = 0;
        for (ShardWord later : words.subList(place + 1, words.size())) rest += later.most();
        return (float) (best.least() / Passes.SLACK - rest);
    }

    private @Nullable PostingsEnum open(int place, LeafReaderContext segment) throws IOException {
        TermsEnum term = words.get(place).in(segment);
        if (term == null) return null;
        lengths[place] = words.get(place).norms(segment);
        postings[place] = term.postings(null, PostingsEnum.FREQS);
        return postings[place];
    }
}
