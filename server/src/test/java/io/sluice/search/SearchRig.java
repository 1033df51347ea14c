package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.write.FakeCatalog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * An index named {@code items} on nodes in one process. Node {@code p} has every primary, and {@code client} has no copy. Even
 * shards have replicas on {@code a1} and {@code a2}, and odd ones on {@code b1} and {@code b2}.
 */
final class SearchRig implements Closeable {
    static final String MAPPINGS = """
            {"properties": {
              "title": {"type": "text"}, "brand": {"type": "keyword", "store": true}, "tags": {"type": "keyword"},
              "price": {"type": "double"}, "weight": {"type": "float"}, "sizes": {"type": "long"},
              "listed": {"type": "date"}, "sold": {"type": "boolean"},
              "labels": {"type": "keyword"}, "body": {"type": "text"}, "cost": {"type": "scaled_float", "scaling_factor": 100}}}""";

    final FakeCatalog catalog;
    final Schema schema;
    final List<RigShard> shards = new ArrayList<>();

    private final Path root;
    private final Map<ShardId, RigShard> ofOtherIndices = new LinkedHashMap<>();
    private final IndexResources resources;
    private final Map<String, RigNode> nodes = new LinkedHashMap<>();
    private final Layout layout = new Layout(1, 1, "p", new TreeMap<>(), new TreeMap<>());
    private volatile CompletableFuture<Void> nextPublication = new CompletableFuture<>();

    SearchRig(Path root, int shardCount) throws IOException {
        this(root, shardCount, 2);
    }

    /** With more groups, the shards take turns among {@code a}, {@code b}, {@code c} and so on. */
    SearchRig(Path root, int shardCount, int groups) throws IOException {
        this(root, shardCount, groups, new IndexResources());
    }

    SearchRig(Path root, int shardCount, int groups, IndexResources resources) throws IOException {
        this(root, shardCount, groups, resources, MAPPINGS);
    }

    SearchRig(Path root, int shardCount, int groups, IndexResources resources, String mappings) throws IOException {
        this(root, groups, resources, new FakeCatalog(shardCount, mappings));
    }

    SearchRig(Path root, int groups, IndexResources resources, FakeCatalog catalog) throws IOException {
        this.root = root;
        this.resources = resources;
        this.catalog = catalog;
        schema = Schema.of(catalog.index().settings(), catalog.index().mappings());
        for (int i = 0; i < catalog.index().shards(); i++) {
            shards.add(new RigShard(root.resolve("shard" + i), resources, schema));
            layout.shards()
                    .put(
                            catalog.index().shard(i),
                            new Layout.Assignment("p", 0, false, replicas(i % groups), List.of()));
        }
        List<String> names = new ArrayList<>(List.of("client", "p"));
        for (int group = 0; group < groups; group++) names.addAll(replicas(group));
        for (String name : names) {
            layout.nodes().put(name, new Layout.Member(name, "", "", "", true, false));
            nodes.put(name, new RigNode(name, this));
        }
    }

    private static List<String> replicas(int group) {
        return List.of((char) ('a' + group) + "1", (char) ('a' + group) + "2");
    }

    /** Adds an index of one shard, which has its replicas on {@code b1} and {@code b2}. */
    RigShard addIndex(String name, ObjectNode mappings) throws IOException {
        var index = new IndexMetadata(name, name + "-uuid", 0, 1, 0, 1000, Json.object(), mappings, 1, Json.object());
        var shard = new RigShard(root.resolve(name), resources, Schema.of(index.settings(), mappings));
        ofOtherIndices.put(index.shard(0), shard);
        layout.shards().put(index.shard(0), new Layout.Assignment("p", 0, false, replicas(1), List.of()));
        catalog.update(old -> old.with(index)).join();
        return shard;
    }

    static JsonNode json(String singleQuoted) {
        return Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    static void assertFails(JsonNode answer, int status, String... words) {
        assertThat(answer.path("status").asInt()).as("%s", answer).isEqualTo(status);
        assertThat(answer.path("error").toString()).contains(words);
    }

    static List<String> ids(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id").asText())
                .toList();
    }

    /** Puts document {@code i} in shard {@code i} modulo their number, with {@code i} as its id, and publishes. */
    void load(String... singleQuoted) throws IOException {
        for (int i = 0; i < singleQuoted.length; i++)
            shards.get(i % shards.size()).put("" + i, singleQuoted[i].replace('\'', '"'));
        publish();
    }

    void publish() throws IOException {
        for (RigShard shard : shards) shard.publish();
        CompletableFuture<Void> done = nextPublication;
        nextPublication = new CompletableFuture<>();
        done.complete(null);
    }

    CompletableFuture<Void> nextPublication() {
        return nextPublication;
    }

    RigNode node(String name) {
        return nodes.get(name);
    }

    /** Closes the node of the same name. */
    void replace(RigNode node) {
        nodes.put(node.name, node).close();
    }

    List<RigNode> nodes() {
        return List.copyOf(nodes.values());
    }

    RigShard shard(ShardId id) {
        return ofOtherIndices.getOrDefault(id, shards.get(id.number()));
    }

    Layout layout() {
        return layout;
    }

    void awaitNoOpenView() {
        eventually(() -> assertThat(shards).allMatch(shard -> shard.openViews() == 0, "has no open view"));
    }

    /** Fails if a search has leaked a view. */
    @Override
    public void close() throws IOException {
        nodes.values().forEach(RigNode::close);
        awaitNoOpenView();
        for (RigShard shard : shards) shard.close();
        for (RigShard shard : ofOtherIndices.values()) shard.close();
        resources.close();
    }
}
