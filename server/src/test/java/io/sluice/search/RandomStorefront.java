package io.sluice.search;

import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomIndex;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Whole searches of a {@link RandomShop}, with sorts, later pages, totals and facets in any combination. */
final class RandomStorefront {
    private final Dice dice;
    private final RandomShop shop;
    private final RandomFacets facets;

    private RandomStorefront(long seed, int items) {
        this.dice = new Dice(seed);
        this.shop = new RandomShop(new Random(seed), items);
        this.facets = new RandomFacets(new Random(~seed));
    }

    static RandomIndex of(long seed, int items) {
        RandomStorefront store = new RandomStorefront(seed, items);
        return new RandomIndex(
                object(), json(SearchRig.MAPPINGS), _ -> store.item(), _ -> store.change(), List.of(store::search));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) SearchRig.json(singleQuoted);
    }

    /** Unlike the other fields, the cost is in every item, and the label in most. */
    private ObjectNode item() {
        ObjectNode item = json(shop.item()).put("cost", dice.between(0, 500) / 4.0);
        return dice.oneIn(50) ? item : item.put("labels", "l" + dice.between(0, 400));
    }

    private ObjectNode change() {
        return dice.oneIn(3)
                ? object("sold", dice.oneIn(2))
                : object(dice.pick("price", "cost"), dice.between(0, 400) / 4.0);
    }

    private ObjectNode search() {
        ObjectNode search = object("query", json(query()), "size", dice.pick(0, 1, 3, 10, 10, 40), "_source", false);
        if (dice.oneIn(2)) sort(search);
        if (dice.oneIn(5) && !search.has("search_after")) search.put("from", dice.between(1, 30));
        if (dice.oneIn(2))
            search.set("track_total_hits", SearchRig.json(dice.pick("true", "false", "5", "150", "600")));
        if (dice.oneIn(3)) search.set("aggs", json(facets.aggregations(dice.between(1, 2), 1, true)));
        if (dice.oneIn(6)) search.set("post_filter", json(shop.query(0)));
        if (dice.oneIn(8) && !search.has("search_after"))
            search.set("collapse", object("field", dice.pick("brand", "labels", "cost")));
        return search;
    }

    private String query() {
        Supplier<String> inRange = () -> "{'bool':{'must':%s,'filter':{'range':{'%s':{'gte':%d}}}}}"
                .formatted(shop.query(0), dice.pick("price", "cost"), dice.between(0, 100));
        return dice.among(List.<Supplier<String>>of(
                        () -> shop.query(2),
                        () -> facets.query(1).replace("word", "w"),
                        () -> "{'match':{'title':'%s'}}".formatted(shop.words(dice.between(1, 4))),
                        inRange,
                        shop::narrowQuery,
                        shop::rankedQuery,
                        shop::rankedQuery,
                        shop::searchBoxQuery,
                        shop::searchBoxQuery,
                        shop::recurringQuery,
                        shop::flaggedQuery,
                        shop::queryWithMinimum))
                .get();
    }

    private void sort(ObjectNode search) {
        List<String> fields = dice.some(
                1, 2, () -> dice.pick("price", "cost", "cost", "labels", "labels", "brand", "sizes", "_score", "_doc"));
        for (String field : fields) {
            ObjectNode key = object("order", field.equals("_score") ? "desc" : dice.pick("asc", "desc"));
            if (!field.startsWith("_") && dice.oneIn(5)) key.put("missing", "_first");
            search.withArray("sort").add(object(field, key));
        }
        if (dice.oneIn(6)) search.put("track_scores", true);
        if (!dice.oneIn(3)) return;
        for (String field : fields) {
            switch (field) {
                case "labels" -> search.withArray("search_after").add("l" + dice.between(0, 400));
                case "brand" -> search.withArray("search_after").add("crown");
                case "_score" -> search.withArray("search_after").add(dice.between(1, 12) / 4.0);
                default -> search.withArray("search_after").add(dice.between(0, 100));
            }
        }
    }
}
