package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.launch.TestCluster;
import io.sluice.write.route.WriteRouter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A one-shard index on a real cluster, and a record of the writes that were acknowledged. */
final class Shop {
    private static final int FILLER_BYTES = 30_000;
    private static final Duration FAILOVER = Duration.ofSeconds(5);

    private final TestCluster cluster;
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Random random = new Random(1);
    private final AtomicInteger written = new AtomicInteger();

    Shop(TestCluster cluster, int replicas) {
        this.cluster = cluster;
        cluster.createIndex("shop", """
                {"settings": {"number_of_shards": 1, "number_of_replicas": %d},
                 "mappings": {"dynamic": false, "properties": {}}}""".formatted(replicas));
    }

    void setRefreshInterval(String interval) {
        assertThat(cluster.call("PUT", "/shop/_settings", "{\"refresh_interval\": \"" + interval + "\"}")
                        .ok()
                        .path("acknowledged")
                        .asBoolean())
                .isTrue();
        // The primary is already waiting for a refresh that it timed by the old interval. This one takes its place.
        cluster.call("POST", "/shop/_refresh", "").ok();
    }

    String primary() {
        return cluster.primaryOf("shop", 0);
    }

    List<String> replicas() {
        return cluster.nodesHolding("shop", 0, false);
    }

    /** Writes one item through that node, and returns the term that took it. */
    long write(String via, String refresh) {
        String id = "item-" + written.getAndIncrement();
        return acknowledge(id, put(via, id, refresh));
    }

    /**
     * As {@link #write}, through a node that is paused meanwhile. It must succeed, unless the pause itself left less than a
     * failover's time of what a node may hold a write for. Only then is a 503 right, and it must tell the truth.
     *
     * @param resumedAt {@link System#nanoTime} at the end of the pause
     */
    long writeThroughPause(String via, CompletableFuture<Long> resumedAt) {
        String id = "item-" + written.getAndIncrement();
        long start = System.nanoTime();
        TestCluster.Response answer = put(via, id, "false");
        if (answer.status() != 503) return acknowledge(id, answer);
        assertThat(Duration.ofNanos(resumedAt.join() - start))
                .as("the pause that excuses %s", answer.body())
                .isGreaterThan(WriteRouter.MAX_WAIT.minus(FAILOVER));
        assertThat(answer.body()).containsAnyOf("was not saved", "may have been saved");
        TestCluster.Response again = put(via, id, "false");
        assertThat(again.ok().path("_version").asInt())
                .isLessThanOrEqualTo(answer.body().contains("was not saved") ? 1 : 2);
        return acknowledge(id, again);
    }

    private TestCluster.Response put(String via, String id, String refresh) {
        return cluster.callOn(via, "PUT", "/shop/_doc/" + id + "?refresh=" + refresh, "{}");
    }

    private long acknowledge(String id, TestCluster.Response answer) {
        long term = answer.ok().path("_primary_term").asLong();
        acknowledged.add(id);
        return term;
    }

    /** Writes about that many megabytes that do not compress, in one bulk. */
    void writeMegabytes(String via, int megabytes, String refresh) {
        writeNoise(via, megabytes * 1_000_000 / FILLER_BYTES, FILLER_BYTES, refresh);
    }

    /** As one item, since a shard that is being loaded spreads a bulk over several threads' segments. */
    void writeOneSegment(String via, int megabytes) {
        writeNoise(via, 1, megabytes * 1_000_000, "true");
    }

    private void writeNoise(String via, int items, int bytesEach, String refresh) {
        StringBuilder body = new StringBuilder();
        List<String> ids = new ArrayList<>();
        byte[] noise = new byte[bytesEach];
        while (ids.size() < items) {
            ids.add("item-" + written.getAndIncrement());
            random.nextBytes(noise);
            body.append("{\"index\":{\"_id\":\"%s\"}}\n{\"filler\":\"%s\"}\n"
                    .formatted(ids.getLast(), Base64.getEncoder().encodeToString(noise)));
        }
        assertThat(cluster.callOn(via, "POST", "/shop/_bulk?refresh=" + refresh, body.toString())
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
        acknowledged.addAll(ids);
    }

    /** Searches exactly that node's copy. */
    TestCluster.Response search(String node) {
        return cluster.callOn(
                node,
                "GET",
                "/shop/_search?size=10000&_source=false&checkpoints=true&preference=_shards:0|_only_nodes:" + node,
                "");
    }

    void assertCompleteOn(String node) {
        assertThat(search(node)
                        .ok()
                        .path("hits")
                        .path("hits")
                        .valueStream()
                        .map(hit -> hit.path("_id").asText()))
                .as("the items on " + node)
                .containsExactlyInAnyOrderElementsOf(acknowledged);
    }

    void awaitCompleteOn(List<String> nodes) {
        eventually(() -> nodes.forEach(this::assertCompleteOn));
    }

    /** Reads the bucket as a client of its own. */
    <T> T bucket(Function<BlobStore, CompletableFuture<T>> request) {
        try (S3BlobStore store =
                new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"))) {
            return request.apply(store).join();
        }
    }

    List<String> keys(String prefix) {
        return bucket(store -> store.list(prefix, null)).entries().stream()
                .map(BlobStore.Entry::key)
                .toList();
    }

    Owner owner() {
        String key = keys(Keys.SHARDS).stream()
                .filter(name -> name.endsWith("/owner"))
                .findFirst()
                .orElseThrow();
        return Owner.decode(bucket(store -> store.get(key)).bytes());
    }

    Head head(String writer) {
        return Head.decode(bucket(store -> store.get(Keys.head(writer))).bytes());
    }

    /** The manifest of the latest published checkpoint. */
    Manifest manifest() {
        Extent extent = head(owner().writer()).entries().getFirst().checkpoint().manifest();
        return Manifest.decode(Arrays.copyOfRange(
                bucket(store -> store.get(extent.key())).bytes(), (int) extent.offset(), (int) extent.end()));
    }

    /** One of the store's counters for a node, such as "GET segments" and "bytesOut". */
    long counted(String node, String kind, String counter) {
        return cluster.storeStats()
                .path("clients")
                .path(node)
                .path("kinds")
                .path(kind)
                .path(counter)
                .asLong();
    }
}
