package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two shop programs, and the rarer requests of others. Single quotes stand for double ones. */
class ShopSoftwareIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    @BeforeAll
    static void load() {
        call("PUT", "/goods", """
                {'aliases': {'live': {}}, 'mappings': {'properties': {'brand': {'type': 'keyword'}, 'size': {'type': 'keyword'},
                  'name': {'type': 'text', 'analyzer': 'english', 'fielddata': true}}}}""").ok();
        List<String> goods = List.of(
                "{'name': 'Oak tables', 'brand': 'a', 'size': 'S'}",
                "{'name': ['Oak desk', 'the'], 'brand': 'a', 'size': 'S'}",
                "{'name': 'the', 'brand': 'a', 'size': 'M'}",
                "{'brand': 'b'}");
        for (int id = 0; id < goods.size(); id++)
            call("PUT", "/goods/_doc/" + id, goods.get(id)).ok();
        call("POST", "/goods/_refresh", "").ok();
    }

    @Test
    void vendureServesAShop() throws Exception {
        assertThat(ApplicationsIT.run(CLUSTER, "app/src/test/vendure", "node", "--test", "vendure.test.js"))
                .contains("a deleted product goes");
    }

    @Test
    void hibernateSearchFindsVariants() throws Exception {
        assertThat(ApplicationsIT.run(
                        CLUSTER, "app/src/test/hibernate", "mvn", "--batch-mode", "--no-transfer-progress", "test"))
                .contains("VariantsTest");
    }

    @Test
    void aMappingHidesPartOfTheSourceAndAnUpdateLosesNoneOfIt() {
        call("PUT", "/slim", "{'mappings': {'_source': {'includes': ['id', 'stock']}}}")
                .ok();
        call("PUT", "/slim/_doc/1", "{'id': 1, 'name': 'oak', 'cost': 3}").ok();
        JsonNode updated = call("POST", "/slim/_update/1?refresh=true&_source=true", "{'doc': {'stock': 'few'}}")
                .ok();

        assertThat(List.of(
                        updated.at("/get/_source"),
                        CLUSTER.get("/slim/_doc/1").ok().path("_source"),
                        CLUSTER.get("/slim/_source/1").ok(),
                        call("POST", "/slim/_mget", "{'ids': [1]}").ok().at("/docs/0/_source"),
                        search("slim", "{'_source': '*', 'query': {'match': {'name': 'oak'}}}")
                                .at("/hits/hits/0/_source")))
                .extracting(ShopSoftwareIT::text)
                .containsOnly("{'id':1,'stock':'few'}");
        assertThat(text(CLUSTER.get("/slim/_mapping").ok().at("/slim/mappings/_source")))
                .isEqualTo("{'includes':['id','stock']}");
    }

    @Test
    void aTextWithFielddataIsSortedAndCountedByItsTerms() {
        JsonNode found = search(
                "goods",
                "{'query': {'exists': {'field': 'name'}}, 'sort': 'name', 'aggs': {'words': {'terms': {'field': 'name'}}}}");
        assertThat(found.findValuesAsText("_id")).containsExactly("1", "0", "2");
        assertThat(found.findValuesAsText("key")).containsExactly("oak", "desk", "tabl");
    }

    @Test
    void aQueryNamesAnIndexOrItsAlias() {
        call("PUT", "/other/_doc/x?refresh=true", "{}").ok();
        assertThat(search("goods,other", "{'query': {'term': {'_index': 'live'}}}")
                        .findValuesAsText("_id"))
                .containsExactlyInAnyOrder("0", "1", "2", "3");
        assertThat(search("goods,other", "{'query': {'bool': {'must_not': {'prefix': {'_index': 'go'}}}}}")
                        .findValuesAsText("_id"))
                .containsExactly("x");
    }

    @Test
    void soDoTextQueriesAliasesAndJobs() {
        for (String name : List.of("north", "south")) {
            call("PUT", "/wing-" + name, "{'settings': {'number_of_replicas': 0}, 'aliases': {'" + name + "': {}}}")
                    .ok();
            call("PUT", "/wing-" + name + "/_doc/" + name + "?refresh=true", "{}")
                    .ok();
        }
        byte[] term = "{\"term\": {\"_index\": \"north\"}}".getBytes(StandardCharsets.UTF_8);
        for (String query : List.of(
                "{'match': {'_index': 'north'}}",
                "{'query_string': {'query': '_index:wing* AND NOT _index:south'}}",
                "{'query_string': {'query': '*:* AND\\n_index:north'}}",
                "{'term': {'_index': {'value': 'NORTH', 'case_insensitive': true}}}",
                "{'prefix': {'_index': {'value': 'NOR', 'case_insensitive': true}}}",
                "{'wildcard': {'_index': {'value': 'N*H', 'case_insensitive': true}}}",
                "{'simple_query_string': {'query': 'nor*', 'fields': ['_index']}}",
                "{'multi_match': {'query': 'north', 'fields': ['_index^2']}}",
                "{'wrapper': {'query': '" + Base64.getEncoder().encodeToString(term) + "'}}")) {
            assertThat(search("wing-*", "{'query': " + query + "}").findValuesAsText("_id"))
                    .as(query)
                    .containsExactly("north");
            call("PUT", "/wing-*/_alias/chosen", "{'filter': " + query + "}").ok();
            assertThat(search("chosen", "").findValuesAsText("_id")).as(query).containsExactly("north");
            assertThat(call("POST", "/wing-*/_update_by_query?refresh", "{'query': " + query + "}")
                            .ok()
                            .path("updated")
                            .asInt())
                    .as(query)
                    .isOne();
        }
        call("DELETE", "/wing-north,wing-south", "").ok();
    }

    @Test
    void anIndexThatDoesNotFitTheQueryIsLeftOutOnlyOnRequest() {
        call("PUT", "/coded/_doc/x", "{'brand': 5}").ok();
        String body = "{'query': {'match': {'brand': 'b'}}}";
        assertRefused(call("POST", "/coded,goods/_search", body), "not a number");
        assertRefused(call("POST", "/coded/_search?allow_partial_search_results=true", body), "not a number");

        JsonNode found = call("POST", "/coded,goods/_search?allow_partial_search_results=true", body)
                .ok();
        assertThat(found.findValuesAsText("_id")).containsExactly("3");
        assertThat(found.at("/_shards/failures").findValuesAsText("index")).containsExactly("coded");
    }

    @Test
    void replicasFollowTheNumberOfNodesWithinTheirRange() {
        call("PUT", "/spread", "{'settings': {'number_of_replicas': 0, 'auto_expand_replicas': '0-all'}}")
                .ok();
        awaitReplicas("spread", 1);
        call("PUT", "/spread/_settings", "{'auto_expand_replicas': '0-0'}").ok();
        awaitReplicas("spread", 0);
        assertRefused(call("PUT", "/spread/_settings", "{'auto_expand_replicas': '2-1'}"), "a range such as");
    }

    private static void awaitReplicas(String index, int count) {
        eventually(() -> assertThat(CLUSTER.get("/" + index + "/_settings").ok().findValuesAsText("number_of_replicas"))
                .containsExactly(Integer.toString(count)));
    }

    @Test
    void aGroupIsCollapsedAgain() {
        JsonNode found = search("goods", """
                {'sort': 'brand', 'collapse': {'field': 'brand', 'inner_hits': {'name': 'sizes', 'sort': 'size', 'collapse': {'field': 'size'}}}}""");
        assertThat(found.at("/hits/hits/0/inner_hits/sizes/hits/hits").findValues("sort"))
                .extracting(ShopSoftwareIT::text)
                .containsExactly("['M']", "['S']");
    }

    @Test
    void termVectorsTellWhichWordsTheIndexHas() {
        JsonNode docs = call("POST", "/_mtermvectors", """
                {'docs': [{'_index': 'live', 'doc': {'name': 'oak tabels'}, 'term_statistics': true, 'offsets': false, 'routing': 'r'},
                          {'_index': 'none', 'doc': {}}]}""").ok().path("docs");
        assertThat(text(docs.at("/0/term_vectors/name/terms")))
                .isEqualTo("{'oak':{'doc_freq':2,'ttf':2,'term_freq':1,'tokens':[{'position':0}]},"
                        + "'tabel':{'term_freq':1,'tokens':[{'position':1}]}}");
        assertThat(docs.at("/1/error/type").asText()).isEqualTo("index_not_found_exception");
        assertRefused(call("POST", "/goods/_mtermvectors", "{'docs': [{'_id': '1'}]}"), "[_id]");
    }

    @Test
    void thePlainHighlighterMarksOnlyWholeValues() {
        String body =
                "{'query': {'match': {'name': 'table'}}, 'highlight': {'type': 'plain', 'fields': {'name': {%s}}}}";
        assertThat(search("goods", body.formatted("'number_of_fragments': 0"))
                        .at("/hits/hits/0/highlight/name/0")
                        .asText())
                .isEqualTo("Oak <em>tables</em>");
        assertRefused(call("POST", "/goods/_search", body.formatted("")), "[number_of_fragments]");
    }

    @Test
    void aMappingThatNeedsANewIndexIsRefusedInTheWordsThatShopwareLooksFor() {
        assertRefused(
                call("PUT", "/goods/_mapping", "{'properties': {'brand': {'type': 'keyword', 'index': false}}}"),
                "conflicts with existing mapper:\\n\\tCannot update parameter");
        assertRefused(
                call("PUT", "/goods/_mapping", "{'properties': {'note': {'type': 'text', 'analyzer': 'newer'}}}"),
                "has not been configured in mappings");
    }

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }

    private static JsonNode search(String indices, String body) {
        return call("POST", "/" + indices + "/_search", body).ok();
    }

    private static void assertRefused(Response response, String reason) {
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).contains(reason);
    }

    private static String text(JsonNode json) {
        return json.toString().replace('"', '\'');
    }
}
