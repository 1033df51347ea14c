package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.OfferCatalog.Change;
import io.sluice.bench.OfferCatalog.Way;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.traffic.Seeds;
import io.sluice.client.Client;
import io.sluice.client.Request;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "offers",
        description =
                "Changes the price or stock of single nested offers at full speed, and checks the index against a model.",
        sortOptions = false)
final class OffersCommand implements Callable<Integer> {
    private static final int BULK_SIZE = 1_000;
    private static final int LISTINGS_READ_BACK = 1_000;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int CHEAP_CENTS = 5_000;
    private static final String TOTALS = """
            {"size": 0, "aggs": {
             "offers": {"nested": {"path": "offers"}, "aggs": {
              "price": {"sum": {"field": "offers.price"}}, "stock": {"sum": {"field": "offers.stock"}}}},
             "cheap_and_sold_out": {"filter": {"nested": {"path": "offers", "query": {"bool": {"filter": [
              {"term": {"offers.stock": 0}}, {"range": {"offers.price": {"lt": %d}}}]}}}}}}}""".formatted(CHEAP_CENTS / 100);

    @Mixin
    private TargetOptions target = new TargetOptions();

    @Option(names = "--index", description = "The index. One that an earlier run made is replaced.")
    private String name = "sluice-offers";

    @Option(names = "--items", description = "Listings. They have five offers on average, and one in 300 has over 100.")
    private int items = 1_000_000;

    @Option(names = "--shards", description = "Number of shards.")
    private int shards = 1;

    @Option(names = "--replicas", description = "Replicas of each shard.")
    private int replicas;

    @Option(names = "--seed", description = "Decides the listings and the changes.")
    private long seed = 1;

    @Option(names = "--ways", split = ",", defaultValue = "doc,script", description = "How changes are sent, in turn.")
    private List<Way> ways = List.of();

    @Option(names = "--senders", description = "Bulks of 1,000 changes in flight.")
    private int senders = 12;

    @Option(
            names = "--merge-wait",
            defaultValue = "15s",
            description = "A load has ended once no merge has run for this long.")
    private Duration mergeWait = Duration.ZERO;

