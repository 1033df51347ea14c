package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import io.sluice.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Short listings, each computed from its number, its version and the seed. Any thread may call it. */
public final class ShopCatalog {
    public static final String MAPPED_FIELDS = """
            {"sku": {"type": "keyword"}, "title": {"type": "text"}, "summary": {"type": "text"},
             "category": {"type": "keyword"}, "department": {"type": "keyword"}, "brand": {"type": "keyword"},
             "seller": {"type": "keyword"}, "colors": {"type": "keyword"}, "tags": {"type": "keyword"},
             "ships_to": {"type": "keyword"}, "condition": {"type": "keyword"}, "price": {"type": "double"},
             "in_stock": {"type": "boolean"}, "stock": {"type": "integer"}, "rating": {"type": "float"},
             "sold": {"type": "integer"}, "listed": {"type": "date"}}""";

    static final Zipf COUNTRIES = new Zipf(ShopKeyword.COUNTRIES.size(), 1, 1.5);
    private static final Zipf COLORS = new Zipf(ShopKeyword.COLOR_NAMES.size(), 2, 1.1);
    private static final Zipf TAGS_OF_A_CATEGORY = new Zipf(40, 2, 1.1);
    private static final Zipf TAGS_OF_ALL = new Zipf(30, 1, 1.1);
    private static final int TAGS = 6_000;
    private static final int LISTINGS_OF_A_SELLER = 60;
    private static final long NEWEST_SECOND =
            Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();
    private static final long MEAN_AGE_SECONDS = Duration.ofDays(200).toSeconds();

    private enum Draw {
        SELLER_OF_LISTING,
        SELLER,
        CATEGORY,
        EDITION,
        PRICE,
        STOCK
    }

    private final Goods goods;
    private final long seed;
    private final int size;
    private final Zipf sellers;

    /** @param size how many listings are loaded. Those made later have the numbers from there on */
    public ShopCatalog(Goods goods, long seed, int size) {
        this.goods = goods;
        this.seed = seed;
        this.size = size;
        int count = Math.max(100, size / LISTINGS_OF_A_SELLER);
        this.sellers = new Zipf(count, 50, 0.9);
    }

    public Goods goods() {
        return goods;
    }

    public int size() {
        return size;
    }

    long seed() {
        return seed;
    }

    /** It is also the routing key. */
    public static String sellerKey(int seller) {
        return "s" + seller;
    }

    public int sellerOf(int number) {
        return sellers.next(random(Draw.SELLER_OF_LISTING, number, 0));
    }

    public ShopListing listing(int number, ListingVersion version) {
        int seller = sellerOf(number);
        SplittableRandom random = random(Draw.EDITION, number, version.edition());
        int category = categoryOf(seller, random);
        Goods.Pitch pitch = goods.pitch(category, random);
        int[] colors = distinct(random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(7) / 3, () -> COLORS.next(random));
        int[] tags = distinct(random.nextInt(5), () -> tag(category, random));
        int condition = random.nextInt(5) > 0 ? 0 : 1 + random.nextInt(7) / 3;
        double usualCents = typicalPrice(category) * 100 * Math.exp(0.8 * random.nextGaussian());
        int sold = random.nextInt(5) < 2 ? 0 : (int) Math.min(1e6, Math.exp(1.5 + 1.8 * random.nextGaussian()));
        int rating = sold == 0 ? 0 : (int) Math.max(10, 50 - 7 * random.nextExponential());
        long listed = NEWEST_SECOND - (long) (MEAN_AGE_SECONDS * random.nextExponential());
        SplittableRandom stock = random(Draw.STOCK, number, version.stock());
        return new ShopListing(
                number,
                seller,
                category,
                goods.departmentOf(category),
                pitch,
                colors,
                tags,
                shipsTo(seller),
                condition,
                price(usualCents, random(Draw.PRICE, number, version.price())),
                stock.nextInt(8) == 0 ? 0 : 1 + (int) (12 * stock.nextExponential()),
                rating,
                sold,
                listed * 1_000);
    }

    /** A seller has up to four categories, most of them side by side, and a tenth of its listings elsewhere. */
    private int categoryOf(int seller, RandomGenerator random) {
        if (random.nextInt(10) == 0) return goods.anyCategory(random);
        int line = random.nextInt(4) * random.nextInt(2);
        int main = goods.anyCategory(random(Draw.SELLER, seller, line / 2));
        return (main + line % 2) % goods.categories();
    }

    private int[] shipsTo(int seller) {
        SplittableRandom random = random(Draw.SELLER, seller, -1);
        return distinct(random.nextInt(5) == 0 ? 30 : random.nextInt(1, 6), () -> COUNTRIES.next(random));
    }

    private int tag(int category, RandomGenerator random) {
        if (random.nextInt(3) == 0) return TAGS_OF_ALL.next(random);
        return random(Draw.CATEGORY, category, 1 + TAGS_OF_A_CATEGORY.next(random))
                .nextInt(TAGS);
    }

    double typicalPrice(int category) {
        return Math.exp(3.3 + random(Draw.CATEGORY, category, 0).nextGaussian());
    }

    /** Most prices end in 99, so that many listings tie. */
    private static int price(double usualCents, RandomGenerator random) {
        int cents = (int) Math.clamp(usualCents * random.nextDouble(0.8, 1.2), 50, 5e6);
        return random.nextInt(10) < 7 ? cents / 100 * 100 + 99 : cents;
    }

    private static int[] distinct(int draws, IntSupplier draw) {
        int[] values = new int[draws];
        int count = 0;
        for (int i = 0; i < draws; i++) {
            values[count] = draw.getAsInt();
            int first = 0;
            while (values[first] != values[count]) first++;
            if (first == count) count++;
        }
        return Arrays.copyOf(values, count);
    }

    private SplittableRandom random(Draw draw, int owner, int position) {
        return Seeds.random(Seeds.derive(Seeds.derive(seed, draw.name().hashCode()), owner), position);
    }

    /** A field with no value is left out. */
    public ObjectNode source(ShopListing listing) {
        ObjectNode source = Json.object().put("sku", ShopListing.sku(listing.number()));
        source.put("title", goods.lexicon().sentence(listing.pitch().title()));
        if (listing.pitch().summary().length > 0)
            source.put("summary", goods.lexicon().sentence(listing.pitch().summary()));
        for (ShopKeyword keyword : ShopKeyword.values()) {
            int[] values = keyword.of(listing);
            if (values.length == 0) continue;
            if (keyword.isMultiValued()) {
                ArrayNode array = source.putArray(keyword.field());
                for (int value : values) array.add(keyword.spell(value, goods));
            } else source.put(keyword.field(), keyword.spell(values[0], goods));
        }
        source.put("price", ShopNumber.PRICE.of(listing));
        source.put("in_stock", listing.stock() > 0).put("stock", listing.stock());
        if (listing.ratingTenths() > 0) source.put("rating", ShopNumber.RATING.of(listing));
        return source.put("sold", listing.sold())
                .put("listed", Instant.ofEpochMilli(listing.listedMillis()).toString());
    }
}
