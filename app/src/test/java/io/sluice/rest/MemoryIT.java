package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests within the documented limits, in numbers that come to many times the heap. No node may end, or answer wrongly. */
final class MemoryIT {
    private static final int CLIENTS = 64;
    private static final int LARGE_DOCUMENTS = 160;
    private static final int SMALL_DOCUMENTS = 10_000;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2", "--heap=768m", "--processors=8");

    @BeforeAll
    static void load() {
        for (String index : List.of("large", "small", "written")) {
            CLUSTER.createIndex(index, """
                    {"settings": {"number_of_shards": 16, "number_of_replicas": 1},
                     "mappings": {"dynamic": false, "properties": {"n": {"type": "long"}, "k": {"type": "keyword"}}}}""");
        }
        CLUSTER.call("POST", "/large/_bulk?refresh=true", bulk(LARGE_DOCUMENTS, id -> document(id, 50_000)))
                .ok();
        CLUSTER.call("POST", "/small/_bulk?refresh=true", bulk(SMALL_DOCUMENTS, id -> document(id, 2_000)))
                .ok();
    }

    @AfterEach
    void everyNodeRunsAndHasItsMemoryBack() {
        for (ClusterProcess node : CLUSTER.launcher().nodes()) {
            assertThat(node.process()).as(node.name()).isPresent();
            eventually(() -> assertThat(CLUSTER.callOn(node.name(), "GET", "/_metrics", "")
                            .body()
                            .lines())
                    .filteredOn(line -> line.startsWith("sluice_request_memory_used_bytes "))
                    .singleElement()
                    .satisfies(line -> assertThat(Double.parseDouble(line.split(" ", -1)[1]))
                            .isLessThan(40_000)));
        }
    }

    @Test
    void statsAndMetricsShowEachAccount() {
        String node = CLUSTER.nodeNames().getFirst();
        JsonNode accounts =
                CLUSTER.get("/_nodes/" + node + "/stats/breaker").ok().at("/nodes/" + node + "/breakers");
        assertThat(accounts.at("/parent/limit_size_in_bytes").asLong()).isEqualTo(576 << 20);
        assertThat(accounts.at("/caches.columns/limit_size_in_bytes").asLong()).isEqualTo(480 << 20);
        for (String account : List.of("catalog", "index.segments", "writes.log")) {
            assertThat(accounts.at("/" + account + "/estimated_size_in_bytes").asLong())
                    .as(account)
                    .isPositive();
        }
        assertThat(CLUSTER.callOn(node, "GET", "/_metrics", "").body())
                .contains("sluice_memory_used_bytes{account=\"caches.columns\"}");
    }

    @Test
    void primariesAndDictionariesAreInTheLedger() {
        String writer = CLUSTER.primaryOf("small", 0);
        CLUSTER.callOn(writer, "POST", "/_analyze", "{\"analyzer\": \"smartcn\", \"text\": \"oak\"}")
                .ok();
        eventually(() -> {
            JsonNode accounts =
                    CLUSTER.get("/_nodes/" + writer + "/stats/breaker").ok().at("/nodes/" + writer + "/breakers");
            assertThat(accounts.at("/writes.primaries/estimated_size_in_bytes").asLong())
                    .isGreaterThan(50_000);
            assertThat(accounts.at("/dictionaries/estimated_size_in_bytes").asLong())
                    .isGreaterThan(7_000_000);
        });
    }

    @Test
    void multiGetsOfHalfAGigabyteEachReturnSomeDocumentsAndRefuseTheRest() {
        String ids = IntStream.range(0, 10_000)
                .mapToObj(i -> "\"" + i % LARGE_DOCUMENTS + "\"")
                .collect(Collectors.joining(",", "{\"ids\":[", "]}"));
        Consumer<JsonNode> check =
                answer -> assertThat(answer.path("docs")).hasSize(10_000).allSatisfy(entry -> {
                    if (entry.has("error"))
                        assertThat(entry.at("/error/type").asText()).isEqualTo("rejected_execution_exception");
                    else
                        assertThat(entry.at("/_source/n").asInt())
                                .isEqualTo(entry.path("_id").asInt());
                });
        JsonNode alone = CLUSTER.call("POST", "/large/_mget", ids).ok();
        check.accept(alone);
        assertThat(alone.findValues("_source")).isNotEmpty();
        crowd(8, "/large/_mget", ids, check);
    }

    @Test
    void crowdsOfLargeSearchesAreAnsweredInFullOrRefused() {
        Consumer<JsonNode> check = answer -> assertThat(answer.at("/hits/hits")).hasSize(SMALL_DOCUMENTS);
        crowd(CLIENTS, "/small/_search", "{\"size\": 10000}", check);
        crowd(CLIENTS, "/small/_search?pretty", "{\"size\": 10000, \"sort\": [\"k\"]}", check);
        eventually(() -> check.accept(
                CLUSTER.call("POST", "/small/_search", "{\"size\": 10000}").ok()));
    }

