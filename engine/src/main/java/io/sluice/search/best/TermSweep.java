package io.sluice.search.best;

import io.sluice.search.match.DocLists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Scores every document that has two or more of a formula's terms, and reads each term's postings once. A pass for each pair
 * reads them for that pair, and again for their frequencies. That is as quick for two terms, and quicker for dense or uneven lists.
 */
final class TermSweep {
    private static final int WINDOW_DOCS = 1 << 16;

    /** Lucene writes a denser list as bits, which an intersection takes whole. */
    private static final int DOCS_A_POSTING_OF_A_DENSE_LIST = 16;

    /** A list that is so many times longer than the rest together is better probed. */
    private static final int MAX_IMBALANCE = 32;

    /** Opening postings costs about as much as reading this many. */
    private static final int POSTINGS_AN_OPENING = 512;

    private final Formula formula;
    private final List<Lane> lanes = new ArrayList<>();
    private final PostingsBatch postingsBatch;
    private long[] seen = {};
    private int[] shared = new int[Long.SIZE];
    private int sharedCount;

    private TermSweep(Formula formula, PostingsBatch postingsBatch) {
        this.formula = formula;
        this.postingsBatch = postingsBatch;
    }

    /** Null if passes would be quicker. */
    static @Nullable TermSweep of(
            Formula formula, List<ShardWord> words, CompetingShard shard, PostingsBatch postingsBatch)
            throws IOException {
        TermSweep sweep = new TermSweep(formula, postingsBatch);
        long postings = 0;
        long longest = 0;
        for (ShardWord word : words) {
            if (!(word instanceof TermWord term)) return null;
            sweep.lanes.add(sweep.new Lane(term));
            postings += word.docFreq();
            longest = Math.max(longest, word.docFreq());
        }
        long openings = (long) POSTINGS_AN_OPENING * shard.segments().size();
        boolean even = longest * DOCS_A_POSTING_OF_A_DENSE_LIST < shard.docs()
                && longest < MAX_IMBALANCE * (postings - longest);
        return even || longest < openings ? sweep : null;
    }

    void run(FilteringCollector collector) throws IOException {
        LeafReaderContext segment = collector.segment;
        List<Lane> present = new ArrayList<>(lanes.size());
        for (Lane lane : lanes) {
            lane.size = 0;
            if (lane.word.isIn(segment)) present.add(lane);
        }
        if (present.size() < 2) return;
        for (Lane lane : present) lane.open(segment);
        int maxDoc = segment.reader().maxDoc();
        seen = ArrayUtil.growNoCopy(seen, FixedBitSet.bits2words(Math.min(maxDoc, WINDOW_DOCS)));
        for (int from = 0, upTo; from < maxDoc; from = upTo) {
            collector.beat();
            upTo = (int) Math.min(maxDoc, (long) from + WINDOW_DOCS);
            Arrays.fill(seen, 0, FixedBitSet.bits2words(upTo - from), 0);
            sharedCount = 0;
            for (Lane lane : present) {
                lane.read(upTo);
                mark(lane.docs, lane.size, from);
            }
            if (sharedCount > 0) score(collector);
        }
    }

    private void mark(int[] docs, int size, int from) {
        long[] bits = seen;
        for (int i = 0; i < size; i++) {
            int place = docs[i] - from;
            long word = bits[place >>> 6];
            bits[place >>> 6] = word | 1L << place;
            if ((word & 1L << place) == 0) continue;
            shared = ArrayUtil.grow(shared, sharedCount + 1);
            shared[sharedCount++] = docs[i];
        }
    }

    private void score(FilteringCollector collector) throws IOException {
        int size = DocLists.sortDistinct(shared, sharedCount);
        float[][] scores = new float[lanes.size()][];
        for (int i = 0; i < scores.length; i++) scores[i] = lanes.get(i).score(size);
        float[] result = formula.score(scores, size);
        for (int i = 0; i < size; i++) collector.offer(result[i], shared[i]);
    }

    /** One term's postings in the window. */
    private final class Lane {
        final TermWord word;
        int[] docs = {};
        int size;
        private float[] freqs = {};
        private @Nullable PostingsEnum postings;
        private TermWord.@Nullable Scores scorer;

        Lane(TermWord word) {
            this.word = word;
        }

        void open(LeafReaderContext segment) throws IOException {
            postings = word.withFrequencies(segment);
            postings.nextDoc();
            scorer = word.new Scores(segment, postingsBatch);
        }

        void read(int upTo) throws IOException {
            DocAndFloatFeatureBuffer block = postingsBatch.postings;
            size = 0;
            while (postings != null && postings.docID() < upTo) {
                postings.nextPostings(upTo, block);
                docs = ArrayUtil.grow(docs, size + block.size);
                freqs = ArrayUtil.grow(freqs, size + block.size);
                System.arraycopy(block.docs, 0, docs, size, block.size);
                System.arraycopy(block.features, 0, freqs, size, block.size);
                size += block.size;
            }
        }

        /** For the first so many shared documents. */
        float[] score(int wanted) throws IOException {
            DocAndFloatFeatureBuffer found = postingsBatch.postings;
            found.growNoCopy(wanted);
            int count = 0;
            for (int i = 0, from = 0; i < wanted && from < size; i++) {
                int place = Arrays.binarySearch(docs, from, size, shared[i]);
                from = place < 0 ? -place - 1 : place;
                if (place < 0) continue;
                found.docs[count] = shared[i];
                found.features[count++] = freqs[place];
            }
            float[] scores = new float[wanted];
            if (scorer == null) Arrays.fill(scores, Formula.ABSENT);
            else scorer.spread(count, shared, wanted, scores);
            return scores;
        }
    }
}
