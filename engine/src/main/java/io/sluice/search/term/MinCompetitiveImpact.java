package io.sluice.search.term;

import org.apache.lucene.search.similarities.Similarity.SimScorer;

/** A least score for one term, as the longest text in which each frequency reaches it. Immutable. */
public final class MinCompetitiveImpact {
    /** It stands for all higher ones too. The shortest vector has a lane for each. */
    static final int LAST_FREQ = 7;

    /** By frequency. Where no text is short enough it is -1. */
    final short[] highestNorms = new short[PostingLanes.PADDING];

    /** Lucene promises that a score never falls as the frequency rises, nor rises with the unsigned norm. */
    public MinCompetitiveImpact(SimScorer scoring, float least) {
        for (int freq = 1; freq <= LAST_FREQ; freq++) {
            float most = freq == LAST_FREQ ? HeldImpacts.MAX_FREQ : freq;
            int norm = -1;
            for (int step = 0x100; step > 0; step >>= 1) {
                if (norm + step <= 0xFF && !(scoring.score(most, (byte) (norm + step)) < least)) norm += step;
            }
            highestNorms[freq] = (short) norm;
        }
    }
}
