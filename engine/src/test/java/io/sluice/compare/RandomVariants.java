package io.sluice.compare;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static io.sluice.compare.Dice.on;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Seeded listings with nested offers, which have nested depots, and requests about them. Single values are whole numbers, so sums are exact. */
public final class RandomVariants {
    public static final String MAPPINGS = """
            {'properties':{'n':{'type':'long'},'price':{'type':'long'},'tags':{'type':'keyword'},'brand':{'type':'keyword'},
              'offers':{'type':'nested','properties':{
                'price':{'type':'long'},'live':{'type':'boolean'},'colour':{'type':'keyword'},'note':{'type':'text'},
                'depots':{'type':'nested','properties':{'town':{'type':'keyword'},'days':{'type':'long'}}}}},
              'shop':{'properties':{'reviews':{'type':'nested','include_in_root':true,'properties':{'stars':{'type':'long'}}}}}}}""";

    private static final String OFFERS = "offers";
    private static final String DEPOTS = "offers.depots";
    private static final String REVIEWS = "shop.reviews";

    private final Dice dice;

    public RandomVariants(Dice dice) {
        this.dice = dice;
    }

    public ObjectNode listing(int number) {
        return object(
                "n",
                number,
                "price",
                price(),
                "brand",
                dice.oneIn(8) ? null : word("b", 5),
                "tags",
                dice.some(0, 3, () -> word("t", 4)),
                "offers",
                dice.oneIn(8) ? null : dice.some(0, dice.oneIn(30) ? 70 : 5, this::offer),
                "shop",
                dice.maybe(object("reviews", dice.some(0, 3, () -> object("stars", dice.between(1, 5))))));
    }

    public ObjectNode offer() {
        return object(
                "price", dice.oneIn(10) ? null : price(),
                "live", dice.oneIn(2),
                "colour", dice.oneIn(10) ? null : word("c", 40),
                "note", String.join(" ", dice.some(1, 4, () -> word("w", 6))),
                "depots",
                        dice.oneIn(2)
                                ? null
                                : dice.some(0, 3, () -> object("town", word("p", 4), "days", dice.between(1, 9))));
    }

    public int price() {
        return dice.between(1, 50);
    }

    /** The first few are the common ones. */
    private String word(String kind, int count) {
        return kind + dice.between(0, dice.oneIn(3) ? count : Math.min(count, 3));
    }

    private static List<String> inside(String level) {
        return switch (level) {
            case "" -> List.of(OFFERS, OFFERS, OFFERS, DEPOTS, REVIEWS);
            case OFFERS -> List.of(DEPOTS);
            default -> List.of();
        };
    }

    private static String number(String level) {
        return switch (level) {
            case "" -> "price";
            case OFFERS -> "offers.price";
            case DEPOTS -> "offers.depots.days";
            default -> "shop.reviews.stars";
        };
    }

    private String keyword(String level) {
        return switch (level) {
            case "" -> dice.pick("tags", "brand");
            case OFFERS -> "offers.colour";
            default -> "offers.depots.town";
        };
    }

    /** About the documents of a level. Each leaf scores a whole number. */
    public ObjectNode query(String level, int depth) {
        int kind = dice.between(0, depth == 0 ? 2 : 7);
        if (kind >= 5 && !inside(level).isEmpty()) return nested(dice.among(inside(level)), depth - 1);
        if (kind >= 3 && dice.oneIn(4)) return clause("bool", "must", query(level, depth), "filter", leaf(level));
        if (kind >= 3) {
            return clause(
                    "bool",
                    dice.pick("must", "should", "filter"),
                    dice.some(1, 2, () -> query(level, depth - 1)),
                    "must_not",
                    dice.maybe(query(level, depth - 1)));
        }
        return clause(
                "constant_score",
                "filter",
                leaf(dice.oneIn(12) ? dice.pick("", OFFERS, REVIEWS) : level),
                "boost",
                dice.between(1, 4));
    }

    private ObjectNode nested(String path, int depth) {
        return clause(
                "nested",
                "path",
                path,
                "query",
                query(path, depth),
                "score_mode",
                dice.pick("avg", "sum", "min", "max", "none"));
    }

    private ObjectNode leaf(String level) {
        String keyword = keyword(level);
        return switch (dice.between(0, 6)) {
            case 0 -> dice.pick(clause("match_all"), clause("exists", "field", number(level)));
            case 1, 2 ->
                clause(
                        "term",
                        keyword,
                        word(
                                keyword.endsWith("town")
                                        ? "p"
                                        : keyword.substring(keyword.indexOf('.') + 1)
                                                .substring(0, 1),
                                3));
            case 3 -> level.equals(OFFERS) ? clause("term", "offers.live", dice.oneIn(2)) : clause("match_all");
            default -> on("range", number(level), "lte", dice.between(1, level.length() > OFFERS.length() ? 8 : 45));
        };
    }

    /** Named {@code a0}, {@code a1} and so on. */
    public ObjectNode aggregations(String level, int depth) {
        ObjectNode all = object();
        for (int i = dice.between(0, 1); i >= 0; i--) all.set("a" + i, aggregation(level, depth));
        return all;
    }

