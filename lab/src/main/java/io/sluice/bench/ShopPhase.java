package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.Goods;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/** One stretch of search-box searches at a steady rate, and its figures. Its searches run on one event loop. */
final class ShopPhase {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /**
     * What all the phases of a run share.
     *
     * @param keptShare of the answers, for the model
     * @param mostWaiting while so many searches are unanswered, one that is due is left out
     */
    record Venue(
            Loop loop,
            String index,
            Goods goods,
            Shoppers shoppers,
            ServerSampler sampler,
            RandomGenerator arrivals,
            RandomGenerator keeping,
            double keptShare,
            ShareOfCatalog share,
            int mostWaiting) {
        Venue at(String otherIndex) {
            return new Venue(loop, otherIndex, goods, shoppers, sampler, arrivals, keeping, 0, share, mostWaiting);
        }
    }

    final List<SeenSearch> kept = new ArrayList<>();
    private final Venue venue;
    private final Map<SearchKind, Histogram> micros = new EnumMap<>(SearchKind.class);
    private final Histogram delayMicros = new Histogram(2);
    private final Semaphore ended = new Semaphore(0);
    private int sent;
    private int waiting;
    private int leftOut;
    private int refused;
    private int failed;
    /** Those of the failed that no overload explains. */
    private int errors;

    ShopPhase(Venue venue) {
        this.venue = venue;
    }

    ObjectNode run(Duration length, double perSecond, Supplier<ShopSearch> searches) throws InterruptedException {
        var _ = venue.sampler.growth();
        long start = System.nanoTime();
        long end = start + length.toNanos();
        new Pacer(venue.loop.context(), perSecond, start, 0, end, due -> sendIfRoom(searches, due))
                .run(venue.arrivals, new Meter(start, length));
        Pacer.sleepUntil(end);
        ended.acquire(venue.loop.ask(() -> sent));
        Map<String, Long> growth = venue.sampler.growth();
        double seconds = (System.nanoTime() - start) / 1e9;
        return venue.loop.ask(() -> figures(seconds, ServerSampler.cpuMillis(growth, "node")));
    }

    /** What is left out is not drawn, so the mix stays as it is, where an overloaded node would refuse its costly part. */
    private void sendIfRoom(Supplier<ShopSearch> searches, long dueNanos) {
        if (waiting < venue.mostWaiting) send(searches.get(), dueNanos);
        else leftOut++;
    }

    private void send(ShopSearch whole, long dueNanos) {
        ShopSearch search = venue.share.partOf(whole);
        waiting++;
        sent++;
        boolean keep = venue.keeping.nextDouble() < venue.keptShare;
        Request request = new Request("POST", "/" + venue.index + "/_search", search.body(venue.goods), TIMEOUT, true);
        long sentNanos = System.nanoTime();
        delayMicros.recordValue(Math.max(0, sentNanos - dueNanos) / 1_000);
        venue.loop.client().send(null, request).onSuccess(reply -> {
            long now = System.nanoTime();
            try {
                JsonNode answer = read(reply);
                micros.computeIfAbsent(search.kind(), _ -> new Histogram(3)).recordValue((now - dueNanos) / 1_000);
                JsonNode hits = answer.at("/hits/hits");
                if (hits.size() >= search.page().size()) venue.shoppers.sawFullPage(whole, hits.get(hits.size() - 1));
                if (keep) kept.add(new SeenSearch(search, answer, sentNanos, now));
            } catch (IOException e) {
                if (reply.status() == 400 || reply.status() == 500) errors++;
                if (reply.status() == 429) refused++;
                else if (failed++ == 0) System.err.println(e.getMessage() + ", for " + request.body());
            } finally {
                waiting--;
                ended.release();
            }
        });
    }

    static JsonNode read(Reply reply) throws IOException {
        JsonNode answer = reply.json();
        if (answer.path("timed_out").asBoolean() || answer.at("/_shards/failed").asInt() > 0)
            throw new IOException("a partial answer: " + reply.summary());
        return answer;
    }

    private ObjectNode figures(double seconds, long cpuMillis) {
        Histogram all = new Histogram(3);
        micros.values().forEach(all::add);
        ObjectNode figures = Json.object()
                .put("seconds", ShopReport.round(seconds))
                .put("sent", sent)
                .put("left_out", leftOut)
                .put("answered", all.getTotalCount())
                .put("refused", refused)
                .put("failed", failed)
                .put("errors", errors)
                .put("cpu_cores", ShopReport.round(cpuMillis / 1e3 / seconds))
                .put("generator_delay_p99_ms", delayMicros.getValueAtPercentile(99) / 1e3);
        if (all.getTotalCount() > 0)
            figures.put("cpu_ms_per_search", ShopReport.round((double) cpuMillis / all.getTotalCount()));
        ObjectNode latencies = figures.putObject("ms");
        micros.forEach((kind, histogram) -> latencies.set(kind.label(), percentiles(histogram)));
        latencies.set(ShopReport.MIX, percentiles(all));
        return figures;
    }

    static ObjectNode percentiles(Histogram histogram) {
        return Json.object()
                .put("count", histogram.getTotalCount())
                .put("p50", histogram.getValueAtPercentile(50) / 1e3)
                .put("p99", histogram.getValueAtPercentile(99) / 1e3);
    }
}
