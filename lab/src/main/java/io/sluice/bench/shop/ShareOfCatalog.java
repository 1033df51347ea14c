package io.sluice.bench.shop;

import java.util.List;

/**
 * An index that stands for some of a large catalog's shards. A node that holds those ranks a whole page but fetches hardly any of
 * it, counts only its part of the total, and returns longer facets. This asks for that work through the public API, so any build
 * can be measured. It gives the shards no floor and no hits of other shards: an engine gains only from what it really shares.
 */
public record ShareOfCatalog(int shards, int ofShards) {
    /** How many times its even part of the total's limit a node is asked to count, as in a real search of many shards. */
    private static final int UNEVENNESS = 4;

    /** What this index is asked in place of the search. Both pages end with the same hit. */
    public ShopSearch partOf(ShopSearch search) {
        if (shards >= ofShards) return search;
        ShopPage page = search.page();
        // The API takes no "from" beside "search_after", so those pages stay whole.
        ShopPage lastHit = page.after() != null
                ? page
                : new ShopPage(page.ranking(), page.from() + page.size() - 1, 1, null, page.wholeSource());
        return new ShopSearch(
                search.kind(),
                search.text(),
                search.filters(),
                search.exclusions(),
                search.chosen(),
                lengthened(search.facets()),
                lengthened(search.narrowed()),
                lastHit,
                Math.clamp((long) UNEVENNESS * search.counted() * shards / ofShards, 1, search.counted()));
    }

    /** To the default {@code shard_size}. */
    private static List<ShopFacet> lengthened(List<ShopFacet> facets) {
        return facets.stream()
                .map(facet -> facet instanceof ShopFacet.Commonest(var keyword, int size)
                        ? new ShopFacet.Commonest(keyword, size * 3 / 2 + 10)
                        : facet)
                .toList();
    }
}
