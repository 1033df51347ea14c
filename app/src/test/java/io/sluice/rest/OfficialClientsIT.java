package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import io.sluice.security.Role;
import io.sluice.security.Security;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.ClientTlsStrategyBuilder;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._helpers.bulk.BulkIngester;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.SearchResult;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** OpenSearch's own clients, and users with each role, against a cluster with TLS and passwords everywhere. */
class OfficialClientsIT {

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.secured("--nodes=2");

    private static final String INDEX = "java-items";
    private static final List<Item> ITEMS = IntStream.range(0, 250)
            .mapToObj(n -> new Item(
                    "sku/" + n + " é", n % 2 == 1 ? "red wool scarf" : "blue cotton shirt", "brand-" + n % 5, n))
            .toList();

    private static Security security;
    private static HttpClient https;
    private static OpenSearchClient client;

    public record Item(String sku, String title, String brand, int price) {}

    @BeforeAll
    static void connectAndLoad() throws IOException {
        security = CLUSTER.security();
        https = HttpClient.newBuilder().sslContext(security.clientContext()).build();
        HttpHost[] hosts =
                urls().stream().map(url -> HttpHost.create(URI.create(url))).toArray(HttpHost[]::new);
        var connections = PoolingAsyncClientConnectionManagerBuilder.create()
                .setTlsStrategy(ClientTlsStrategyBuilder.create()
                        .setSslContext(security.clientContext())
                        .buildAsync())
                .build();
        client = new OpenSearchClient(ApacheHttpClient5TransportBuilder.builder(hosts)
                .setMapper(new JacksonJsonpMapper())
                .setDefaultHeaders(new Header[] {new BasicHeader("Authorization", security.authorization("admin"))})
                .setHttpClientConfigCallback(http -> http.setConnectionManager(connections))
                .setCompressionEnabled(true)
                .setChunkedEnabled(true)
                .build());
        var created = client.indices()
                .create(index -> index.index(INDEX)
                        .settings(settings -> settings.numberOfShards(3).numberOfReplicas(1))
                        .mappings(mappings -> mappings.properties("brand", type -> type.keyword(same -> same))
                                .properties("price", type -> type.integer(same -> same))));
        assertThat(created.shardsAcknowledged()).isTrue();
        try (BulkIngester<Void> ingester =
                BulkIngester.of(options -> options.client(client).maxOperations(60))) {
            ITEMS.forEach(item -> ingester.add(operation ->
                    operation.index(put -> put.index(INDEX).id(item.sku()).document(item))));
        }
        client.indices().refresh(refresh -> refresh.index(INDEX));
    }

    @AfterAll
    static void disconnect() throws IOException {
        if (client != null) client._transport().close();
    }

    @Test
    void javaTakesListsRestoresAndDeletesASnapshot() throws IOException {
        var snapshots = client.snapshot();
        var taken = snapshots.create(
                it -> it.repository("bucket").snapshot("one").indices(INDEX).waitForCompletion(true));
        assertThat(taken.snapshot().state()).isEqualTo("SUCCESS");
        assertThat(snapshots.get(it -> it.repository("bucket").snapshot("_all")).snapshots())
                .singleElement()
                .satisfies(listed -> assertThat(listed.indices()).containsExactly(INDEX));
        assertThat(snapshots.getRepository().result()).containsOnlyKeys("bucket");
        assertThat(client.cat().snapshots(it -> it.repository("bucket")).valueBody())
                .hasSize(1);
        var restored = snapshots.restore(it -> it.repository("bucket")
                .snapshot("one")
                .renamePattern("java")
                .renameReplacement("restored")
                .waitForCompletion(true));
        assertThat(restored.snapshot().indices()).containsExactly("restored-items");
        assertThat(client.count(it -> it.index("restored-items")).count()).isGreaterThanOrEqualTo(ITEMS.size());
        assertThat(snapshots
                        .delete(it -> it.repository("bucket").snapshot("one"))
                        .acknowledged())
                .isTrue();
        client.indices().delete(it -> it.index("restored-items"));
    }

