package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.Seeds;
import io.sluice.client.Client;
import io.sluice.client.NodeOptions;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "search-box",
        description = "Sends shoppers' searches of the whole catalog amid updates, and checks answers against a model.",
        sortOptions = false)
final class SearchBoxCommand implements Callable<Integer> {
    private static final int LOW_RATE = 100;

    @Mixin
    private NodeOptions servers = new NodeOptions();

    @Option(names = "--index", description = "The index. One that an earlier search-box run made is replaced.")
    private String name = "sluice-search-box";

    @Mixin
    private ShopOptions shop = new ShopOptions();

    @Option(names = "--replicas", description = "Replicas of each shard.")
    private int replicas;

    @Option(names = "--merge-wait", defaultValue = "15s", description = ShopIndex.MERGE_WAIT)
    private Duration mergeWait = Duration.ZERO;

    @Option(names = "--load-threads", description = "Bulks of a thousand listings that are under way at once.")
    private int loadThreads = ShopIndex.LOAD_THREADS;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Load only this part. The first makes the index, and ends last.")
    private String part = "1/1";

    @Option(names = "--load-only", description = "Load and age the index, then stop.")
    private boolean loadOnly;

    @Option(
            names = "--reuse",
            description = "Use the index as an earlier run left it, with its items, shards and seed.")
    private boolean reuse;

    @Option(names = "--age", paramLabel = "UPDATES", description = "Send this many updates at full speed first.")
    private int age;

    @Option(names = "--searches", description = "Searches per second.")
    private double searches = 100;

    @Option(names = "--updates", description = "Updates per second.")
    private double updates = 62;

    @Option(
            names = "--one-of",
            paramLabel = "SHARDS",
            description =
                    "Ask only for the work of the index's shards as some of this many: a page's last hit, and a part of the total.")
    private int oneOf = 1;

    @Option(
            names = "--slower",
            paramLabel = "FACTOR",
            description = "For a machine with fewer cores: slow the searches, the updates and a refresh of 1 s alike.")
    private @Nullable Double slower;

    @Option(
            names = "--most-waiting",
            paramLabel = "SEARCHES",
            description = "Send no search while this many are unanswered.")
    private int mostWaiting = Integer.MAX_VALUE;

    @Option(names = "--cold", defaultValue = "60s", description = "The first measured stretch.")
    private Duration cold = Duration.ZERO;

