package io.sluice.format;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A bucket of each release must open in every later one. To keep one for a new release:
 * {@code mvn -Dquick test -Dtest=KeptBucketIT#write -Dkept.bucket=core/src/test/resources/kept-buckets/VERSION.zip}, and
 * likewise {@code #writeWithASnapshot} with {@code -Dkept.snapshot}.
 */
class KeptBucketIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1");

    /** It ends in a crash in the second term, with writes that only the log holds. */
    @Test
    @EnabledIfSystemProperty(named = "kept.bucket", matches = ".+")
    void write() throws IOException {
        cluster.createIndex("items-1", """
            {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "refresh_interval": "-1"}, "aliases": {"items": {}},
             "mappings": {"dynamic": "strict", "properties": {"title": {"type": "text", "analyzer": "english"},
               "seller": {"type": "keyword"}, "price": {"type": "long"}, %s}}}""".formatted(KeptTypes.mappings()));
        bulk(true, IntStream.range(0, 100).mapToObj(id -> index(id, id)));
        cluster.kill("node-1");
        cluster.start("node-1");
        bulk(true, IntStream.range(0, 10).mapToObj(KeptBucketIT::delete));
        bulk(true, Stream.of(index(10, 1_000, KeptTypes.values())));
        bulk(false, Stream.of(index(11, 2_000, KeptTypes.values()), delete(12)));
        for (int id = 100; id < 110; id++) bulk(false, Stream.of(index(id, id)));
        assertThat(cluster.get("/items/_count").ok().path("count").asInt())
                .as("the last writes are not published")
                .isEqualTo(90);
        cluster.kill("node-1");
        try (S3BlobStore store = store()) {
            KeptBucket.download(store).save(Path.of(System.getProperty("kept.bucket")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void opensWithItsMappingsAliasesDeletesAndLog(String release) throws IOException {
        replaceBucket(KeptBucket.load(release));
        cluster.start("node-1");
        cluster.awaitGreen();

        JsonNode found = cluster.call("POST", "/items/_search", """
            {"query": {"match": {"title": "run shoe"}}, "sort": [{"price": "desc"}], "size": 3,
             "aggs": {"sellers": {"terms": {"field": "seller"}}}}""").ok();
        assertThat(found.at("/hits/total/value").asInt()).isEqualTo(99);
        assertThat(found.at("/hits/hits").findValuesAsText("_id")).containsExactly("11", "10", "109");
        assertThat(found.at("/aggregations/sellers/buckets").findValuesAsText("doc_count"))
                .containsExactly("34", "33", "32");
        for (String query : KeptTypes.queries()) {
            JsonNode hits = cluster.call("POST", "/items/_search", "{\"query\": " + query + "}")
                    .ok()
                    .at("/hits/hits");
            assertThat(hits.findValuesAsText("_id")).as(query).containsExactlyInAnyOrder("10", "11");
            assertThat(hits.findValuesAsText("story")).containsOnly(KeptTypes.STORY);
        }
        // From 0.1.0, item 10 is in a segment that has no doc values for places.
        assertThat(cluster.call(
                                "POST",
                                "/items/_search",
                                "{\"size\": 3, \"sort\": {\"_geo_distance\": {\"place\": \"48.9,2.3\"}}}")
                        .ok()
                        .at("/hits/hits")
                        .valueStream()
                        .map(hit -> "%.0f".formatted(hit.at("/sort/0").asDouble())))
                .containsExactly("11120", "11120", "Infinity");
        assertThat(cluster.get("/items/_doc/12?routing=s0").status()).isEqualTo(404);
        assertThat(cluster.get("/items/_doc/11?routing=s2")
                        .ok()
                        .path("_version")
                        .asInt())
                .isEqualTo(2);
        assertThat(cluster.call("PUT", "/items/_doc/x", "{\"colour\": 1}").body())
                .contains("strict_dynamic_mapping");
        assertThat(cluster.call("PUT", "/items/_doc/x?refresh=true", "{}")
                        .ok()
                        .path("_primary_term")
                        .asInt())
                .isEqualTo(3);
        assertThat(assertNoDamage()).contains("2 shards");
    }

    /** It ends in a crash, with changes in place both published and only in the log, a snapshot, and an index restored from it. */
    @Test
    @EnabledIfSystemProperty(named = "kept.snapshot", matches = ".+")
    void writeWithASnapshot() throws IOException {
        cluster.createIndex("items", """
            {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "refresh_interval": "-1", "gc_deletes": "3650d"},
             "mappings": {"properties": {"title": {"type": "text"}, "seller": {"type": "keyword"}, "price": {"type": "long"}}}}""");
        bulk(true, IntStream.range(0, 100).mapToObj(id -> index(id, 1)));
        bulk(true, Stream.of(index(0, 101), delete(1)));
        cluster.call("PUT", "/_snapshot/bucket/monday?wait_for_completion=true", "{}")
                .ok();
        restoreMondayAs("restored");
        bulk(true, Stream.of(index(2, 1_001)));
        bulk(false, Stream.of(index(3, 10_001), delete(4), index(100, 100_000)));
        assertThat(sumOfPrices("items")).as("the last writes are not published").isEqualTo(1_199);
        cluster.kill("node-1");
        try (S3BlobStore store = store()) {
            KeptBucket.download(store).save(Path.of(System.getProperty("kept.snapshot")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void opensWithItsSnapshotRestoredIndexAndChangesInPlace(String release) throws IOException {
        replaceBucket(KeptBucket.load(release + "-snapshot"));
        assertNoDamage();
        cluster.start("node-1");
        cluster.awaitGreen();

        assertThat(sumOfPrices("items")).isEqualTo(111_198);
        assertThat(sumOfPrices("restored")).isEqualTo(199);
        cluster.call("DELETE", "/items", "").ok();
        restoreMondayAs("again");
        assertThat(sumOfPrices("again")).isEqualTo(199);
        assertThat(cluster.call("PUT", "/again/_doc/1?routing=s1&version=2&version_type=external", "{}")
                        .status())
                .as("the marker of the delete came back too")
                .isEqualTo(409);
        bulkInto("again", true, Stream.of(index(200, 1_000)));
        cluster.call("POST", "/again/_forcemerge?max_num_segments=1", "").ok();
        assertThat(sumOfPrices("again")).as("old segments merge with new ones").isEqualTo(1_199);
        assertNoDamage();
    }

    /** The release took the document with {@code dynamic: false}, then a strict mapping with {@code size} as a long, and was killed. */
    @Test
    void keepsAnUnpublishedWriteThatTheNewestMappingRefuses() throws IOException {
        String source = "{\"title\":\"red shoes\",\"size\":\"large\",\"colour\":\"red\"}";
        replaceBucket(KeptBucket.load("0.1.0-stricter-mapping"));
        cluster.start("node-1");
        cluster.awaitGreen();
        assertThat(cluster.get("/items/_search?q=title:shoes").ok().findValue("_source"))
                .hasToString(source);
        assertThat(cluster.call("PUT", "/items/_doc/2", source).status()).isEqualTo(400);
    }

    @Test
    void aNewerFormatIsRefusedAndLeftAlone() throws Exception {
        KeptBucket newer = KeptBucket.load();
        newer.objects().get(Keys.CATALOG)[3] = (byte) (Formats.CURRENT + 1);
        replaceBucket(newer);
        var node = cluster.launcher().launch("node-1");
        eventually(() -> assertThat(node.logTail(3))
                .contains("has format version " + (Formats.CURRENT + 1), "upgrade this node"));
        eventually(() -> assertThat(node.process()).isEmpty());
        try (S3BlobStore store = store()) {
            assertThat(KeptBucket.download(store)).usingRecursiveComparison().isEqualTo(newer);
        }
    }

    /** Returns the report. */
    private String assertNoDamage() {
        String report = Script.run("verify", "--cluster", cluster.directory().toString())
                .succeeded()
                .output();
        assertThat(report).contains("No damage");
        return report;
    }

    private void restoreMondayAs(String name) {
        cluster.call(
                        "POST",
                        "/_snapshot/bucket/monday/_restore?wait_for_completion=true",
                        "{\"rename_pattern\": \"items\", \"rename_replacement\": \"%s\"}".formatted(name))
                .ok();
        cluster.awaitGreen();
    }

    private long sumOfPrices(String index) {
        return cluster.call(
                        "POST", "/" + index + "/_search", "{\"aggs\": {\"all\": {\"sum\": {\"field\": \"price\"}}}}")
                .ok()
                .at("/aggregations/all/value")
                .asLong();
    }

    private void replaceBucket(KeptBucket bucket) {
        cluster.kill("node-1");
        cluster.wipe("node-1");
        try (S3BlobStore store = store()) {
            bucket.upload(store);
        }
    }

    private S3BlobStore store() {
        return new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"));
    }

    private void bulk(boolean refresh, Stream<String> actions) {
        bulkInto("items", refresh, actions);
    }

    private void bulkInto(String index, boolean refresh, Stream<String> actions) {
        assertThat(cluster.call(
                                "POST",
                                "/" + index + "/_bulk?refresh=" + refresh,
                                actions.collect(Collectors.joining()))
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private static String index(int id, int price) {
        return index(id, price, "");
    }

    private static String index(int id, int price, String moreFields) {
        return """
            {"index": {"_id": "%d", "routing": "s%d"}}
            {"title": "Running shoes, größe %d", "seller": "s%d", "price": %d%s}
            """.formatted(id, id % 3, id, id % 3, price, moreFields);
    }

    private static String delete(int id) {
        return "{\"delete\": {\"_id\": \"%d\", \"routing\": \"s%d\"}}\n".formatted(id, id % 3);
    }
}
