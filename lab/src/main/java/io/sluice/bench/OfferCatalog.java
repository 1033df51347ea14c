package io.sluice.bench;

import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.bench.shop.ListingVersion;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/** The search box's listings with nested offers, and each offer's price and stock as of the acknowledged changes. Thread-safe. */
final class OfferCatalog {
    static final String MAPPING = """
            {"type": "nested", "properties": {"sku": {"type": "keyword"}, "size": {"type": "keyword"},
             "color": {"type": "keyword"}, "price": {"type": "double"}, "stock": {"type": "integer"}}}""";

    /** An offer has two values side by side: its price in cents, and its stock. */
    static final int VALUES = 2;

    private static final String SCRIPT =
            "for (offer in ctx._source.offers) { if (offer.sku == params.sku) { offer[params.field] = params.value } }";
    private static final List<String> SIZES = List.of("XS", "S", "M", "L", "XL", "XXL");
    private static final List<String> COLORS = List.of("black", "white", "red", "blue", "green", "grey", "beige");
    private static final int ONE_LARGE_IN = 300;
    private static final double SHARE_OF_THE_BUSIEST_PERCENT = 0.5;

    /** A prime, which scatters the busiest listings over the catalog. */
    private static final long SCATTER = 2_147_483_647L;

    enum Way {
        /** The whole list, with one value changed. */
        DOC,
        SCRIPT
    }

    /** @param values all of the listing's, of which a script sends only the one at {@code place} */
    record Change(int listing, Way way, int[] values, int place) {}

    private final ShopCatalog listings;
    private final Zipf busyness;
    private final int[][] values;

    /** Of the write that set each value. A listing's arrays are used under the monitor of its values. */
    private final long[][] seqNos;

    OfferCatalog(ShopCatalog listings, long seed) {
        this.listings = listings;
        int size = listings.size();
        this.busyness = Zipf.withTopShare(size, 1 + size / 10_000.0, size / 100.0, SHARE_OF_THE_BUSIEST_PERCENT);
        this.values = new int[size][];
        this.seqNos = new long[size][];
        RandomGenerator random = Seeds.random(seed, 0);
        for (int listing = 0; listing < size; listing++) {
            int offers = random.nextInt(ONE_LARGE_IN) == 0
                    ? random.nextInt(101, 200)
                    : 1 + (int) (4 * random.nextExponential());
            values[listing] = new int[offers * VALUES];
            seqNos[listing] = new long[offers * VALUES];
            for (int place = 0; place < offers * VALUES; place++) values[listing][place] = draw(place, random);
        }
    }

    private static int draw(int place, RandomGenerator random) {
        return place % VALUES == 0 ? random.nextInt(100, 20_000) : random.nextInt(30);
    }

    int size() {
        return values.length;
    }

    int[] valuesOf(int listing) {
        synchronized (values[listing]) {
            return values[listing].clone();
        }
    }

    int drawListing(RandomGenerator random) {
        return (int) (busyness.next(random) * SCATTER % size());
    }

    Change drawChange(Way way, RandomGenerator random) {
        int listing = drawListing(random);
        int[] next = valuesOf(listing);
        int place = random.nextInt(next.length);
        for (int old = next[place]; next[place] == old; ) next[place] = draw(place, random);
        return new Change(listing, way, next, place);
    }

    /** Changes to one listing race, and the server's sequence numbers say which came last. */
    void onAcknowledged(Change change, long seqNo) {
        int[] held = values[change.listing];
        synchronized (held) {
            for (int place = 0; place < held.length; place++) {
                if ((change.way == Way.SCRIPT && place != change.place) || seqNo < seqNos[change.listing][place])
                    continue;
                held[place] = change.values[place];
                seqNos[change.listing][place] = seqNo;
            }
        }
    }

    String loadBulk(List<Integer> numbers) {
        StringBuilder body = new StringBuilder();
        for (int listing : numbers) body.append("{\"index\":" + address(listing) + "}\n" + source(listing) + "\n");
        return body.toString();
    }

    String changeBulk(List<Change> changes) {
        StringBuilder body = new StringBuilder();
        for (Change change : changes)
            body.append("{\"update\":" + address(change.listing) + "}\n" + bodyOf(change) + "\n");
        return body.toString();
    }

    private static String bodyOf(Change change) {
        if (change.way == Way.DOC) return "{\"doc\":{\"offers\":" + offers(change.listing, change.values) + "}}";
        int value = change.values[change.place];
        return "{\"script\":{\"source\":\"" + SCRIPT + "\",\"params\":{\"sku\":\""
                + sku(change.listing, change.place / VALUES) + "\",\"field\":"
                + (change.place % VALUES == 0 ? "\"price\",\"value\":" + value / 100.0 : "\"stock\",\"value\":" + value)
                + "}}}";
    }

    /** Its id and routing key, as a JSON object. */
    String address(int listing) {
        return "{\"_id\":\"" + ShopListing.sku(listing) + "\",\"routing\":\""
                + ShopCatalog.sellerKey(listings.sellerOf(listing)) + "\"}";
    }

    String source(int listing) {
        return listings.source(listings.listing(listing, ListingVersion.LOADED))
                .putRawValue("offers", new RawValue(offers(listing, valuesOf(listing))))
                .toString();
    }

    private static String offers(int listing, int[] values) {
        StringJoiner list = new StringJoiner(",", "[", "]");
        for (int offer = 0; offer < values.length / VALUES; offer++) {
            list.add("{\"sku\":\"" + sku(listing, offer) + "\",\"size\":\"" + SIZES.get(offer % SIZES.size())
                    + "\",\"color\":\"" + COLORS.get((listing + offer / SIZES.size()) % COLORS.size())
                    + "\",\"price\":" + values[offer * VALUES] / 100.0 + ",\"stock\":" + values[offer * VALUES + 1]
                    + "}");
        }
        return list.toString();
    }

    private static String sku(int listing, int offer) {
        return "o" + listing + "-" + offer;
    }
}
