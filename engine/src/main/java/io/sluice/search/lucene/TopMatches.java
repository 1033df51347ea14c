package io.sluice.search.lucene;

import java.util.Arrays;
import java.util.Comparator;
import org.apache.lucene.search.ScoreDoc;
import org.jspecify.annotations.Nullable;

/**
 * The matches from the first in a search's order down to some place, with none left out.
 *
 * @param docs ascending
 * @param scores null if the order needs none
 * @param all whether they are known to be every match
 */
@SuppressWarnings("ArrayRecordComponent")
record TopMatches(int[] docs, float @Nullable [] scores, boolean all) {
    /**
     * @param best those with the highest scores, best first
     * @param tiesByDoc if not, a match that was left out may come before those with the last score, which are then left out too
     */
    static TopMatches of(ScoreDoc[] best, int wanted, boolean tiesByDoc) {
        boolean all = best.length < wanted;
        int size = best.length;
        while (!all && !tiesByDoc && size > 0 && best[size - 1].score == best[wanted - 1].score) size--;
        ScoreDoc[] sure = Arrays.copyOf(best, size);
        Arrays.sort(sure, Comparator.comparingInt(hit -> hit.doc));
        int[] docs = new int[size];
        float[] scores = new float[size];
        for (int i = 0; i < size; i++) {
            docs[i] = sure[i].doc;
            scores[i] = sure[i].score;
        }
        return new TopMatches(docs, scores, all);
    }
}
