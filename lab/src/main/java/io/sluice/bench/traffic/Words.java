package io.sluice.bench.traffic;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A made-up language with the word frequencies of a real one. The standard analyzer leaves its words as they are.
 * Checking a hit may draw its whole description again, so everything here fits the processor's cache.
 */
final class Words {
    private static final int SIZE = 60_000;
    private static final String CONSONANTS = "bdfghklmnprstvz";
    private static final String VOWELS = "aeiou";
    /** Shoppers skip the commonest words, as they skip "the". */
    private static final int NEVER_SEARCHED = 20;

    private static final Zipf SEARCHED = new Zipf(5_000, NEVER_SEARCHED, 0.99);
    private static final int TABLE_BITS = 11;
    private static final int FRACTION_BITS = 16;
    /** The word at each of some evenly spaced quantiles. Those in between are interpolated. */
    private static final int[] BY_QUANTILE = IntStream.rangeClosed(0, 1 << TABLE_BITS)
            .map(step -> new Zipf(SIZE, 2, 0.99).rankAt((double) step / (1 << TABLE_BITS)))
            .toArray();

    private static final int MOST_SEARCHED_FROM = stepOf(NEVER_SEARCHED);
    private static final int MOST_SEARCHED_STEPS = stepOf(320) - MOST_SEARCHED_FROM;
    static final double MOST_SEARCHED_SHARE = (double) MOST_SEARCHED_STEPS / (1 << TABLE_BITS);

    private static final int WORDS_OF_A_CATEGORY = 300;
    private static final int WORDS_OF_CATEGORIES = 400_000;

    /** Of a word in running text, with its space. */
    static final double MEAN_BYTES =
            new Text(0, 10_000, Words::any).appendTo(new StringBuilder()).length() / 10_000.0;

    private Words() {}

    /** A run of words that is computed when it is read. */
    record Text(long seed, int length, Vocabulary vocabulary) {
        boolean contains(int word) {
            for (int i = 0; i < length; i++) {
                if (wordAt(i) == word) return true;
            }
            return false;
        }

        StringBuilder appendTo(StringBuilder out) {
            for (int i = 0; i < length; i++) spell(wordAt(i), i == 0 ? out : out.append(' '));
            return out;
        }

        private int wordAt(int position) {
            return vocabulary.wordOf(Seeds.derive(seed, position));
        }
    }

    /** Turns 64 random bits into a word. */
    interface Vocabulary {
        int wordOf(long bits);
    }

    static int any(long bits) {
        return between((int) (bits >>> (Long.SIZE - TABLE_BITS)), bits);
    }

    /** One of the words that most searches use. They are {@link #MOST_SEARCHED_SHARE} of running text. */
    static int mostSearched(long bits) {
        return between(MOST_SEARCHED_FROM + (int) (((bits >>> 32) * MOST_SEARCHED_STEPS) >>> 32), bits);
    }

    /** Half of its words are the category's own, which few other categories share. */
    static Vocabulary about(int category) {
        return bits -> (bits & (1L << 32)) == 0 ? any(bits) : ofCategory(category, any(bits) % WORDS_OF_A_CATEGORY);
    }

    static int searchedAbout(int category, RandomGenerator random) {
        return random.nextInt(3) == 0
                ? searched(random)
                : ofCategory(category, any(random.nextLong()) % WORDS_OF_A_CATEGORY);
    }

    private static int ofCategory(int category, int rank) {
        return SIZE + Math.floorMod(Seeds.derive(category, rank), WORDS_OF_CATEGORIES);
    }

    private static int between(int step, long bits) {
        int fraction = (int) bits & ((1 << FRACTION_BITS) - 1);
        return BY_QUANTILE[step] + (((BY_QUANTILE[step + 1] - BY_QUANTILE[step]) * fraction) >>> FRACTION_BITS);
    }

    private static int stepOf(int word) {
        return (int) Arrays.stream(BY_QUANTILE).filter(first -> first < word).count();
    }

    static int searched(RandomGenerator random) {
        return NEVER_SEARCHED + SEARCHED.next(random);
    }

    static String text(int word) {
        return spell(word, new StringBuilder()).toString();
    }

    /** The word's number in syllables, of which it has two or more. */
    private static StringBuilder spell(int word, StringBuilder out) {
        int syllables = CONSONANTS.length() * VOWELS.length();
        for (int rest = word + syllables; rest > 0; rest /= syllables) {
            int syllable = rest % syllables;
            out.append(CONSONANTS.charAt(syllable / VOWELS.length())).append(VOWELS.charAt(syllable % VOWELS.length()));
        }
        return out;
    }
}
