package io.sluice.rest.document;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Operations of several steps, while their documents and indices change under them. Single quotes stand for double ones. */
class ChangingIndicesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String ONE_COPY = "{'settings':{'number_of_shards':1,'number_of_replicas':0}}";

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }

    private static <T> CompletableFuture<T> aside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    }

    private static void create(String index) {
        CLUSTER.createIndex(index, ONE_COPY.replace('\'', '"'));
    }

    private static void load(String index, int from, int to, IntFunction<String> source) {
        String items = IntStream.range(from, to)
                .mapToObj(n -> "{'index':{'_id':" + n + "}}\n" + source.apply(n) + "\n")
                .collect(Collectors.joining());
        assertThat(call("POST", "/" + index + "/_bulk?refresh=true", items)
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private static int count(String index) {
        return CLUSTER.get("/" + index + "/_count").ok().path("count").asInt();
    }

    /** Starts one of twenty pages, and returns once its first have been deleted. */
    private static CompletableFuture<Response> beginDeleting(String index, String path, String query) {
        CompletableFuture<Response> deletion = aside(() -> call("POST", path, "{'query':" + query + "}"));
        eventually(
                () -> assertThat(CLUSTER.get("/" + index + "/_doc/0").status()).isEqualTo(404));
        return deletion;
    }

    @Test
    void deleteByQueryKeepsToTheTermsThatItsPrefixStoodForAtFirst() {
        create("prefix");
        load("prefix", 0, 1_000, _ -> "{'title':'model1'}");
        load("prefix", 1_000, 20_000, _ -> "{'title':'model2'}");
        load("prefix", 20_000, 20_010, _ -> "{'title':'model3'}");
        CompletableFuture<Response> deletion = beginDeleting(
                "prefix",
                "/prefix/_delete_by_query?refresh=true",
                "{'match_phrase_prefix':{'title':{'query':'model','max_expansions':2}}}");
        call("POST", "/prefix/_refresh", "").ok();
        assertThat(deletion.join().ok().path("deleted").asInt()).isEqualTo(20_000);
        assertThat(count("prefix")).isEqualTo(10);
    }

    @Test
    void deleteByQueryScoresAsASearchDoes() {
        create("boosted");
        load("boosted", 1, 21, n -> "{'reports':" + n + "}");
        String body =
                "{'query':{'function_score':{'field_value_factor':{'field':'reports'},'min_score':8,'boost':0.5}}}";
        int shown = call("POST", "/boosted/_search?size=20", body)
                .ok()
                .at("/hits/hits")
                .size();
        assertThat(call("POST", "/boosted/_delete_by_query", body)
                        .ok()
                        .path("deleted")
                        .asInt())
                .isEqualTo(shown)
                .isEqualTo(5);
    }

    @Test
    void deleteByQueryOfAPatternGoesOnWithTheIndicesThatAreLeft() {
        create("logs-1");
        create("logs-2");
        load("logs-1", 0, 20_000, _ -> "{}");
        load("logs-2", 0, 1, _ -> "{}");
        CompletableFuture<Response> deletion =
                beginDeleting("logs-1", "/logs-*/_delete_by_query?refresh=true", "{'match_all':{}}");
        call("DELETE", "/logs-2", "").ok();
        assertThat(deletion.join().ok().path("deleted").asInt()).isBetween(20_000, 20_001);
        assertThat(count("logs-1")).isZero();
    }

    @Test
    void deleteByQueryAnswersNo4xxOnceItHasDeleted() {
        create("blocked");
        load("blocked", 0, 20_000, _ -> "{}");
        CompletableFuture<Response> deletion =
                beginDeleting("blocked", "/blocked/_delete_by_query", "{'match_all':{}}");
        call("PUT", "/blocked/_settings", "{'blocks.write':true}").ok();
        JsonNode answer = deletion.join().json();
        assertThat(deletion.join().status()).isEqualTo(answer.path("deleted").asInt() == 20_000 ? 200 : 503);
    }

    @Test
    void deleteByQueryLeavesAnIndexAloneOnceItsAliasHasMoved() {
        create("old");
        create("new");
        load("old", 0, 20_000, _ -> "{}");
        call("PUT", "/old/_alias/moving", "").ok();
        CompletableFuture<Response> deletion = beginDeleting("old", "/moving/_delete_by_query", "{'match_all':{}}");
        call(
                        "POST",
                        "/_aliases",
                        "{'actions':[{'remove':{'index':'old','alias':'moving'}},{'add':{'index':'new','alias':'moving'}}]}")
                .ok();
        call("POST", "/old/_refresh", "").ok();
        int left = count("old");
        assertThat(deletion.join().json().path("deleted").asInt()).isEqualTo(20_000 - left);
        assertThat(deletion.join().status()).isEqualTo(left == 0 ? 200 : 503);
    }

    @Test
    void readsAndRefreshesOfAnAliasOrPatternOutlastTheDeletionOfAnIndex() {
        int versions = 6;
        for (int version = 0; version < versions; version++) {
            create("shop-" + version);
            load("shop-" + version, 0, 1, _ -> "{'tag':'a'}");
        }
        call("PUT", "/shop-0/_alias/current", "").ok();
        List<Supplier<Response>> requests = List.of(
                () -> CLUSTER.get("/current/_doc/0"),
                () -> CLUSTER.get("/current/_source/0?refresh=true"),
                () -> call("POST", "/current/_mget", "{'ids':[0]}"),
                () -> call(
                        "POST",
                        "/current/_search",
                        "{'query':{'terms':{'tag':{'index':'current','id':'0','path':'tag'}}}}"),
                () -> call("POST", "/current/_refresh", ""),
                () -> call("POST", "/shop-*/_flush", ""),
                () -> call("POST", "/shop-*/_forcemerge", ""));
        AtomicBoolean over = new AtomicBoolean();
        Set<String> failures = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<Integer>> clients = requests.stream()
                .map(request -> aside(() -> {
                    int sent = 0;
                    for (; !over.get(); sent++) {
                        Response response = request.get();
                        if (response.status() != 200 || response.body().contains("error"))
                            failures.add(response.body());
                    }
                    return sent;
                }))
                .toList();
        try {
            for (int version = 1; version < versions; version++) {
                String actions =
                        "{'actions':[{'add':{'index':'shop-%d','alias':'current'}},{'remove_index':{'index':'shop-%d'}}]}"
                                .formatted(version, version - 1);
                call("POST", "/_aliases", actions).ok();
            }
        } finally {
            over.set(true);
        }
        assertThat(clients).allSatisfy(client -> assertThat(client.join()).isPositive());
        assertThat(failures).isEmpty();
    }
}
