package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One aggregation beside the hits. */
public sealed interface ShopFacet {
    String name();

    ObjectNode json();

    /** With a filter, it goes inside a filter aggregation of its own name. */
    default void addTo(ObjectNode body, @Nullable ShopFilter narrowing, Goods goods) {
        ObjectNode parent = body;
        if (narrowing != null)
            parent = body.withObjectProperty("aggs").putObject(name()).set("filter", narrowing.json(goods));
        parent.withObjectProperty("aggs").set(name(), json());
    }

    record Commonest(ShopKeyword keyword, int size) implements ShopFacet {
        @Override
        public String name() {
            return keyword.field();
        }

        @Override
        public ObjectNode json() {
            ObjectNode facet = Json.object();
            facet.putObject("terms").put("field", keyword.field()).put("size", size);
            return facet;
        }
    }

    /** There is one band below the first edge, and one from each edge on. */
    record Bands(ShopNumber number, List<Integer> edges) implements ShopFacet {
        @Override
        public String name() {
            return number.field();
        }

        @Override
        public ObjectNode json() {
            ObjectNode facet = Json.object();
            ArrayNode ranges =
                    facet.putObject("range").put("field", number.field()).putArray("ranges");
            for (int band = 0; band <= edges.size(); band++) {
                ObjectNode range = ranges.addObject();
                if (band > 0) range.put("from", edges.get(band - 1));
                if (band < edges.size()) range.put("to", edges.get(band));
            }
            return facet;
        }
    }

    /** For the ends of a price slider. */
    record PriceSpread() implements ShopFacet {
        @Override
        public String name() {
            return "spread";
        }

        @Override
        public ObjectNode json() {
            ObjectNode facet = Json.object();
            facet.putObject("stats").put("field", ShopNumber.PRICE.field());
            return facet;
        }
    }
}
