package io.sluice.bench.shop;

import java.util.List;
import java.util.Locale;

/** The keyword fields that are filtered or counted. Their values are numbered. */
public enum ShopKeyword {
    CATEGORY,
    DEPARTMENT,
    BRAND,
    SELLER,
    COLORS,
    TAGS,
    SHIPS_TO,
    CONDITION;

    static final List<String> COLOR_NAMES = List.of(
            "black white blue grey red green pink brown silver beige gold purple yellow orange navy clear teal ivory khaki multi"
                    .split(" "));
    static final List<String> COUNTRIES = List.of("US GB DE FR CA AU IT ES NL JP PL SE BR MX IE CH".split(" "));
    static final List<String> CONDITIONS = List.of("new", "used", "refurbished", "parts");

    private final String field = name().toLowerCase(Locale.ROOT);

    public String field() {
        return field;
    }

    boolean isMultiValued() {
        return this == COLORS || this == TAGS || this == SHIPS_TO;
    }

    public int[] of(ShopListing listing) {
        return switch (this) {
            case CATEGORY -> new int[] {listing.category()};
            case DEPARTMENT -> new int[] {listing.department()};
            case BRAND ->
                listing.pitch().brand() == Goods.NO_BRAND
                        ? new int[0]
                        : new int[] {listing.pitch().brand()};
            case SELLER -> new int[] {listing.seller()};
            case COLORS -> listing.colors();
            case TAGS -> listing.tags();
            case SHIPS_TO -> listing.shipsTo();
            case CONDITION -> new int[] {listing.condition()};
        };
    }

    public String spell(int value, Goods goods) {
        return switch (this) {
            case CATEGORY -> goods.categoryName(value);
            case DEPARTMENT -> "d" + value;
            case BRAND -> goods.brandName(value);
            case SELLER -> ShopCatalog.sellerKey(value);
            case COLORS -> COLOR_NAMES.get(value);
            case TAGS -> "t" + value;
            case SHIPS_TO -> COUNTRIES.get(value);
            case CONDITION -> CONDITIONS.get(value);
        };
    }
}
