package io.sluice.bench.traffic;

import java.time.Instant;
import java.util.SplittableRandom;

/**
 * One version of an item. The edition is the revision that wrote the whole document, and decides everything but the
 * price and the stock, which have revisions of their own. All three are in the document.
 */
public record Listing(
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
    /** With the other fields, this log-normal gives documents a mean of 2 KB and a p99 of 9 KB. */
    private static final double MEDIAN_DESCRIPTION_BYTES = 1_150;

    private static final double DESCRIPTION_SIGMA = 0.87;

    static Listing compute(Marketplace market, int item, long edition, long priceRevision, long stockRevision) {
        int seller = market.sellerOf(item);
        SplittableRandom random = new SplittableRandom(market.seedOf(item, edition));
        SplittableRandom price = Seeds.random(market.seedOf(item, priceRevision), -2);
        SplittableRandom stock = Seeds.random(market.seedOf(item, stockRevision), -3);
        return new Listing(
                item,
                seller,
                edition,
                priceRevision,
                stockRevision,
                BRANDS.next(random),
                market.categoryOf(seller, random),
                random.nextInt(3) == 0,
                99 + (int) (3_000 * Math.exp(price.nextGaussian())),
                stock.nextInt(10) == 0 ? 0 : stock.nextInt(1, 200),
                random.nextLong());
    }

    public static String sku(int item) {
        return "sku-" + item;
    }

    public static String categoryName(int category) {
        return "category-" + category;
    }

    public String brandName() {
        return "brand-" + brand;
    }

    public double price() {
        return priceCents / 100.0;
    }

    public String titleText() {
        return title().appendTo(new StringBuilder(64)).toString();
    }

    Words.Text title() {
        return new Words.Text(Seeds.derive(detailsSeed, 0), 4 + Math.floorMod(detailsSeed, 7));
    }

    Words.Text description() {
        double bytes = MEDIAN_DESCRIPTION_BYTES
                * Math.exp(DESCRIPTION_SIGMA * Seeds.random(detailsSeed, 1).nextGaussian());
        return new Words.Text(Seeds.derive(detailsSeed, 2), 1 + (int) (Math.min(bytes, 64_000) / Words.MEAN_BYTES));
    }

    /** No generated text needs escaping, which keeps the generator cheap. */
    void appendJson(StringBuilder out) {
        SplittableRandom random = Seeds.random(detailsSeed, 3);
        out.append("{\"seller\":\"")
                .append(Marketplace.sellerKey(seller))
                .append("\",\"sku\":\"")
                .append(sku(item));
        title().appendTo(out.append("\",\"title\":\""));
        out.append("\",\"brand\":\"")
                .append(brandName())
                .append("\",\"category\":\"")
                .append(categoryName(category));
        out.append("\",\"condition\":\"").append(Marketplace.isSecondHand(item) ? SECOND_HAND : NEW);
        out.append("\",\"tags\":[");
        for (int tags = random.nextInt(1, 6); tags > 0; tags--) {
            out.append('"').append(Words.text(Words.searched(random))).append(tags > 1 ? "\"," : "\"");
        }
        out.append("],\"rating\":")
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
