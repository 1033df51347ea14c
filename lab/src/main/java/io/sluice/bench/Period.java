package io.sluice.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Results;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A warm-up and a measured window at fixed rates, followed by the wait for every answer and marker. */
final class Period {
    private static final Duration MARKER_TICK = Duration.ofMillis(2);
    private static final Duration MARKER_PATIENCE = Duration.ofSeconds(90);
    private static final Duration MERGE_PATIENCE = Duration.ofHours(1);

    /** Per second, for all parts together. */
    record Rates(double updates, double searches) {}

    interface Observer {
        /** Takes one row of the timeline. The seconds of the warm-up are negative. */
        void secondEnded(ObjectNode row) throws IOException, InterruptedException;
    }

    private final Bench bench;
    private final TrafficOptions options;
    private final Rates rates;
    private final Duration warmUp;
    private final long startNanos;
    private final long windowStartNanos;
    private final long endNanos;
    private final Meter meter;
    private final MarkerLane markers;
    private final @Nullable SearchBoxTraffic searchBox;
    private final LongAdder inFlight = new LongAdder();

    /** @param start when the warm-up begins, which the parts of a run agree on */
    Period(Bench bench, Rates rates, Duration warmUp, Instant start, @Nullable SearchBoxTraffic searchBox) {
        this.searchBox = searchBox;
        this.bench = bench;
        this.options = bench.options;
        this.rates = rates;
        this.warmUp = warmUp;
        this.startNanos =
                System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
        this.windowStartNanos = startNanos + warmUp.toNanos();
        this.endNanos = windowStartNanos + options.duration.toNanos();
        this.meter = new Meter(windowStartNanos, options.duration);
        this.markers = new MarkerLane(bench, meter);
    }

