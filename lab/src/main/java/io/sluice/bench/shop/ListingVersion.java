package io.sluice.bench.shop;

/**
 * One state of a listing. Each part is the number of the write that last decided it, or 0 as it was loaded.
 *
 * @param edition decides everything but the seller, the price and the stock
 */
public record ListingVersion(int edition, int price, int stock) {
    public static final ListingVersion LOADED = new ListingVersion(0, 0, 0);
}
