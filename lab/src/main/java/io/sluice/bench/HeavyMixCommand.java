package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.HeavyKind;
import io.sluice.bench.shop.HeavySearch;
import io.sluice.bench.shop.HeavySearches;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.LongListings;
import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.verify.HeavyChecks;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "heavy-mix",
        description =
                "Sends heavy storefront searches to local clusters in turn, amid updates, and compares their answers.",
        sortOptions = false)
final class HeavyMixCommand implements Callable<Integer> {
    private static final String INDEX = "sluice-heavy-mix";
    private static final String GOODS = "long listings";
    private static final int LATE_LISTINGS = 500;
    private static final Duration ENDLESS = Duration.ofDays(1);
    private static final Duration UPDATES_ALONE = Duration.ofSeconds(5);

    @Mixin
    private BenchSide.Options turns = new BenchSide.Options();

    @Option(names = "--items", description = "Listings, of about 1.5 KB.")
    private int items = 1_000_000;

    @Option(names = "--shards", description = "Number of shards.")
    private int shards = 2;

    @Option(names = "--seed", description = "Decides the listings, the words that shoppers type and the updates.")
    private long seed = 1;

    @Option(names = "--traffic-seed", description = "Decides the searches.")
    private long trafficSeed = 1;

    @Option(names = "--merge-wait", defaultValue = "15s", description = ShopIndex.MERGE_WAIT)
    private Duration mergeWait = Duration.ZERO;

    @Option(names = "--load-only", description = "Load the index, then stop.")
    private boolean loadOnly;

    @Option(names = "--reuse", description = "Use the index that --load-only left, which no run has updated yet.")
    private boolean reuse;

    @Option(
            names = "--kinds",
            split = ",",
            paramLabel = "KIND",
            description = "Of ${COMPLETION-CANDIDATES}.",
            showDefaultValue = Visibility.NEVER)
    private Set<HeavyKind> kinds = EnumSet.allOf(HeavyKind.class);

    @Option(names = "--searches", description = "Of each kind in a turn. The mix has a quarter as many of each.")
    private int searches = 200;

    @Option(names = "--clients", description = "Each waits for its last answer.")
    private int clients = 2;

    @Option(names = "--open", defaultValue = "15s", description = "How long the mix is then sent at random instants.")
    private Duration open = Duration.ZERO;

    @Option(names = "--open-rate", description = "Searches per second meanwhile.")
    private double openRate = 50;

    @Option(names = "--updates", description = "Updates per second, which every side takes all the time.")
    private double updates = 62;

    @Option(names = "--warm-up", defaultValue = "4m", description = "How long each side first takes the mix.")
    private Duration warmUp = Duration.ZERO;

    @Option(
            names = "--checks",
            description = "Answers of each kind to compare, before any update and after each round.")
    private int checks = 30;

    private final ShopReport report = new ShopReport();
    private final SideFigures figures = new SideFigures();
    private final Map<Row, Histogram> latencies = new LinkedHashMap<>();
    private final HeavyChecks comparison = new HeavyChecks();
    private List<BenchSide> sides = List.of();

