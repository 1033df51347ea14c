package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.Waiting;
import io.sluice.json.Json;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recipe of docs/operate/migrating.md, under a feed that never pauses. Each step is a call in {@link #migrate}. */
class MigrationIT {
    private static final int ITEMS = 3_000;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final AtomicInteger rounds = new AtomicInteger();
    private volatile List<String> fed = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migrate(boolean externalVersions) throws Exception {
        String old = "old-" + externalVersions;
        String next = "new-" + externalVersions;
        CLUSTER.call("PUT", "/" + old, "{\"settings\": {\"number_of_shards\": 2, \"refresh_interval\": \"20s\"}}")
                .ok();
        send(
                old,
                IntStream.range(0, ITEMS)
                        .mapToObj(item -> change(item, false, externalVersions))
                        .collect(Collectors.joining()));
        fed = List.of(old);
        AtomicBoolean enough = new AtomicBoolean();
        CompletableFuture<Void> feed = CompletableFuture.runAsync(() -> {
            while (!enough.get()) feedOnce(externalVersions);
        });
        try {
            awaitRounds(feed);
            CLUSTER.call("PUT", "/" + next, "{\"settings\": {\"number_of_shards\": 3, \"gc_deletes\": \"7d\"}}")
                    .ok();
            fed = List.of(old, next);
            awaitRounds(feed);
            String file = folder.resolve("items.jsonl.gz").toString();
            assertThat(Script.run("export", old, file, "--batch=500", "--url", CLUSTER.url())
                            .succeeded()
                            .output())
                    .contains("exported");
            awaitRounds(feed);
            assertThat(Script.run(
                                    "load",
                                    next,
                                    file,
                                    externalVersions ? "--version-field=_version" : "--batch=1000",
                                    "--url",
                                    CLUSTER.url())
                            .succeeded()
                            .output())
                    .contains("skipped");
        } finally {
            enough.set(true);
            feed.join();
        }
        assertThat(contents(next)).hasSizeBetween(ITEMS / 2, ITEMS - 1).isEqualTo(contents(old));
    }

    @Test
    void anExportTakesSmallerPagesOnceItMeetsLargeDocuments() throws IOException {
        CLUSTER.createIndex("large", "{\"mappings\": {\"dynamic\": false}}");
        String line = "{\"index\": {}}\n{\"text\": \"%s\"}\n";
        send("large", line.formatted("x").repeat(1_000));
        CLUSTER.call("POST", "/large/_refresh", "").ok();
        for (int bulk = 0; bulk < 10; bulk++)
            send("large", line.formatted("x".repeat(40_000)).repeat(100));
        Path file = folder.resolve("out");
        Script.run("export", "large", file.toString(), "--url", CLUSTER.url()).succeeded();
        assertThat(Files.readAllLines(file).stream().map(hit -> hit.substring(0, hit.indexOf("_source"))))
                .hasSize(2_000)
                .doesNotHaveDuplicates();
    }

    @Test
    void anExportKeepsToASmallResultWindow() throws IOException {
        CLUSTER.createIndex("narrow", "{\"settings\": {\"max_result_window\": 5}}");
        send("narrow", "{\"index\": {}}\n{}\n".repeat(12));
        Path file = folder.resolve("out");
        Script.run("export", "narrow", file.toString(), "--url", CLUSTER.url()).succeeded();
        assertThat(Files.readAllLines(file)).hasSize(12).doesNotHaveDuplicates();
    }

    @Test
    void anExportHasTheFieldsThatAMappingHides() throws IOException {
        CLUSTER.createIndex("hiding", "{\"mappings\": {\"_source\": {\"excludes\": [\"cost\"]}}}");
        String source = "{\"price\": 9.90, \"cost\": 4.50}";
        send("hiding", ("{\"index\": {}}\n" + source + "\n").repeat(3));
        Path file = folder.resolve("out");
        Script.run("export", "hiding", file.toString(), "--batch=2", "--url", CLUSTER.url())
                .succeeded();
        assertThat(Files.readAllLines(file)).hasSize(3).allMatch(hit -> hit.contains(source));
        assertThat(contents("hiding")).hasSize(3).noneMatch(hit -> hit.contains("\"cost\""));
    }

    @Test
    void anExportOfAPatternNamesAClosedIndex() throws IOException {
        for (String index : List.of("year-1", "year-2")) send(index, "{\"index\": {}}\n{}\n");
        CLUSTER.call("POST", "/year-1/_close", "").ok();
        Path file = folder.resolve("out");
        assertThat(Script.run("export", "year-*", file.toString(), "--url", CLUSTER.url())
                        .failure())
                .contains("[year-1] is closed");
        assertThat(file).doesNotExist();
        Script.run("export", "year-*,-year-1", file.toString(), "--url", CLUSTER.url())
                .succeeded();
        assertThat(Files.readAllLines(file)).hasSize(1);
    }

    @Test
    void anExportThatFailsLeavesNoFile() throws IOException {
        assertThat(Script.run("export", "absent", folder.resolve("out").toString(), "--url", CLUSTER.url())
                        .failure())
                .contains("absent");
        assertThat(folder).isEmptyDirectory();
    }

    private void feedOnce(boolean externalVersions) {
        List<String> indices = fed;
        rounds.incrementAndGet();
        String bulk = random.ints(0, ITEMS)
                .distinct()
                .limit(20)
                .mapToObj(item -> change(item, random.nextInt(3) == 0, externalVersions))
                .collect(Collectors.joining());
        for (String index : indices) send(index, bulk);
    }

    private void awaitRounds(CompletableFuture<Void> feed) {
        int wanted = rounds.get() + 4;
        Waiting.eventually(
                () -> assertThat(feed.isDone() || rounds.get() >= wanted).isTrue());
    }

    /** Only some items have a routing key. */
    private String change(int item, boolean delete, boolean externalVersions) {
        ObjectNode action = Json.object();
        ObjectNode options = action.putObject(delete ? "delete" : "index").put("_id", "item/" + item);
        if (item % 2 == 0) options.put("routing", "seller" + item % 7);
        if (externalVersions) options.put("version", 100 + rounds.get()).put("version_type", "external");
        return action + (delete ? "\n" : "\n{\"price\": " + rounds.get() + ".90}\n");
    }

    private static void send(String index, String bulk) {
        assertThat(CLUSTER.call("POST", "/" + index + "/_bulk", bulk)
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private static List<String> contents(String index) {
        CLUSTER.call("POST", "/" + index + "/_refresh", "").ok();
        return CLUSTER.get("/" + index + "/_search?size=10000&sort=_id")
                .ok()
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id") + " " + hit.path("_routing") + " " + hit.path("_source"))
                .toList();
    }
}
