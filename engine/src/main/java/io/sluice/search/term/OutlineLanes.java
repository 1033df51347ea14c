package io.sluice.search.term;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Compares a word's {@linkplain FuzzyWord#outline outline} with those of a vector of terms at a time. */
final class OutlineLanes {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** How far it may read past the last outline. */
    static final int PADDING = Long.SIZE;

    private OutlineLanes() {}

    /** A bit for each of the 64 outlines from that place on which may be within so many edits. */
    static long near(int[] outlines, int from, int own, int maxEdits) {
        int ownLetters = own & FuzzyWord.LETTERS;
        long found = 0;
        for (int i = 0; i < Long.SIZE; i += INTS.length()) {
            IntVector others = IntVector.fromArray(INTS, outlines, from + i);
            IntVector longer =
                    others.lanewise(VectorOperators.LSHR, FuzzyWord.LETTER_BITS).sub(own >>> FuzzyWord.LETTER_BITS);
            IntVector added = others.and(~ownLetters & FuzzyWord.LETTERS).lanewise(VectorOperators.BIT_COUNT);
            IntVector lost = others.not().and(ownLetters).lanewise(VectorOperators.BIT_COUNT);
            // A deletion adds no letter, and an insertion loses none.
            IntVector least = added.sub(longer.min(0)).max(lost.add(longer.max(0)));
            found |= least.compare(VectorOperators.LE, maxEdits).toLong() << i;
        }
        return found;
    }
}
