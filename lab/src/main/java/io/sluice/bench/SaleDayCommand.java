package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.UnixOperatingSystemMXBean;
import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Results;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.sale.PinnedCluster;
import io.sluice.bench.sale.SaleDay;
import io.sluice.bench.sale.SaleOptions;
import io.sluice.bench.sale.Scorecard;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.client.Client;
import io.sluice.json.Json;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "sale-day",
        description =
                "Starts a cluster, keeps it busy while nodes are slow, lost or overloaded, and prints each target beside its result.",
        sortOptions = false)
final class SaleDayCommand implements Callable<Integer> {
    private static final int CHECKED_BY_THE_MODEL = 400;
    private static final int OTHER_DESCRIPTORS = 1_000;

    @Mixin
    private SaleOptions options = new SaleOptions();

    @Override
    public Integer call() throws Exception {
        options.validate();
        Scorecard card = new Scorecard();
        // A run that fails or is interrupted still shows the rows that it has finished.
        Runtime.getRuntime().addShutdownHook(new Thread(card::endUnfinished));
        try (PinnedCluster cluster = new PinnedCluster(options)) {
            requireDescriptors(cluster.mostNodes());
            cluster.start();
            List<String> addedNodes = cluster.defineAddedNodes();
            TargetOptions target = CommandLine.populateCommand(new TargetOptions(), "--cluster=" + cluster.directory());
            TrafficOptions traffic = new TrafficOptions();
            traffic.seed = options.seed;
            traffic.connections = options.connections;
            traffic.threads = Runtime.getRuntime().availableProcessors();
            traffic.shards = options.groupShards * cluster.groups();
            traffic.items = options.items * cluster.groups();
            try (Bench bench = Bench.open(target, traffic);
                    Writer timeline =
                            Files.newBufferedWriter(cluster.directory().resolve("timeline.jsonl"))) {
                Client store = new Client(bench.updateLoop.context().owner(), target.stores(), target.storeAccess());
                return run(cluster, addedNodes, bench, store, timeline, card);
            }
        }
    }

    /** Without descriptors it could not even stop its cluster. */
    private void requireDescriptors(int nodes) {
        long needed = OTHER_DESCRIPTORS + nodes * (2L * Client.CONNECTIONS_PER_ENDPOINT + options.connections);
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)
            require(
                    needed <= system.getMaxFileDescriptorCount(),
                    "%d nodes may take %d descriptors, and this process may have %d. Raise ulimit -n, or lower --connections"
                            .formatted(nodes, needed, system.getMaxFileDescriptorCount()));
    }

    private int run(
            PinnedCluster cluster, List<String> addedNodes, Bench bench, Client store, Writer timeline, Scorecard card)
            throws Exception {
        bench.topology.refresh().await();
        bench.prepare(System.err::println);
        ShopOptions shop = new ShopOptions();
        shop.shards = bench.market.shards();
        ShopCatalog catalog =
                new ShopCatalog(shop.goods(options.seed), options.seed, options.listings * cluster.groups());
        ShopUpdates updates = loadListings(bench.admin, shop, catalog);
        bench.awaitLoaded();

        LoadBalancer door = new LoadBalancer(cluster.processes().nodes(), options.leastBusy);
        int loops = bench.options.threads;
        var shared = new SearchBoxLane.Shop(
                door, catalog, new ShareOfCatalog(shop.shards, 1), 20_000, CHECKED_BY_THE_MODEL / loops);
        List<SaleSearches> searchers = bench.searchLoops(loops).stream()
                .map(loop -> new SaleSearches(bench, loop, shared))
                .toList();
        SaleCrowd crowd = new SaleCrowd(bench, cluster, door, searchers, updates, timeline);
        new SaleDay(options, cluster, addedNodes, crowd, store, card).run();

        List<String> wrong = new ArrayList<>(crowd.finish());
        Meter audit = new Meter(System.nanoTime(), Duration.ofSeconds(1));
        bench.auditInto(audit);
        Results audited = audit.finish(Json.object());
        wrong.addAll(audited.wrongExamples());
        wrong.addAll(audited.errorExamples());
        updates.finish();
        wrong.addAll(SearchBoxLane.mistakes(
                searchers.stream().map(searcher -> searcher.box).toList(),
                new ShopModel(catalog, shop.shards, updates.history)));
        return card.finish(wrong);
    }

    private ShopUpdates loadListings(Client admin, ShopOptions shop, ShopCatalog catalog)
            throws IOException, InterruptedException, ExecutionException {
        System.err.printf("Loading %,d short listings%n", catalog.size());
        ShopIndex index = new ShopIndex(admin, SearchBoxLane.LISTINGS);
        Making making = new Making(catalog.goods().fingerprint(), options.seed, catalog.size(), shop.shards, 0, 0, 0);
        ObjectNode definition = shop.definition();
        definition.withObjectProperty("settings").put("number_of_replicas", 3);
        index.create(definition, making);
        BenchIndex.awaitGreen(admin, index.name());
        var bulks = index.bulks(catalog);
        ShopIndex.load(catalog.size(), ShopWrite::load, bulks);
        index.refresh();
        return new ShopUpdates(index, making.withWrites(0, 0, bulks.doubled()), catalog);
    }
}
