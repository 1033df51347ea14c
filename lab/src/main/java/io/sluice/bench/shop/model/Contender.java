package io.sluice.bench.shop.model;

import io.sluice.bench.shop.ShopListing;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The possible versions of one listing that match a search. There is at least one.
 *
 * @param sure whether the listing matches whichever version the search saw
 */
record Contender(List<Match> matches, boolean sure) {
    record Match(ShopListing listing, int shard, Leeway score) {}

    /** Null if no version passes. */
    @Nullable
    Contender where(Predicate<ShopListing> test) {
        if (matches.size() == 1) return test.test(matches.getFirst().listing) ? this : null;
        List<Match> passing =
                matches.stream().filter(match -> test.test(match.listing)).toList();
        return passing.isEmpty() ? null : new Contender(passing, sure && passing.size() == matches.size());
    }

    boolean surely(Predicate<Match> test) {
        return sure && !possibly(test.negate());
    }

    boolean possibly(Predicate<Match> test) {
        for (Match match : matches) {
            if (test.test(match)) return true;
        }
        return false;
    }
}
