package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;

/** The sizes of the pieces that an n-gram tokenizer or filter cuts. */
record Grams(int min, int max) {
    private static final int LONGEST = 255;

    static Grams ofEdges(JsonOptions options) {
        return of(options, LONGEST);
    }

    static Grams of(JsonOptions options, int maxDifference) {
        var grams = new Grams(options.integer("min_gram", 1, 1, LONGEST), options.integer("max_gram", 2, 1, LONGEST));
        if (grams.min > grams.max) throw options.error("has a [min_gram] above its [max_gram]");
        if (grams.max - grams.min > maxDifference) {
            throw options.error("has a [max_gram] more than " + maxDifference
                    + " above its [min_gram]; [index.max_ngram_diff] sets this limit");
        }
        return grams;
    }
}
