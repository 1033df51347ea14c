package io.sluice.search.best;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Scores a batch of one segment's documents, a word at a time and the weightiest first. After each word, those that the
 * rest could not lift onto the podium drop out.
 */
final class Heat {
    private static final int FIRST_SIZE = 64;
    private static final int LARGEST_SIZE = 512;

    private final Formula formula;
    private final List<ShardWord> words;
    private final Scratch scratch;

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
    Heat(Formula formula, List<ShardWord> words, Scratch scratch) throws IOException {
        this.formula = formula;
        this.words = words;
        this.scratch = scratch;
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

    /** Documents come in ascending order. The first batches are small, so that they raise the bar for the rest. */
    void add(int doc, Gate gate) throws IOException {
        docs[size++] = doc;
        if (size < docs.length) return;
        run(gate);
        if (docs.length == LARGEST_SIZE) return;
        docs = new int[2 * docs.length];
        sums = new float[docs.length];
        Arrays.setAll(scores, _ -> new float[docs.length]);
    }

    /** Call it at the end of each pass over a segment. */
    void finish(Gate gate) throws IOException {
        run(gate);
        Arrays.fill(cursors, null);
    }

    private void run(Gate gate) throws IOException {
        if (size == 0) return;
        double needed = gate.leastFrom(docs[0]) / Passes.SLACK;
        if (needed > rest[0]) size = 0;
        Arrays.fill(sums, 0, size, 0);
        for (int place = 0; place < order.length && size > 0; place++) {
            score(order[place], gate.segment);
            keep(place, (float) (needed - rest[place + 1]));
        }
        float[] result = formula.score(scores, size);
        for (int i = 0; i < size; i++) gate.offer(result[i], docs[i]);
        size = 0;
    }

    private void score(int word, LeafReaderContext segment) throws IOException {
        if (cursors[word] == null && words.get(word).isIn(segment))
            cursors[word] = words.get(word).open(segment, scratch);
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
