package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.ShopCatalog;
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
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/** The index of the search-box or the vector traffic. Its mapping records its making, so that a later run knows every listing in it. */
record ShopIndex(Client client, String name) {
    private static final String META_KEY = "sluice_search_box";
    private static final int LOAD_BULK_SIZE = 1_000;
    private static final int LOAD_THREADS = 12;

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
        if (find().isPresent()) call("DELETE", "", "");
        definition.withObjectProperty("mappings").setAll(meta(making));
        Reply created = client.callPatiently(Request.of("PUT", "/" + name, definition.toString()));
        if (!created.ok()) throw new IOException("cannot create " + name + ": " + created.summary());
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
        return new PatientBulks<>(client, name, writes -> ShopWrite.bulk(catalog, writes), Duration.ofMillis(100));
    }

    /** Its CPU includes the merges that follow. */
    <W> ObjectNode measureLoad(
            int size,
            BiFunction<Integer, Integer, List<W>> between,
            PatientBulks<W> bulks,
            ServerSampler sampler,
            Duration mergeWait)
            throws IOException, InterruptedException, ExecutionException {
        var _ = sampler.growth();
        long start = System.nanoTime();
        load(size, between, bulks);
        double seconds = (System.nanoTime() - start) / 1e9;
        refresh();
        awaitMerges(mergeWait);
        double cpuMicros = ServerSampler.cpuMillis(sampler.growth(), "node") * 1e3;
        return Json.object()
                .put("seconds", ShopReport.round(seconds))
                .put("seconds_until_merged", Math.round((System.nanoTime() - start - mergeWait.toNanos()) / 1e9))
                .put("per_second", Math.round(size / seconds))
                .put("cpu_us_per_listing", Math.round(cpuMicros / size));
    }

    /** Sends the listings as fast as they are taken. */
    static <W> void load(int size, BiFunction<Integer, Integer, List<W>> between, PatientBulks<W> bulks)
            throws InterruptedException, ExecutionException {
        AtomicLong next = new AtomicLong();
        Callable<Boolean> loader = () -> {
            for (long from; (from = next.getAndAdd(LOAD_BULK_SIZE)) < size; ) {
                bulks.send(between.apply((int) from, (int) Math.min(size, from + LOAD_BULK_SIZE)), false);
                if (from > 0 && from % 1_000_000 == 0) System.err.printf("%,d loaded%n", from);
            }
            return true;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(LOAD_THREADS)) {
            for (var finished : threads.invokeAll(Collections.nCopies(LOAD_THREADS, loader))) finished.get();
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