    @Test
    void javaSearchesSortsAndAggregates() throws IOException {
        SearchResponse<Item> found = client.search(
                search -> search.index(INDEX)
                        .size(2)
                        .query(query ->
                                query.match(match -> match.field("title").query(FieldValue.of("scarf"))))
                        .sort(sort -> sort.field(field -> field.field("price").order(SortOrder.Desc)))
                        .aggregations(
                                "brands",
                                facet -> facet.terms(terms -> terms.field("brand"))
                                        .aggregations("top", top -> top.max(max -> max.field("price")))),
                Item.class);
        assertThat(found.hits().total().value()).isEqualTo(125);
        assertThat(found.hits().hits()).extracting(Hit::source).containsExactly(ITEMS.get(249), ITEMS.get(247));
        assertThat(found.aggregations().get("brands").sterms().buckets().array())
                .extracting(bucket -> bucket.key() + " " + bucket.docCount() + " "
                        + bucket.aggregations().get("top").max().value())
                .containsExactly(
                        "brand-0 25 245.0",
                        "brand-1 25 241.0",
                        "brand-2 25 247.0",
                        "brand-3 25 243.0",
                        "brand-4 25 249.0");
        assertThat(client.count(count -> count.index(INDEX)).count()).isEqualTo(250);
    }

    @Test
    void javaScrollsThroughEveryItemOnce() throws IOException {
        SearchResponse<Item> first =
                client.search(search -> search.index(INDEX).size(40).scroll(keep -> keep.time("1m")), Item.class);
        List<Item> seen = new ArrayList<>();
        SearchResult<Item> page = first;
        while (!page.hits().hits().isEmpty()) {
            page.hits().hits().forEach(hit -> seen.add(hit.source()));
            String id = page.scrollId();
            page = client.scroll(next -> next.scrollId(id).scroll(keep -> keep.time("1m")), Item.class);
        }
        assertThat(seen).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(client.clearScroll(clear -> clear.scrollId(first.scrollId())).succeeded())
                .isTrue();
    }

    @Test
    void javaWritesReadsAndDeletesOneDocument() throws IOException {
        Item item = ITEMS.getFirst();
        assertThat(client.index(put -> put.index("java-auto")
                                .id(item.sku())
                                .document(item)
                                .refresh(Refresh.WaitFor))
                        .result())
                .isEqualTo(Result.Created);
        client.<Item, Map<String, Integer>>update(
                update -> update.index("java-auto").id(item.sku()).doc(Map.of("price", 9)), Item.class);
        assertThat(client.get(get -> get.index("java-auto").id(item.sku()), Item.class)
                        .source()
                        .price())
                .isEqualTo(9);
        assertThat(client.mget(get -> get.index("java-auto").ids(item.sku(), "absent"), Item.class)
                        .docs())
                .extracting(doc -> doc.result().found())
                .containsExactly(true, false);
        assertThat(client.delete(delete -> delete.index("java-auto").id(item.sku()))
                        .result())
                .isEqualTo(Result.Deleted);
        assertThat(client.indices().delete(delete -> delete.index("java-auto")).acknowledged())
                .isTrue();
        assertThatThrownBy(() -> client.count(count -> count.index("java-auto")))
                .isInstanceOfSatisfying(
                        OpenSearchException.class,
                        e -> assertThat(e.error().type()).isEqualTo("index_not_found_exception"));
    }

