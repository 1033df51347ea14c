package io.sluice.bench.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Write;
import io.sluice.client.Reply;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One client's share of a load: it writes its own items in bulks, lap after lap, and checks that no acknowledged write is
 * lost. Each lap has a new edition of every item. For one thread.
 */
final class BulkFeed {
    static final int BULK_ITEMS = 500;
    private static final long BACK_OFF_MILLIS = 100;

    /** What all the feeds of a load count together. */
    record Tally(LongAdder acknowledged, LongAdder refused, LongAdder inDoubt) {
        Tally() {
            this(new LongAdder(), new LongAdder(), new LongAdder());
        }
    }

    private final Nodes nodes;
    private final String index;
    private final Marketplace market;
    private final Tally tally;
    private final int[] items;

    /** For each item, the version and lap of its last acknowledged write, and the last lap that may have written it. */
    private final long[] versions;

    private final int[] acknowledgedLaps;
    private final int[] possibleLaps;

    private BulkFeed(Nodes nodes, String index, Marketplace market, Tally tally, int[] items) {
        this.nodes = nodes;
        this.index = index;
        this.market = market;
        this.tally = tally;
        this.items = items;
        this.versions = new long[items.length];
        this.acknowledgedLaps = new int[items.length];
        this.possibleLaps = new int[items.length];
    }

    /** Deals out the items a bulk at a time, as a loader that reads one file does. */
    static List<BulkFeed> dealt(int feeds, int items, Nodes nodes, String index, Marketplace market, Tally tally) {
        return IntStream.range(0, feeds)
                .mapToObj(feed -> IntStream.range(0, items)
                        .filter(item -> item / BULK_ITEMS % feeds == feed)
                        .toArray())
                .map(own -> new BulkFeed(nodes, index, market, tally, own))
                .toList();
    }

    /** Writes each item once, unless it is told to stop. Laps count from 1. */
    void writeLap(int lap, BooleanSupplier goOn) throws IOException, InterruptedException {
        for (int from = 0; from < items.length; from += BULK_ITEMS) {
            List<Integer> left = bulkAt(from);
            while (!left.isEmpty()) {
                if (!goOn.getAsBoolean()) return;
                left = send(left, lap);
                if (!left.isEmpty()) Thread.sleep(BACK_OFF_MILLIS);
            }
        }
    }

    private List<Integer> bulkAt(int from) {
        return IntStream.range(from, Math.min(items.length, from + BULK_ITEMS))
                .boxed()
                .toList();
    }

    /** Returns the positions to send again. */
    private List<Integer> send(List<Integer> positions, int lap) throws IOException {
        List<Write> writes =
                positions.stream().map(position -> write(position, lap)).toList();
        Reply reply = nodes.call("POST", "/" + index + "/_bulk", Write.bulkBody(market, writes));
        JsonNode answers = reply.ok() ? reply.json().path("items") : Json.object();
        List<Integer> again = new ArrayList<>();
        for (int i = 0; i < positions.size(); i++) {
            int position = positions.get(i);
            JsonNode answer = answers.path(i).path("index");
            int status = reply.ok() ? answer.path("status").asInt() : reply.status();
            if (!Reply.hadNoEffect(status)) possibleLaps[position] = lap;
            if (status == 200 || status == 201) {
                acknowledge(position, lap, answer.path("_version").asLong());
            } else if (Reply.mayPass(status)) {
                (Reply.hadNoEffect(status) ? tally.refused() : tally.inDoubt()).increment();
                again.add(position);
            } else {
                throw new IOException(
                        "item " + items[position] + " failed: " + (reply.ok() ? answer : reply.summary()));
            }
        }
        return again;
    }

    private Write write(int position, int lap) {
        return Write.of(items[position], lap, 0, Write.Kind.WHOLE);
    }

    /** A lost write shows when the next lap gets its version again. */
    private void acknowledge(int position, int lap, long version) throws IOException {
        if (version <= versions[position])
            throw new IOException("item " + items[position] + " was acknowledged at version " + versions[position]
                    + ", and later at " + version);
        versions[position] = version;
        acknowledgedLaps[position] = lap;
        tally.acknowledged().increment();
    }

    /** Reads every item back from its primary, and counts them on the copies. The index has that many {@code others} too. */
    static void verifyAll(List<BulkFeed> feeds, long others, ExecutorService threads)
            throws IOException, InterruptedException, ExecutionException {
        Nodes nodes = feeds.getFirst().nodes;
        String index = feeds.getFirst().index;
        nodes.require("POST", "/" + index + "/_refresh", "");
        long expected = others;
        for (Future<Long> found : threads.invokeAll(
                feeds.stream().<Callable<Long>>map(feed -> feed::verify).toList())) expected += found.get();
        for (String copies : List.of("_primary", "_replica_first")) {
            long counted = nodes.require("GET", "/" + index + "/_count?preference=" + copies, "")
                    .path("count")
                    .asLong();
            if (counted != expected)
                throw new IOException(copies + " copies count " + counted + " of " + expected + " items");
        }
    }

    /** Returns how many of its items exist. */
    private long verify() throws IOException, InterruptedException {
        long found = 0;
        for (int from = 0; from < items.length; from += BULK_ITEMS) {
            List<Integer> positions = bulkAt(from);
            String docs = positions.stream()
                    .map(position -> "{\"_id\":\"%d\",\"routing\":\"%s\"}"
                            .formatted(items[position], Marketplace.sellerKey(market.sellerOf(items[position]))))
                    .collect(Collectors.joining(",", "{\"docs\":[", "]}"));
            JsonNode answers = nodes.require("POST", "/" + index + "/_mget?_source=edition", docs)
                    .path("docs");
            for (int i = 0; i < positions.size(); i++) {
                if (check(positions.get(i), answers.path(i))) found++;
            }
        }
        return found;
    }

    private boolean check(int position, JsonNode document) throws IOException {
        long lap = new Write(items[position], document.at("/_source/edition").asLong()).run();
        if (document.has("error")
                || document.path("_version").asLong() < versions[position]
                || lap < acknowledgedLaps[position]
                || lap > possibleLaps[position]) {
            throw new IOException("item %d was acknowledged at version %d in lap %d, and is %s"
                    .formatted(items[position], versions[position], acknowledgedLaps[position], document));
        }
        return document.path("found").asBoolean();
    }
}