    private record Row(String name, BenchSide side) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        require(items >= 1_000 && shards >= 1, "--items must be at least 1,000, and --shards at least 1");
        require(searches >= 4 && clients >= 1, "--searches must be at least 4, and --clients at least 1");
        require(
                checks >= 0 && updates >= 0 && openRate > 0,
                "--checks and --updates cannot be negative, and --open-rate must be above 0");
        sides = turns.connect();
        require(loadOnly || sides.size() > 1, "give two sides or more, since their answers check each other");
        if (!reuse) load();
        if (!loadOnly) measure(findFresh());
        return report.finish();
    }

    private static LongListings listingsOf(long catalogSeed, int size) {
        return new LongListings(new ShopCatalog(new InventedGoods(catalogSeed), catalogSeed, size));
    }

    private static ShopIndex indexOf(BenchSide side) {
        return new ShopIndex(side.client(), INDEX);
    }

    private void load() throws IOException, InterruptedException, ExecutionException {
        LongListings listings = listingsOf(seed, items);
        Making making = new Making(GOODS, seed, items, shards, -1, -1, 0);
        ObjectNode loads = Json.object();
        for (BenchSide side : sides) {
            ShopIndex index = indexOf(side);
            index.createReady(listings.definition(shards), 0, making);
            PatientBulks<ShopWrite> bulks = index.bulks(listings.catalog(), listings::source);
            ObjectNode load = index.measureLoad(items, ShopWrite::load, bulks, side.sampler(), mergeWait);
            // A phrase suggester's scores take another formula on a shard of one segment, so every shard gets two.
            bulks.send(ShopWrite.load(Integer.MAX_VALUE - LATE_LISTINGS, Integer.MAX_VALUE), false);
            index.refresh();
            loads.set(side.name(), load.setAll(index.describe(making)));
            index.note(making.withWrites(0, 0, bulks.doubled()));
        }
        report.addEach("load", loads);
    }

    /** Marks each index as updated, so that no later run takes it for fresh. */
    private LongListings findFresh() throws IOException, InterruptedException {
        Making first = indexOf(sides.getFirst()).findLoaded();
        Making fresh = new Making(GOODS, first.seed(), first.items(), first.shards(), 0, 0, 0);
        for (BenchSide side : sides) {
            Making found = indexOf(side).findLoaded();
            require(found.equals(fresh), side.name() + " has " + found + ", and not " + fresh + "; load it again");
            BenchIndex.awaitGreen(side.client(), INDEX);
        }
        for (BenchSide side : sides) indexOf(side).note(fresh.withWrites(0, Integer.MAX_VALUE, 0));
        report.add(
                "settings",
                Json.object()
                        .put("items", fresh.items())
                        .put("shards", fresh.shards())
                        .put("seed", fresh.seed())
                        .put("traffic_seed", trafficSeed)
                        .put("searches", searches)
                        .put("clients", clients)
                        .put("open_rate", openRate));
        return listingsOf(fresh.seed(), fresh.items());
    }

    private void measure(LongListings listings) throws IOException, InterruptedException, ExecutionException {
        List<HeavyKind> mix = List.copyOf(kinds);
        HeavySearches shoppers = new HeavySearches(listings, trafficSeed);
        Merchants merchants = new Merchants(listings.catalog());
        List<PatientBulks<ShopWrite>> bulks = sides.stream()
                .map(side -> indexOf(side).bulks(listings.catalog(), listings::source))
                .toList();
        compare(shoppers.next(mix, checks * mix.size()), 0);
        long written = 0;
        double seconds = 0;
        for (int round = 0; round < turns.rounds; round++) {
            long start = System.nanoTime();
            SharedUpdates updating = new SharedUpdates(merchants, bulks, updates);
            if (round == 0) warmUp(listings, mix);
            List<HeavySearch> sample = runRound(round, shoppers, mix);
            written += updating.stop();
            seconds += (System.nanoTime() - start) / 1e9;
            for (BenchSide side : sides) indexOf(side).refresh();
            compare(sample, (double) written / listings.catalog().size());
        }
        latencies.forEach(
                (row, micros) -> figures.add(row.name(), row.side(), ShopPhase.percentiles(micros), "p50", "p99"));
        report.addEach("kinds", figures.withRatios(sides));
        report.add("updates", Json.object().put("sent", written).put("per_second", Math.round(written / seconds)));
        report.addEach("checks", comparison.counts());
        report.addMistakes(comparison.mistakes());
    }

    private void warmUp(LongListings listings, List<HeavyKind> mix) throws InterruptedException, ExecutionException {
        for (BenchSide side : warmUp.isPositive() ? sides : List.<BenchSide>of()) {
            HeavySearches others = new HeavySearches(listings, ~trafficSeed);
            ObjectNode turn = new TimedRequests(side).backToBack(clients, Integer.MAX_VALUE, warmUp, i -> {
                synchronized (others) {
                    return callOf(
                            others.next(List.of(mix.get(i % mix.size())), 1).getFirst());
                }
            });
            System.err.println("warm-up, " + side.name() + ": " + turn);
        }
    }

    /** Returns some of its searches. Their answers may have been kept, and the updates since then must show in them. */
    private List<HeavySearch> runRound(int round, HeavySearches shoppers, List<HeavyKind> mix)
            throws InterruptedException, ExecutionException {
        List<HeavySearch> sample = new ArrayList<>();
        for (HeavyKind kind : mix) {
            List<HeavySearch> series = shoppers.next(List.of(kind), searches);
            sendBackToBack(kind.label(), round, series);
            sample.addAll(series.subList(Math.max(0, searches - checks), searches));
        }
        sendBackToBack(ShopReport.MIX, round, shoppers.next(mix, searches / 4 * mix.size()));
        List<HeavySearch> arrivals = shoppers.next(mix, (int) (openRate * open.toMillis() / 1e3));
        for (BenchSide side : arrivals.isEmpty() ? List.<BenchSide>of() : BenchSide.inTurn(sides, round)) {
            TimedRequests turn = new TimedRequests(side);
            record(
                    "open_mix",
                    side,
                    turn,
                    turn.atRandom(
                            openRate,
                            Seeds.random(trafficSeed, round),
                            arrivals.stream().map(HeavyMixCommand::callOf).toList()));
        }
        for (BenchSide side : sides) {
            var _ = side.sampler().growth();
        }
        Thread.sleep(UPDATES_ALONE);
        for (BenchSide side : sides) {
            double cores = (double) ServerSampler.cpuMillis(side.sampler().growth(), "node") / UPDATES_ALONE.toMillis();
            figures.add("updates_alone", side, Json.object().put("cpu_cores", ShopReport.round(cores)), "cpu_cores");
        }
        return sample;
    }

    private void sendBackToBack(String row, int round, List<HeavySearch> series)
            throws InterruptedException, ExecutionException {
        for (BenchSide side : BenchSide.inTurn(sides, round)) {
            TimedRequests turn = new TimedRequests(side);
            record(row, side, turn, turn.backToBack(clients, series.size(), ENDLESS, i -> callOf(series.get(i))));
        }
    }

    /** One turn has too few searches for a p99, so the latencies of all rounds are pooled. */
    private void record(String row, BenchSide side, TimedRequests turn, ObjectNode measured) {
        figures.add(row, side, measured, "cpu_ms");
        latencies.computeIfAbsent(new Row(row, side), _ -> new Histogram(3)).add(turn.micros);
    }

    private static TimedRequests.Call callOf(HeavySearch search) {
        return new TimedRequests.Call(Request.of("POST", "/" + INDEX + "/_search", search.body()), ShopPhase::read);
    }

    private void compare(List<HeavySearch> sample, double updated) throws InterruptedException, ExecutionException {
        List<JsonNode[]> answers = new ArrayList<>();
        for (BenchSide side : sides) {
            JsonNode[] own = new JsonNode[sample.size()];
            answers.add(own);
            var _ = new TimedRequests(side)
                    .backToBack(
                            clients,
                            own.length,
                            ENDLESS,
                            i -> new TimedRequests.Call(
                                    callOf(sample.get(i)).request(), reply -> own[i] = ShopPhase.read(reply)));
        }
        for (JsonNode[] others : answers.subList(1, answers.size())) {
            for (int i = 0; i < others.length; i++)
                comparison.add(sample.get(i), answers.getFirst()[i], others[i], updated);
        }
    }
}