    @Test
    void javaReadsTasksProfilesAndSearchStatistics() throws IOException {
        var profiled = client.search(
                search -> search.index(INDEX)
                        .profile(true)
                        .aggregations("top", top -> top.max(max -> max.field("price"))),
                JsonNode.class);
        assertThat(profiled.profile()
                        .shards()
                        .getFirst()
                        .aggregations()
                        .getFirst()
                        .timeInNanos())
                .isPositive();
        assertThat(client.indices().stats().all().total().search().queryTotal()).isPositive();
        assertThat(client.tasks()
                        .list(list -> list.detailed(true).actions("*search"))
                        .nodes())
                .isEmpty();
        assertThat(client.tasks().cancel(cancel -> cancel.actions("*search")).nodes())
                .isEmpty();
    }

    @Test
    void javaReadsTheClustersState() throws IOException {
        assertThat(client.info().version().distribution()).isEqualTo("opensearch");
        assertThat(client.cluster()
                        .health(health -> health.index(INDEX).waitForStatus(HealthStatus.Green))
                        .activeShards())
                .isEqualTo(6);
        client.indices()
                .updateAliases(aliases -> aliases.actions(action ->
                        action.add(add -> add.index(INDEX).alias("live").isWriteIndex(true))));
        var index = client.indices().get(get -> get.index("live")).get(INDEX);
        assertThat(index.aliases().get("live").isWriteIndex()).isTrue();
        assertThat(index.mappings().properties().get("price").isInteger()).isTrue();
        assertThat(index.settings().index().numberOfShards()).isEqualTo(3);
        assertThat(client.cat().shards(shards -> shards.index(INDEX)).valueBody())
                .hasSize(6);
        assertThat(client.cat()
                        .indices(indices -> indices.index(INDEX))
                        .valueBody()
                        .getFirst()
                        .docsCount())
                .isEqualTo("250");
        assertThat(client.nodes().info().nodes()).containsOnlyKeys("node-1", "node-2");
        assertThat(client.nodes().stats().nodes().get("node-1").jvm().mem().heapUsedInBytes())
                .isPositive();
        assertThat(client.indices()
                        .stats(stats -> stats.index(INDEX))
                        .all()
                        .primaries()
                        .docs()
                        .count())
                .isEqualTo(250);
    }

