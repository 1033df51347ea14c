package io.sluice.bench.shop.model;

import io.sluice.bench.shop.ShopSearch;
import org.jspecify.annotations.Nullable;

/**
 * What the model found for one answer.
 *
 * @param mistake null if the answer is right
 * @param settled whether no match was in doubt
 * @param approximate whether the engine admitted an error in a facet's counts
 * @param leading how many listings have its rarest word, or are in its categories
 * @param postings of all its words
 */
public record Ruling(
        ShopSearch search,
        @Nullable String mistake,
        boolean settled,
        boolean approximate,
        long matches,
        long leading,
        long postings) {}
