package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;

/** Writes and gets of single listings on one side, a few of which are far busier than the rest. Every source that comes back is checked. */
final class ProductPages {
    static final String INDEX = "sluice-feeds-pages";

    private static final String PROBE = "/sluice-bench/probe";
    private static final int MULTI_GET = 50;
    private static final int MANY_CLIENTS = 32;

    private final BenchSide side;
    private final FeedListings loaded;
    private final Zipf busyness;
    private final Map<Integer, JsonNode> sources = new ConcurrentHashMap<>();
    private FeedListings newest;

    ProductPages(BenchSide side, FeedListings loaded, int shards)
            throws IOException, InterruptedException, ExecutionException {
        this.side = side;
        this.loaded = loaded;
        this.newest = loaded;
        this.busyness = new Zipf(loaded.catalog().size(), 10, 0.99);
        ShopIndex index = new ShopIndex(side.client(), INDEX);
        loaded.createIn(index, shards);
        List<String> lines = loaded.lines();
        ShopIndex.load(lines.size(), lines::subList, FeedListings.bulks(index));
    }

    /** The store's own times are measured in the same turn, on an object of a listing's size in a bucket of its own. */
    void run(long seed, Duration each, SideFigures figures)
            throws IOException, InterruptedException, ExecutionException {
        IntFunction<Integer> numbers = i -> busyness.next(Seeds.random(seed, i));
        BenchSide store = new BenchSide(side.name(), side.store(), side.store(), side.sampler());
        double put =
                timeStore(store, each, Request.of("PUT", PROBE, loaded.source(0).toString()));
        double get = timeStore(store, each, Request.get(PROBE));
        report(figures, "write", put, send(side, 1, each, i -> write(numbers.apply(i))));
        report(figures, "get", get, send(side, 1, each, i -> get(numbers.apply(i), "")));
        new ShopIndex(side.client(), INDEX).refresh();
        IntFunction<TimedRequests.Call> stale = i -> get(numbers.apply(i), "&realtime=false");
        report(figures, "stale_get", 0, send(side, 1, each, stale));
        report(figures, "stale_get_32_clients", 0, send(side, MANY_CLIENTS, each, stale));
        report(
                figures,
                "stale_multi_get",
                0,
                send(side, 1, each, i -> multiGet(k -> numbers.apply(i * MULTI_GET + k))));
    }

    private static ObjectNode send(BenchSide to, int clients, Duration length, IntFunction<TimedRequests.Call> calls)
            throws InterruptedException, ExecutionException {
        return new TimedRequests(to).backToBack(clients, Integer.MAX_VALUE, length, calls);
    }

    /** Returns the median in milliseconds, or 0 if there is no store. */
    private static double timeStore(BenchSide store, Duration length, Request request)
            throws InterruptedException, ExecutionException {
        if (store.client().endpoints().isEmpty()) return 0;
        TimedRequests.Call call = new TimedRequests.Call(request, reply -> {
            if (!reply.ok()) throw new IOException(reply.summary());
        });
        return send(store, 1, length, _ -> call).path("p50").asDouble();
    }

    private void report(SideFigures figures, String row, double storeMillis, ObjectNode turn) {
        if (storeMillis > 0)
            turn.put("store_p50", storeMillis)
                    .put("p50_over_store", ShopReport.round(turn.path("p50").asDouble() / storeMillis));
        figures.add(
                row,
                side,
                turn,
                "p50",
                "p99",
                "per_second",
                "cpu_ms",
                "store_requests_each",
                "store_p50",
                "p50_over_store");
    }

    private String routingOf(int number) {
        return ShopCatalog.sellerKey(loaded.catalog().sellerOf(number));
    }

    private String pathOf(int number) {
        return "/" + INDEX + "/_doc/" + ShopListing.sku(number) + "?routing=" + routingOf(number);
    }

    /** One client calls it at a time. */
    private TimedRequests.Call write(int number) {
        newest = newest.rewritten();
        ObjectNode source = newest.source(number);
        sources.put(number, source);
        return new TimedRequests.Call(Request.of("PUT", pathOf(number), source.toString()), Reply::json);
    }

    private TimedRequests.Call get(int number, String parameters) {
        return new TimedRequests.Call(Request.get(pathOf(number) + parameters), reply -> check(number, reply.json()));
    }

    private TimedRequests.Call multiGet(IntFunction<Integer> numbers) {
        ObjectNode body = Json.object();
        ArrayNode docs = body.putArray("docs");
        for (int k = 0; k < MULTI_GET; k++)
            docs.addObject().put("_id", ShopListing.sku(numbers.apply(k))).put("routing", routingOf(numbers.apply(k)));
        return new TimedRequests.Call(
                Request.of("POST", "/" + INDEX + "/_mget?realtime=false", body.toString()), reply -> {
                    JsonNode answers = reply.json().path("docs");
                    for (int k = 0; k < MULTI_GET; k++) check(numbers.apply(k), answers.path(k));
                });
    }

    private void check(int number, JsonNode answer) throws IOException {
        if (!answer.path("_source").equals(sources.computeIfAbsent(number, loaded::source)))
            throw new IOException("the get of " + ShopListing.sku(number) + " is not its last write: " + answer);
    }
}
