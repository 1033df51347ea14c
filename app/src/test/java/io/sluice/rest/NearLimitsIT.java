package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Mappings, documents and searches near the stated limits, sent to one node with a small heap. It must not end, or lose a write. */
final class NearLimitsIT {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int ROUNDS = Integer.getInteger("rounds", 5);
    private static final int CLIENTS = 4;
    private static final int REQUESTS_OF_A_CLIENT = 4;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1", "--heap=384m", "--processors=4", "--store-latency=none");

    @AfterEach
    void theNodeRunsAndHasItsMemoryBack() {
        for (ClusterProcess node : cluster.launcher().nodes())
            assertThat(node.process()).as(node.name()).isPresent();
        eventually(() -> assertThat(cluster.get("/_metrics").body().lines())
                .filteredOn(line -> line.startsWith("sluice_request_memory_used_bytes "))
                .singleElement()
                .satisfies(line ->
                        assertThat(Double.parseDouble(line.split(" ", -1)[1])).isLessThan(40_000)));
    }

    @Test
    void extremeRequestsAreAnsweredAndWhatWasAcknowledgedOutlivesAKill() throws Exception {
        Random seeds = new Random(SEED);
        Map<String, Boolean> saved = new ConcurrentHashMap<>();
        try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS)) {
            for (int round = 0; round < ROUNDS; round++) {
                String index = "/items-" + round;
                if (send("PUT", index, new Extremes(seeds.nextLong()).index()).status() != 200) continue;
                List<Future<?>> running = new ArrayList<>();
                for (int client = 0; client < CLIENTS; client++) {
                    Extremes extremes = new Extremes(seeds.nextLong());
                    String id = String.valueOf(client);
                    running.add(clients.submit(() -> use(index, id, extremes, saved)));
                }
                for (Future<?> client : running) client.get();
            }
        }
        assertThat(saved).isNotEmpty();

        String node = cluster.nodeNames().getFirst();
        cluster.kill(node);
        cluster.start(node);
        for (String path : saved.keySet())
            eventually(() -> cluster.get(path + "?_source=false").ok());
    }

    @Test
    void ordinaryLargeInputsAreTaken() {
        Extremes extremes = new Extremes(SEED);
        cluster.createIndex("books", """
                {"settings": {"number_of_replicas": 0, "analysis": {
                    "filter": {"edges": {"type": "edge_ngram", "min_gram": 1, "max_gram": 20}},
                    "analyzer": {"typing": {"tokenizer": "standard", "filter": ["lowercase", "edges"]}}}},
                 "mappings": {"properties": {"all": {"type": "text"},
                    "text": {"type": "text", "copy_to": "all", "fields": {"typed": {"type": "text", "analyzer": "typing"}}}}}}""");
        cluster.call("PUT", "/books/_doc/long", "{\"text\": \"" + extremes.prose(3_000_000) + "\"}")
                .ok();
        StringBuilder bulk = new StringBuilder();
        for (int item = 0; item < 2_000; item++)
            bulk.append("{\"index\": {}}\n{\"text\": \"")
                    .append(extremes.prose(1_500))
                    .append("\"}\n");
        assertThat(cluster.call("POST", "/books/_bulk?refresh=true", bulk.toString())
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
        assertThat(cluster.get("/books/_count").ok().path("count").asInt()).isEqualTo(2_001);
        cluster.call(
                        "POST",
                        "/books/_analyze",
                        "{\"analyzer\": \"typing\", \"text\": \"" + extremes.prose(9_000) + "\"}")
                .ok();
    }

    private void use(String index, String id, Extremes extremes, Map<String, Boolean> saved) {
        String document = index + "/_doc/" + id;
        for (int request = 0; request < REQUESTS_OF_A_CLIENT; request++) {
            switch (extremes.below(8)) {
                case 0, 1, 2 -> {
                    if (send("PUT", document, extremes.document()).status() < 300) saved.put(document, true);
                }
                case 3 -> send("POST", index + "/_update/" + id, "{\"doc\": " + extremes.document() + "}");
                case 4 -> send("POST", index + "/_bulk", extremes.bulk());
                case 5 -> send("POST", index + "/_analyze", extremes.analyze());
                case 6 -> send("GET", document + "?stored_fields=*&refresh=true", "");
                default -> send("POST", index + "/_search", extremes.search());
            }
        }
    }

    /** A 503 is a write that was refused after it had added its fields. */
    private TestCluster.Response send(String method, String path, String body) {
        TestCluster.Response answer = cluster.call(method, path, body);
        String shown = answer.body().substring(0, Math.min(300, answer.body().length()));
        assertThat(answer.status())
                .as("%s %s with seed %d: %s", method, path, SEED, shown)
                .isIn(200, 201, 400, 404, 413, 429, 503);
        return answer;
    }
}
