package io.sluice.catalog;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a failover and a refusal may not do to a mapping, or to what was indexed by it. */
final class MappingChangesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2", "--node-arg=--cleanup-grace=1s");

    @Test
    void aNewPrimaryIndexesEachWriteByTheRulesThatAcceptedIt() {
        CLUSTER.createIndex("rules", """
            {"settings": {"refresh_interval": -1, "analysis": {"analyzer": {"own": {"tokenizer": "whitespace"}}}},
             "mappings": {"dynamic": false, "properties": {"title": {"type": "text", "analyzer": "own"},
               "stock": {"type": "long"}, "code": {"type": "keyword"}}}}""");
        String item = """
            {"title": "Red Shoes", "colour": "red", "stock": "12", "code": "abc"}""";
        CLUSTER.call("PUT", "/rules/_doc/old", item).ok();
        CLUSTER.call("PUT", "/rules/_mapping", """
            {"dynamic": "strict", "properties": {"colour": {"type": "keyword"}, "stock": {"type": "long", "coerce": false},
              "code": {"type": "keyword", "ignore_above": 1}}}""").ok();
        CLUSTER.call("POST", "/rules/_close", "").ok();
        CLUSTER.call("PUT", "/rules/_settings", "{\"analysis.analyzer.own.filter\": [\"lowercase\"]}")
                .ok();
        CLUSTER.call("POST", "/rules/_open", "").ok();
        assertThat(CLUSTER.call("PUT", "/rules/_doc/new", item).status()).isEqualTo(400);
        CLUSTER.call("PUT", "/rules/_doc/new", item.replace("\"12\"", "7")).ok();
        assertThat(found("match_all", "{}")).as("nothing is published yet").isEmpty();

        String primary = CLUSTER.primaryOf("rules", 0);
        CLUSTER.kill(primary);
        CLUSTER.start(primary);
        CLUSTER.awaitGreen();
        CLUSTER.call("POST", "/rules/_refresh", "").ok();
        assertThat(found("term", "{\"colour\": \"red\"}")).containsExactly("new");
        assertThat(found("term", "{\"stock\": 12}")).containsExactly("old");
        assertThat(found("term", "{\"code\": \"abc\"}")).containsExactly("old");
        assertThat(found("term", "{\"title\": \"Shoes\"}")).containsExactly("old");
        assertThat(found("term", "{\"title\": \"shoes\"}")).containsExactly("new");
        eventually(() -> assertThat(definitionsOf("rules")).hasSize(1));
    }

    @Test
    void oldMappingsGoThoughAShardIsQuietAndTheLastGoesWithItsIndex() {
        CLUSTER.createIndex("quiet", "{\"settings\": {\"number_of_shards\": 2}}");
        for (int field = 0; field < 5; field++)
            CLUSTER.call("PUT", "/quiet/_doc/1", "{\"f" + field + "\": 1}").ok();
        eventually(() -> assertThat(definitionsOf("quiet")).hasSize(1));
        String last = definitionsOf("quiet").getFirst();
        CLUSTER.call("DELETE", "/quiet", "").ok();
        eventually(() -> assertThat(keys(last)).isEmpty());
    }

    @Test
    void aBulkBringsANewFieldToManyIndices() {
        List<String> names =
                IntStream.range(0, 40).mapToObj(number -> "many-" + number).toList();
        for (String field : List.of("first", "second")) {
            String bulk = names.stream()
                    .map(name -> "{\"index\": {\"_index\": \"%s\"}}\n{\"%s\": 1}\n".formatted(name, field))
                    .collect(Collectors.joining());
            assertThat(CLUSTER.call("POST", "/_bulk", bulk).ok().findValuesAsText("status"))
                    .containsOnly("201");
            assertThat(CLUSTER.get("/many-*/_mapping").ok().findValues(field)).hasSameSizeAs(names);
        }
        CLUSTER.call("DELETE", "/" + String.join(",", names), "").ok();
    }

    @Test
    void aRefusedWriteAddsNoField() {
        CLUSTER.createIndex("picky", "{}");
        JsonNode answer = CLUSTER.call("POST", "/picky/_bulk", """
            {"index": {"_id": "1"}}
            {"size": 1}
            {"index": {"_id": "2"}}
            {"size": "large", "afterBadType": 1}
            {"create": {"_id": "1"}}
            {"afterConflict": 1}
            {"update": {"_id": "1"}}
            {"doc": {"kept": 1}, "upsert": {"unusedUpsert": 1}}
            """).ok();
        assertThat(answer.findValuesAsText("status")).containsExactly("201", "400", "409", "200");
        assertThat(CLUSTER.get("/picky/_mapping")
                        .ok()
                        .at("/picky/mappings/properties")
                        .fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("size", "kept");
    }

    @Test
    void ofRacingCreationsOnlyTheWinnerAddsItsField() {
        CLUSTER.createIndex("race", "{}");
        List<CompletableFuture<Integer>> statuses = IntStream.range(0, 8)
                .mapToObj(number -> CompletableFuture.supplyAsync(
                        () -> CLUSTER.call("PUT", "/race/_create/1", "{\"f" + number + "\": 1}")
                                .status(),
                        Thread::startVirtualThread))
                .toList();
        assertThat(statuses.stream().map(CompletableFuture::join))
                .containsOnly(201, 409)
                .containsOnlyOnce(201);
        assertThat(CLUSTER.get("/race/_mapping").ok().at("/race/mappings/properties"))
                .hasSize(1);
    }

    @Test
    void aRefusedWriteCreatesNoIndex() {
        assertThat(CLUSTER.call("PUT", "/absent/_doc/1", "{\"_id\": 1}").status())
                .isEqualTo(400);
        assertThat(CLUSTER.call("PUT", "/absent/_doc/1?if_seq_no=1&if_primary_term=1", "{}")
                        .status())
                .isEqualTo(409);
        assertThat(CLUSTER.call("POST", "/absent/_update/1", "{\"doc\": {}}").body())
                .contains("document_missing");
        assertThat(CLUSTER.get("/absent").status()).isEqualTo(404);
    }

    private static List<String> found(String kind, String query) {
        return CLUSTER.call("POST", "/rules/_search", "{\"query\": {\"%s\": %s}}".formatted(kind, query))
                .ok()
                .findValuesAsText("_id");
    }

    private static List<String> definitionsOf(String index) {
        return keys(Keys.DEFINITIONS
                + CLUSTER.get("/" + index).ok().findValue("uuid").asText());
    }

    private static List<String> keys(String prefix) {
        try (S3BlobStore store =
                new S3BlobStore(TestSettings.unsecured(List.of(URI.create(CLUSTER.url("store"))), "test"))) {
            return store.list(prefix, null).join().entries().stream()
                    .map(BlobStore.Entry::key)
                    .toList();
        }
    }
}
