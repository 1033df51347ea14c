package io.sluice.bench.shop;

import java.util.Locale;

/** The fields that are sorted by or compared. */
public enum ShopNumber {
    PRICE,
    STOCK,
    RATING,
    SOLD,
    LISTED;

    private final String field = name().toLowerCase(Locale.ROOT);

    public String field() {
        return field;
    }

    /** NaN if it has none. */
    public double of(ShopListing listing) {
        return switch (this) {
            case PRICE -> listing.priceCents() / 100.0;
            case STOCK -> listing.stock();
            case RATING -> listing.ratingTenths() == 0 ? Double.NaN : listing.ratingTenths() / 10.0;
            case SOLD -> listing.sold();
            case LISTED -> (double) listing.listedMillis();
        };
    }
}
