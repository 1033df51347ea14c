package io.sluice.bench.shop.model;

import io.sluice.bench.shop.ListingVersion;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopWrite;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every write since the load, with when a search could first show it and when it must. One thread writes it, before any reads it. */
public final class WriteHistory {
    /** The time of what was visible before any search. */
    public static final long LONG_AGO = Long.MIN_VALUE;

    private record Step(@Nullable ListingVersion version, long possibleNanos, long sureNanos) {}

    /** A version, or the listing's absence, that a search may show if it overlaps this time. */
    record Era(@Nullable ShopListing listing, long fromNanos, long untilNanos) {}

    private final ShopCatalog catalog;
    private final Map<Integer, List<Step>> steps = new HashMap<>();
    private final BitSet written = new BitSet();
    private long doubled;

    public WriteHistory(ShopCatalog catalog) {
        this.catalog = catalog;
    }

    /** Writes are added in the order in which they took effect. */
    public void add(List<ShopWrite> writes, long possibleNanos, long sureNanos) {
        for (ShopWrite write : writes) {
            written.set(write.number());
            steps.computeIfAbsent(write.number(), _ -> new ArrayList<>())
                    .add(new Step(write.version(), possibleNanos, sureNanos));
        }
    }

    /** That many writes may have been indexed twice, which shows in scores until a merge. */
    public void addDoubled(long writes) {
        doubled += writes;
    }

    long doubled() {
        return doubled;
    }

    /** Listings from this number on never existed. */
    int end() {
        return Math.max(catalog.size(), written.length());
    }

    List<Era> erasOf(int number) {
        ShopListing listing = number < catalog.size() ? catalog.listing(number, ListingVersion.LOADED) : null;
        if (!written.get(number)) return List.of(new Era(listing, LONG_AGO, Long.MAX_VALUE));
        List<Era> eras = new ArrayList<>();
        long from = LONG_AGO;
        for (Step step : steps.getOrDefault(number, List.of())) {
            eras.add(new Era(listing, from, step.sureNanos));
            listing = step.version == null ? null : catalog.listing(number, step.version);
            from = step.possibleNanos;
        }
        eras.add(new Era(listing, from, Long.MAX_VALUE));
        return eras;
    }
}
