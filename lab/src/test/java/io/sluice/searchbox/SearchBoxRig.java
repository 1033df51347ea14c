package io.sluice.searchbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.Ruling;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.bench.shop.model.WriteHistory;
import io.sluice.json.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends the search-box traffic to a node's endpoints, one search at a time, with updates and a refresh between batches. */
@Command(
        name = "bench/search-box-rig",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Times search-box searches in one process, from parsing to the rendered hits.")
public final class SearchBoxRig implements Callable<Integer> {
    private static final int BULK = 500;
    private static final int BULKS_AT_ONCE = 4;
    /** About a second of a load. */
    private static final int BULKS_BETWEEN_REFRESHES = 64;

    /** Only then does a shard merge the last of it. */
    private static final int SECONDS_FOR_A_LOAD_TO_END = 15;

    enum Phase {
        COLD,
        WARM_UP,
        UNIQUE,
        REPEATS,
        MERGE
    }

    @Parameters(description = "Where indices are kept. One that is missing is built.")
    private Path home;

    @Mixin
    private ShopOptions shop;

    @Option(
            names = "--phases",
            split = ",",
            description =
                    "Of ${COMPLETION-CANDIDATES}. Only REPEATS has repeats, WARM_UP is not printed, and MERGE says when to --merge-to.")
    private List<Phase> phases = List.of(Phase.COLD, Phase.WARM_UP, Phase.UNIQUE, Phase.REPEATS);

    @Option(names = "--searches", description = "In each phase. COLD has a quarter as many.")
    private int searches = 4_000;

    @Option(names = "--refresh-every", description = "Searches between refreshes.")
    private int refreshEvery = 200;

    @Option(names = "--updates", description = "Before each refresh.")
    private int updates = 62;

    @Option(names = "--age", description = "Updates to make first, in a hundred refreshes.")
    private int age;

    @Option(
            names = "--merge-to",
            paramLabel = "SEGMENTS",
            description = "Before that, merge each shard down to so many, in the temporary folder.")
    private @Nullable Integer mergeTo;

    @Option(names = "--answers", paramLabel = "FILE", description = "Write each search's CPU µs, body and answer.")
    private @Nullable Path answersFile;

    @Option(
            names = "--check-every",
            description = "Check one in so many answers against the model at the end; 0 for none.")
    private int checkEvery = 10;

    private final SearchClock clock = new SearchClock();
    private final List<SeenSearch> kept = new ArrayList<>();
    /** Counts searches and bulks, and is the model's clock. */
    private long step;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SearchBoxRig())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        shop.validate();
        ShopCatalog catalog = new ShopCatalog(shop.goods(shop.seed), shop.seed, shop.items);
        Path folder = Files.createDirectories(home)
                .resolve("%s-%d-in-%d-seed-%d-%08x"
                        .formatted(
                                catalog.goods().fingerprint(),
                                shop.items,
                                shop.shards,
                                shop.seed,
                                shop.definition().toString().hashCode()));
        if (!Files.exists(folder)) {
            build(catalog, folder);
            System.out.println("This process is no longer cold. Run it again for that.");
        }
        Merchants merchants = new Merchants(catalog);
        WriteHistory history = new WriteHistory(catalog);
        StringJoiner summary = new StringJoiner(", ", "CPU ms a search: ", "");
        try (BareNode node = new BareNode(shop.definition(), folder, Files.createTempDirectory("sluice-rig"));
                Writer answers = answersFile == null ? Writer.nullWriter() : Files.newBufferedWriter(answersFile)) {
            if (!phases.contains(Phase.MERGE)) merge(node);
            for (int i = 0; i < 100 && age >= 100; i++) update(node, catalog, merchants.next(age / 100), history);
            System.out.printf(
                    "%s: %d segments, process %d%n",
                    folder, node.segments(), ProcessHandle.current().pid());
            for (int i = 0; i < phases.size(); i++) {
                Phase phase = phases.get(i);
                if (phase == Phase.MERGE) {
                    merge(node);
                    continue;
                }
                Shoppers.Habits habits = shop.habits().withRepeats(phase == Phase.REPEATS ? shop.repeats : 0);
                Shoppers shoppers = new Shoppers(catalog, habits, searches, shop.trafficSeed * 1_000 + i);
                PhaseCosts costs = new PhaseCosts();
                long start = SearchClock.processNanos();
                long rig = 0;
                for (int sent = 0; sent < (phase == Phase.COLD ? searches / 4 : searches); sent++) {
                    if (sent % refreshEvery == 0 && updates > 0)
                        update(node, catalog, merchants.next(updates), history);
                    rig += search(node, catalog, shoppers, costs, answers);
                }
                if (phase == Phase.WARM_UP) continue;
                String name = phase.name().toLowerCase(Locale.ROOT);
                double mix = costs.print(name, SearchClock.processNanos() - start - rig);
                summary.add(String.format(Locale.ROOT, "%s %.3f", name, mix));
            }
        }
        List<Ruling> wrong = new ShopModel(catalog, shop.shards, history)
                .judge(kept).stream().filter(ruling -> ruling.mistake() != null).toList();
        for (Ruling ruling : wrong)
            System.out.println(
                    "WRONG: " + ruling.mistake() + ", for " + ruling.search().body(catalog.goods()));
        System.out.printf("%n%d wrong of %d answers checked%n%s%n", wrong.size(), kept.size(), summary);
        return wrong.isEmpty() ? 0 : 1;
    }

    private void merge(BareNode node) throws IOException {
        if (mergeTo == null) return;
        long start = SearchClock.processNanos();
        node.mergeTo(mergeTo);
        System.out.printf("Merged with %d s of CPU%n", (SearchClock.processNanos() - start) / 1_000_000_000);
    }

    /** Returns the CPU time that went into making the search and reading its answer. */
    private long search(BareNode node, ShopCatalog catalog, Shoppers shoppers, PhaseCosts costs, Writer answers)
            throws IOException {
        long began = SearchClock.ownNanos();
        ShopSearch search = shoppers.next();
        String body = search.body(catalog.goods());
        byte[] request = body.getBytes(StandardCharsets.UTF_8);
        long othersBefore = clock.nanos();
        long ownBefore = SearchClock.ownNanos();
        byte[] response = node.search(request);
        long own = SearchClock.ownNanos() - ownBefore;
        long nanos = own + clock.nanos() - othersBefore;
        JsonNode answer = Json.parse(response);
        shoppers.saw(search, answer.at("/hits/hits"));
        step++;
        if (checkEvery > 0 && step % checkEvery == 0) kept.add(new SeenSearch(search, answer, step, step));
        answers.write(nanos / 1_000 + "\t" + body + "\t" + costs.add(search, answer, nanos) + "\n");
        return SearchClock.ownNanos() - began - own;
    }

    private void update(BareNode node, ShopCatalog catalog, List<ShopWrite> writes, WriteHistory history)
            throws IOException {
        node.bulk(ShopWrite.bulk(catalog, writes));
        node.settle();
        step++;
        history.add(writes, step, step);
    }

    /** The folder appears when it is complete. */
    private void build(ShopCatalog catalog, Path folder) throws IOException, InterruptedException {
        System.out.println("Building " + folder);
        long start = System.nanoTime();
        Path saved = Files.createTempDirectory(home, "saving");
        try (BareNode node = new BareNode(shop.definition(), null, Files.createTempDirectory(home, "building"));
                ExecutorService senders = Executors.newFixedThreadPool(BULKS_AT_ONCE)) {
            for (int from = 0; from < shop.items; ) {
                List<CompletableFuture<Void>> bulks = new ArrayList<>();
                for (; from < shop.items && bulks.size() < BULKS_BETWEEN_REFRESHES; from += BULK) {
                    List<ShopWrite> writes = ShopWrite.load(from, Math.min(shop.items, from + BULK));
                    bulks.add(CompletableFuture.runAsync(() -> node.bulk(ShopWrite.bulk(catalog, writes)), senders));
                }
                bulks.forEach(CompletableFuture::join);
                node.refresh();
            }
            for (int second = 0; second < SECONDS_FOR_A_LOAD_TO_END; second++) {
                Thread.sleep(1_000);
                node.refresh();
            }
            node.settle();
            node.saveTo(saved);
        }
        Files.move(saved, folder);
        System.out.printf(
                "Built in %d s, with %d s of CPU%n",
                (System.nanoTime() - start) / 1_000_000_000, SearchClock.processNanos() / 1_000_000_000);
    }
}
