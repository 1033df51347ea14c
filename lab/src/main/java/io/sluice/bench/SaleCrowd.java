package io.sluice.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Results;
import io.sluice.bench.sale.Crowd;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.sale.PinnedCluster;
import io.sluice.bench.sale.SaleDemand;
import io.sluice.bench.sale.SteadyPeriod;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.client.Request;
import io.sluice.client.Topology;
import io.sluice.json.Json;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the standard traffic's routed searches, updates and markers beside the search box's, and writes a timeline. */
final class SaleCrowd implements Crowd {
    /** Of the updates. The others go to the standard items. */
    private static final double LISTINGS_SHARE = 0.5;
    /** A copy may serve until it is 10 s behind a checkpoint, which comes some time after the write. */
    private static final Duration STALENESS = Duration.ofSeconds(30);

    private final Bench bench;
    private final PinnedCluster cluster;
    private final LoadBalancer door;
    private final List<SaleSearches> searchers;
    private final ShopUpdates listingUpdates;
    private final Topology listings;
    private final Writer timeline;
    private final Executor threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Executor listingUpdater =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
    private final List<CompletableFuture<Results>> results = new ArrayList<>();
    private CompletableFuture<?> listingsUpdated = CompletableFuture.completedFuture(true);

    SaleCrowd(
            Bench bench,
            PinnedCluster cluster,
            LoadBalancer door,
            List<SaleSearches> searchers,
            ShopUpdates listingUpdates,
            Writer timeline) {
        this.bench = bench;
        this.cluster = cluster;
        this.door = door;
        this.searchers = searchers;
        this.listingUpdates = listingUpdates;
        this.timeline = timeline;
        this.listings = new Topology(bench.admin, SearchBoxLane.LISTINGS, bench.market.shards());
        listings.refresh().await();
        bench.keepChecking(door);
    }

    @Override
    public SteadyPeriod send(String name, SaleDemand demand, Duration length, @Nullable String troubledNode)
            throws IOException, InterruptedException {
        listings.tick();
        Sending spell = new Sending(length);
        for (SaleSearches searcher : searchers) {
            SearchBoxLane.Meters meters = node -> node.equals(troubledNode) ? spell.atTroubled : spell.meter;
            double share = 1.0 / searchers.size();
            spell.pace(searcher.loop, share * demand.routed(), due -> searcher.routed(due, meters));
            spell.pace(searcher.loop, share * demand.searchBox(), due -> searcher.box.search(due, meters));
            spell.pace(searcher.loop, share * demand.aimed(), due -> searcher.aimed(demand.aimedShards(), due, meters));
        }
        spell.pace(bench.markerLoop, bench.options.markers, spell.markers::write);
        spell.pace(
                bench.updateLoop,
                (1 - LISTINGS_SHARE) * demand.updates() / UpdateStream.MEAN_BULK_SIZE,
                due -> bench.updateLane.send(door.pick().endpoint, bench.updates.nextBulk(), due, spell.meter));
        double perSecond = LISTINGS_SHARE * demand.updates();
        listingsUpdated = CompletableFuture.allOf(listingsUpdated, on(listingUpdater, () -> {
            int due = (int) (perSecond * (spell.endNanos - System.nanoTime()) / 1e9);
            return listingUpdates.sendSteadily(Math.max(0, due), perSecond, STALENESS);
        }));

        CompletableFuture<Results> elsewhere = on(threads, spell::finish);
        results.add(elsewhere.thenApply(others -> others.plus(spell.atTroubled.finish(Json.object()))));
        Map<String, Double> usedCores = watch(name, spell, length.toSeconds());
        double requests = bench.sampler.growth().getOrDefault("blob.requests", 0L);
        return new SteadyPeriod(demand, results.getLast(), elsewhere, usedCores, requests / length.toSeconds());
    }

    @Override
    public List<Topology.Copies> copies() {
        return IntStream.range(0, bench.market.shards())
                .mapToObj(listings::copies)
                .toList();
    }

    @Override
    public List<String> readyNodes() {
        return door.readyNodes();
    }

    @Override
    public boolean isGreen() {
        return bench.admin
                .call(Request.get("/_cluster/health?wait_for_status=green&timeout=1ms"))
                .ok();
    }

    /** Waits for all that was sent, and returns what was wrong in the answers about standard items. */
    List<String> finish() {
        listingsUpdated.join();
        return results.stream()
                .flatMap(spell -> spell.join().wrongExamples().stream())
                .toList();
    }

    /** Returns the cores that each node used on average. */
    private Map<String, Double> watch(String name, Sending spell, long seconds)
            throws IOException, InterruptedException {
        Map<String, Double> mean = new TreeMap<>();
        var _ = cluster.takeUsedCores();
        for (int second = 0; second < seconds; second++) {
            Pacer.sleepUntil(spell.startNanos + Duration.ofSeconds(second + 1L).toNanos());
            ObjectNode row = spell.meter.takeSecond(second).put("spell", name);
            row.set("at_troubled_node", spell.atTroubled.takeSecond(second));
            door.readyNodes().forEach(row.putArray("ready")::add);
            cluster.takeUsedCores().forEach((node, cores) -> {
                row.withObjectProperty("cores").put(node, ShopReport.round(cores));
                mean.merge(node, cores / seconds, Double::sum);
            });
            timeline.append(row.toString()).append('\n').flush();
        }
        return mean;
    }

    private static <T> CompletableFuture<T> on(Executor executor, Callable<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    /** A spell whose requests are not all answered yet. */
    private final class Sending {
        final long startNanos = System.nanoTime();
        final long endNanos;
        final Meter meter;
        final Meter atTroubled;
        final MarkerLane markers;
        private final long polling;
        private final LongAdder inFlight = new LongAdder();
        private final List<CompletableFuture<?>> pacers = new ArrayList<>();

        Sending(Duration length) {
            endNanos = startNanos + length.toNanos();
            meter = new Meter(startNanos, length);
            atTroubled = new Meter(startNanos, length);
            markers = new MarkerLane(bench, meter);
            polling = bench.markerLoop.every(Duration.ofMillis(10), markers::pollDue);
        }

        void pace(Loop loop, double perSecond, LongFunction<Future<?>> request) {
            RandomGenerator arrivals = Seeds.random(bench.options.seed, bench.nextStream());
            Pacer pacer = new Pacer(loop.context(), perSecond, startNanos, 0, endNanos, due -> {
                inFlight.increment();
                request.apply(due).onComplete(outcome -> {
                    if (outcome.failed()) meter.wrong("an answer could not be judged: " + outcome.cause());
                    inFlight.decrement();
                });
            });
            pacers.add(on(threads, () -> {
                pacer.run(arrivals, meter);
                return true;
            }));
        }

        Results finish() throws InterruptedException {
            pacers.forEach(CompletableFuture::join);
            while (inFlight.sum() > 0) Thread.sleep(20);
            Instant limit = Instant.now().plus(STALENESS);
            while (!bench.markerLoop.ask(markers::idle) && Instant.now().isBefore(limit)) Thread.sleep(20);
            bench.markerLoop.run(markers::giveUp);
            bench.markerLoop.context().owner().cancelTimer(polling);
            return meter.finish(Json.object());
        }
    }
}
