package io.sluice.bench.traffic;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A made-up language with the word frequencies of a real one. The standard analyzer leaves its words as they are. */
final class Words {
    /** Of a word in running text, with its space. */
    static final double MEAN_BYTES;

    private static final int SIZE = 60_000;
    private static final int TABLE_BITS = 20;
    private static final String CONSONANTS = "bdfghklmnprstvz";
    private static final String VOWELS = "aeiou";
    private static final String[] TEXT =
            IntStream.range(0, SIZE).mapToObj(Words::spell).toArray(String[]::new);
    /** Shoppers skip the commonest words, as they skip "the". */
    private static final int NEVER_SEARCHED = 20;

    private static final Zipf SEARCHED = new Zipf(5_000, NEVER_SEARCHED, 0.99);
    /** A draw is one look-up, since checking a hit may draw its whole description again. */
    private static final char[] BY_QUANTILE = new char[1 << TABLE_BITS];

    static {
        Zipf frequencies = new Zipf(SIZE, 2, 0.99);
        long bytes = 0;
        for (int i = 0; i < BY_QUANTILE.length; i++) {
            BY_QUANTILE[i] = (char) frequencies.rankAt((i + 0.5) / BY_QUANTILE.length);
            bytes += TEXT[BY_QUANTILE[i]].length() + 1;
        }
        MEAN_BYTES = (double) bytes / BY_QUANTILE.length;
    }

    private Words() {}

    /** A run of words that is computed when it is read. */
    record Text(long seed, int length) {
        boolean contains(int word) {
            for (int i = 0; i < length; i++) {
                if (wordAt(i) == word) return true;
            }
            return false;
        }

        StringBuilder appendTo(StringBuilder out) {
            for (int i = 0; i < length; i++) out.append(i == 0 ? "" : " ").append(TEXT[wordAt(i)]);
            return out;
        }

        private int wordAt(int position) {
            return BY_QUANTILE[(int) (Seeds.derive(seed, position) >>> (Long.SIZE - TABLE_BITS))];
        }
    }

    static int searched(RandomGenerator random) {
        return NEVER_SEARCHED + SEARCHED.next(random);
    }

    static String text(int word) {
        return TEXT[word];
    }

    /** The word's number in syllables, of which it has two or more. */
    private static String spell(int word) {
        int syllables = CONSONANTS.length() * VOWELS.length();
        StringBuilder text = new StringBuilder();
        for (int rest = word + syllables; rest > 0; rest /= syllables) {
            int syllable = rest % syllables;
            text.append(CONSONANTS.charAt(syllable / VOWELS.length()))
                    .append(VOWELS.charAt(syllable % VOWELS.length()));
        }
        return text.toString();
    }
}
