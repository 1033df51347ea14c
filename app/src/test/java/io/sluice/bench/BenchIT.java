package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BenchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    private static final String SHAPE = " --items=3000 --shards=2 --replicas=1 --refresh=250ms";

    @Test
    void twoPartsLoadAndRunSideBySideAndTheirRecordsAddUp(@TempDir Path records) {
        inTwoParts(_ -> "--index=parts --load-only --age=500" + SHAPE);
        List<Script> parts =
                inTwoParts(part -> "--index=parts --reuse --updates=100 --searches=60 --warm-up=0 --duration=6"
                        + " --catalog-searches=20 --aim-at=1 --aimed-searches=20"
                        + " --burst=2x@1+1 --hot-shard=3x@2+1 --force-merge-at=3 --held=node-" + part + " --timeline="
                        + records.resolve("timeline-" + part) + " --record="
                        + records.resolve("part-" + part));

        JsonNode merged = Script.run("bench", "merge", records + "/part-1", records + "/part-2")
                .succeeded()
                .lastLine();

        for (String count : List.of(
                "/updates/acknowledged", "/searches/answered", "/freshness/ms/count", "/checks/audited_items")) {
            assertThat(merged.at(count).asLong())
                    .as(count)
                    .isPositive()
                    .isEqualTo(parts.stream()
                            .mapToLong(part -> part.lastLine().at(count).asLong())
                            .sum());
        }
        for (String figure : List.of(
                "/checks/exact_answers", "/blob_per_second/requests", "/cpu_cores/node", "/force_merge_millis")) {
            assertThat(merged.at(figure).asDouble()).as(figure).isPositive();
        }
        JsonNode phase = Script.run("bench", "phases", "--at=0", records + "/timeline-1", records + "/timeline-2")
                .succeeded()
                .lastLine();
        assertThat(phase.at("/healthy_freshness_ms/count").asLong()).isPositive();
        assertThat(merged.at("/searches/catalog_answered").asLong()).isPositive();
        // The standard mix alone would send two.
        assertThat(merged.at("/searches/catalog_sent").asLong()).isBetween(60L, 180L);
        assertThat(Script.run("bench", "merge", records + "/part-1").failure()).contains("the run has 2 parts");
    }

    @Test
    void pricesThatItNeverWroteFailTheRun() {
        bench("--index=spoiled --load-only" + SHAPE).succeeded();
        String spoil = IntStream.range(0, 300)
                .mapToObj(
                        "{\"update\":{\"_id\":\"%d\",\"routing\":\"seller-0\"}}\n{\"doc\":{\"price\":0.01}}\n"
                                ::formatted)
                .collect(Collectors.joining());
        CLUSTER.call("POST", "/spoiled/_bulk?refresh=true", spoil).ok();

        Script run = bench("--index=spoiled --reuse --updates=0 --searches=100 --warm-up=0 --duration=2");

        assertThat(run.failure()).contains("WRONG: item");
        assertThat(run.lastLine().path("passed").asBoolean(true)).isFalse();
    }

    @Test
    void searchBoxAnswersPassUnderUpdatesUntilListingsChangeBehindItsBack() {
        String traffic = "--searches=60 --warm-up=0 --duration=1 --checks=1000";
        JsonNode run = searchBox(traffic + " --items=5000 --shards=2 --replicas=1 --merge-wait=0 --age=300 --cold=1")
                .succeeded()
                .lastLine();
        for (String figure : List.of(
                "/load/cpu_us_per_listing",
                "/cold/cpu_ms_per_search",
                "/warm/ms/text/p50",
                "/updates/sent",
                "/checks/settled")) {
            assertThat(run.at(figure).asDouble()).as(figure).isPositive();
        }

        String beside = "--index=beside --searches=0 --search-box=100 --warm-up=0 --duration=2" + SHAPE;
        assertThat(bench(beside + " --updates=20")
                        .succeeded()
                        .lastLine()
                        .at("/searches/catalog_answered")
                        .asLong())
                .isPositive();

        CLUSTER.call(
                        "POST",
                        "/sluice-search-box/_delete_by_query?refresh=true",
                        "{\"query\": {\"term\": {\"colors\": \"black\"}}}")
                .ok();
        Script spoiled = searchBox(traffic + " --reuse --cold=0 --updates=0");

        assertThat(spoiled.failure()).contains("WRONG: the ");
        assertThat(spoiled.lastLine().path("passed").asBoolean(true)).isFalse();
        assertThat(bench(beside + " --updates=0").failure()).contains("WRONG: the ");
    }

    @Test
    void offersEndAsTheirRacingChangesWereAcknowledged() {
        JsonNode run = run(
                        Stream.of("bench", "offers"),
                        "--index=offers --items=3000 --replicas=1 --senders=2 --merge-wait=0 --warm-up=0 --duration=1")
                .succeeded()
                .lastLine();

        assertThat(run.path("passed").asBoolean()).isTrue();
        assertThat(run.at("/changes/doc/per_second").asLong()).isPositive();
        assertThat(run.at("/changes/script/per_second").asLong()).isPositive();
    }

    @Test
    void feedsAndProductPagesAreTimedAndPassTheirChecks() {
        String options = " --short=0 --long=2000 --rounds=1 --merge-wait=0 --duration=100ms";
        JsonNode run = Script.run(("bench feeds --side=only=" + CLUSTER.directory() + options).split(" "))
                .succeeded()
                .lastLine();

        for (String row : List.of("load_long", "reindex_long", "change_long", "write", "get", "stale_multi_get"))
            assertThat(run.at("/rows/" + row + "/only/per_second/0").asDouble())
                    .as(row)
                    .isPositive();
        assertThat(run.at("/rows/write/only/store_p50/0").asDouble()).isPositive();
    }

    @Test
    void aFeedThatLostOneChangeOrAllOfThemIsCaught() throws Exception {
        BenchSide.Options options =
                CommandLine.populateCommand(new BenchSide.Options(), "--side=only=" + CLUSTER.directory());
        ShopIndex index = new ShopIndex(options.connect().getFirst().client(), "fed");
        FeedListings loaded = new FeedListings(new ShopCatalog(new InventedGoods(1), 1, 300), false, 0);
        FeedListings changed = loaded.rewritten();
        loaded.createIn(index, 1);
        FeedListings.bulks(index).send(loaded.lines(), false);
        index.refresh();

        assertThat(loaded.mistakesOf(index, new SplittableRandom(1))).isEmpty();
        assertThat(changed.mistakesOf(index, new SplittableRandom(1))).hasSizeGreaterThan(100);

        FeedListings.bulks(index).send(changed.lines().subList(1, 300), false);
        index.refresh();
        assertThat(changed.mistakesOf(index, new SplittableRandom(1))).isNotEmpty();
    }

    @Test
    void anIndexThatItDidNotMakeIsLeftAlone() {
        CLUSTER.createIndex("precious", "{\"settings\": {\"number_of_replicas\": 0}}");

        assertThat(bench("--index=precious" + SHAPE).failure()).contains("precious exists and bench did not make it");
        assertThat(searchBox("--index=precious").failure()).contains("precious exists and bench did not make it");
        assertThat(CLUSTER.get("/precious").status()).isEqualTo(200);
    }

    private static List<Script> inTwoParts(IntFunction<String> options) {
        try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
            var runs = Stream.of(1, 2)
                    .map(part -> CompletableFuture.supplyAsync(
                            () -> bench("--part=" + part + "/2 " + options.apply(part)), threads))
                    .toList();
            return runs.stream().map(run -> run.join().succeeded()).toList();
        }
    }

    private static Script bench(String options) {
        return run(Stream.of("bench"), options);
    }

    private static Script searchBox(String options) {
        return run(Stream.of("bench", "search-box"), options);
    }

    private static Script run(Stream<String> command, String options) {
        Stream<String> arguments =
                Stream.concat(Stream.of("--cluster=" + CLUSTER.directory()), Stream.of(options.split(" ")));
        return Script.run(Stream.concat(command, arguments).toArray(String[]::new));
    }
}
