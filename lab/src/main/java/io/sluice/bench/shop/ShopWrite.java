package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a bulk.
 *
 * @param version what the listing is afterwards, or null if it is deleted
 */
public record ShopWrite(int number, Change change, @Nullable ListingVersion version) {
    public enum Change {
        WHOLE,
        PRICE,
        STOCK,
        DELETE
    }

    /** The listings from one number up to another, as they are loaded. */
    public static List<ShopWrite> load(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> new ShopWrite(number, Change.WHOLE, ListingVersion.LOADED))
                .toList();
    }

    public static String bulk(ShopCatalog catalog, List<ShopWrite> writes) {
        return bulk(catalog, catalog::source, writes);
    }

    public static String bulk(ShopCatalog catalog, Function<ShopListing, ObjectNode> sources, List<ShopWrite> writes) {
        StringBuilder body = new StringBuilder();
        for (ShopWrite write : writes) write.appendTo(body, catalog, sources);
        return body.toString();
    }

    private void appendTo(StringBuilder body, ShopCatalog catalog, Function<ShopListing, ObjectNode> sources) {
        String action = switch (change) {
            case WHOLE -> "index";
            case PRICE, STOCK -> "update";
            case DELETE -> "delete";
        };
        body.append("{\"" + action + "\":{\"_id\":\"" + ShopListing.sku(number) + "\",\"routing\":\""
                + ShopCatalog.sellerKey(catalog.sellerOf(number)) + "\"}}\n");
        if (version == null) return;
        ObjectNode source = sources.apply(catalog.listing(number, version));
        switch (change) {
            case PRICE -> body.append("{\"doc\":" + source.retain("price") + "}\n");
            case STOCK -> body.append("{\"doc\":" + source.retain("in_stock", "stock") + "}\n");
            default -> body.append(source).append('\n');
        }
    }
}