    @Test
    void javaScriptPassesItsOwnTests() throws Exception {
        Path folder = Path.of("app/src/test/js");
        assertThat(folder.resolve("node_modules"))
                .as("run `npm ci` in %s", folder)
                .exists();
        ProcessBuilder npm =
                new ProcessBuilder("npm", "test").directory(folder.toFile()).redirectErrorStream(true);
        npm.environment()
                .putAll(Map.of(
                        "SLUICE_URLS",
                        String.join(",", urls()),
                        "SLUICE_CA",
                        security.authorityFile().toString(),
                        "SLUICE_PASSWORD",
                        security.password("admin")));
        Process process = npm.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Each call has an unknown parameter, so a user who is let in gets a 400 for that and nothing changes. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            READ; GET; / /_metrics /i /i/_mapping /i/_settings /i/_analyze /_alias /_stats /_cluster/health
            READ; GET; /_nodes /_nodes/stats /_nodes/n/_drain /_cat/shards /_cat/segment_replication /_cat/indices
            READ; GET; /_cat/count /_cat/aliases /_cat/nodes /_cat/health /i/_doc/1 /i/_source/1
            READ; GET; /_cluster/status /_status /_status/status.js /_status/status.css /_tasks /_tasks/n:1 /_cat/tasks
            READ; HEAD; /i /i/_doc/1 /_alias/a
            READ; POST; /_mget /i/_search /i/_count /_msearch /_search/scroll /i/_search/point_in_time
            READ; DELETE; /_search/scroll /_search/point_in_time
            WRITE; POST; /_bulk /i/_doc /i/_create/1 /i/_update/1 /i/_delete_by_query /i/_refresh /i/_flush
            WRITE; PUT; /i/_doc/1
            WRITE; DELETE; /i/_doc/1
            ADMIN; PUT; /i /i/_mapping /i/_settings /i/_alias/a
            ADMIN; POST; /_aliases /i/_close /i/_open /i/_forcemerge /_cluster/reroute /_nodes/n/_drain
            ADMIN; DELETE; /i /i/_alias/a /_nodes/n/_drain
            READ; GET; /_snapshot/bucket/s /i/_history /_scripts/s /_index_template/t /_search/pipeline/p
            READ; GET; /_cluster/settings /_cluster/feature_level
            WRITE; POST; /i/_update_by_query /_reindex /_reindex/n:1/_rethrottle
            ADMIN; PUT; /_snapshot/bucket/s /_scripts/s /_index_template/t /_component_template/t /_template/t
            ADMIN; PUT; /_search/pipeline/p /_cluster/settings /_cluster/feature_level
            ADMIN; POST; /_snapshot/bucket/s/_restore /i/_rebuild/t /i/_split/t /i/_shrink/t /i/_rewind/t /i/_clone/t
            ADMIN; DELETE; /_snapshot/bucket/s /_scripts/s /_index_template/t /_search/pipeline/p
            """)
    void everyEndpointRefusesALesserRole(Role needed, String method, String paths) throws Exception {
        for (String path : paths.split(" ", -1)) {
            assertThat(call(method, path + "?probe", null).statusCode())
                    .as(path)
                    .isEqualTo(401);
            for (Role role : Role.values()) {
                HttpResponse<String> answer = call(method, path + "?probe", role);
                assertThat(answer.statusCode()).as("%s as %s", path, role).isEqualTo(role.includes(needed) ? 400 : 403);
                if (!method.equals("HEAD"))
                    assertThat(answer.body()).contains(role.includes(needed) ? "[probe]" : "security_exception");
            }
        }
    }

    @Test
    void onlyAWriterMayGetTheHiddenSource() throws Exception {
        for (String endpoint : List.of("_doc", "_source")) {
            String path = "/" + INDEX + "/" + endpoint + "/absent?hidden_source=true";
            assertThat(call("GET", path, Role.READ).statusCode()).isEqualTo(403);
            assertThat(call("GET", path, Role.WRITE).statusCode()).isEqualTo(404);
        }
    }

    @Test
    void aUserListsAndEndsOnlyTheirOwnScrollsAndPointsInTime() throws Exception {
        Map<Role, String> scrolls = new EnumMap<>(Role.class);
        for (Role user : List.of(Role.READ, Role.WRITE)) {
            String first = call("GET", "/" + INDEX + "/_search?scroll=1m", user).body();
            scrolls.put(
                    user,
                    "/_search/scroll/"
                            + Json.MAPPER.readTree(first).path("_scroll_id").asText());
            call("POST", "/" + INDEX + "/_search/point_in_time?keep_alive=1m", user);
        }
        assertThat(pointsInTime(Role.READ)).isOne();
        assertThat(pointsInTime(Role.ADMIN)).isEqualTo(2);

        assertThat(call("DELETE", "/_search/scroll/_all", Role.READ).body()).contains("\"num_freed\":1");
        call("DELETE", "/_search/point_in_time/_all", Role.READ);
        assertThat(call("GET", scrolls.get(Role.READ), Role.READ).statusCode()).isEqualTo(404);
        assertThat(call("GET", scrolls.get(Role.WRITE), Role.WRITE).statusCode())
                .isEqualTo(200);
        assertThat(pointsInTime(Role.READ)).isZero();
        assertThat(pointsInTime(Role.WRITE)).isOne();

        call("DELETE", "/_search/scroll/_all", Role.ADMIN);
        assertThat(call("GET", scrolls.get(Role.WRITE), Role.WRITE).statusCode())
                .isEqualTo(404);
    }

    /** As Spring Data sends them. The body is larger than one that is parsed whole may be with any heap. */
    @Test
    void aScrollIsClearedByTheIdsOfVeryManyPages() throws Exception {
        String first =
                call("GET", "/" + INDEX + "/_search?scroll=1m", Role.ADMIN).body();
        String id = Json.MAPPER.readTree(first).path("_scroll_id").asText();
        List<String> ids = Collections.nCopies((16 << 20) / id.length(), id);
        assertThat(client.clearScroll(clear -> clear.scrollId(ids)).numFreed()).isOne();
    }

    private static int pointsInTime(Role user) throws Exception {
        return Json.MAPPER
                .readTree(call("GET", "/_search/point_in_time/_all", user).body())
                .path("pits")
                .size();
    }

    @Test
    void aUserWhoCannotSeeARebuildDoesNotExportItsTarget(@TempDir Path folder) throws Exception {
        client.reindex(copy -> copy.source(from -> from.index(INDEX)).dest(to -> to.index("filled-1")));
        String task = asAdmin("POST", "/filled-1/_rebuild/filled-2?requests_per_second=0.001")
                .path("task")
                .asText();
        try {
            assertThat(asAdmin("GET", "/_tasks?detailed").toString()).contains("[filled-2]");
            assertThat(call("GET", "/_tasks?detailed", Role.WRITE).body()).doesNotContain("[filled-2]");
            Path file = folder.resolve("export");
            Script export = Script.run(
                    Map.of("SLUICE_PASSWORD", security.password("write")),
                    "export",
                    "filled-2",
                    file.toString(),
                    "--url=" + CLUSTER.url(),
                    "--user=write",
                    "--ca=" + security.authorityFile());
            assertThat(export.failure()).contains("[filled-2] is still being filled");
            assertThat(file).doesNotExist();
        } finally {
            asAdmin("POST", "/_tasks/" + task + "/_cancel");
            eventually(() -> asAdmin("GET", "/_tasks/" + task + "?wait_for_completion=true"));
            asAdmin("DELETE", "/filled-1,filled-2?ignore_unavailable=true");
        }
    }

    private static JsonNode asAdmin(String method, String path) throws Exception {
        HttpResponse<String> answer = call(method, path, Role.ADMIN);
        return new TestCluster.Response(answer.statusCode(), answer.body()).ok();
    }

    @Test
    void onlyReadinessIsOpenAndNothingSpeaksPlainHttp() throws Exception {
        assertThat(call("GET", "/_ready", null).statusCode()).isEqualTo(200);
        for (String url : List.of(CLUSTER.url(), CLUSTER.url("store"))) {
            HttpRequest plain = HttpRequest.newBuilder(URI.create(url.replace("https", "http")))
                    .build();
            assertThatThrownBy(() -> https.send(plain, HttpResponse.BodyHandlers.discarding()))
                    .isInstanceOf(IOException.class);
        }
        HttpRequest storeAdmin = HttpRequest.newBuilder(URI.create(CLUSTER.url("store") + "/_admin/stats"))
                .build();
        assertThat(https.send(storeAdmin, HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isIn(401, 403);
    }

    @Test
    void noSecretIsInALogOrACommandLine() throws Exception {
        for (Role role : Role.values()) call("POST", "/_aliases?probe", role);
        for (var member : CLUSTER.launcher().members()) {
            String exposed = Files.readString(Path.of(member.log()))
                    + member.process().orElseThrow().info().commandLine().orElseThrow();
            assertThat(exposed)
                    .doesNotContain(
                            security.password("read"),
                            security.password("write"),
                            security.password("admin"),
                            security.authorization("admin"),
                            security.storeSecretKey(),
                            "PRIVATE KEY");
        }
    }

    private static List<String> urls() {
        return CLUSTER.nodeNames().stream().map(CLUSTER::url).toList();
    }

    private static HttpResponse<String> call(String method, String path, @Nullable Role user) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(CLUSTER.url() + path))
                .method(method, HttpRequest.BodyPublishers.noBody());
        if (user != null) request.header("Authorization", security.authorization(user.toString()));
        return https.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
