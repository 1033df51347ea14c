package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which hits a search shows.
 *
 * @param after the sort values of the last hit of the page before
 * @param wholeSource whether hits have every field, or only {@link #SHOWN}
 */
public record ShopPage(
        Ranking ranking, int from, int size, @Nullable JsonNode after, boolean wholeSource) {
    public static final List<String> SHOWN = List.of("sku", "title", "brand", "price", "in_stock", "rating");

    /** All but the first have the SKU as their second key. */
    public enum Ranking {
        RELEVANCE(null, true),
        RELEVANCE_THEN_SKU(null, true),
        CHEAPEST(ShopNumber.PRICE, false),
        DEAREST(ShopNumber.PRICE, true),
        NEWEST(ShopNumber.LISTED, true),
        BEST_SELLING(ShopNumber.SOLD, true);

        /** Null for the score. */
        public final @Nullable ShopNumber key;

        public final boolean descending;

        Ranking(@Nullable ShopNumber key, boolean descending) {
            this.key = key;
            this.descending = descending;
        }
    }

    void addTo(ObjectNode body) {
        if (ranking != Ranking.RELEVANCE) {
            ArrayNode sort = body.putArray("sort");
            sort.addObject()
                    .put(ranking.key == null ? "_score" : ranking.key.field(), ranking.descending ? "desc" : "asc");
            sort.addObject().put("sku", "asc");
        }
        if (from > 0) body.put("from", from);
        if (after != null) body.set("search_after", after);
        body.put("size", size);
        if (!wholeSource) SHOWN.forEach(body.putArray("_source")::add);
    }
}
