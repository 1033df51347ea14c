package io.sluice.compare;

import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A random index, with all the searches that fit it.
 *
 * @param change gives new values for some top-level fields of a document
 */
public record RandomIndex(
        ObjectNode settings,
        ObjectNode mappings,
        IntFunction<ObjectNode> document,
        UnaryOperator<ObjectNode> change,
        List<Supplier<ObjectNode>> searches) {
    /** The seeds take turns among flat documents, nested ones, places with suggestions, and all types of values. */
    public static RandomIndex of(long seed) {
        Dice dice = new Dice(seed);
        return switch (Math.floorMod(seed, 4)) {
            case 0 -> catalog(dice);
            case 1 -> variants(dice);
            case 2 -> finding(dice);
            default -> types(dice);
        };
    }

    /** One with the types and queries of feature level 3. */
    public static RandomIndex ofRentals(long seed) {
        var rentals = new RandomRentals(new Dice(seed));
        return new RandomIndex(
                object("corrected", "0.6"),
                Dice.json(RandomRentals.MAPPINGS),
                rentals::rental,
                _ -> rentals.change(),
                List.of(rentals::search));
    }

    private static RandomIndex catalog(Dice dice) {
        var catalog = new RandomCatalog(dice);
        var searches = new RandomSearches(dice);
        var queries = new RandomQueries(dice);
        return new RandomIndex(
                catalog.settings(),
                catalog.mappings(),
                catalog::document,
                _ -> {
                    String field = dice.pick("stock", "price", "rating", "listed", "active");
                    return object(field, catalog.value(field));
                },
                List.of(
                        searches::scored,
                        searches::sorted,
                        searches::aggregated,
                        new RandomOptions(dice)::search,
                        new RandomScripts(dice)::search,
                        () -> object("query", queries.query(2), "track_total_hits", dice.maybe(true, false))));
    }

    private static RandomIndex variants(Dice dice) {
        var variants = new RandomVariants(dice);
        return new RandomIndex(
                object(),
                Dice.json(RandomVariants.MAPPINGS),
                variants::listing,
                listing -> {
                    ObjectNode changed = listing.deepCopy();
                    for (ObjectNode priced : changed.findParents("price").stream()
                            .map(ObjectNode.class::cast)
                            .toList()) {
                        if (dice.oneIn(2)) priced.put("price", variants.price());
                    }
                    return changed;
                },
                List.of(variants::search, variants::richSearch));
    }

    private static RandomIndex types(Dice dice) {
        var types = new RandomTypes(dice);
        String several = types.field();
        List<String> optional = dice.some(2, 6, types::field);
        return new RandomIndex(
                object(),
                types.mappings(),
                _ -> types.document(several, optional),
                _ -> types.change(),
                List.of(types::search));
    }

    private static RandomIndex finding(Dice dice) {
        var finding = new RandomFinding(dice);
        return new RandomIndex(
                finding.settings(),
                Dice.json(RandomFinding.MAPPINGS),
                finding::listing,
                _ -> finding.change(),
                List.of(finding::search));
    }
}