    @Test
    void smallRequestsForLargeAnswersAndLargeQueriesAreCounted() {
        String buckets = """
                {}
                {"size": 0, "aggs": {"h": {"histogram": {"field": "n", "interval": 0.2}, "aggs": {"s": {"stats": {"field": "n"}}}}}}
                """;
        assertThat(CLUSTER.call("POST", "/small/_msearch", buckets.repeat(200)).status())
                .as("a gigabyte of buckets")
                .isEqualTo(413);
        assertThat(CLUSTER.call("POST", "/small/_msearch", buckets.repeat(2))
                        .ok()
                        .at("/responses/1/aggregations/h/buckets")
                        .size())
                .isGreaterThan(49_000);
        String terms = "{\"size\": 0, \"query\": {\"terms\": {\"n\": [" + "1,".repeat(60_000) + "2]}}}";
        crowd(
                CLIENTS,
                "/small/_search",
                terms,
                answer -> assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(2));
    }

    @Test
    void aLargeSearchThatCanNeverFitIsNotToldToComeAgain() {
        CLUSTER.createIndex("lone", """
                {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"k": {"type": "keyword"}}}}""");
        CLUSTER.call("POST", "/lone/_bulk?refresh=true", bulk(500, id -> "{\"k\": " + id % 100 + "}"))
                .ok();
        String filter = "{\"terms\": {\"k\": " + IntStream.range(10, 26).boxed().toList() + "}}";
        String search = IntStream.range(0, 26)
                .mapToObj(n ->
                        "\"a%d\": {\"filters\": {\"filters\": %s}}".formatted(n, Collections.nCopies(1_000, filter)))
                .collect(Collectors.joining(",", "{\"size\": 0, \"aggs\": {", "}}"));
        for (ClusterProcess node : CLUSTER.launcher().nodes()) {
            eventually(() -> assertThat(CLUSTER.callOn(node.name(), "POST", "/lone/_search", search)
                            .status())
                    .isEqualTo(413));
        }
    }