    @Option(names = "--warm-up", defaultValue = "60s", description = "Traffic between the cold and the warm stretch.")
    private Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "60s", description = "The warm stretch.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--each-kind",
            defaultValue = "0s",
            description = "Then send each kind of search alone for this long, and then none, for their CPU.")
    private Duration eachKind = Duration.ZERO;

    @Option(
            names = "--low-rate",
            defaultValue = "0s",
            description = "Then send " + LOW_RATE + " searches a second for this long.")
    private Duration lowRate = Duration.ZERO;

    @Option(
            names = "--envelope",
            defaultValue = "0s",
            description =
                    "At the end, send the searches to an empty index twice for this long, for the CPU of a request itself.")
    private Duration envelope = Duration.ZERO;

    @Option(names = "--checks", description = "About how many answers, from all stretches, the model checks.")
    private int checks = 2_000;

    @Option(
            names = "--staleness",
            defaultValue = "5s",
            description = "An answer is wrong if it lacks a write that was acknowledged this long before.")
    private Duration staleness = Duration.ZERO;

    private final ShopReport report = new ShopReport();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        validate();
        Vertx vertx = Vertxes.start(new VertxOptions().setUseDaemonThread(true));
        Client admin = new Client(vertx, servers.nodes(), servers.access());
        ServerSampler sampler =
                new ServerSampler(new Client(vertx, List.of(), servers.access()), admin, servers.cluster());
        ShopIndex index = new ShopIndex(admin, name);
        if (part().index() > 0) {
            helpToLoad(index);
            return 0;
        }
        Making making = reuse ? index.findLoaded() : load(index, sampler);
        ShopCatalog catalog = new ShopCatalog(shop.goods(making.seed()), making.seed(), making.items());
        require(
                catalog.goods().fingerprint().equals(making.goods()),
                name + " was grown from other goods; give the --products that loaded it, or none if none did");
        BenchIndex.awaitGreen(admin, name);
        ShopUpdates writer = new ShopUpdates(index, making, catalog);
        writer.age(age);
        List<SeenSearch> kept = new ArrayList<>();
        if (!loadOnly) {
            Loop loop = Loop.open(vertx, Client.forQuickRequests(vertx, servers.nodes(), servers.access(), 64));
            if (slower != null) index.refreshEvery(Duration.ofMillis(Math.round(1_000 * slower)));
            ShopPhase.Venue venue = venue(loop, catalog, making, sampler);
            measure(venue, writer, kept);
            if (envelope.isPositive()) measureEnvelope(venue, new ShopIndex(admin, name + "-empty"), making);
        }
        writer.finish();
        report.add("index", index.describe(making));
        if (!kept.isEmpty()) {
            System.err.printf("Checking %,d answers against the model%n", kept.size());
            report.addRulings(new ShopModel(catalog, making.shards(), writer.history).judge(kept), catalog.goods());
        }
        return report.finish();
    }

    private void validate() {
        shop.validate();
        require(name.matches("[a-z0-9][a-z0-9_.-]{0,199}"), "--index takes lowercase letters, digits and . _ -");
        require(replicas >= 0 && age >= 0 && checks >= 0, "--replicas, --age and --checks cannot be negative");
        require(searches > 0 && searches <= 1e5, "--searches must be above 0, and at most 100,000");
        require(updates >= 0 && updates * seconds() <= 1e7, "--updates must be from 0 to 10,000,000 in the whole run");
        require(oneOf >= 1 && mostWaiting >= 1, "--one-of and --most-waiting must be at least 1");
        require(loadThreads >= 1 && loadThreads <= 1_000, "--load-threads must be from 1 to 1,000");
        require(part().count() == 1 || (loadOnly && !reuse), "--part needs --load-only, without --reuse");
        require(slowness() >= 1 && slowness() <= 100, "--slower must be from 1 to 100");
        require(duration.toSeconds() >= 1, "--duration must be at least a second");
    }

    private Making load(ShopIndex index, ServerSampler sampler)
            throws IOException, InterruptedException, ExecutionException {
        ShopCatalog catalog = new ShopCatalog(shop.goods(shop.seed), shop.seed, shop.items);
        Making making = new Making(catalog.goods().fingerprint(), shop.seed, shop.items, shop.shards, -1, -1, 0);
        index.createReady(shop.definition(), replicas, making);
        PatientBulks<ShopWrite> bulks = index.bulks(catalog);
        ShopIndex.Writing loading = () -> {
            loadPart(bulks);
            if (part().count() > 1) index.awaitListings(shop.items);
        };
        report.add("load", index.measure(shop.items, loading, sampler, mergeWait));
        // What the other parts sent twice shows only as deleted documents.
        long others =
                part().count() == 1 ? 0 : index.primaries().at("/docs/deleted").asLong();
        making = making.withWrites(0, 0, bulks.doubled() + others);
        index.note(making);
        return making;
    }

    private void helpToLoad(ShopIndex index) throws IOException, InterruptedException, ExecutionException {
        Making making = index.find()
                .filter(found -> found.written() < 0 && found.items() == shop.items && found.seed() == shop.seed)
                .orElseThrow(() -> new IllegalArgumentException(
                        "start the first part before the others, with the same --items and --seed"));
        loadPart(index.bulks(new ShopCatalog(shop.goods(making.seed()), making.seed(), making.items())));
    }

    private void loadPart(PatientBulks<ShopWrite> bulks) throws InterruptedException, ExecutionException {
        int first = (int) ((long) shop.items * part().index() / part().count());
        int end = (int) ((long) shop.items * (part().index() + 1) / part().count());
        ShopIndex.load(end - first, (from, to) -> ShopWrite.load(first + from, first + to), bulks, loadThreads);
    }

    private Part part() {
        return Part.parse(part);
    }

    private ShopPhase.Venue venue(Loop loop, ShopCatalog catalog, Making making, ServerSampler sampler) {
        return new ShopPhase.Venue(
                loop,
                name,
                catalog.goods(),
                new Shoppers(catalog, shop.habits(), (int) Math.ceil(searches * 60), shop.trafficSeed),
                sampler,
                Seeds.random(shop.trafficSeed, 0),
                Seeds.random(shop.trafficSeed, 1),
                checks * slowness() / (searches * seconds()),
                new ShareOfCatalog(making.shards(), oneOf),
                mostWaiting);
    }

    private double slowness() {
        return slower == null ? 1 : slower;
    }

    private double seconds() {
        Duration alone = eachKind.multipliedBy(shop.habits().kinds().size() + 1L);
        return Stream.of(cold, warmUp, duration, lowRate, alone)
                        .mapToLong(Duration::toMillis)
                        .sum()
                / 1e3;
    }

    private void measure(ShopPhase.Venue venue, ShopUpdates writer, List<SeenSearch> kept)
            throws IOException, InterruptedException, ExecutionException {
        int planned = (int) (updates / slowness() * seconds());
        Duration showing = staleness.plusMillis(Math.round(1_000 * (slowness() - 1)));
        writer.plan(planned);
        FutureTask<Double> updating =
                new FutureTask<>(() -> writer.sendSteadily(planned, updates / slowness(), showing));
        Thread.ofPlatform().daemon().name("updates").start(updating);
        Shoppers shoppers = venue.shoppers();
        double rate = searches / slowness();
        if (cold.isPositive()) report.addPhase("cold", run(venue, cold, rate, shoppers::next, kept));
        if (warmUp.isPositive()) report.addPhase("warm_up", run(venue, warmUp, rate, shoppers::next, kept));
        report.addPhase("warm", run(venue, duration, rate, shoppers::next, kept));
        if (lowRate.isPositive()) report.addPhase("low_rate", run(venue, lowRate, LOW_RATE, shoppers::next, kept));
        if (eachKind.isPositive()) {
            for (SearchKind kind : shop.habits().kinds())
                report.addKind(kind, run(venue, eachKind, rate, () -> shoppers.next(kind), kept));
            report.add(
                    "updates_alone",
                    new ShopPhase(venue).run(eachKind, 0, shoppers::next).retain("cpu_cores"));
        }
        double took = updating.get();
        report.add("updates", Json.object().put("sent", planned).put("per_second", Math.round(planned / took)));
    }

    private void measureEnvelope(ShopPhase.Venue venue, ShopIndex empty, Making making)
            throws IOException, InterruptedException {
        empty.createReady(ShopOptions.definition(1), 0, making.withWrites(-1, -1, 0));
        // An empty index takes other branches, and the first stretch pays for compiling those.
        for (String stretch : List.of("envelope_warm_up", "envelope")) {
            ShopPhase phase = new ShopPhase(venue.at(empty.name()));
            report.addPhase(stretch, phase.run(envelope, searches / slowness(), venue.shoppers()::next));
        }
        empty.delete();
    }

    private ObjectNode run(
            ShopPhase.Venue venue, Duration length, double rate, Supplier<ShopSearch> next, List<SeenSearch> kept)
            throws InterruptedException {
        ShopPhase phase = new ShopPhase(venue);
        ObjectNode figures = phase.run(length, rate, next);
        kept.addAll(phase.kept);
        return figures;
    }
}
