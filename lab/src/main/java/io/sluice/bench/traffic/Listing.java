package io.sluice.bench.traffic;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One version of an item. The edition is the revision that wrote the whole document, and decides everything but the
 * price and the stock, which have revisions of their own. All three are in the document.
 */
public record Listing(
        Assortment assortment,
        int item,
        int seller,
        long edition,
        long priceRevision,
        long stockRevision,
        int brand,
        int category,
        boolean freeShipping,
        int priceCents,
        int stock,
        long detailsSeed) {

    public static final String SECOND_HAND = "used";
    public static final String NEW = "new";
    public static final String MAPPED_FIELDS = """
            {"seller": {"type": "keyword"}, "sku": {"type": "keyword"},
             "title": {"type": "text"}, "description": {"type": "text"},
             "brand": {"type": "keyword"}, "category": {"type": "keyword"},
             "condition": {"type": "keyword"}, "tags": {"type": "keyword"},
             "price": {"type": "double"}, "stock": {"type": "integer"}, "rating": {"type": "float"},
             "free_shipping": {"type": "boolean"}, "listed": {"type": "date"},
             "edition": {"type": "long"}, "price_rev": {"type": "long"}, "stock_rev": {"type": "long"}}""";

    static final long LATEST_LISTED_MILLIS =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

    private static final Zipf BRANDS = new Zipf(2_000, 3, 0.99);
    private static final Zipf MANY_BRANDS = new Zipf(50_000, 3, 0.99);
    private static final int NO_BRAND = -1;
    private static final double LONG_TAIL_DESCRIPTION_SHARE = 0.2;
    /** With the other fields, this log-normal gives documents a mean of 2 KB and a p99 of 9 KB. */
    private static final double MEDIAN_DESCRIPTION_BYTES = 1_150;

    private static final double DESCRIPTION_SIGMA = 0.87;

    static Listing compute(Marketplace market, int item, long edition, long priceRevision, long stockRevision) {
        int seller = market.sellerOf(item);
        SplittableRandom random = new SplittableRandom(market.seedOf(item, edition));
        SplittableRandom price = Seeds.random(market.seedOf(item, priceRevision), -2);
        SplittableRandom stock = Seeds.random(market.seedOf(item, stockRevision), -3);
        return new Listing(
                market.assortment(),
                item,
                seller,
                edition,
                priceRevision,
                stockRevision,
                brand(market.assortment(), random),
                market.categoryOf(seller, random),
                random.nextInt(3) == 0,
                99 + (int) (3_000 * Math.exp(price.nextGaussian())),
                stock.nextInt(10) == 0 ? 0 : stock.nextInt(1, 200),
                random.nextLong());
    }

    private static int brand(Assortment assortment, SplittableRandom random) {
        if (assortment != Assortment.LONG_TAIL) return BRANDS.next(random);
        return random.nextInt(6) == 0 ? NO_BRAND : MANY_BRANDS.next(random);
    }

    public static String sku(int item) {
        return "sku-" + item;
    }

    public static String categoryName(int category) {
        return "category-" + category;
    }

    public @Nullable String brandName() {
        return brand == NO_BRAND ? null : "brand-" + brand;
    }

    public List<String> tags() {
        return tags(Seeds.random(detailsSeed, 3));
    }

    private List<String> tags(SplittableRandom random) {
        List<String> tags = new ArrayList<>();
        for (int left = random.nextInt(1, 6); left > 0; left--) tags.add(Words.text(searchedWord(random)));
        return tags;
    }

    private int searchedWord(SplittableRandom random) {
        return assortment == Assortment.LONG_TAIL ? Words.searchedAbout(category, random) : Words.searched(random);
    }

    public double price() {
        return priceCents / 100.0;
    }

    public String titleText() {
        return title().appendTo(new StringBuilder(64)).toString();
    }

    Words.Text title() {
        return new Words.Text(Seeds.derive(detailsSeed, 0), 4 + Math.floorMod(detailsSeed, 7), vocabulary());
    }

    private Words.Vocabulary vocabulary() {
        return assortment == Assortment.LONG_TAIL ? Words.about(category) : Words::any;
    }

    Words.Text description() {
        double bytes = MEDIAN_DESCRIPTION_BYTES
                * Math.exp(DESCRIPTION_SIGMA * Seeds.random(detailsSeed, 1).nextGaussian());
        double kept = switch (assortment) {
            case STANDARD -> 1;
            case TALL -> Words.MOST_SEARCHED_SHARE;
            case LONG_TAIL -> LONG_TAIL_DESCRIPTION_SHARE;
        };
        return new Words.Text(
                Seeds.derive(detailsSeed, 2),
                1 + (int) (kept * Math.min(bytes, 64_000) / Words.MEAN_BYTES),
                assortment == Assortment.TALL ? Words::mostSearched : vocabulary());
    }

    /** No generated text needs escaping, which keeps the generator cheap. */
    void appendJson(StringBuilder out) {
        SplittableRandom random = Seeds.random(detailsSeed, 3);
        out.append("{\"seller\":\"")
                .append(Marketplace.sellerKey(seller))
                .append("\",\"sku\":\"")
                .append(sku(item));
        title().appendTo(out.append("\",\"title\":\""));
        if (brand != NO_BRAND) out.append("\",\"brand\":\"").append(brandName());
        out.append("\",\"category\":\"").append(categoryName(category));
        out.append("\",\"condition\":\"").append(Marketplace.isSecondHand(item) ? SECOND_HAND : NEW);
        out.append("\",\"tags\":[\"").append(String.join("\",\"", tags(random)));
        out.append("\"],\"rating\":")
                .append(random.nextInt(10, 51) / 10.0)
                .append(",\"free_shipping\":")
                .append(freeShipping);
        Instant listed = Instant.ofEpochMilli(LATEST_LISTED_MILLIS).minusSeconds(random.nextInt(100_000_000));
        out.append(",\"listed\":\"").append(listed).append("\",\"edition\":").append(edition);
        appendPrice(out.append(','));
        appendStock(out.append(','));
        description().appendTo(out.append(",\"description\":\"")).append("\"}");
    }

    void appendPrice(StringBuilder out) {
        out.append("\"price\":").append(price()).append(",\"price_rev\":").append(priceRevision);
    }

    void appendStock(StringBuilder out) {
        out.append("\"stock\":").append(stock).append(",\"stock_rev\":").append(stockRevision);
    }
}
