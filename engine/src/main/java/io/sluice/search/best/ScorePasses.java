package io.sluice.search.best;

/**
 * Chooses which sets of a formula's words to look for. A set is a bit mask. A pass over two or more words scores every
 * document that has them all, whatever else it has. So a pass over one word is needed only for documents with that word
 * alone, and can skip by that word's own scores.
 */
final class ScorePasses {
    static final int NONE = 0;
    static final int ANY = -1;

    /** Far more than rounding can add to a score. */
    static final float SLACK = 1.0001f;

    /** For each set, the most that a document with just those words can score. */
    private final float[] bounds;

    private final boolean[] covered;

    /** @param most each word's highest score, or {@link Formula#ABSENT} if no document has it */
    ScorePasses(Formula formula, float[] most) {
        this.bounds = new float[1 << most.length];
        this.covered = new boolean[bounds.length];
        float[][] scores = new float[most.length][bounds.length];
        for (int word = 0; word < most.length; word++) {
            for (int set = 0; set < bounds.length; set++) {
                scores[word][set] = has(set, word) ? most[word] : Formula.ABSENT;
                covered[set] |= has(set, word) && most[word] == Formula.ABSENT;
            }
        }
        float[] exact = formula.score(scores, bounds.length);
        for (int set = 0; set < bounds.length; set++) {
            bounds[set] = exact[set] * SLACK;
            covered[set] |= bounds[set] < 0;
        }
    }

    static boolean has(int set, int word) {
        return (set & (1 << word)) != 0;
    }

    /** The most that the next pass can find. Negative if there is no next pass. */
    float promise(float least) {
        int set = choose(least);
        return set == NONE ? Formula.ABSENT : bounds[set];
    }

    /** The most that any document can score. */
    float most() {
        float most = 0;
        for (float bound : bounds) most = Math.max(most, bound);
        return most;
    }

    /** The words without which a document can still match. */
    int optional() {
        int optional = NONE;
        int all = bounds.length - 1;
        for (int word = 1; word <= all; word <<= 1) optional |= bounds[all & ~word] >= 0 ? word : NONE;
        return optional;
    }

    /** Says that a pass has seen the documents that have a set's words, and no others but these. */
    void cover(int seen, int others) {
        for (int set = seen; set < covered.length; set++) covered[set] |= (set & ~(others & ~seen)) == seen;
    }

    void coverAllButSingleWords() {
        for (int set = 0; set < covered.length; set++) covered[set] |= Integer.bitCount(set) > 1;
    }

    /**
     * Of the open sets that no other pass would cover, the most promising, since it raises the minimum competitive score for the rest. It is {@link #NONE}
     * once every document that could score {@code least} has been seen.
     */
    int choose(float least) {
        int best = NONE;
        for (int set = 1; set < bounds.length; set++) {
            if (isOpen(set, least) && (best == NONE || bounds[set] > bounds[best]) && !hasOpenPart(set, least))
                best = set;
        }
        return best;
    }

    private boolean hasOpenPart(int set, float least) {
        for (int part = (set - 1) & set; part != 0; part = (part - 1) & set) {
            if (Integer.bitCount(part) > 1 && isOpen(part, least)) return true;
        }
        return false;
    }

    private boolean isOpen(int set, float least) {
        return !covered[set] && bounds[set] >= least;
    }
}