    @Test
    void shortPatternsThatCompileToManyMegabytesAreRefused() {
        String pattern = "{\"terms\": {\"field\": \"k\", \"include\": \"[a-z]*(a|c|e|g|i|k|m).{11}\"}}";
        String aggregations = IntStream.range(0, 1_000)
                .mapToObj(i -> "\"a" + i + "\": " + pattern)
                .collect(Collectors.joining(","));
        TestCluster.Response answer = CLUSTER.call("POST", "/small/_search", "{\"aggs\": {" + aggregations + "}}");
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body()).contains("too complex together");
    }

    @Test
    void clientsThatNeverReadTheirAnswersHoldOnlyTheBudget() throws IOException {
        URI node = URI.create(CLUSTER.url());
        List<Socket> idle = new ArrayList<>();
        try {
            for (int i = 0; i < CLIENTS; i++) {
                idle.add(new Socket(node.getHost(), node.getPort()));
                idle.getLast()
                        .getOutputStream()
                        .write("GET /small/_search?size=10000 HTTP/1.1\r\nHost: x\r\n\r\n"
                                .getBytes(StandardCharsets.UTF_8));
                assertThat(new String(idle.getLast().getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                        .isIn("HTTP/1.1 200", "HTTP/1.1 429");
            }
            assertThat(CLUSTER.get("/small/_doc/7").ok().at("/_source/n").asInt())
                    .as("a small request")
                    .isEqualTo(7);
        } finally {
            IOUtils.close(idle);
        }
    }

    @Test
    void aLargeDocumentIsTakenIfItFitsAnIdleNodeAndRefusedForGoodIfNot() {
        String manyFields = IntStream.range(0, 1_400_000)
                .mapToObj(i -> "\"" + Integer.toString(i, 36) + "_\":1")
                .collect(Collectors.joining(",", "{", "}"));
        for (String node : CLUSTER.nodeNames()) {
            CLUSTER.callOn(node, "PUT", "/written/_doc/blob", document(0, 16_000_000))
                    .ok();
            assertThat(CLUSTER.callOn(node, "PUT", "/written/_doc/fields", manyFields)
                            .status())
                    .isIn(200, 201, 413);
            assertThat(CLUSTER.callOn(
                                    node,
                                    "PUT",
                                    "/written/_doc/words",
                                    "{\"filler\":\"" + "a ".repeat(8_000_000) + "\"}")
                            .status())
                    .isIn(200, 201, 413);
        }
    }

    @Test
    void aRefusedWriteWasNotApplied() {
        String body = bulk(4_000, id -> document(id, 2_000));
        long[] versions = new long[4_000];
        crowd(
                CLIENTS,
                "/written/_bulk",
                body,
                answer -> answer.path("items").forEach(item -> {
                    int status = item.at("/index/status").asInt();
                    assertThat(status).as("%s", item).isIn(200, 201, 429);
                    if (status != 429) versions[item.at("/index/_id").asInt()]++;
                }));
        String ids = IntStream.range(0, versions.length)
                .mapToObj(id -> "\"" + id + "\"")
                .collect(Collectors.joining(",", "{\"ids\":[", "]}"));
        assertThat(CLUSTER.call("POST", "/written/_mget?_source=false", ids)
                        .ok()
                        .path("docs")
                        .valueStream()
                        .mapToLong(entry -> entry.path("_version").asLong())
                        .toArray())
                .isEqualTo(versions);
        assertThat(Arrays.stream(versions).sum())
                .as("of %d writes", CLIENTS * versions.length)
                .isBetween(1L, (long) CLIENTS * versions.length - 1);
    }

    @Test
    void searchesAndViewsShareALongFilter() {
        CLUSTER.call(
                        "PUT",
                        "/small/_alias/assortment",
                        joined(
                                40_000,
                                n -> "\"key-" + (n < 5 ? n : "%030d".formatted(n)) + "\"",
                                "{\"filter\":{\"terms\":{\"k\":[",
                                "]}}}"))
                .ok();
        String node = CLUSTER.nodeNames().getFirst();
        assertThat(CLUSTER.get("/assortment/_count").ok().path("count").asInt()).isEqualTo(5);
        // A scroll keeps its search, so that the heap can be measured while many exist.
        long bytesBefore = liveByteArrayBytes(node);
        for (int view = 0; view < 20; view++) {
            CLUSTER.callOn(node, "POST", "/assortment/_search/point_in_time?keep_alive=5m", "")
                    .ok();
            CLUSTER.callOn(node, "POST", "/assortment/_search?scroll=5m&size=1", "")
                    .ok();
        }
        eventually(() -> assertThat(liveByteArrayBytes(node) - bytesBefore)
                .as("the heap of views whose own copies would take 60 MB")
                .isLessThan(20 << 20));
        eventually(() -> assertThat(CLUSTER.get("/_nodes/" + node + "/stats/breaker")
                        .ok()
                        .at("/nodes/" + node + "/breakers/scrolls.bodies/estimated_size_in_bytes")
                        .asLong())
                .as("one filter of 1.5 million characters")
                .isBetween(1_400_000L, 4_000_000L));
        CLUSTER.call("DELETE", "/_search/point_in_time/_all", "").ok();
        CLUSTER.call("DELETE", "/_search/scroll/_all", "").ok();
        CLUSTER.call("DELETE", "/small/_alias/assortment", "").ok();
    }

    /** By the JVM's own count, after a collection. The node's accounts count equal filters once, whether they are shared or not. */
    private static long liveByteArrayBytes(String node) {
        long pid = CLUSTER.launcher().nodes().stream()
                .filter(member -> member.name().equals(node))
                .flatMap(member -> member.process().stream())
                .findFirst()
                .orElseThrow()
                .pid();
        ProcessBuilder jcmd = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/jcmd", Long.toString(pid), "GC.class_histogram");
        try (Scanner histogram = new Scanner(jcmd.start().inputReader())) {
            return Long.parseLong(
                    histogram.findAll("(\\d+) +\\[B ").findFirst().orElseThrow().group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** That is 180,000 for each 512 MB of heap, and 5 MB hold fewer. */
    @Test
    void aBulkOfAQuarterOfAMillionDeletesIsTaken() {
        CLUSTER.createIndex("emptied", "{\"settings\": {\"number_of_shards\": 8, \"number_of_replicas\": 0}}");
        String deletes = IntStream.range(0, 270_000)
                .mapToObj(id -> "{\"delete\":{\"_id\":\"" + id + "\"}}\n")
                .collect(Collectors.joining());
        TestCluster.Response answer = CLUSTER.call("POST", "/emptied/_bulk", deletes);
        assertThat(answer.status()).isEqualTo(200);
        assertThat(Pattern.compile("\"result\":\"not_found\"")
                        .matcher(answer.body())
                        .results()
                        .count())
                .isEqualTo(270_000);
        assertThat(answer.body().endsWith("\"status\":404}}]}")).isTrue();
        CLUSTER.call("DELETE", "/emptied", "").ok();
    }

    @Test
    void aSearchPaysOnlyForTheAliasesThatItNames() {
        CLUSTER.createIndex(
                "tenants", joined(10_000, n -> "\"t%d-%0100d\":{}".formatted(n, 0), "{\"aliases\":{", "}}"));
        CLUSTER.call("PUT", "/tenants/_doc/1?refresh=true", "{}").ok();
        String searches = Stream.of(
                        "term:tenants", "term:t9999-" + "0".repeat(100), "prefix:t77-", "wildcard:t*9-0*", "term:t77-")
                .map(query ->
                        "{}\n{\"query\":{\"%s\":{\"_index\":\"%s\"}}}\n".formatted((Object[]) query.split(":", -1)))
                .collect(Collectors.joining());
        assertThat(CLUSTER.call("POST", "/tenants/_msearch", searches.repeat(200))
                        .ok()
                        .path("responses")
                        .valueStream()
                        .map(answer -> answer.at("/hits/total/value").asText())
                        .collect(Collectors.joining()))
                .isEqualTo("11110".repeat(200));
        assertThat(CLUSTER.call(
                                "POST",
                                "/tenants/_search",
                                joined(501, n -> "{\"x" + n + "*\":2}", "{\"indices_boost\":[", "]}"))
                        .body())
                .contains("would be compared with over");
        assertThat(CLUSTER.get("/tenants/_alias").ok().at("/tenants/aliases")).hasSize(10_000);
        CLUSTER.call("DELETE", "/tenants", "").ok();
    }

    @Test
    void crowdsThatListManyAliasesAreAnsweredInFullOrRefused() {
        IntFunction<String> alias = n -> "\"a%d\":{\"filter\":{\"term\":{\"k\":\"%02000d\"}}}".formatted(n, n);
        CLUSTER.createIndex("listed", joined(2_500, alias, "{\"aliases\":{", "}}"));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Supplier<Integer> listing = () -> {
                TestCluster.Response answer =
                        CLUSTER.callOn(CLUSTER.nodeNames().getFirst(), "GET", "/listed/_alias", "");
                return answer.status() == 429
                        ? 0
                        : answer.ok().at("/listed/aliases").size();
            };
            List<CompletableFuture<Integer>> counts = Stream.generate(
                            () -> CompletableFuture.supplyAsync(listing, threads))
                    .limit(250)
                    .toList();
            assertThat(counts).map(CompletableFuture::join).contains(2_500).isSubsetOf(0, 2_500);
        }
        CLUSTER.call("DELETE", "/listed", "").ok();
    }

    @Test
    void jobsAreRefusedBeforeTheirOrdersFillTheHeap() {
        CLUSTER.createIndex("slow", "{}");
        CLUSTER.call("POST", "/slow/_bulk?refresh=true", bulk(10, id -> document(id, 1)))
                .ok();
        String order = joined(
                3_000,
                n -> "\"%01000d\"".formatted(n),
                "{\"query\":{\"bool\":{\"must_not\":{\"terms\":{\"absent\":[",
                "]}}}}}");
        List<String> tasks = new ArrayList<>();
        TestCluster.Response answer;
        do {
            answer = CLUSTER.callOn(
                    CLUSTER.nodeNames().getFirst(),
                    "POST",
                    "/slow/_update_by_query?wait_for_completion=false&conflicts=proceed&scroll_size=1&requests_per_second=0.001",
                    order);
            if (answer.status() == 200) tasks.add(answer.ok().path("task").asText());
        } while (answer.status() == 200 && tasks.size() < 20);
        tasks.forEach(
                task -> CLUSTER.call("POST", "/_tasks/" + task + "/_cancel", "").ok());
        assertThat(answer.status()).isEqualTo(429);
        assertThat(tasks).hasSizeGreaterThan(5);
    }

    private static String joined(int count, IntFunction<String> item, String before, String after) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(",", before, after));
    }

    /** Sends the request from that many clients at once, through both nodes, and checks the answers one at a time. */
    private static void crowd(int clients, String path, String body, Consumer<JsonNode> check) {
        List<String> nodes = CLUSTER.nodeNames();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<TestCluster.Response>> answers = IntStream.range(0, clients)
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> CLUSTER.callOn(nodes.get(i % nodes.size()), "POST", path, body), threads))
                    .toList();
            for (CompletableFuture<TestCluster.Response> answer : answers) {
                if (answer.join().status() != 429) check.accept(answer.join().ok());
            }
            assertThat(answers)
                    .as("some are answered")
                    .anyMatch(answer -> answer.join().status() == 200);
        }
    }

    private static String bulk(int count, IntFunction<String> document) {
        return IntStream.range(0, count)
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n" + document.apply(id) + "\n")
                .collect(Collectors.joining());
    }

    private static String document(int id, int bytes) {
        return "{\"n\":" + id + ",\"k\":\"key-" + id + "\",\"filler\":\"" + "x".repeat(bytes) + "\"}";
    }
}
