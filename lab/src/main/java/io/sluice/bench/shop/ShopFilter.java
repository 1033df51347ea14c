package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;

/** A condition on a listing, both as a query and as a test. */
public sealed interface ShopFilter {
    boolean passes(ShopListing listing);

    ObjectNode json(Goods goods);

    record OneOf(ShopKeyword keyword, List<Integer> values) implements ShopFilter {
        @Override
        public boolean passes(ShopListing listing) {
            for (int value : keyword.of(listing)) {
                for (int wanted : values) {
                    if (value == wanted) return true;
                }
            }
            return false;
        }

        @Override
        public ObjectNode json(Goods goods) {
            ObjectNode query = Json.object();
            if (values.size() == 1) {
                query.putObject("term").put(keyword.field(), keyword.spell(values.getFirst(), goods));
            } else {
                ArrayNode names = query.putObject("terms").putArray(keyword.field());
                values.forEach(value -> names.add(keyword.spell(value, goods)));
            }
            return query;
        }
    }

    /** Both ends are included. A low of 0 and a high of {@link #OPEN} are left out of the query. */
    record Within(ShopNumber number, int low, int high) implements ShopFilter {
        static final int OPEN = Integer.MAX_VALUE;

        @Override
        public boolean passes(ShopListing listing) {
            double value = number.of(listing);
            return value >= low && value <= high;
        }

        @Override
        public ObjectNode json(Goods goods) {
            ObjectNode query = Json.object();
            ObjectNode ends = query.putObject("range").putObject(number.field());
            if (low > 0) ends.put("gte", low);
            if (high != OPEN) ends.put("lte", high);
            return query;
        }
    }

    record InStock() implements ShopFilter {
        @Override
        public boolean passes(ShopListing listing) {
            return listing.stock() > 0;
        }

        @Override
        public ObjectNode json(Goods goods) {
            ObjectNode query = Json.object();
            query.putObject("term").put("in_stock", true);
            return query;
        }
    }
}
