package io.sluice.rest.admin;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What else may happen while NAME-1 is rebuilt into NAME-2. Single quotes stand for double ones. */
class DuringRebuildIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes", "1");

    private static final String FIELDS = "{'properties':{'price':{'type':'double'},'offers':{'type':'nested'}}}";

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }

    private static void create(String alias, String mapping) {
        call(
                        "PUT",
                        "/" + alias + "-1",
                        "{'settings':{'number_of_replicas':0},'aliases':{'%s':{}},'mappings':%s}"
                                .formatted(alias, mapping))
                .ok();
    }

    private static void rebuild(String alias, String body) {
        call("POST", "/" + alias + "-1/_rebuild/" + alias + "-2", body).ok();
    }

    private static void switchOver(String alias) {
        call("POST", "/" + alias + "-1/_rebuild/" + alias + "-2/_switch?timeout=50s", "")
                .ok();
    }

    private static void writePrices(String alias) {
        call("PUT", "/" + alias + "/_doc/1", "{'price':1,'offers':[{'n':1},{'n':2}]}")
                .ok();
        call("PUT", "/" + alias + "/_doc/2?refresh", "{'price':1.5}").ok();
    }

    private static void assertFindsPrices(String alias) {
        for (String query :
                new String[] {"{'range':{'price':{'gt':1.2}}}", "{'nested':{'path':'offers','query':{'match_all':{}}}}"
                })
            assertThat(call("POST", "/" + alias + "/_count", "{'query':" + query + "}")
                            .ok()
                            .path("count")
                            .asInt())
                    .as(query)
                    .isOne();
    }

    private static JsonNode mappingOf(String index) {
        return CLUSTER.get("/" + index + "/_mapping").ok().findValue("mappings");
    }

    @Test
    void theTargetGainsWhatTheSourceDoesUnlessItHasItsOwn() {
        create("late", "{'properties':{'size':{'type':'keyword'}}}");
        rebuild("late", "{'mappings':{'dynamic':false,'properties':{'size':{'type':'long'},'code':{'type':'text'}}}}");
        call("PUT", "/late/_mapping", FIELDS).ok();
        call(
                        "PUT",
                        "/late/_mapping",
                        "{'properties':{'size':{'type':'keyword','ignore_above':9},'code':{'type':'ip'}}}")
                .ok();
        writePrices("late");
        switchOver("late");
        assertFindsPrices("late");
        assertThat(mappingOf("late").findValuesAsText("type"))
                .containsExactlyInAnyOrder("long", "text", "double", "nested");
    }

    @Test
    void aFieldKeepsTheTypeThatTheSourceGuessed() {
        create("guessed", "{}");
        rebuild("guessed", "{}");
        call("POST", "/guessed/_bulk", "{'index':{'_id':1}}\n{'price':0.5}\n{'index':{'_id':1}}\n{'price':1}\n")
                .ok();
        switchOver("guessed");
        assertThat(mappingOf("guessed").findValuesAsText("type")).containsExactly("float");
    }

    @Test
    void aTemplateChangesNothing() {
        create("shaped", FIELDS);
        call(
                        "PUT",
                        "/_index_template/shaped",
                        "{'index_patterns':['shaped-*'],'template':{'settings':{'max_result_window':1},'aliases':{'stray':{}},"
                                + "'mappings':{'properties':{'code':{'type':'ip'},'price':{'type':'integer'}}}}}")
                .ok();
        writePrices("shaped");
        rebuild("shaped", "{}");
        switchOver("shaped");
        assertFindsPrices("shaped");
        assertThat(mappingOf("shaped")).isEqualTo(mappingOf("shaped-1"));
        assertThat(CLUSTER.get("/shaped").body()).doesNotContain("stray", "max_result_window");
    }

    @Test
    void anOptionThatTheSourceDropsGoesFromTheTargetToo() {
        create("eased", "{'properties':{'size':{'type':'keyword','ignore_above':3}}}");
        rebuild("eased", "{}");
        call("PUT", "/eased/_mapping", "{'properties':{'size':{'type':'keyword'}}}")
                .ok();
        switchOver("eased");
        assertThat(mappingOf("eased")).isEqualTo(mappingOf("eased-1"));
    }

    @Test
    void eachRoutingKeyKeepsItsOwnDeleteThroughRebuildsThatMergeAndPartItsShards() {
        call(
                        "PUT",
                        "/keys-1",
                        "{'settings':{'number_of_shards':2,'number_of_replicas':0,'gc_deletes':'1h'},'aliases':{'keys':{}}}")
                .ok();
        String path = "/keys/_doc/%s?routing=%s&version=%d&version_type=external";
        call("PUT", path.formatted("live", "a", 3), "{}").ok();
        String other = Stream.of("b", "c", "d", "e")
                .filter(key -> CLUSTER.get("/keys/_doc/live?routing=" + key).status() == 404)
                .findFirst()
                .orElseThrow();
        for (String id : List.of("live", "gone")) call("DELETE", path.formatted(id, other, 100), "");
        rebuild("keys", "{'settings':{'number_of_shards':1}}");
        switchOver("keys");
        assertThat(call("PUT", path.formatted("live", other, 50), "{}").status())
                .isEqualTo(409);
        call("POST", "/keys-2/_rebuild/keys-3", "{'settings':{'number_of_shards':3}}")
                .ok();
        call("POST", "/keys-2/_rebuild/keys-3/_switch?timeout=50s", "").ok();
        assertThat(call("PUT", path.formatted("gone", other, 50), "{}").status())
                .isEqualTo(409);
        assertThat(call("PUT", path.formatted("gone", "a", 50), "{}").status()).isEqualTo(201);
        assertThat(CLUSTER.get("/keys/_settings").body()).doesNotContain("lineage");
    }

    @Test
    void settingsAndBlocksAreThoseOfTheSourceAtTheSwitch() {
        create("set", FIELDS);
        rebuild("set", "{}");
        call("PUT", "/set/_settings", "{'blocks.write':true,'blocks.read_only':true,'gc_deletes':'2h'}")
                .ok();
        Response frozen = call("POST", "/set-1/_rebuild/set-2/_switch?timeout=50s", "");
        assertThat(frozen.status()).isEqualTo(409);
        assertThat(frozen.body()).contains("read-only");
        call("PUT", "/set/_settings", "{'blocks.read_only':null}").ok();
        switchOver("set");
        assertThat(call("PUT", "/set/_doc/1", "{}").status()).isEqualTo(403);
        assertThat(CLUSTER.get("/set/_settings").body()).contains("2h").doesNotContain("read_only");
    }

    @Test
    void aTargetThatLosesItsSourceIsClosed() {
        create("orphan", FIELDS);
        rebuild("orphan", "{}");
        call("DELETE", "/orphan-1", "").ok();
        assertThat(CLUSTER.get("/orphan-2/_count").body()).contains("index_closed_exception");
        call("POST", "/orphan-2/_open", "").ok();
    }

    @Test
    void anUnfinishedTargetOpensOnlyByItsName() {
        create("partial", FIELDS);
        rebuild("partial", "{}");
        call("POST", "/partial-2/_close", "").ok();
        call("DELETE", "/partial-1", "").ok();
        call("PUT", "/_snapshot/bucket/partial?wait_for_completion=true", "{'indices':'partial-*'}")
                .ok();
        call("DELETE", "/partial-2", "").ok();
        call("POST", "/_snapshot/bucket/partial/_restore?wait_for_completion=true", "")
                .ok();
        call("POST", "/partial-*/_open", "").ok();
        assertThat(CLUSTER.get("/partial-2/_count").body()).contains("index_closed_exception");
        assertThat(call("POST", "/partial-2/_clone/partial-3", "").body()).contains("its rebuild never finished");
        call("POST", "/partial-2/_open", "").ok();
        call("POST", "/partial-2/_clone/partial-3", "").ok();
    }

    @Test
    void aSnapshotThatSpansTheSwitchKeepsTheAlias() {
        create("saved", FIELDS);
        writePrices("saved");
        rebuild("saved", "{}");
        String uuid = CLUSTER.get("/saved-1/_settings").ok().findValue("uuid").asText();
        CLUSTER.storeFaults(
                "{\"hold\": true, \"methods\": [\"PUT\"], \"keyPattern\": \"%s.*/segments/\"}".formatted(uuid));
        try {
            call("PUT", "/_snapshot/bucket/spanning", "{'indices':'saved-*'}").ok();
            switchOver("saved");
        } finally {
            CLUSTER.storeFaults("{}");
        }
        eventually(() ->
                assertThat(CLUSTER.get("/_snapshot/bucket/spanning").body()).contains("SUCCESS"));
        call("DELETE", "/saved-1,saved-2", "").ok();
        call("POST", "/_snapshot/bucket/spanning/_restore?wait_for_completion=true", "")
                .ok();
        assertFindsPrices("saved");
    }

    @Test
    void theHistoryHasBegunWhenTheSwitchAnswers() {
        create("past", FIELDS);
        writePrices("past");
        rebuild("past", "{'settings':{'history.retention':'1h'}}");
        eventually(() -> CLUSTER.get("/past-2/_doc/2").ok());
        assertThat(CLUSTER.get("/past-*/_count").ok().at("/_shards/total").asInt())
                .isOne();
        assertThat(call("POST", "/_reindex", "{'source':{'index':'past-*'},'dest':{'index':'once'}}")
                        .ok()
                        .path("total")
                        .asInt())
                .isEqualTo(2);
        switchOver("past");
        Instant answered = Instant.now();
        assertThat(Instant.parse(
                        CLUSTER.get("/past/_history").ok().path("earliest").asText()))
                .isBeforeOrEqualTo(answered);
    }

    @Test
    void aSplitThatCannotEndFailsAndNamesTheDocument() {
        create("tight", "{'dynamic':false}");
        call("PUT", "/tight/_doc/odd", "{'size':1}").ok();
        call("PUT", "/tight/_mapping", "{'dynamic':'strict'}").ok();
        Response split = call("POST", "/tight-1/_split/tight-2?timeout=50s", "{'settings':{'number_of_shards':2}}");
        assertThat(split.status()).isEqualTo(409);
        assertThat(split.body()).contains("[odd]", "strict");
        assertThat(CLUSTER.get("/tight-2").status()).isEqualTo(404);
    }

    @Test
    void aSplitIsNotAcknowledgedWithoutItsTarget() {
        create("unborn", FIELDS);
        CLUSTER.storeFaults("{\"hold\": true, \"methods\": [\"PUT\"], \"keyPattern\": \"definitions/\"}");
        try {
            JsonNode answer = call(
                            "POST", "/unborn-1/_split/unborn-2?timeout=1s", "{'settings':{'number_of_shards':2}}")
                    .ok();
            assertThat(answer.path("acknowledged").asText()).isEqualTo("false");
        } finally {
            CLUSTER.storeFaults("{}");
        }
        eventually(() -> assertThat(CLUSTER.get("/unborn-2/_count").status()).isEqualTo(200));
    }

    @Test
    void whatTheTargetCannotTakePartInChangesNothing() {
        create("half", FIELDS);
        writePrices("half");
        rebuild("half", "{'settings':{'mapping.total_fields.limit':3}}");
        Response tooMany = call("PUT", "/half/_mapping", "{'properties':{'code':{'type':'ip'}}}");
        assertThat(tooMany.status()).isEqualTo(400);
        assertThat(tooMany.body()).contains("[half-2]");
        assertThat(mappingOf("half-1")).isEqualTo(mappingOf("half-2"));

        for (String indices : new String[] {"half-*", "half-1,half-2", "half-*,half-2", "half-2*"})
            assertThat(call("POST", "/" + indices + "/_delete_by_query?q=*", "").status())
                    .as(indices)
                    .isEqualTo(403);
        CLUSTER.get("/half/_doc/1").ok();

        String snapshot = "/_snapshot/bucket/meanwhile?wait_for_completion=true";
        for (String indices : new String[] {"half-1,half-2", "half-2*"})
            assertThat(call("PUT", snapshot, "{'indices':'" + indices + "'}").body())
                    .contains("still being filled");
        assertThat(call("PUT", snapshot, "{'indices':'half-*'}").ok().findValue("indices"))
                .hasToString("[\"half-1\"]");
    }

    @Test
    void aSplitEndsThoughItsTargetCannotCatchUpWithinASecond() {
        create("slow", FIELDS);
        writePrices("slow");
        CLUSTER.storeFaults("{\"latencyMs\": 800, \"methods\": [\"PUT\"], \"keyPattern\": \"/packs/\"}");
        try {
            String task = call(
                            "PUT",
                            "/slow-1/_split/slow-2?wait_for_completion=false",
                            "{'settings':{'number_of_shards':2}}")
                    .ok()
                    .path("task")
                    .asText();
            eventually(() -> {
                call("POST", "/slow/_doc", "{}").ok();
                assertThat(CLUSTER.get("/_tasks/" + task)
                                .ok()
                                .at("/response/phase")
                                .asText())
                        .isEqualTo("switched");
            });
        } finally {
            CLUSTER.storeFaults("{}");
        }
        assertFindsPrices("slow-2");
    }
}