    void run(Observer observer) throws IOException, InterruptedException, ExecutionException {
        long timer = bench.markerLoop.every(MARKER_TICK, markers::pollDue);
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<java.util.concurrent.Future<?>> pacing = new ArrayList<>();
            for (Pacer pacer : pacers()) {
                RandomGenerator random = new SplittableRandom(options.seed + ((long) bench.nextStream() << 32)).split();
                pacing.add(threads.submit(() -> {
                    pacer.run(random, meter);
                    return null;
                }));
            }
            if (searchBox != null)
                pacing.add(threads.submit(() -> {
                    searchBox.update(startNanos, endNanos);
                    return null;
                }));
            watch(observer);
            for (var pacer : pacing) pacer.get();
            drain();
        } finally {
            threads.shutdownNow();
            bench.markerLoop.context().owner().cancelTimer(timer);
        }
    }

    /** Audits every copy, and returns all that was measured. */
    Results finish() throws IOException, InterruptedException, ExecutionException {
        bench.auditInto(meter);
        if (searchBox != null) searchBox.checkInto(meter);
        BenchIndex.Shape shape = bench.index.shape();
        ObjectNode settings = Json.object()
                .put("seed", options.seed)
                .put("items", shape.items())
                .put("shards", shape.shards())
                .put("replicas", shape.replicas())
                .put("refresh_ms", shape.refreshMillis())
                .put("updates", rates.updates)
                .put("repricing", options.repricing)
                .put("searches", rates.searches)
                .put("added_catalog_searches", options.addedCatalogSearches(rates.searches))
                .put("search_box", options.searchBox)
                .put("aimed_searches", options.aimedSearches)
                .put("warm_up_s", warmUp.toSeconds())
                .put("duration_s", options.duration.toSeconds())
                .put("only", options.only)
                .put("never_repeat", options.neverRepeat)
                .put("send_to", options.destination.name().toLowerCase(Locale.ROOT))
                .put("bursts", String.join(" ", options.bursts))
                .put("hot_shard", String.join(" ", options.hotShardBursts))
                .put("catalog_bursts", String.join(" ", options.catalogBursts))
                .put("search_bursts", String.join(" ", options.searchBursts))
                .put("connections", options.connections)
                .put("force_merge_at", options.forceMergeSecond)
                .put("parts", options.part().count());
        return meter.finish(settings);
    }

    List<Map<String, Duration>> replicaLags() {
        return bench.markerLoop.ask(markers::lags);
    }

    private List<Pacer> pacers() {
        double share = 1.0 / options.part().count();
        List<Pacer> pacers = new ArrayList<>();
        pacers.add(pacer(bench.markerLoop, share * options.markers, due -> track(markers.write(due))));
        pacers.addAll(withBursts(
                pacer(
                        bench.updateLoop,
                        share * rates.updates / UpdateStream.MEAN_BULK_SIZE,
                        due -> track(bench.updateLane.send(bench.updates.nextBulk(), due, meter))),
                due -> track(bench.updateLane.send(bench.updates.nextBulkOnHotShard(), due, meter))));
        pacers.add(pacer(
                bench.updateLoop,
                share * options.repricing / UpdateStream.FEED_SIZE,
                due -> track(bench.updateLane.send(bench.updates.nextRepricing(), due, meter))));
        double searches = share * rates.searches;
        int threads = options.searchThreads(rates.searches);
        for (Loop loop : bench.searchLoops(threads)) {
            SearchStream stream = stream(options.mix());
            SearchLane lane = new SearchLane(
                    loop.client(),
                    bench.topology,
                    bench.index.name(),
                    bench.market,
                    bench.check,
                    options.destination == TrafficOptions.Destination.REPLICA,
                    options.catalogPreference);
            Pacer steady = pacer(loop, searches / threads, due -> track(lane.send(stream.next(), due, meter)));
            pacers.addAll(withBursts(steady, due -> track(lane.send(stream.nextOnHotShard(), due, meter))));
            for (String burst : options.searchBursts)
                pacers.add(steady.extra(Burst.parse(burst), 1, windowStartNanos, steady.action()));
            pacers.addAll(addedSearches(loop, lane, share / threads));
        }
        if (searchBox != null) {
            for (SearchBoxLane lane : searchBox.lanes) {
                Pacer steady = pacer(lane.loop, searchBox.perLane, due -> track(lane.search(due, _ -> meter)));
                pacers.add(steady);
                for (String burst : options.catalogBursts)
                    pacers.add(steady.extra(Burst.parse(burst), 1, windowStartNanos, steady.action()));
            }
        }
        return pacers;
    }

    /** They have streams of their own, so that the standard searches are drawn as without them. */
    private List<Pacer> addedSearches(Loop loop, SearchLane lane, double share) {
        List<Pacer> pacers = new ArrayList<>();
        double catalog = options.addedCatalogSearches(rates.searches);
        if (catalog > 0) {
            SearchStream stream = stream(SearchStream.Mix.CATALOG);
            pacers.add(pacer(loop, share * catalog, due -> track(lane.send(stream.next(), due, meter))));
        }
        for (String burst : options.catalogBursts) {
            SearchStream stream = stream(SearchStream.Mix.CATALOG);
            Pacer steady = pacer(
                    loop,
                    share * options.catalogSearches(rates.searches),
                    due -> track(lane.send(stream.next(), due, meter)));
            pacers.add(steady.extra(Burst.parse(burst), 1, windowStartNanos, steady.action()));
        }
        if (options.aimedSearches > 0) {
            SearchStream stream = stream(SearchStream.Mix.STANDARD);
            pacers.add(
                    pacer(loop, share * options.aimedSearches, due -> track(lane.send(nextAimed(stream), due, meter))));
        }
        return pacers;
    }

    private Search nextAimed(SearchStream stream) {
        while (true) {
            Search search = stream.next();
            if (search.scope() == Search.Scope.ROUTED
                    && options.aimedShards.contains(
                            bench.market.shardOfSeller(search.sellers().getFirst()))) return search;
        }
    }

    private SearchStream stream(SearchStream.Mix mix) {
        return new SearchStream(bench.market, mix, options.neverRepeat, options.seed, bench.nextStream());
    }

    private Pacer pacer(Loop loop, double perSecond, LongConsumer action) {
        long rampNanos = Math.min(options.ramp.toNanos(), warmUp.toNanos());
        return new Pacer(loop.context(), perSecond, startNanos, rampNanos, endNanos, action);
    }

    private List<Pacer> withBursts(Pacer steady, LongConsumer onHotShard) {
        List<Pacer> pacers = new ArrayList<>(List.of(steady));
        for (String burst : options.bursts)
            pacers.add(steady.extra(Burst.parse(burst), 1, windowStartNanos, steady.action()));
        for (String burst : options.hotShardBursts) {
            pacers.add(steady.extra(Burst.parse(burst), 1.0 / bench.market.shards(), windowStartNanos, onHotShard));
        }
        return pacers;
    }

    private void watch(Observer observer) throws IOException, InterruptedException {
        Pacer.sleepUntil(startNanos);
        bench.sampler.growth();
        for (int second = (int) -warmUp.toSeconds(); second < options.duration.toSeconds(); second++) {
            long began = windowStartNanos + TimeUnit.SECONDS.toNanos(second);
            if (Objects.equals(options.forceMergeSecond, second)
                    && options.part().index() == 0) forceMerge();
            Pacer.sleepUntil(began + TimeUnit.SECONDS.toNanos(1));
            bench.sampler.growth().forEach((key, amount) -> meter.count(key, began, amount));
            observer.secondEnded(meter.takeSecond(second));
        }
    }

    private void forceMerge() {
        long began = System.nanoTime();
        Request merge = Request.of("POST", "/" + bench.index.name() + "/_forcemerge?max_num_segments=1", "");
        track(bench.admin.send(null, merge.within(MERGE_PATIENCE)).onSuccess(reply -> {
            if (reply.ok()) meter.countAlways(Count.FORCE_MERGE_MILLIS, (System.nanoTime() - began) / 1_000_000);
            else meter.error("force merge", reply.status(), reply::summary);
        }));
    }

    private void track(Future<?> request) {
        inFlight.increment();
        request.onComplete(outcome -> {
            if (outcome.failed()) meter.wrong("an answer could not be judged: " + outcome.cause());
            inFlight.decrement();
        });
    }

    /** Every request has a timeout, so the first wait ends. */
    private void drain() throws InterruptedException {
        while (inFlight.sum() > 0) Thread.sleep(20);
        bench.updateLoop.run(() -> bench.updateLane.endGaps(endNanos, meter));
        Instant deadline = Instant.now().plus(MARKER_PATIENCE);
        while (!bench.markerLoop.ask(markers::idle) && Instant.now().isBefore(deadline)) Thread.sleep(20);
        bench.markerLoop.run(markers::giveUp);
    }
}