    @Option(names = "--warm-up", defaultValue = "20s", description = "Changes before each measured stretch.")
    private Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "30s", description = "The measured stretch of each way.")
    private Duration duration = Duration.ZERO;

    private int streams;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        require(name.matches("[a-z0-9][a-z0-9_.-]{0,199}"), "--index takes lowercase letters, digits and . _ -");
        require(items >= 1_000 && items <= 10_000_000, "--items must be from 1,000 to 10,000,000");
        require(shards >= 1 && replicas >= 0, "--shards must be at least 1, and --replicas cannot be negative");
        require(senders >= 1 && senders <= 256, "--senders must be from 1 to 256");
        require(duration.toSeconds() >= 1, "--duration must be at least a second");
        Vertx vertx = Vertxes.start(new VertxOptions().setUseDaemonThread(true));
        Client client = new Client(vertx, target.servers.nodes(), target.servers.access());
        ServerSampler sampler = new ServerSampler(
                new Client(vertx, target.stores(), target.storeAccess()), client, target.servers.cluster());
        ShopIndex index = new ShopIndex(client, name);
        ShopReport report = new ShopReport();
        OfferCatalog catalog = create(index);
        report.add(
                "load",
                index.measureLoad(
                        items,
                        (from, to) -> IntStream.range(from, to).boxed().toList(),
                        new PatientBulks<Integer>(client, name, catalog::loadBulk, PAUSE),
                        sampler,
                        mergeWait));
        PatientBulks<Change> bulks = new PatientBulks<>(client, name, catalog::changeBulk, PAUSE);
        ObjectNode figures = Json.object();
        List<String> mistakes = new ArrayList<>();
        for (Way way : ways) {
            send(catalog, bulks, way, warmUp);
            var _ = sampler.growth();
            long start = System.nanoTime();
            long sent = send(catalog, bulks, way, duration);
            figures.set(
                    way.name().toLowerCase(Locale.ROOT),
                    figuresOf(sent, (System.nanoTime() - start) / 1e9, sampler.growth()));
            index.refresh();
            checkTotals(catalog, client, mistakes);
            checkSources(catalog, client, mistakes);
        }
        report.addEach("changes", figures);
        report.addMistakes(mistakes);
        return report.finish();
    }

    private OfferCatalog create(ShopIndex index) throws IOException, InterruptedException {
        ShopOptions shop = new ShopOptions();
        shop.shards = shards;
        ObjectNode definition = shop.definition();
        definition
                .withObjectProperty("settings")
                .put("number_of_replicas", replicas)
                .put("refresh_interval", "1s");
        definition.withObject("/mappings/properties").set("offers", Json.MAPPER.readTree(OfferCatalog.MAPPING));
        BenchIndex.requireNodes(index.client(), replicas);
        index.create(definition, new ShopIndex.Making("offers", seed, items, shards, -1, -1, 0));
        BenchIndex.awaitGreen(index.client(), name);
        return new OfferCatalog(new ShopCatalog(shop.goods(seed), seed, items), seed);
    }

    /** Returns how many changes were acknowledged. */
    private long send(OfferCatalog catalog, PatientBulks<Change> bulks, Way way, Duration length)
            throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        List<Callable<Long>> lanes = new ArrayList<>();
        for (int lane = 0; lane < senders; lane++) {
            RandomGenerator random = Seeds.random(seed, ++streams);
            lanes.add(() -> {
                long sent = 0;
                for (; sent == 0 || System.nanoTime() - start < length.toNanos(); sent += BULK_SIZE) {
                    bulks.send(
                            Stream.generate(() -> catalog.drawChange(way, random))
                                    .limit(BULK_SIZE)
                                    .toList(),
                            false,
                            (change, item) ->
                                    catalog.onAcknowledged(change, Objects.requireNonNull(item.sequenceNumber())));
                }
                return sent;
            });
        }
        long sent = 0;
        try (ExecutorService threads = Executors.newFixedThreadPool(senders)) {
            for (var finished : threads.invokeAll(lanes)) sent += finished.get();
        }
        return sent;
    }

    private ObjectNode figuresOf(long sent, double seconds, Map<String, Long> growth) {
        long cpuMillis = ServerSampler.cpuMillis(growth, "node");
        ObjectNode figures = Json.object()
                .put("per_second", Math.round(sent / seconds))
                .put("cpu_us_per_change", Math.round(cpuMillis * 1e3 / sent))
                .put("cpu_cores", ShopReport.round(cpuMillis / 1e3 / seconds))
                .put("generator_cores", ShopReport.round(ServerSampler.cpuMillis(growth, "generator") / 1e3 / seconds));
        if (!target.stores().isEmpty()) {
            figures.put("bytes_up_per_change", ServerSampler.ofStore(growth, "bytes_up") / sent);
            figures.put("store_requests_per_second", Math.round(ServerSampler.ofStore(growth, "requests") / seconds));
        }
        return figures;
    }

    /** Every offer counts in these, so one lost change shows. */
    private void checkTotals(OfferCatalog catalog, Client client, List<String> mistakes)
            throws IOException, InterruptedException {
        long offers = 0;
        long cents = 0;
        long stock = 0;
        long cheapAndSoldOut = 0;
        for (int listing = 0; listing < items; listing++) {
            int[] values = catalog.valuesOf(listing);
            boolean matches = false;
            for (int price = 0; price < values.length; price += OfferCatalog.VALUES) {
                offers++;
                cents += values[price];
                stock += values[price + 1];
                matches |= values[price] < CHEAP_CENTS && values[price + 1] == 0;
            }
            if (matches) cheapAndSoldOut++;
        }
        JsonNode totals = post(client, "/_search", TOTALS).path("aggregations");
        List<Long> expected = List.of(offers, cents, stock, cheapAndSoldOut);
        List<Long> found = List.of(
                totals.at("/offers/doc_count").asLong(),
                Math.round(100 * totals.at("/offers/price/value").asDouble()),
                totals.at("/offers/stock/value").asLong(),
                totals.at("/cheap_and_sold_out/doc_count").asLong());
        if (!found.equals(expected))
            mistakes.add("the offers, cents, stock and matches of a filter are " + found + ", not " + expected);
    }

    private void checkSources(OfferCatalog catalog, Client client, List<String> mistakes)
            throws IOException, InterruptedException {
        RandomGenerator random = Seeds.random(seed, ++streams);
        List<Integer> listings = Stream.generate(() -> catalog.drawListing(random))
                .limit(LISTINGS_READ_BACK)
                .toList();
        JsonNode docs = post(
                        client,
                        "/_mget",
                        "{\"docs\":" + listings.stream().map(catalog::address).toList() + "}")
                .path("docs");
        for (int i = 0; i < listings.size(); i++) {
            if (!docs.path(i).path("_source").equals(Json.MAPPER.readTree(catalog.source(listings.get(i)))))
                mistakes.add(catalog.address(listings.get(i)) + " has another source");
        }
    }

    private JsonNode post(Client client, String path, String body) throws IOException, InterruptedException {
        return client.callPatiently(Request.of("POST", "/" + name + path, body)).json();
    }
}
