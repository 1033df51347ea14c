package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.vector.BruteForce;
import io.sluice.bench.vector.BruteForce.Recall;
import io.sluice.bench.vector.BruteForce.UnitSpace;
import io.sluice.bench.vector.EmbeddingFiles;
import io.sluice.bench.vector.EmbeddingSource;
import io.sluice.bench.vector.Embeddings;
import io.sluice.bench.vector.VectorCatalog;
import io.sluice.bench.vector.VectorFilter;
import io.sluice.client.Client;
import io.sluice.client.NodeOptions;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "vectors",
        description = "Sends filtered vector searches amid updates, and measures their recall against brute force.",
        sortOptions = false)
final class VectorsCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions servers = new NodeOptions();

    @Option(names = "--index", description = "The index. One that an earlier run made is replaced.")
    private String name = "sluice-vectors";

    @Option(names = "--items", description = "How many are made up.")
    private int items = 100_000;

    @Option(names = "--dimension", description = "Of the vectors that are made up.")
    private int dimension = 256;

    @Option(
            names = "--files",
            arity = "2",
            paramLabel = "FVECS",
            description = "Real vectors of items and of queries, in place of those.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--seed", description = "Of the items and their updates.")
    private long seed = 1;

    @Option(names = "--traffic-seed", description = "Of the searches.")
    private long trafficSeed = 1;

    @Option(names = "--shards", description = "Of the index.")
    private int shards = 1;

    @Option(names = "--replicas", description = "Of each shard: 0 or 1.")
    private int replicas;

    @Option(names = "--space", description = "One of ${COMPLETION-CANDIDATES}.")
    private UnitSpace space = UnitSpace.INNERPRODUCT;

    @Option(
            names = "--merge-wait",
            defaultValue = "15s",
            description = "A load has ended once no merge has run for this long.")
    private Duration mergeWait = Duration.ZERO;

    @Option(names = "--load-only", description = "Load and age the index, then stop.")
    private boolean loadOnly;

    @Option(
            names = "--reuse",
            description = "Use the index as an earlier run left it, with its items, shards and seed.")
    private boolean reuse;

    @Option(
            names = "--age",
            paramLabel = "UPDATES",
            description = "Send this many updates at full speed after the load.")
    private int age;

    @Option(names = "--updates", description = "Updates per second.")
    private double updates = 62;

    @Option(names = "--clients", description = "How many searches are under way at once.")
    private int clients = 4;

    @Option(names = "--filters", split = ",", description = "The kinds of filter. Each is measured alone.")
    private List<VectorFilter> filters = new ArrayList<>(List.of(VectorFilter.values()));

    @Option(
            names = "--ef-search",
            split = ",",
            description = "Each is measured with each filter. 0 leaves it to the server.")
    private List<Integer> efforts = new ArrayList<>(List.of(0));

    @Option(
            names = "--warm-up",
            defaultValue = "30s",
            description = "Searches with all the filters, before any is measured.")
    private Duration warmUp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "10s", description = "Of each measurement.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--force-merge",
            description = "Then merge into one segment under this traffic, and measure freshness.")
    private boolean forceMerge;

    @Option(names = "--checks", description = "How many answers of each measurement are checked by brute force.")
    private int checks = 100;

    @Option(
            names = "--staleness",
            defaultValue = "5s",
            description = "An answer is wrong if it lacks a write that was acknowledged this long before.")
    private Duration staleness = Duration.ZERO;

    private final ShopReport report = new ShopReport();
    private final Map<String, VectorPhase> phases = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        validate();
        Vertx vertx = Vertxes.start(new VertxOptions().setUseDaemonThread(true));
        Client client = new Client(vertx, servers.nodes(), servers.access());
        var sampler = new ServerSampler(new Client(vertx, List.of(), servers.access()), client, servers.cluster());
        var index = new ShopIndex(client, name);
        Making found = reuse ? index.findLoaded() : null;
        EmbeddingSource source = files.isEmpty()
                ? new Embeddings(found == null ? seed : found.seed(), dimension)
                : new EmbeddingFiles(files.getFirst(), files.getLast());
        String goods = source.fingerprint() + "-" + label(space);
        Making making = found != null
                ? found
                : new Making(
                        goods, seed, source instanceof EmbeddingFiles real ? real.size() : items, shards, -1, -1, 0);
        require(goods.equals(making.goods()), name + " holds " + making.goods() + ", and the options ask for " + goods);
        var catalog = new VectorCatalog(source, making.seed(), making.items());
        var bulks = new PatientBulks<VectorCatalog.State>(client, name, catalog::bulk, Duration.ofMillis(100));
        if (!reuse) {
            BenchIndex.requireNodes(client, replicas);
            index.create(definition(source), making);
        }
        BenchIndex.awaitGreen(client, name);
        if (reuse) catalog.update(making.written());
        else report.add("load", index.measureLoad(making.items(), catalog::loaded, bulks, sampler, mergeWait));

        // A run that is cut short leaves an index that cannot be reused, since nobody knows its last updates.
        index.note(making.withWrites(-1, -1, 0));
        var writer = new VectorUpdates(catalog, bulks);
        writer.age(reuse ? 0 : age, index);
        if (!reuse && age > 0) index.awaitMerges(mergeWait);
        report.add("index", index.describe(making));
        if (!loadOnly)
            measure(new VectorPhase.Stage(
                    index, source, writer, sampler, Seeds.random(trafficSeed, -1), clients, checks));
        index.note(making.withWrites(catalog.updates(), catalog.updates(), 0));
        if (!loadOnly) judge(catalog);
        return report.finish();
    }

    private void validate() {
        require(name.matches("[a-z0-9][a-z0-9_.-]{0,199}"), "--index takes lowercase letters, digits and . _ -");
        require(items > 0 && items <= 1_000_000_000, "--items must be from 1 to 1,000,000,000");
        require(dimension > 0 && dimension <= 16_000, "--dimension must be from 1 to 16,000");
        require(shards > 0 && clients > 0 && checks > 0, "--shards, --clients and --checks must be at least 1");
        require(replicas == 0 || replicas == 1, "--replicas must be 0 or 1");
        require(age >= 0 && updates >= 0, "--age and --updates cannot be negative");
    }

    private static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    /** Lucene's is the one engine of OpenSearch's that needs no native library. */
    private ObjectNode definition(EmbeddingSource source) throws IOException {
        ObjectNode definition = Json.object();
        definition
                .putObject("settings")
                .put("index.knn", true)
                .put("number_of_shards", shards)
                .put("number_of_replicas", replicas)
                .put("refresh_interval", "1s");
        ObjectNode fields = (ObjectNode) Json.MAPPER.readTree(VectorCatalog.OTHER_FIELDS);
        fields.putObject(VectorCatalog.FIELD)
                .put("type", "knn_vector")
                .put("dimension", source.dimension())
                .putObject("method")
                .put("name", "hnsw")
                .put("engine", "lucene")
                .put("space_type", label(space));
        definition.putObject("mappings").set("properties", fields);
        return definition;
    }

    private void measure(VectorPhase.Stage stage) throws InterruptedException, ExecutionException {
        FutureTask<Double> updating = inBackground(() -> stage.updates().sendSteadily(updates, staleness));
        run(new VectorPhase(stage, filters, efforts.getFirst()), warmUp);
        for (int effort : efforts) {
            for (VectorFilter filter : filters) {
                phases.put(
                        label(filter) + (effort == 0 ? "" : "@" + effort),
                        run(new VectorPhase(stage, List.of(filter), effort), duration));
            }
        }
        if (forceMerge) {
            FutureTask<ObjectNode> merging = inBackground(new LargestMerge(stage.index())::watch);
            phases.put("during_merge", new VectorPhase(stage, filters, efforts.getFirst()).runUntil(merging::isDone));
            report.add("merge", merging.get());
        }
        stage.updates().stop();
        report.add("updates", Json.object().put("per_second", Math.round(updating.get())));
    }

    private static <T> FutureTask<T> inBackground(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    private static VectorPhase run(VectorPhase phase, Duration length) throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        return phase.runUntil(() -> System.nanoTime() - start >= length.toNanos());
    }

    private void judge(VectorCatalog catalog) {
        List<BruteForce.Sample> samples = phases.values().stream()
                .flatMap(phase -> phase.samples.stream())
                .toList();
        System.err.printf("Checking %,d answers by brute force%n", samples.size());
        List<Recall> all = new BruteForce(catalog, space).judge(samples);
        ObjectNode searches = Json.object();
        int from = 0;
        for (Map.Entry<String, VectorPhase> phase : phases.entrySet()) {
            List<Recall> own = all.subList(from, from + phase.getValue().samples.size());
            from += own.size();
            double found = own.stream().mapToInt(Recall::found).sum();
            int wanted = own.stream().mapToInt(Recall::wanted).sum();
            ObjectNode figures = searches.putObject(phase.getKey());
            if (wanted > 0) figures.put("recall", ShopReport.round(found / wanted));
            figures.setAll(phase.getValue().figures);
        }
        report.addEach("searches", searches);
        report.addMistakes(
                all.stream().flatMap(recall -> recall.mistakes().stream()).toList());
    }
}
