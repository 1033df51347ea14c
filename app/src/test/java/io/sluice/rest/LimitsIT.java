package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static io.sluice.rest.LimitQueries.many;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import io.sluice.rest.LimitRoutes.Case;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Sends every route, and every kind of query and field, at its limits to nodes with small heaps: many at once, and over many indices. No
 * node may end, and each must have its memory back afterwards. {@code -Dlimits.clients=N} and {@code -Dlimits.indices=N} press harder,
 * and {@code -Dlimits.only=REGEX} picks cases.
 */
final class LimitsIT {
    private static final int CLIENTS = Integer.getInteger("limits.clients", 6);
    private static final int INDICES = Integer.getInteger("limits.indices", 24);
    private static final List<Case> CASES = LimitRoutes.all();

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("--nodes=2", "--heap=256m", "--processors=4", "--store-latency=none");

    @BeforeAll
    static void load() {
        store("/_synonyms/shop", LimitRoutes.SYNONYMS);
        for (int i = 0; i < 8; i++)
            store("/_ltr/_featureset/large" + i, "{'featureset': {'features': [" + LimitRoutes.FEATURES + "]}}");
        store(
                "/_ltr/_featureset/listed",
                "{'featureset': {'features': ["
                        + many(500, "{'name': 'f#', 'template': {'terms': {'keyword': '{{@toJson}}list{{/toJson}}'}}}")
                                .replace('@', '#')
                        + "]}}");
        // Each index has its own analysis.
        String index = """
                {'settings': {'number_of_replicas': 0, 'history.retention': '1h', 'analysis': {
                   'filter': {'live': {'type': 'synonym_graph', 'synonyms_set': 'shop', 'updateable': true},
                              'own': {'type': 'stop', 'stopwords': ['%s']}},
                   'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['live', 'own']}}}},
                 'mappings': %s}""";
        store("/written", index.formatted("written", LimitQueries.MAPPINGS));
        for (int i = 0; i < Math.max(INDICES, CLIENTS); i++) {
            store("/shop-" + i + "?wait_for_active_shards=0", index.formatted("stop" + i, LimitQueries.MAPPINGS));
        }
        for (int i = 0; i < Math.max(INDICES, CLIENTS); i++) store("/shop-" + i + "/_doc/1", LimitQueries.DOCUMENT);
        CLUSTER.call("POST", "/_refresh", "").ok();
    }

    private static void store(String path, String body) {
        CLUSTER.call("PUT", path, body.replace('\'', '"')).ok();
    }

    @Test
    void everyRouteHasACase() {
        assertThat(CLUSTER.get("/_security/routes").ok().path("routes").findValuesAsText("name"))
                .hasSizeGreaterThan(100)
                .filteredOn(
                        route -> CASES.stream().noneMatch(each -> each.route().equals(route)))
                .as("routes that have no case in LimitRoutes")
                .isEmpty();
    }

    @Test
    void noRequestEndsANode() {
        List<String> wrong = new ArrayList<>();
        for (Case each : CASES) {
            if (!each.toString().matches(System.getProperty("limits.only", ".*"))) continue;
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                List<CompletableFuture<TestCluster.Response>> answers = IntStream.range(0, CLIENTS)
                        .mapToObj(client -> CompletableFuture.supplyAsync(() -> send(each, client), threads))
                        .toList();
                CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                        .exceptionally(_ -> null)
                        .join();
                for (ClusterProcess node : CLUSTER.launcher().nodes())
                    assertThat(node.process())
                            .as("%s after %s", node.name(), each)
                            .isPresent();
                // A bulk that was saved gets one if its answer finds no room.
                if (!each.route().equals("bulk"))
                    assertThat(answers)
                            .as("%s", each)
                            .noneMatch(answer -> answer.join().status() == 500);
                TestCluster.Response first =
                        untilNotBusy(each, answers.getFirst().join());
                // A change that timed out may have been made, and is then refused the second time.
                if (!isRight(each, first.status()) && answers.getFirst().join().status() != 503)
                    wrong.add(each + ": "
                            + first.body()
                                    .substring(0, Math.min(300, first.body().length())));
            }
            awaitMemory(each);
        }
        assertThat(wrong).as("cases that do not reach their route's work").isEmpty();
    }

    private static TestCluster.Response send(Case each, int client) {
        String[] address = each.address().replace("@", "" + client).split(" ", 2);
        String node = CLUSTER.nodeNames().getFirst();
        return CLUSTER.callOn(
                node,
                address[0],
                address[1],
                each.body().replace("@", "" + client).replace('\'', '"'));
    }

    /** A 429 says that the request can succeed later. The next cases need what the first client has made. */
    private static TestCluster.Response untilNotBusy(Case each, TestCluster.Response first) {
        List<TestCluster.Response> tries = new ArrayList<>(List.of(first));
        eventually(() -> {
            if (isBusy(tries.getLast())) tries.add(send(each, 0));
            assertThat(isBusy(tries.getLast()))
                    .as("%s: %s", each, tries.getLast())
                    .isFalse();
        });
        return tries.getLast();
    }

    private static boolean isBusy(TestCluster.Response answer) {
        return answer.status() == 429 || answer.status() == 503;
    }

    private static boolean isRight(Case each, int status) {
        return status / 100 == 2 || status == 413 || status == each.status();
    }

    /** Work that goes on after its request has ended holds a claim. */
    private static void awaitMemory(Case after) {
        for (String node : CLUSTER.nodeNames()) {
            eventually(() -> assertThat(CLUSTER.callOn(node, "GET", "/_nodes/" + node + "/stats/breaker", "")
                            .ok()
                            .requiredAt("/nodes/" + node + "/breakers/requests/estimated_size_in_bytes")
                            .asLong())
                    .as("%s after %s", node, after)
                    .isLessThan(100_000));
        }
    }
}
