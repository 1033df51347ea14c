package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search of the whole catalog.
 *
 * @param chosen the shopper's choice in one facet, which is a {@code post_filter}
 * @param narrowed those of the facets that count only what passes that choice, each in a filter aggregation of its own name
 * @param counted how far the total is counted, unless there are facets, which make it exact
 */
public record ShopSearch(
        SearchKind kind,
        @Nullable TypedText text,
        List<ShopFilter> filters,
        List<ShopFilter> exclusions,
        @Nullable ShopFilter chosen,
        List<ShopFacet> facets,
        List<ShopFacet> narrowed,
        ShopPage page,
        int counted) {
    /** The default of {@code track_total_hits}. */
    static final int COUNTED = 10_000;

    public String body(Goods goods) {
        ObjectNode body = Json.object();
        ObjectNode query = body.putObject("query");
        if (text != null && text.boosted()) {
            ObjectNode function = query.putObject("function_score");
            query = function.putObject("query");
            function.putObject("field_value_factor").put("field", "sold").put("modifier", "log2p");
        }
        ObjectNode bool = query.putObject("bool");
        if (text != null) bool.withArray("must").add(text.json());
        for (ShopFilter filter : filters) bool.withArray("filter").add(filter.json(goods));
        for (ShopFilter exclusion : exclusions) bool.withArray("must_not").add(exclusion.json(goods));
        if (chosen != null) body.set("post_filter", chosen.json(goods));
        for (ShopFacet facet : facets) facet.addTo(body, narrowed.contains(facet) ? chosen : null, goods);
        if (!facets.isEmpty()) body.put("track_total_hits", true);
        else if (counted != COUNTED) body.put("track_total_hits", counted);
        page.addTo(body);
        return body.toString();
    }

    /** A later page shows the facets that the first one got, so it asks for none. */
    ShopSearch turnedTo(ShopPage later) {
        SearchKind laterKind = later.after() == null ? SearchKind.PAGE_FROM : SearchKind.PAGE_AFTER;
        return new ShopSearch(laterKind, text, filters, exclusions, chosen, List.of(), List.of(), later, counted);
    }
}
