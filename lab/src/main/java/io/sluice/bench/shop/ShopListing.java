package io.sluice.bench.shop;

import java.util.HexFormat;

/**
 * One version of one listing. Nobody changes the arrays, and those of keywords hold distinct values.
 *
 * @param ratingTenths 0 if nobody has rated it
 */
@SuppressWarnings("ArrayRecordComponent")
public record ShopListing(
        int number,
        int seller,
        int category,
        int department,
        Goods.Pitch pitch,
        int[] colors,
        int[] tags,
        int[] shipsTo,
        int condition,
        int priceCents,
        int stock,
        int ratingTenths,
        int sold,
        long listedMillis) {
    private static final int SCRAMBLE = 0x9E3779B1;
    private static final int UNSCRAMBLE = 0x0E8B2F51;

    /** The id and unique keyword, which is in no order of arrival. */
    public static String sku(int number) {
        return "L" + HexFormat.of().toHexDigits(number * SCRAMBLE);
    }

    /** Throws an {@link IllegalArgumentException} for what is no SKU. */
    public static int numberOf(String sku) {
        if (!sku.matches("L[0-9a-f]{8}")) throw new IllegalArgumentException(sku + " is no SKU");
        return HexFormat.fromHexDigits(sku.substring(1)) * UNSCRAMBLE;
    }

    /** Orders listings as their SKUs are ordered. */
    public static long skuRank(int number) {
        return Integer.toUnsignedLong(number * SCRAMBLE);
    }
}
