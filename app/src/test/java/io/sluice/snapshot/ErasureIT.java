package io.sluice.snapshot;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/operate/erasure.md, and then looks through the bucket and the disks. */
final class ErasureIT {
    private static final String PERSON = "ann@example.com";

    /** A compressed object need not show the name, so none of these from before the erasure may stay. */
    private static final Pattern HOLDS_DOCUMENTS =
            Pattern.compile(".*/(log|packs)/.*|(chapters|snapshots|jobs/(orders|parts))/.*");

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2", "--node-arg=--cleanup-grace=1s");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingOfThePersonIsLeft(boolean movedOutOfPacks) throws IOException {
        List<String> steps = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("docs/operate/erasure.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        cluster.createIndex("items-1", """
                {"settings": {"history.retention": "1d"}, "aliases": {"items": {}},
                 "mappings": {"properties": {"seller": {"type": "keyword"}}}}""");
        for (int version = 0; version < 2; version++) {
            cluster.call("POST", "/_bulk?refresh", """
                    {"index": {"_index": "items", "_id": "1"}}
                    {"seller": "%s", "title": "scarf %d"}
                    {"index": {"_index": "items"}}
                    {"seller": "bob@example.com"}
                    {"index": {"_index": "neighbor"}}
                    {"n": 1}
                    """.formatted(PERSON, version))
                    .ok();
        }
        failOnThePerson();
        cluster.call("PUT", "/_snapshot/bucket/monday?wait_for_completion=true", "{\"indices\": \"items-1,neighbor\"}")
                .ok();

        try (var store = new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"))) {
            assertThat(keys(store)).anyMatch(key -> namesThePerson(store, key));
            if (movedOutOfPacks) {
                eventually(() -> assertThat(keys(store))
                        .anyMatch(key -> key.matches("shards/.*/segments/.*") && namesThePerson(store, key)));
            }
            assertThat(filesThatNameThePerson()).isNotEmpty();
            List<String> earlier = keys(store).stream()
                    .filter(HOLDS_DOCUMENTS.asMatchPredicate())
                    .toList();

            for (String step : steps) HistoryIT.shell(step, cluster);

            eventually(() -> assertThat(keys(store))
                    .doesNotContainAnyElementsOf(earlier)
                    .noneMatch(key -> namesThePerson(store, key)));
        }
        eventually(() -> assertThat(filesThatNameThePerson()).isEmpty());
        assertThat(cluster.get("/items/_count").ok().path("count").asInt()).isEqualTo(2);
    }

    /** Each kind of job, by the document, a script and a query. Their records, and the index that refused the copies, outlast the erasure. */
    private void failOnThePerson() {
        String numbers = "{\"mappings\": {\"properties\": {\"seller\": {\"type\": \"long\"}}}}";
        cluster.createIndex("trial", numbers);
        String query = "\"query\": {\"term\": {\"seller\": \"" + PERSON + "\"}}";
        String script =
                "\"script\": \"if (ctx._source.seller == '" + PERSON + "') Long.parseLong(ctx._source.seller)\"";
        String copying = "\"source\": {\"index\": \"items\", " + query + "}, \"dest\": {\"index\": \"trial\"}";
        for (List<String> job : List.of(
                List.of("/_reindex?wait_for_completion=false", "{" + copying + "}"),
                List.of("/_reindex?wait_for_completion=false", "{" + copying + ", " + script + "}"),
                List.of("/items/_update_by_query?wait_for_completion=false", "{" + query + ", " + script + "}"),
                List.of("/items-1/_rebuild/attempt", numbers))) {
            String task = "/_tasks/"
                    + cluster.call("POST", job.getFirst(), job.getLast())
                            .ok()
                            .path("task")
                            .asText();
            eventually(() -> assertThat(cluster.get(task).ok().findValues("failures"))
                    .anyMatch(failures -> !failures.isEmpty()));
            cluster.call("POST", task + "/_cancel?wait_for_completion=true", "");
        }
    }

    private static List<String> keys(BlobStore store) {
        BlobStore.Page all = store.list("", null).join();
        assertThat(all.continuation()).isNull();
        return all.entries().stream().map(BlobStore.Entry::key).toList();
    }

    private static boolean namesThePerson(BlobStore store, String key) {
        return store.get(key)
                .thenApply(blob -> hasTheName(blob.bytes()))
                .exceptionally(deletedMeanwhile -> false)
                .join();
    }

    private List<Path> filesThatNameThePerson() {
        return cluster.launcher().nodes().stream()
                .flatMap(node -> filesIn(Path.of(node.dataDir())).stream())
                .filter(file -> {
                    try {
                        return hasTheName(Files.readAllBytes(file));
                    } catch (IOException deletedMeanwhile) {
                        return false;
                    }
                })
                .toList();
    }

    private static List<Path> filesIn(Path folder) {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).toList();
        } catch (IOException | UncheckedIOException deletedMeanwhile) {
            return filesIn(folder);
        }
    }

    private static boolean hasTheName(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1).contains(PERSON);
    }
}
