package io.sluice.search.best;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Scores a batch of one segment's documents, a word at a time and the weightiest first. After each word, those that the
 * rest could not lift onto the hit queue drop out.
 */
final class BatchScorer {
    private static final int FIRST_SIZE = 64;
    private static final int LARGEST_SIZE = 512;

    private final Formula formula;
    private final List<ShardWord> words;
    private final PostingsBatch postingsBatch;

    /** The words, by their places in the formula, in the order of scoring. */
    private final int[] order;

    /** The most that the words from each place in that order on can add. */
    private final double[] rest;

    private final ShardWord.@Nullable Cursor[] cursors;
    private final float[][] scores;
    private int[] docs = new int[FIRST_SIZE];
    private float[] sums = new float[FIRST_SIZE];
    private int size;

    /** @param words in the formula's order */
    BatchScorer(Formula formula, List<ShardWord> words, PostingsBatch postingsBatch) throws IOException {
        this.formula = formula;
        this.words = words;
        this.postingsBatch = postingsBatch;
        this.order = new int[words.size()];
        for (int word = 0; word < order.length; word++) {
            int place = word;
            for (;
                    place > 0
                            && words.get(order[place - 1]).most()
                                    < words.get(word).most();
                    place--) order[place] = order[place - 1];
            order[place] = word;
        }
        this.rest = new double[order.length + 1];
        for (int place = order.length - 1; place >= 0; place--)
            rest[place] = rest[place + 1] + Math.max(0, words.get(order[place]).most());
        this.cursors = new ShardWord.Cursor[order.length];
        this.scores = new float[order.length][FIRST_SIZE];
    }

    /** Documents come in ascending order. The first batches are small, so that they raise the minimum competitive score for the rest. */
    void add(int doc, FilteringCollector collector) throws IOException {
        docs[size++] = doc;
        if (size < docs.length) return;
        run(collector);
        if (docs.length == LARGEST_SIZE) return;
        docs = new int[2 * docs.length];
        sums = new float[docs.length];
        Arrays.setAll(scores, _ -> new float[docs.length]);
    }

    /** Call it at the end of each pass over a segment. */
    void finish(FilteringCollector collector) throws IOException {
        run(collector);
        Arrays.fill(cursors, null);
    }

    private void run(FilteringCollector collector) throws IOException {
        if (size == 0) return;
        double needed = collector.leastFrom(docs[0]) / ScorePasses.SLACK;
        if (needed > rest[0]) size = 0;
        Arrays.fill(sums, 0, size, 0);
        for (int place = 0; place < order.length && size > 0; place++) {
            score(order[place], collector.segment);
            keep(place, (float) (needed - rest[place + 1]));
        }
        float[] result = formula.score(scores, size);
        for (int i = 0; i < size; i++) collector.offer(result[i], docs[i]);
        size = 0;
    }

    private void score(int word, LeafReaderContext segment) throws IOException {
        if (cursors[word] == null && words.get(word).isIn(segment))
            cursors[word] = words.get(word).open(segment, postingsBatch);
        ShardWord.Cursor cursor = cursors[word];
        if (cursor == null) Arrays.fill(scores[word], 0, size, Formula.ABSENT);
        else cursor.score(docs, size, scores[word]);
    }

    /** Keeps the documents whose words up to this place add up to what is needed. */
    private void keep(int place, float needed) {
        float[] latest = scores[order[place]];
        int kept = 0;
        for (int i = 0; i < size; i++) {
            float sum = sums[i] + Math.max(0, latest[i]);
            if (sum < needed) continue;
            for (int earlier = 0; earlier <= place; earlier++) scores[order[earlier]][kept] = scores[order[earlier]][i];
            sums[kept] = sum;
            docs[kept++] = docs[i];
        }
        size = kept;
    }
}
