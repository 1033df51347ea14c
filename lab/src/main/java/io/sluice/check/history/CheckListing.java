package io.sluice.check.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * A document, all of which follows from its id and three stamps. Stamps are numbers, so that an update can name itself
 * and still change nothing but numbers, dates and booleans.
 *
 * @param stamp of the last write
 * @param base of the last write that was not an update
 * @param priced of the last write that {@linkplain #setsPrices set the prices}
 */
public record CheckListing(String id, String stamp, String base, String priced) {
    public static final int MOST_CENTS = 5000;
    public static final int MOST_STOCK = 12;
    public static final int COLOURS = 5;
    public static final int DAYS = 300;

    public static final String MAPPING = """
            {"properties": {
              "shard": {"type": "keyword"}, "large": {"type": "boolean"}, "weight": {"type": "long"},
              "stamp": {"type": "long"}, "base": {"type": "long"}, "priced": {"type": "long"},
              "title": {"type": "text"}, "colour": {"type": "keyword"}, "note": {"type": "keyword"},
              "price": {"type": "scaled_float", "scaling_factor": 100}, "listed": {"type": "date"},
              "rating": {"type": "float"}, "in_stock": {"type": "boolean"}, "stock.count": {"type": "integer"},
              "pad": {"type": "keyword", "index": false, "doc_values": false, "ignore_above": 1}}}""";

    private static final List<String> WORDS = List.of("lamp", "lamp", "lamp", "brass", "brass", "oak", "chair", "lace");
    private static final Instant FIRST_DAY = Instant.parse("2026-01-01T00:00:00Z");

    /** As one write makes it from nothing. */
    public static CheckListing of(String id, String stamp) {
        return new CheckListing(id, stamp, stamp, stamp);
    }

    /** A third of updates leave the prices alone, so those of an earlier update must outlive them. */
    public static boolean setsPrices(String stamp) {
        return draw(stamp, 0, 3) > 0;
    }

    /** The {@code doc} of the update with that stamp. A fifth also change a keyword, which takes indexing again. */
    public static ObjectNode patch(String id, String stamp) {
        CheckListing next = of(id, stamp);
        ObjectNode patch = setsPrices(stamp) ? next.withPrices(next.stamps()) : next.stamps();
        return draw(stamp, 1, 5) == 0 ? patch.put("note", stamp) : patch;
    }

    public static long dayMillis(int day) {
        return FIRST_DAY.plus(Duration.ofDays(day)).toEpochMilli();
    }

    public CheckListing updatedBy(String update) {
        return new CheckListing(id, update, base, setsPrices(update) ? update : priced);
    }

    public ObjectNode source(String shard) {
        return withPrices(stamps())
                .put("base", Long.parseLong(base))
                .put("shard", shard)
                .put("large", Documents.isLarge(id))
                .put("title", title())
                .put("colour", "c" + colour())
                .put("pad", Documents.pad(id, look()));
    }

    /** Whether a source has each of this listing's values. */
    public boolean isIn(JsonNode source) {
        return source(source.path("shard").asText())
                .propertyStream()
                .allMatch(field -> field.getValue().equals(CheckListing::compare, source.path(field.getKey())));
    }

    public int weight() {
        return Documents.weight(stamp);
    }

    public int cents() {
        return 1 + draw(priced, 2, MOST_CENTS);
    }

    public long listedMillis() {
        return dayMillis(draw(priced, 3, DAYS));
    }

    public int stock() {
        return draw(priced, 4, MOST_STOCK);
    }

    public boolean inStock() {
        return draw(priced, 5, 4) > 0;
    }

    /** The rating is a quarter of this, from below zero. */
    public int ratingQuarters() {
        return draw(priced, 6, 24) - 4;
    }

    public int colour() {
        return draw(look(), 7, COLOURS);
    }

    /** Lengths differ and words repeat, so that scores do. */
    public String title() {
        SplittableRandom random = new SplittableRandom(draw(look(), 8, Integer.MAX_VALUE));
        return random.ints(random.nextInt(1, 8), 0, WORDS.size())
                .mapToObj(WORDS::get)
                .collect(Collectors.joining(" "));
    }

    /** Whether its title has these words in a row. */
    public boolean says(String words) {
        return (" " + title() + " ").contains(" " + words + " ");
    }

    /** Half of all whole documents repeat their text, as a feed does that sends everything for a new price. */
    private String look() {
        return draw(base, 9, 2) == 0 ? id : base;
    }

    private ObjectNode stamps() {
        return Json.object().put("stamp", Long.parseLong(stamp)).put("weight", weight());
    }

    private ObjectNode withPrices(ObjectNode source) {
        source.put("priced", Long.parseLong(priced))
                .put("price", cents() / 100.0)
                .put("listed", Instant.ofEpochMilli(listedMillis()).toString())
                .put("rating", ratingQuarters() / 4.0)
                .put("in_stock", inStock());
        source.putObject("stock").put("count", stock());
        return source;
    }

    private static int compare(JsonNode one, JsonNode other) {
        if (one.isNumber() && other.isNumber()) return one.decimalValue().compareTo(other.decimalValue());
        return one.equals(other) ? 0 : 1;
    }

    private static int draw(String stamp, int purpose, int bound) {
        return new SplittableRandom(stamp.hashCode() * 16L + purpose).nextInt(bound);
    }
}
