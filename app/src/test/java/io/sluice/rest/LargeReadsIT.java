package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Small reads that would make more than the node's whole heap. Single quotes stand for double ones. */
class LargeReadsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1", "--heap=256m");

    private static final int KEYWORDS = 500;

    private static Response call(String path, String body) {
        return CLUSTER.call("POST", path, body.replace('\'', '"'));
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static void assertRefused(Response response) {
        assertThat(response.status()).as(response.body()).isIn(400, 413, 429);
        CLUSTER.get("/items/_search?size=1&_source=false").ok();
    }

    @BeforeAll
    static void load() {
        CLUSTER.createIndex("items", """
                {"settings": {"number_of_replicas": 0},
                 "mappings": {"properties": {"k": {"type": "keyword"}, "n": {"type": "long"}}}}""");
        for (int from = 0; from < KEYWORDS; from += 50) {
            String items = IntStream.range(from, from + 50)
                    .mapToObj(n -> "{'index':{}}\n{'k':'" + n + "x".repeat(30_000) + "'}\n")
                    .collect(Collectors.joining());
            assertThat(call("/items/_bulk", items).ok().path("errors").asBoolean())
                    .isFalse();
        }
        call("/items/_doc/numbers?refresh=true", "{'n':[" + list(90_000, _ -> "1") + "]}")
                .ok();
    }

    private static Response formatted(String option, int length) {
        String format = "0" + "\u20ac".repeat(length - 1);
        return call(
                "/items/_search",
                "{'query':{'ids':{'values':['numbers']}},'_source':false,'%s':[{'field':'n','format':'%s'}]}"
                        .formatted(option, format));
    }

    @Test
    void formattedValuesAreCountedAsTheyAreMade() {
        assertThat(formatted("docvalue_fields", 1_001).body()).contains("more than 1000 characters");
        assertRefused(formatted("docvalue_fields", 1_000));
        assertRefused(formatted("fields", 1_000));
        assertThat(formatted("docvalue_fields", 2).ok().at("/hits/hits/0/fields/n"))
                .hasSize(90_000);
    }

    @Test
    void sortValuesAreCountedAsTheyAreCollected() {
        String keys = "'_source':false,'size':" + KEYWORDS + ",'sort':[" + list(30, _ -> "'k'") + "]";
        assertRefused(call("/items/_search", "{" + keys + "}"));
        assertRefused(call("/items/_search", "{" + keys + ",'collapse':{'field':'k'}}"));
        assertRefused(call(
                "/items/_search",
                "{'_source':false,'size':" + KEYWORDS + ",'sort':{'absent':{'unmapped_type':'keyword','missing':'"
                        + "x".repeat(1 << 20) + "'}}}"));
    }

    @Test
    void theKeysOfEmptyBucketsAreCountedByTheirLength() {
        String facets = list(40, n -> "'a" + n + "':{'terms':{'field':'k','size':1,'min_doc_count':0}}");
        assertRefused(call("/items/_search", "{'size':0,'query':{'match_none':{}},'aggs':{" + facets + "}}"));
    }

    @Test
    void theEntriesOfAMultiGetShareTheListsOfItsUrl() {
        Response answer = call(
                "/items/_mget?stored_fields=" + list(2_500, n -> "f" + n),
                "{'ids':[" + list(5_000, n -> "" + n) + "]}");
        assertThat(answer.ok().path("docs")).hasSize(5_000);
    }
}