    private ObjectNode aggregation(String level, int depth) {
        ObjectNode terms = clause("terms", "field", keyword(level), "size", dice.pick(2, 100), "shard_size", 100);
        if (depth == 0) return dice.pick(terms, clause("sum", "field", number(level)));
        if (!level.isEmpty() && dice.oneIn(4)) return terms.set("aggs", object("a0", clause("reverse_nested")));
        int kind = dice.between(0, 5);
        String next = level;
        ObjectNode buckets = kind == 0 ? terms : object("filter", query(level, 1));
        if (kind >= 2 && kind <= (level.isEmpty() ? 5 : 2) && !inside(level).isEmpty()) {
            next = dice.among(inside(level));
            buckets = clause("nested", "path", next);
        } else if (kind == 3) {
            buckets = terms;
        } else if (kind > 3) {
            next = level.equals(DEPOTS) && dice.oneIn(2) ? OFFERS : "";
            buckets = clause("reverse_nested", "path", next.isEmpty() ? null : next);
        }
        return buckets.set("aggs", aggregations(next, depth - 1));
    }

    private ObjectNode sortKey() {
        // OpenSearch fails if a filter with another inside it matches anything but offers.
        ObjectNode filter =
                clause("bool", "must", query(OFFERS, 1), "filter", clause("exists", "field", "offers.live"));
        ObjectNode offers = object("path", OFFERS, "filter", dice.oneIn(2) ? null : filter);
        String field = dice.pick("offers.price", "offers.price", "offers.colour", "offers.depots.days");
        if (field.startsWith(DEPOTS)) offers.set("nested", object("path", DEPOTS, "filter", dice.maybe(leaf(DEPOTS))));
        return clause(
                field,
                "order",
                dice.pick("asc", "desc"),
                "nested",
                offers,
                "mode",
                field.endsWith("colour") ? dice.pick("min", "max") : dice.pick("min", "max", "sum"));
    }

    /** Its hits have no ties. */
    public ObjectNode search() {
        ObjectNode query = dice.oneIn(5) ? clause("match_all") : query("", 3);
        if (dice.oneIn(3)) {
            ObjectNode shown = nested(OFFERS, 1);
            shown.withObjectProperty("nested")
                    .set(
                            "inner_hits",
                            object(
                                    "size",
                                    2,
                                    "from",
                                    dice.maybe(1),
                                    "sort",
                                    dice.maybe(object("offers.price", "desc"))));
            query = clause("bool", "must", List.of(query, shown));
        }
        return object(
                "query",
                query,
                "size",
                dice.pick(0, 5, 5, 30),
                "track_total_hits",
                true,
                "sort",
                List.of(
                        dice.oneIn(2) ? sortKey() : dice.pick(object("_score", "desc"), object("price", "asc")),
                        object("n", "asc")),
                "aggs",
                dice.oneIn(3) ? null : aggregations("", dice.between(1, 4)));
    }

    /** A bulk's item, which mostly gives an offer another price. */
    String write(ObjectNode listing) {
        ObjectNode target = object("_id", "d" + listing.get("n"));
        if (dice.oneIn(8)) return object("delete", target).toString();
        if (listing.at("/offers/0") instanceof ObjectNode offer) offer.put("price", price());
        return dice.oneIn(2)
                ? object("index", target) + "\n" + listing
                : object("update", target) + "\n" + object("doc", listing);
    }

    ObjectNode rareQuery() {
        return clause("nested", "path", OFFERS, "query", clause("term", "offers.price", price()));
    }

    /** One with options that only OpenSearch can judge. Its scores hold only while nothing has been deleted. */
    ObjectNode richSearch() {
        ObjectNode depots = nested(DEPOTS, 0);
        depots.withObjectProperty("nested")
                .set(
                        "inner_hits",
                        object("name", dice.maybe("d"), "docvalue_fields", dice.maybe(List.of("offers.depots.days"))));
        ObjectNode words = clause(
                dice.pick("match", "match_phrase", "prefix"), "offers.note", word("w", 6) + dice.pick("", " w1"));
        ObjectNode highlight = object("fields", clause("offers.note"));
        ObjectNode shown = object(
                "_source", dice.maybe(false, List.of("offers.price", "offers.depots.town")),
                "highlight", dice.maybe(highlight),
                "fields", dice.maybe(List.of("offers.colour")),
                "version", dice.maybe(true),
                "size", dice.maybe(0, 1, 100));
        ObjectNode query = clause(
                "nested",
                "path",
                OFFERS,
                "query",
                clause("bool", "must", words, "should", dice.maybe(depots)),
                "score_mode",
                dice.maybe("sum", "min", "max"),
                "boost",
                dice.maybe(2),
                "inner_hits",
                dice.oneIn(4) ? null : shown);
        boolean onlyDepots = dice.oneIn(6);
        // OpenSearch fails to find the inner hits of a nested top hit.
        boolean plainTop = onlyDepots || query.findValue("inner_hits") != null;
        ObjectNode group = object(
                "name",
                "rest",
                "size",
                dice.maybe(0, 2),
                "sort",
                List.of(object("n", "desc")),
                "_source",
                List.of("n"));
        ObjectNode best = clause(
                "top_hits",
                "size",
                100,
                "sort",
                List.of(object("offers.price", "asc")),
                "_source",
                List.of("offers.price"));
        return object(
                "query", onlyDepots ? depots : query,
                "sort", List.of(dice.oneIn(2) ? sortKey() : object("_score", "desc"), object("n", "asc")),
                "highlight", dice.maybe(highlight),
                "collapse", dice.maybe(object("field", dice.pick("brand", "price"), "inner_hits", group)),
                "aggs",
                        dice.maybe(object(
                                "one",
                                object(
                                        "filter",
                                        clause("term", "n", dice.between(0, 9)),
                                        "aggs",
                                        plainTop
                                                ? object("best", best)
                                                : object(
                                                        "offers",
                                                        object(
                                                                "nested",
                                                                object("path", OFFERS),
                                                                "aggs",
                                                                object("best", best)))))));
    }
}
