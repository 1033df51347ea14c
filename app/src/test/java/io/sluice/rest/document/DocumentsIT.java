package io.sluice.rest.document;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The document endpoints of a real cluster. Single quotes stand for double ones. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DocumentsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }

    private static void create(String index, String body) {
        CLUSTER.createIndex(index, body.replace('\'', '"'));
    }

    private static JsonNode json(String text) {
        return Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static void assertError(Response response, int status, String type) {
        assertThat(response.status()).as(response.body()).isEqualTo(status);
        assertThat(response.json().at("/error/type").asText()).isEqualTo(type + "_exception");
    }

    private static List<Integer> statuses(JsonNode bulk) {
        return bulk.get("items")
                .valueStream()
                .map(item -> item.elements().next().get("status").asInt())
                .toList();
    }

    @Test
    void aDocumentGoesThroughItsLifeInAnIndexThatItsFirstWriteCreates() {
        Response created = call("PUT", "/life/_doc/a%2F1", "{'title': 'lamp', 'price': 1.10}\n");
        assertThat(created.status()).as(created.body()).isEqualTo(201);
        assertThat(created.json())
                .isEqualTo(
                        json(
                                "{'_index':'life','_id':'a/1','_version':1,'result':'created','_shards':{'total':1,'successful':1,'failed':0},'_seq_no':0,'_primary_term':1}"));
        assertThat(CLUSTER.get("/life/_source/a%2F1").body()).isEqualTo("{\"title\": \"lamp\", \"price\": 1.10}");
        assertError(call("PUT", "/life/_create/a%2F1", "{}"), 409, "version_conflict_engine");
        assertError(
                call("PUT", "/life/_doc/a%2F1?if_seq_no=5&if_primary_term=1", "{}"), 409, "version_conflict_engine");

        JsonNode updated = call("POST", "/life/_update/a%2F1?_source=stock", "{'doc':{'stock':3}}")
                .ok();
        assertThat(updated.at("/get/_source")).isEqualTo(json("{'stock':3}"));
        assertThat(call("POST", "/life/_update/a%2F1", "{'doc':{'stock':3}}")
                        .ok()
                        .path("result")
                        .asText())
                .isEqualTo("noop");
        assertThat(CLUSTER.get("/life/_doc/a%2F1?_source_excludes=title,price").ok())
                .isEqualTo(
                        json(
                                "{'_index':'life','_id':'a/1','_version':2,'_seq_no':1,'_primary_term':1,'found':true,'_source':{'stock':3}}"));

        assertThat(call("DELETE", "/life/_doc/a%2F1", "").ok().path("_version").asInt())
                .isEqualTo(3);
        assertThat(call("DELETE", "/life/_doc/a%2F1", "").json().path("result").asText())
                .isEqualTo("not_found");
        assertThat(call("HEAD", "/life/_doc/a%2F1", "").status()).isEqualTo(404);
        assertError(call("POST", "/life/_update/a%2F1", "{'doc':{}}"), 404, "document_missing");
        assertError(call("DELETE", "/nowhere/_doc/1", ""), 404, "index_not_found");
    }

    @Test
    void aSourceThatIsTooLargeForANetworkThreadIsFilteredAlike() {
        create("bulky", "{'mappings':{'dynamic':false}}");
        call("PUT", "/bulky/_doc/1", "{'a':{'long':'" + "x".repeat(400_000) + "','short':1}}")
                .ok();
        assertThat(CLUSTER.get("/bulky/_source/1?_source=a.s*").ok()).isEqualTo(json("{'a':{'short':1}}"));
        JsonNode docs = call("POST", "/bulky/_mget?_source=a.s*", "{'ids':['1','2']}")
                .ok()
                .get("docs");
        assertThat(docs.at("/0/_source")).isEqualTo(json("{'a':{'short':1}}"));
        assertThat(docs.at("/1/found").asBoolean(true)).isFalse();
        assertError(CLUSTER.get("/bulky/_source/2"), 404, "resource_not_found");
    }

    @Test
    void eachBulkItemSucceedsOrFailsAlone() {
        create(
                "bulk",
                "{'settings':{'number_of_shards':4},'mappings':{'dynamic':'strict','properties':{'price':{'type':'long'}}},'aliases':{'live':{}}}");
        JsonNode bulk = call("POST", "/live/_bulk?refresh=true", """
                {'index':{'_id':'1'}}
                {'price':1}
                {'index':{'_id':'2'}}
                {'price':'free'}
                {'create':{}}
                {'price':3}
                {'index':{'_id':'4'}}
                {'colour':'red'}
                {'update':{'_id':'1'}}
                {'doc':{'price':5}}
                {'index':{'_id':'6'}}
                {'price':6} trailing
                {'delete':{'_id':'7','version':9,'version_type':'external'}}
                {'index':{'_id':'7','version':8,'version_type':'external'}}
                {'price':7}
                {'index':{'_index':'bulk','require_alias':true}}
                {}
                {'index':{'_index':'absent','require_alias':true}}
                {}
                """).ok();
        assertThat(statuses(bulk)).containsExactly(201, 400, 201, 400, 200, 400, 404, 409, 404, 404);
        assertThat(bulk.path("errors").asBoolean()).isTrue();
        assertThat(bulk.at("/items/0/index/_index").asText()).isEqualTo("bulk");
        assertThat(bulk.at("/items/9/index/error/reason").asText()).contains("is not an alias");
        assertThat(CLUSTER.get("/bulk/_count").ok().path("count").asInt()).isEqualTo(2);

        JsonNode docs = call("POST", "/live/_mget", "{'docs':[{'_id':1},{'_id':'2'},{'_index':'absent','_id':'1'}]}")
                .ok();
        assertThat(docs.at("/docs/0/_source")).isEqualTo(json("{'price':5}"));
        assertThat(docs.at("/docs/1")).isEqualTo(json("{'_index':'bulk','_id':'2','found':false}"));
        assertThat(docs.at("/docs/2/error/type").asText()).isEqualTo("index_not_found_exception");
    }

    @Test
    void aMappingCanRequireRouting() {
        create("routed", "{'settings':{'number_of_shards':3},'mappings':{'_routing':{'required':true}}}");
        assertError(call("PUT", "/routed/_doc/1", "{}"), 400, "routing_missing");
        call("PUT", "/routed/_doc/1?routing=seller", "{}").ok();
        assertError(CLUSTER.get("/routed/_doc/1"), 400, "routing_missing");
        assertThat(CLUSTER.get("/routed/_doc/1?routing=seller")
                        .ok()
                        .path("_routing")
                        .asText())
                .isEqualTo("seller");
    }

    @ParameterizedTest
    @ValueSource(strings = {"acme%20", "%20nova"})
    void aRoutingKeyKeepsItsSpacesInEveryRequest(String key) {
        String index = "/spaced-" + key.replace("%20", "");
        create(index.substring(1), "{'settings':{'number_of_shards':7,'number_of_replicas':0}}");
        call("PUT", index + "/_doc/1?refresh&routing=" + key, "{}").ok();
        assertThat(CLUSTER.get(index + "/_count?routing=" + key)
                        .ok()
                        .path("count")
                        .asInt())
                .isEqualTo(1);
        JsonNode answer = call("POST", index + "/_delete_by_query?routing=" + key, "{'query':{'match_all':{}}}")
                .ok();
        assertThat(answer.path("deleted").asInt()).isEqualTo(1);
    }

    @Test
    void refreshAndForceMergeReturnOnceEveryCopyHasTheResult() {
        create("merged", "{'settings':{'number_of_shards':1,'number_of_replicas':2,'refresh_interval':-1}}");
        call("PUT", "/merged/_doc/0", "{}").ok();
        assertThat(CLUSTER.get("/merged/_doc/0?realtime=false").status()).isEqualTo(404);
        call("POST", "/merged/_refresh", "").ok();
        CLUSTER.get("/merged/_doc/0?realtime=false").ok();
        for (int i = 1; i < 4; i++) {
            call("PUT", "/merged/_doc/" + i + "?refresh=" + (i % 2 == 0 ? "true" : "wait_for"), "{}")
                    .ok();
            for (String node : CLUSTER.nodeNames()) {
                assertThat(CLUSTER.get("/merged/_count?preference=_only_nodes:" + node)
                                .ok()
                                .path("count")
                                .asInt())
                        .isEqualTo(i + 1);
            }
        }
        call("POST", "/merged/_forcemerge?max_num_segments=1", "").ok();
        assertThat(CLUSTER.get("/merged/_stats")
                        .ok()
                        .at("/_all/primaries/segments/count")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void anExpungeObeysTheAllowedShareOfDeletes() {
        create("erased", "{'settings':{'number_of_shards':1,'refresh_interval':'30s'}}");
        String hundred = "{'index':{}}\n{}\n".repeat(100);
        call("POST", "/erased/_bulk", hundred + "{'index':{'_id':'a'}}\n{}\n{'index':{'_id':'b'}}\n{}\n")
                .ok();
        call("POST", "/erased/_forcemerge?max_num_segments=1", "").ok();
        call("DELETE", "/erased/_doc/a", "").ok();
        assertThat(deletedAfterAnExpunge("{'merge.policy.expunge_deletes_allowed':5}"))
                .isOne();
        assertThat(deletedAfterAnExpunge("{'merge.policy.expunge_deletes_allowed':0}"))
                .isZero();
        call("DELETE", "/erased/_doc/b", "").ok();
        assertThat(deletedAfterAnExpunge("{'merge.policy':'tiered'}")).isZero();
    }

    @Test
    void statisticsRefuseAClosedIndexIfToldTo() {
        create("shut", "{}");
        assertThat(CLUSTER.get("/shut/_stats?forbid_closed_indices=true")
                        .ok()
                        .path("indices")
                        .fieldNames())
                .toIterable()
                .containsExactly("shut");
        call("POST", "/shut/_close", "").ok();
        assertThat(CLUSTER.get("/shut/_stats?forbid_closed_indices=true").body())
                .contains("index_closed_exception");
        assertThat(CLUSTER.get("/shut/_stats?forbid_closed_indices=true&ignore_unavailable=true")
                        .ok()
                        .required("indices"))
                .isEmpty();
        assertThat(CLUSTER.get("/shut/_stats?forbid_closed_indices=false").ok().required("indices"))
                .hasSize(1);
        call("DELETE", "/shut", "").ok();
    }

    private static int deletedAfterAnExpunge(String settings) {
        call("PUT", "/erased/_settings", settings).ok();
        call("POST", "/erased/_forcemerge?only_expunge_deletes=true", "").ok();
        return CLUSTER.get("/erased/_stats")
                .ok()
                .at("/_all/primaries/docs/deleted")
                .asInt(-1);
    }

    @Test
    void aSearchWithAWritesTokenSeesTheWrite() {
        create("tokens", "{'settings':{'number_of_shards':2,'number_of_replicas':2}}");
        String token = call("PUT", "/tokens/_doc/1?token=true", "{}")
                .ok()
                .path("token")
                .asText();
        token = call("PUT", "/tokens/_doc/2?token=" + token, "{}")
                .ok()
                .path("token")
                .asText();
        assertThat(CLUSTER.get("/tokens/_search?token=" + token)
                        .ok()
                        .at("/hits/total/value")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void deleteByQueryIsRefusedAtOnceIfLuceneRefusesItsQuery() {
        call("PUT", "/boosted/_doc/1?refresh", "{'a':'red','b':'red'}").ok();
        String query = "{'query':{'multi_match':{'query':'red','fields':['a^-1','b'],'type':'cross_fields'}}}";
        assertError(call("POST", "/boosted/_delete_by_query", query), 400, "illegal_argument");
    }

    @Test
    void deleteByQuerySparesWhatChangedSinceItWasPublished() {
        create(
                "sweep",
                "{'settings':{'number_of_shards':2,'refresh_interval':-1},'aliases':{'cheap':{'filter':{'range':{'n':{'lt':2500}}}}}}");
        String items = IntStream.range(0, 3000)
                .mapToObj(n -> "{'index':{'_id':" + n + "}}\n{'n':" + n + "}\n")
                .collect(Collectors.joining());
        call("POST", "/sweep/_bulk?refresh=true", items).ok();
        call("POST", "/sweep/_update/7", "{'doc':{'n':8}}").ok();
        assertError(call("POST", "/sweep/_delete_by_query", "{'query':{'no_such':{}}}"), 400, "parsing");
        JsonNode answer = call(
                        "POST",
                        "/cheap/_delete_by_query?conflicts=proceed&refresh",
                        "{'query':{'range':{'n':{'gte':5}}}}")
                .ok();
        assertThat(answer.path("deleted").asInt()).isEqualTo(2494);
        assertThat(answer.path("version_conflicts").asInt()).isEqualTo(1);
        assertThat(CLUSTER.get("/sweep/_count").ok().path("count").asInt()).isEqualTo(506);
        assertThat(call("POST", "/sweep/_delete_by_query?max_docs=3", "{'query':{'match_all':{}}}")
                        .ok()
                        .path("deleted")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void aReadOnlyIndexCanBeCreatedFromWhatAnotherShows() {
        create("locked", "{'settings':{'blocks.read_only':true},'aliases':{'cold':{}}}");
        String shown = call("GET", "/locked", "").ok().path("locked").toString();
        call("PUT", "/locked-copy", shown).ok();
        assertThat(call("GET", "/_alias/cold", "").ok().fieldNames())
                .toIterable()
                .containsOnly("locked", "locked-copy");
        assertError(call("PUT", "/locked/_alias/colder", ""), 403, "cluster_block");
        call("PUT", "/locked,locked-copy/_settings", "{'blocks.read_only':false}")
                .ok();
    }

    @Test
    void everyBlockRefusesWritesAndOnlyReadOnlyRefusesChangesOfTheIndex() {
        for (String block : List.of("write", "read_only_allow_delete", "read_only")) {
            String index = "/barred-" + block;
            create(index.substring(1), "{'settings':{'blocks." + block + "':true}}");
            assertError(call("PUT", index + "/_doc/1", "{}"), 403, "cluster_block");
            assertThat(List.of(
                            call("PUT", index + "/_mapping", "{'properties':{'n':{'type':'long'}}}"),
                            call("PUT", index + "/_settings", "{'gc_deletes':'5m'}"),
                            call("PUT", index + "/_alias/barred", ""),
                            call("POST", index + "/_close", ""),
                            call("DELETE", index, "")))
                    .extracting(Response::status)
                    .as(block)
                    .containsOnly(block.equals("read_only") ? 403 : 200);
        }
        call("PUT", "/barred-read_only/_settings", "{'blocks.read_only':false}").ok();
    }

    @Test
    void anUpdateKeepsTheValuesThatItDoesNotTouchAsWritten() {
        String untouched = "\"price\":49.90,\"weight\":1E3";
        call("PUT", "/spelled/_doc/1", "{" + untouched + ",'title':'a'}").ok();
        for (String update : List.of("{'doc':{'title':'b'}}", "{'script':'ctx._source.title += 1'}")) {
            call("POST", "/spelled/_update/1", update).ok();
            assertThat(CLUSTER.get("/spelled/_source/1").body()).contains(untouched);
        }
    }

    @Test
    void aReadOnlyIndexTakesOtherSettingsOnlyAsItsBlockIsSetOrLifted() {
        create("kept", "{}");
        String settings = "{'blocks.read_only':%s,'gc_deletes':'%s'}";
        call("PUT", "/kept/_settings", settings.formatted(true, "70s")).ok();
        call("PUT", "/kept/_settings", settings.formatted(true, "70s")).ok();
        assertError(call("PUT", "/kept/_settings", settings.formatted(true, "0s")), 403, "cluster_block");
        assertError(
                call("PUT", "/kept/_settings?preserve_existing", "{'blocks.read_only':false,'refresh_interval':'2s'}"),
                403,
                "cluster_block");
        call("PUT", "/kept/_settings", settings.formatted(false, "80s")).ok();
    }

    @Test
    void aClosedIndexRefusesItsScrollsAndPointsInTimeUntilItIsOpened() {
        create("viewed", "{}");
        for (int id = 0; id < 2; id++)
            call("PUT", "/viewed/_doc/" + id + "?refresh", "{}").ok();
        String scroll = "{'scroll':'1m','scroll_id':'"
                + call("POST", "/viewed/_search?scroll=1m&size=1", "{}")
                        .ok()
                        .path("_scroll_id")
                        .asText() + "'}";
        String pit = "{'pit':{'id':'"
                + call("POST", "/viewed/_search/point_in_time?keep_alive=1m", "")
                        .ok()
                        .path("pit_id")
                        .asText() + "'}}";
        call("POST", "/viewed/_close", "").ok();
        assertError(call("POST", "/_search/scroll", scroll), 400, "index_closed");
        assertError(call("POST", "/_search", pit), 400, "index_closed");
        call("POST", "/viewed/_open", "").ok();
        assertThat(call("POST", "/_search/scroll", scroll).ok().at("/hits/hits"))
                .hasSize(1);
        assertThat(call("POST", "/_search", pit).ok().at("/hits/hits")).hasSize(2);
    }

    @Test
    void deleteByQueryLeavesABlockedOrUnnamedIndexAlone() {
        create("frozen", "{}");
        call("PUT", "/frozen/_doc/1?refresh", "{}").ok();
        String everything = "{'query':{'match_all':{}}}";
        for (String block : List.of("write", "read_only")) {
            call("PUT", "/frozen/_settings", "{'blocks." + block + "':true}").ok();
            assertError(call("POST", "/frozen/_delete_by_query", everything), 403, "cluster_block");
            call("PUT", "/frozen/_settings", "{'blocks." + block + "':false}").ok();
        }
        assertError(call("POST", "/,/_delete_by_query", everything), 400, "action_request_validation");
        CLUSTER.get("/frozen/_doc/1").ok();
    }

    /**
     * Each writer owns a document, so a lost or repeated write shows as a gap in its versions. It is last, since primaries
     * go on moving after a failover, and a move raises the term and publishes.
     */
    @Test
    @Order(Integer.MAX_VALUE)
    void writesAreAppliedExactlyOnceThroughAKill() throws Exception {
        create("once", "{'settings':{'number_of_shards':1,'number_of_replicas':2}}");
        String primary = CLUSTER.primaryOf("once", 0);
        String router = CLUSTER.nodesHolding("once", 0, false).getFirst();
        call("DELETE", "/once/_doc/gone?version=9&version_type=external", "");
        AtomicInteger acknowledged = new AtomicInteger();
        AtomicInteger goal = new AtomicInteger(Integer.MAX_VALUE);
        try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> running = IntStream.range(0, 16)
                    .mapToObj(id -> CompletableFuture.runAsync(
                            () -> {
                                for (int version = 1; acknowledged.incrementAndGet() < goal.get(); version++) {
                                    JsonNode answer = CLUSTER.callOn(router, "PUT", "/once/_doc/" + id, "{}")
                                            .ok();
                                    assertThat(answer.path("_version").asInt()).isEqualTo(version);
                                }
                            },
                            writers))
                    .toList();
            try {
                eventually(() -> assertThat(acknowledged).hasValueGreaterThan(100));
                CLUSTER.kill(primary);
            } finally {
                goal.set(acknowledged.get() + 100);
            }
            running.forEach(CompletableFuture::join);
            assertError(
                    call("PUT", "/once/_doc/gone?version=8&version_type=external", "{}"),
                    409,
                    "version_conflict_engine");
        } finally {
            CLUSTER.start(primary);
        }
    }
}
