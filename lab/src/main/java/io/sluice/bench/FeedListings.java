package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.shop.ListingVersion;
import io.sluice.bench.shop.LongListings;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One edition of every listing of a catalog, short or long: the lines that feed it, and the check that an index holds it. */
record FeedListings(ShopCatalog catalog, boolean described, int edition) {
    private static final int SAMPLE = 200;
    private static final int MOST_REPLICAS = 3;

    FeedListings rewritten() {
        return new FeedListings(catalog, described, edition + 1);
    }

    void createIn(ShopIndex index, int shards) throws IOException, InterruptedException {
        ObjectNode definition =
                described ? new LongListings(catalog).definition(shards) : ShopOptions.definition(shards);
        int replicas = Math.min(MOST_REPLICAS, index.client().endpoints().size() - 1);
        index.createReady(definition, replicas, new Making("feed", 0, catalog.size(), shards, -1, -1, 0));
    }

    private ShopListing listing(int number) {
        return catalog.listing(number, new ListingVersion(edition, edition, edition));
    }

    private ObjectNode sourceOf(ShopListing listing) {
        return described ? new LongListings(catalog).source(listing) : catalog.source(listing);
    }

    ObjectNode source(int number) {
        return sourceOf(listing(number));
    }

    /** They are made beforehand, since that takes a good part of the CPU that indexing them does. */
    List<String> lines() {
        ListingVersion version = new ListingVersion(edition, edition, edition);
        return IntStream.range(0, catalog.size())
                .parallel()
                .mapToObj(number -> ShopWrite.bulk(
                        catalog, this::sourceOf, List.of(new ShopWrite(number, ShopWrite.Change.WHOLE, version))))
                .toList();
    }

    static PatientBulks<String> bulks(ShopIndex index) {
        return new PatientBulks<>(
                index.client(), index.name(), lines -> String.join("", lines), Duration.ofMillis(100));
    }

    /** The count and the sum of prices cover every listing. A sample must be found by its words, with its whole source. */
    List<String> mistakesOf(ShopIndex index, RandomGenerator random) throws IOException, InterruptedException {
        List<String> mistakes = new ArrayList<>();
        JsonNode all = search(index, """
                {"size": 0, "track_total_hits": true, "aggs": {"prices": {"sum": {"field": "price"}}}}""");
        long cents = IntStream.range(0, catalog.size())
                .parallel()
                .mapToLong(number -> listing(number).priceCents())
                .sum();
        if (all.at("/hits/total/value").asLong() != catalog.size()
                || Math.round(100 * all.at("/aggregations/prices/value").asDouble()) != cents)
            mistakes.add(
                    "%s should have %d listings and %d cents: %s".formatted(index.name(), catalog.size(), cents, all));
        for (int number : random.ints(SAMPLE, 0, catalog.size()).toArray()) {
            ObjectNode source = source(number);
            String prose = described ? "description" : "title";
            ObjectNode body = Json.object();
            body.withObject("/query/bool/filter/term").set("sku", source.get("sku"));
            body.withObject("/query/bool/must/match_phrase")
                    .put(prose, source.get(prose).asText().split("\\.", 2)[0]);
            JsonNode hits = search(index, body.toString()).at("/hits/hits");
            if (hits.size() != 1 || !hits.at("/0/_source").equals(source))
                mistakes.add(index.name() + " answers " + hits + " to " + body);
        }
        return mistakes;
    }

    private static JsonNode search(ShopIndex index, String body) throws IOException, InterruptedException {
        return ShopPhase.read(index.client().callPatiently(Request.of("POST", "/" + index.name() + "/_search", body)));
    }
}
