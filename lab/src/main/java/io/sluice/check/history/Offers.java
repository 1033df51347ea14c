package io.sluice.check.history;

import java.util.List;
import java.util.Map;

/** The parts of the events about listings with nested offers. */
public final class Offers {
    public record Offer(String colour, long price, long stock) {}

    /**
     * Asks for the listings of which one offer has both that colour and that much stock, by their lowest price.
     *
     * @param othersToo whether a {@code match_all} adds every other listing, as it would a nested object that got loose
     */
    public record Wish(String colour, long leastStock, boolean othersToo) {}

    /**
     * A hit.
     *
     * @param lowestPrice what it was sorted by
     * @param innerHits by their places in the list
     */
    public record Shown(String id, List<Offer> source, long lowestPrice, Map<Integer, Offer> innerHits) {}

    /** A bucket of the facet over all offers of the hits: their number, their stock, and how many listings have one. */
    public record ColourCount(long offers, long stock, long listings) {}

    private Offers() {}
}
