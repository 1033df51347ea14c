package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Assortment;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The index under load. Its mapping records what it was made from, which marks it as the generator's own to replace,
 * and lets a later run compute the same items.
 */
record BenchIndex(String name, Shape shape) {
    private static final String META_KEY = "sluice_bench";
    private static final int LOAD_BULK_SIZE = 500;
    private static final int LOAD_THREADS = 24;

    /** An index that records no assortment has the standard one. */
    record Shape(long seed, int items, int shards, int replicas, long refreshMillis, Assortment assortment) {
        Shape {
            assortment = Objects.requireNonNullElse(assortment, Assortment.STANDARD);
        }
    }

    /** The parts of a load start side by side, so none of them replaces an index. */
    static BenchIndex create(Client client, TrafficOptions options) throws IOException, InterruptedException {
        BenchIndex index = new BenchIndex(
                options.index,
                new Shape(
                        options.seed,
                        options.items(),
                        options.shards(),
                        options.replicas,
                        options.refresh.toMillis(),
                        options.assortment()));
        boolean alone = options.part().count() == 1;
        requireNodes(client, options.replicas);
        if (alone && find(client, index.name).isPresent())
            client.callPatiently(Request.of("DELETE", "/" + index.name, "")).json();
        Reply created =
                client.callPatiently(Request.of("PUT", "/" + index.name, index.definition(options.indexSettings)));
        if (!created.ok() && !find(client, index.name).equals(Optional.of(index))) {
            throw new IOException("cannot create " + index.name + ": " + created.summary());
        }
        return index;
    }

    static Optional<BenchIndex> find(Client client, String name) throws IOException {
        Optional<JsonNode> shape = ownMeta(client, name, META_KEY);
        if (shape.isEmpty()) return Optional.empty();
        return Optional.of(new BenchIndex(name, Json.MAPPER.treeToValue(shape.get(), Shape.class)));
    }

    /** Empty if there is no such index. One whose mapping lacks the key is somebody else's, and is refused. */
    static Optional<JsonNode> ownMeta(Client client, String name, String key) throws IOException {
        Reply reply = client.call(Request.get("/" + name + "/_mapping"));
        if (reply.status() == 404) return Optional.empty();
        JsonNode shape = reply.json().path(name).at("/mappings/_meta/" + key);
        if (!shape.isObject()) {
            throw new IllegalArgumentException(name + " exists and bench did not make it; choose another --index");
        }
        return Optional.of(shape);
    }

    Marketplace marketplace() {
        return new Marketplace(shape.assortment, shape.seed, shape.items, shape.shards);
    }

    Request bulk(String body) {
        return Request.of("POST", "/" + name + "/_bulk", body);
    }

    /** Returns once every copy in that region serves. */
    void followOn(Client follower) throws IOException, InterruptedException {
        String route = "/_plugins/_replication/" + name;
        if (find(follower, name).isEmpty()) {
            String leader = Json.object()
                    .put("leader_alias", "leader")
                    .put("leader_index", name)
                    .toString();
            follower.callPatiently(Request.of("PUT", route + "/_start", leader)).json();
        }
        awaitGreen(follower, name);
    }

    static void awaitGreen(Client client, String name) throws IOException, InterruptedException {
        Duration limit = Duration.ofMinutes(10);
        Instant deadline = Instant.now().plus(limit);
        Reply reply;
        do {
            reply = client.callPatiently(
                    Request.get("/_cluster/health/" + name + "?wait_for_status=green&timeout=10s"));
        } while (reply.status() == 408 && Instant.now().isBefore(deadline));
        if (!reply.ok()) throw new IOException(name + " did not turn green: " + reply.summary());
    }

    /** Sends the items as fast as they are taken. A whole item can safely be sent twice. */
    void load(Client client, Marketplace market, UpdateStream stream) throws InterruptedException, ExecutionException {
        Iterator<List<Write>> bulks = stream.load(LOAD_BULK_SIZE);
        PatientBulks<Write> sender =
                new PatientBulks<>(client, name, writes -> Write.bulkBody(market, writes), Duration.ofMillis(500));
        ReentrantLock turn = new ReentrantLock();
        Callable<Boolean> loader = () -> {
            while (true) {
                List<Write> writes;
                turn.lock();
                try {
                    if (!bulks.hasNext()) return true;
                    writes = bulks.next();
                } finally {
                    turn.unlock();
                }
                sender.send(writes, false);
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(LOAD_THREADS)) {
            for (var finished : threads.invokeAll(Collections.nCopies(LOAD_THREADS, loader))) finished.get();
        }
    }

    static void requireNodes(Client client, int replicas) throws IOException {
        int nodes = client.call(Request.get("/_cluster/health"))
                .json()
                .path("number_of_data_nodes")
                .asInt();
        if (nodes <= replicas) {
            throw new IllegalArgumentException("%d replicas need %d nodes, and the cluster has %d; lower --replicas"
                    .formatted(replicas, replicas + 1, nodes));
        }
    }

    private String definition(Map<String, String> moreSettings) throws IOException {
        ObjectNode definition = Json.object();
        ObjectNode settings = definition
                .putObject("settings")
                .put("number_of_shards", shape.shards)
                .put("number_of_replicas", shape.replicas)
                .put("refresh_interval", shape.refreshMillis + "ms");
        moreSettings.forEach(settings::put);
        ObjectNode mappings = definition.putObject("mappings").put("dynamic", "strict");
        mappings.putObject("_meta").set(META_KEY, Json.MAPPER.valueToTree(shape));
        ObjectNode fields = (ObjectNode) Json.MAPPER.readTree(Listing.MAPPED_FIELDS);
        fields.putObject("marker").put("type", "long");
        mappings.set("properties", fields);
        return definition.toString();
    }
}
