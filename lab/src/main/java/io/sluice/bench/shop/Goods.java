package io.sluice.bench.shop;

import java.util.random.RandomGenerator;

/** What a catalog sells: its categories and brands, and the words that describe them. Any thread may call it. */
public interface Goods {
    int NO_BRAND = -1;

    /** The summary may be empty. Nobody changes the arrays. */
    @SuppressWarnings("ArrayRecordComponent")
    record Pitch(int brand, int[] title, int[] summary) {}

    Lexicon lexicon();

    /** Categories that are related have neighbouring numbers. */
    int categories();

    /** In proportion to its size. */
    int anyCategory(RandomGenerator random);

    int departmentOf(int category);

    String categoryName(int category);

    String brandName(int brand);

    Pitch pitch(int category, RandomGenerator random);

    /** How likely a shopper is to type this word of a title, beside its other words. */
    double appeal(int word, int category);

    /** Tells these goods from any others, so that a kept index is only used with the goods that made it. */
    String fingerprint();
}
