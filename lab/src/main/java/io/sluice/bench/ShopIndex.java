package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The index of a benchmark of generated listings. Its mapping records its making, so that a later run knows every listing in it. */
record ShopIndex(Client client, String name) {
    /** The help of an option, whose default is 15 s since a Sluice shard starts the last merge of a load about 10 s after it. */
    static final String MERGE_WAIT = "A load has ended once no merge has run for this long.";

    static final int LOAD_THREADS = 12;

    private static final String META_KEY = "sluice_search_box";
    private static final int LOAD_BULK_SIZE = 1_000;

    /**
     * @param written how many of the catalog's updates it has, or -1 until it is loaded
     * @param planned how many it may have, if a run was cut short
     * @param doubled how many writes it may have indexed twice
     */
    record Making(String goods, long seed, int items, int shards, int written, int planned, long doubled) {
        Making withWrites(int nowWritten, int nowPlanned, long moreDoubled) {
            return new Making(goods, seed, items, shards, nowWritten, nowPlanned, doubled + moreDoubled);
        }
    }

    interface Writing {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    Optional<Making> find() throws IOException {
        Optional<JsonNode> meta = BenchIndex.ownMeta(client, name, META_KEY);
        return meta.isEmpty() ? Optional.empty() : Optional.of(Json.MAPPER.treeToValue(meta.get(), Making.class));
    }

    Making findLoaded() throws IOException {
        return find().filter(found -> found.written() >= 0)
                .orElseThrow(() -> new IllegalArgumentException(
                        "there is no loaded index " + name + " to reuse; load it with --load-only"));
    }

    void create(ObjectNode definition, Making making) throws IOException, InterruptedException {
        if (find().isPresent()) delete();
        definition.withObjectProperty("mappings").setAll(meta(making));
        Reply created = client.callPatiently(Request.of("PUT", "/" + name, definition.toString()));
        if (!created.ok()) throw new IOException("cannot create " + name + ": " + created.summary());
    }

    /** Returns once all its copies have started. */
    void createReady(ObjectNode definition, int replicas, Making making) throws IOException, InterruptedException {
        ObjectNode settings = definition.withObjectProperty("settings").put("number_of_replicas", replicas);
        // Without a given interval, OpenSearch does not refresh what nobody searches.
        if (!settings.has("refresh_interval") && !settings.has("index.refresh_interval"))
            settings.put("refresh_interval", "1s");
        BenchIndex.requireNodes(client, replicas);
        create(definition, making);
        BenchIndex.awaitGreen(client, name);
    }

    void delete() throws IOException, InterruptedException {
        call("DELETE", "", "");
    }

    void note(Making making) throws IOException, InterruptedException {
        call("PUT", "/_mapping", meta(making).toString());
    }

    private static ObjectNode meta(Making making) {
        ObjectNode mappings = Json.object();
        mappings.putObject("_meta").set(META_KEY, Json.MAPPER.valueToTree(making));
        return mappings;
    }

    PatientBulks<ShopWrite> bulks(ShopCatalog catalog) {
        return bulks(catalog, catalog::source);
    }

    PatientBulks<ShopWrite> bulks(ShopCatalog catalog, Function<ShopListing, ObjectNode> sources) {
        return new PatientBulks<>(
                client, name, writes -> ShopWrite.bulk(catalog, sources, writes), Duration.ofMillis(100));
    }

    <W> ObjectNode measureLoad(
            int size,
            BiFunction<Integer, Integer, List<W>> between,
            PatientBulks<W> bulks,
            ServerSampler sampler,
            Duration mergeWait)
            throws IOException, InterruptedException, ExecutionException {
        return measure(size, () -> load(size, between, bulks), sampler, mergeWait);
    }

    /** Its CPU includes the merges that follow. */
    ObjectNode measure(int size, Writing writing, ServerSampler sampler, Duration mergeWait)
            throws IOException, InterruptedException, ExecutionException {
        var _ = sampler.growth();
        long start = System.nanoTime();
        writing.run();
        double seconds = (System.nanoTime() - start) / 1e9;
        refresh();
        awaitMerges(mergeWait);
        Map<String, Long> growth = sampler.growth();
        double cpuMicros = ServerSampler.cpuMillis(growth, "node") * 1e3;
        long stored = ServerSampler.ofStore(growth, "bytes_up");
        ObjectNode figures = Json.object()
                .put("seconds", ShopReport.round(seconds))
                .put("seconds_until_merged", Math.round((System.nanoTime() - start - mergeWait.toNanos()) / 1e9))
                .put("per_second", Math.round(size / seconds))
                .put("cpu_us_per_listing", Math.round(cpuMicros / size));
        return stored == 0 ? figures : figures.put("store_bytes_per_listing", stored / size);
    }

    /** Sends the listings as fast as they are taken. */
    static <W> void load(int size, BiFunction<Integer, Integer, List<W>> between, PatientBulks<W> bulks)
            throws InterruptedException, ExecutionException {
        load(size, between, bulks, LOAD_THREADS);
    }

    static <W> void load(int size, BiFunction<Integer, Integer, List<W>> between, PatientBulks<W> bulks, int atOnce)
            throws InterruptedException, ExecutionException {
        AtomicLong next = new AtomicLong();
        Callable<Boolean> loader = () -> {
            for (long from; (from = next.getAndAdd(LOAD_BULK_SIZE)) < size; ) {
                bulks.send(between.apply((int) from, (int) Math.min(size, from + LOAD_BULK_SIZE)), false);
                if (from > 0 && from % 1_000_000 == 0) System.err.printf("%,d loaded%n", from);
            }
            return true;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
            for (var finished : threads.invokeAll(Collections.nCopies(atOnce, loader))) finished.get();
        }
    }

    void refreshEvery(Duration interval) throws IOException, InterruptedException {
        call(
                "PUT",
                "/_settings",
                Json.object()
                        .put("index.refresh_interval", interval.toMillis() + "ms")
                        .toString());
    }

    void refresh() throws IOException, InterruptedException {
        call("POST", "/_refresh", "");
    }

    /** For what other processes load. It fails once no listing has come for five minutes. */
    void awaitListings(long count) throws IOException, InterruptedException {
        long most = 0;
        for (Instant grew = Instant.now(); most < count; Thread.sleep(1_000)) {
            long now = primaries().at("/docs/count").asLong();
            if (now > most) grew = Instant.now();
            most = Math.max(most, now);
            if (Instant.now().isAfter(grew.plus(Duration.ofMinutes(5))))
                throw new IOException("only " + most + " of " + count + " listings have come; has a part failed?");
        }
    }

    /** Returns once no merge has run for that long. */
    void awaitMerges(Duration quiet) throws IOException, InterruptedException {
        for (Instant busy = Instant.now(); Instant.now().isBefore(busy.plus(quiet)); Thread.sleep(1_000)) {
            if (primaries().at("/merges/current").asLong() > 0) busy = Instant.now();
        }
    }

    ObjectNode describe(Making making) throws IOException, InterruptedException {
        JsonNode primaries = primaries();
        return Json.object()
                .put("goods", making.goods())
                .put("seed", making.seed())
                .put("items", making.items())
                .put("shards", making.shards())
                .put("segments", primaries.at("/segments/count").asLong())
                .put("bytes", primaries.at("/store/size_in_bytes").asLong());
    }

    JsonNode primaries() throws IOException, InterruptedException {
        return call("GET", "/_stats", "").at("/_all/primaries");
    }

    private JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
        return client.callPatiently(Request.of(method, "/" + name + path, body)).json();
    }
}
