package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import io.sluice.transport.UnreachableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which copies answer, and what happens when they are stale, slow, busy or gone. */
class FanOutTest {
    private static final String QUERY = "search/query";
    private static final String FETCH = "search/fetch";

    /** Large enough that the hits of two nodes are fetched in a second round. */
    private static final String TWO_ROUNDS = "{'size':100,'sort':'price'}";

    private SearchRig rig;
    private RigNode client;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 4);
        rig.load("{'price':0}", "{'price':1}", "{'price':2}", "{'price':3}");
        client = rig.node("client");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private List<String> nodesAnswering(RigNode gatherer, String preference) {
        return gatherer.search("checkpoints=true&preference=" + preference, "")
                .path("checkpoints")
                .findValuesAsText("node");
    }

    private void age(long millis, String... nodes) {
        for (String node : nodes) rig.node(node).proof = () -> millis;
    }

    private void gate(String action, Supplier<CompletableFuture<?>> effect, String... nodes) {
        for (String node : nodes)
            rig.node(node).gate =
                    called -> called.name().startsWith(action) ? effect.get() : CompletableFuture.completedFuture(null);
    }

    @Test
    void shardsWithTheSameReplicasShareOneCall() {
        List<String> nodes = nodesAnswering(client, "shopper-7");
        assertThat(nodes)
                .containsExactly(nodes.get(0), nodes.get(1), nodes.get(0), nodes.get(1))
                .doesNotContain("p");
        assertThat(rig.nodes().stream().flatMap(node -> node.received.stream()).filter(name -> !name.endsWith("ping")))
                .containsExactly(QUERY, QUERY);
    }

    @Test
    void manyShardsAreSharedOutOnlyToAggregate(@TempDir Path root) throws IOException {
        try (SearchRig wide = new SearchRig(root, 20)) {
            wide.load("{'price':1}", "{'price':2}", "{'price':4}");
            String evenShards = "checkpoints=true&preference=_shards:0,2,4,6,8,10,12,14,16,18";
            // A slow call may be hedged to the other replica.
            eventually(() -> {
                assertThat(wide.node("a1").search(evenShards, "").findValuesAsText("node"))
                        .containsOnly("a1");
                JsonNode summed = wide.node("a1").search(evenShards, "{'aggs':{'all':{'sum':{'field':'price'}}}}");
                assertThat(summed.findValuesAsText("node"))
                        .containsExactly("a1", "a1", "a1", "a1", "a1", "a1", "a2", "a2", "a2", "a2");
                assertThat(summed.at("/aggregations/all/value").asInt()).isEqualTo(5);
            });
        }
    }

    @Test
    void aCustomPreferenceGetsTheSameCopyThroughEveryNode() {
        List<String> first = nodesAnswering(client, "shopper-7");
        for (RigNode node : rig.nodes())
            assertThat(nodesAnswering(node, "shopper-7")).isEqualTo(first);
        assertThat(IntStream.range(0, 40)
                        .mapToObj(i -> nodesAnswering(client, "shopper-" + i).getFirst())
                        .distinct())
                .containsExactlyInAnyOrder("a1", "a2");
    }

    @Test
    void preferencesChooseTheirCopies() {
        assertThat(nodesAnswering(rig.node("p"), "")).doesNotContain("p");
        assertThat(nodesAnswering(client, "_primary")).containsOnly("p");
        assertThat(nodesAnswering(client, "_primary_first")).containsOnly("p");
        assertThat(nodesAnswering(client, "_shards:2|_prefer_nodes:a2")).containsExactly("a2");
        assertThat(nodesAnswering(client, "_only_nodes:*1")).containsExactly("a1", "b1", "a1", "b1");
        assertFails(
                client.request("search", "preference=_shards:1|_only_nodes:a1", ""),
                503,
                "items[1]",
                "none is assigned");
        assertFails(client.request("search", "preference=_nearest", ""), 400, "_nearest");
    }

    @Test
    void aPreferenceForOnlySomeCopiesNeverFallsBack() {
        age(20_000, "p");
        for (String only : List.of("_primary", "_only_local", "_only_nodes:p"))
            assertFails(rig.node("p").request("search", "preference=" + only, ""), 503, "p refuses");
    }

    @Test
    void thePrimaryAnswersOnlyWhenNoReplicaCan() {
        age(10_001, "a1");
        assertThat(nodesAnswering(client, "_shards:0|_prefer_nodes:a1")).containsExactly("a2");
        rig.node("a2").loading = true;
        assertThat(nodesAnswering(rig.node("b1"), "_shards:0")).containsExactly("p");
        assertFails(client.request("search", "preference=_replica", ""), 503, "a1 refuses", "a2 has no copy");
    }

    @Test
    void anExactCopyThatIsStaleRefusesEvenWhatItHasCached() {
        String exact = "preference=_shards:0|_only_nodes:a1";
        for (int i = 0; i < 3; i++) client.search(exact, "");
        assertThat(rig.node("a1").results("cached")).isOne();
        age(12_400, "a1");
        assertFails(
                client.request("search", exact, ""), 503, "no_shard_available_action_exception", "items[0]", "12.4 s");
        assertThat(client.search(exact + "&max_staleness=5m", "")
                        .path("staleness_millis")
                        .asLong())
                .isBetween(12_400L, 300_000L);
    }

    @Test
    void aMissingShardFailsTheSearchUnlessPartialResultsAreAllowed() {
        age(20_000, "a1", "a2", "p");
        assertFails(client.request("search", "", ""), 503, "20.0 s");
        JsonNode partial = client.search("allow_partial_search_results=true", "");
        assertThat(SearchRig.ids(partial)).containsExactly("1", "3");
        assertThat(partial.at("/_shards/failures").findValuesAsText("shard")).containsExactlyInAnyOrder("0", "2");
    }

    @Test
    void aCopyThatAgesOutWhileItSearchesIsNotUsed() {
        AtomicInteger readings = new AtomicInteger();
        rig.node("a1").proof = () -> readings.getAndIncrement() == 0 ? 100 : 10_500;
        assertThat(nodesAnswering(client, "_shards:0|_prefer_nodes:a1")).containsExactly("a2");
    }

    @Test
    void anOldCatalogRefusesUnlessAnOlderViewIsAskedFor() {
        CompletableFuture<RestResponse> ready = client.send("search", "", "");
        ready.join();
        client.catalog.ageMillis = 31_000;
        assertFails(RigNode.leave(ready), 503, "catalog");
        assertFails(client.request("search", "", ""), 503, "catalog");
        assertThat(SearchRig.ids(client.search("max_staleness=5m", ""))).hasSize(4);
    }

    @Test
    void deepInAStoreOutageASearchIsRefusedAtOnceAndInPlainWords() {
        client.catalog.ageMillis = 40_000;
        client.catalog.unansweredMillis = 30_000;
        CompletableFuture<RestResponse> refused = client.send("search", "", "");
        assertThat(refused).isDone();
        assertFails(RigNode.leave(refused), 503, "blob store", "it does not answer");
    }

    @Test
    void aNodeWithAnOlderMappingReadsTheNewOneFirst() {
        rig.node("p").catalog.holdBack();
        rig.catalog.replaceMappings(
                SearchRig.MAPPINGS.replace("\"title\"", "\"added\": {\"type\": \"long\"}, \"title\""));
        assertThat(SearchRig.ids(client.search("preference=_primary", "{'sort':'added'}")))
                .hasSize(4);
    }

    @Test
    void soDoesAGathererThatMustShowItsBuckets() {
        client.catalog.holdBack();
        rig.catalog.replaceMappings(
                SearchRig.MAPPINGS.replace("\"title\"", "\"added\": {\"type\": \"date\"}, \"title\""));
        JsonNode answer = client.search("", "{'aggs':{'a':{'terms':{'field':'added','missing':'2026-01-01'}}}}");
        assertThat(answer.at("/aggregations/a/buckets/0/key_as_string").asText())
                .isEqualTo("2026-01-01T00:00:00.000Z");
    }

    @Test
    void searchesGoAroundAPausedNodeAndReturnToIt() {
        String chosen = nodesAnswering(client, "shopper-7").getFirst();
        CompletableFuture<Void> woken = new CompletableFuture<>();
        gate("", () -> woken, chosen);
        assertThat(nodesAnswering(client, "shopper-7")).hasSize(4).doesNotContain(chosen, "p");
        rig.node(chosen).received.clear();
        for (int i = 0; i < 20; i++) client.search("", "");
        assertThat(rig.node(chosen).received).doesNotContain(QUERY);
        woken.complete(null);
        eventually(() -> assertThat(nodesAnswering(client, "shopper-7")).contains(chosen));
    }

    @Test
    void aSlowCallIsHedgedAndTheLoserCancelled() {
        gate(QUERY, CompletableFuture::new, "a1");
        assertThat(nodesAnswering(client, "_shards:0|_prefer_nodes:a1,a2")).containsExactly("a2");
        assertThat(nodesAnswering(rig.node("b1"), "_shards:0,2")).containsExactly("a2", "a2");
        eventually(() -> {
            client.search("", "");
            assertThat(rig.node("a1").sawCancellation).isDone();
        });
    }

    @Test
    void aDeadNodeIsPassedOver() {
        gate(
                "",
                () -> CompletableFuture.failedFuture(new UnreachableException("connection refused", false)),
                "a1",
                "a2");
        assertThat(nodesAnswering(client, "_shards:0,2")).containsExactly("p", "p");
    }

    @Test
    void aLoadingCopyIsWaitedForThoughAnotherIsDead() {
        gate("", () -> CompletableFuture.failedFuture(new UnreachableException("connection refused", false)), "a1");
        rig.node("a2").loading = true;
        CompletableFuture<RestResponse> waiting = client.send("search", "preference=_shards:0|_replica", "");
        assertThat(waiting).isNotDone();
        rig.node("a2").loading = false;
        assertThat(SearchRig.ids(RigNode.leave(waiting))).containsExactly("0");
    }

    @Test
    void overloadIsA429AndIsNotMultiplied() {
        gate(QUERY, () -> CompletableFuture.failedFuture(SluiceException.rejected("too busy")), "a1", "a2");
        for (int i = 0; i < 1_000; i++)
            assertFails(client.request("search", "preference=_shards:0", ""), 429, " refused: too busy");
        assertThat(rig.nodes().stream()
                        .flatMap(node -> node.received.stream())
                        .filter(QUERY::equals)
                        .count())
                .isBetween(1_000L, 1_110L);
        assertThat(rig.node("p").received).isEmpty();
    }

    @Test
    void aTimeoutCancelsTheCalls() {
        gate(QUERY, CompletableFuture::new, "p");
        // A search that runs out of time before its first call has none to cancel.
        for (int millis = 30; millis < 30_000 && !rig.node("p").received.contains(QUERY); millis *= 4)
            assertFails(
                    client.request("search", "preference=_primary&timeout=" + millis + "ms", ""), 503, "Time exceeded");
        assertThat(rig.node("p").sawCancellation).succeedsWithin(Duration.ofSeconds(30));
        assertThat(client.search("preference=_primary&allow_partial_search_results=true", "{'timeout':'30ms'}")
                        .path("timed_out")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void aClientThatLeavesCancelsTheCalls() {
        gate(QUERY, CompletableFuture::new, "p");
        client.send("search", "preference=_primary", "").cancel(false);
        assertThat(rig.node("p").sawCancellation).isDone();
    }

    @Test
    void hitsAreFetchedFromTheCheckpointThatFoundThem() throws IOException {
        CompletableFuture<Void> published = new CompletableFuture<>();
        gate(FETCH, () -> published, "a1", "a2", "b1", "b2");
        CompletableFuture<RestResponse> answer = client.send("search", "", TWO_ROUNDS);
        eventually(() -> assertThat(rig.nodes()).anyMatch(node -> node.received.contains(FETCH)));
        rig.load("{'price':9}", "{'price':9}", "{'price':9}", "{'price':9}");
        published.complete(null);
        assertThat(Json.parse(answer.join().body()).findValuesAsText("price")).containsExactly("0", "1", "2", "3");
        rig.awaitNoOpenView();
    }

    @Test
    void aFailedFetchStartsTheSearchAgain() {
        gate(FETCH, () -> CompletableFuture.failedFuture(new UnreachableException("closed", false)), "a1", "a2");
        assertThat(SearchRig.ids(client.search("", TWO_ROUNDS))).containsExactly("0", "1", "2", "3");
    }

    @Test
    void aTokenWaitsForItsWriteAndComesBackMerged() throws IOException {
        ShardId shard = rig.catalog.index().shard(1);
        Token write = Token.of(Map.of(shard, rig.shard(shard).put("new", "{}")));
        CompletableFuture<RestResponse> waiting = client.send("search", "token=" + write, "");
        assertThat(waiting).isNotDone();
        rig.publish();
        JsonNode answer = Json.parse(waiting.join().body());
        assertThat(SearchRig.ids(answer)).contains("new");
        assertThat(Token.parse(answer.path("token").asText()).seqNos().values()).containsExactly(0L, 1L, 0L, 0L);
    }

    @Test
    void aTokenThatNoCopyReachesIsRefused() {
        Token future = Token.of(Map.of(rig.catalog.index().shard(1), 99L));
        assertFails(client.request("search", "preference=_primary&token=" + future, ""), 503, "the token needs 99");
    }

    @Test
    void aPointInTimeKeepsItsViewUntilItIsDeleted() throws IOException {
        String id = client.request("create_pit", "index=items&keep_alive=1m", "")
                .path("pit_id")
                .asText();
        rig.load("{'price':9}");
        age(60_000, "p", "a1", "a2", "b1", "b2");
        String body = "{'size':100,'sort':'price','pit':{'id':'" + id + "'}}";
        assertThat(rig.node("b2").search("", body).findValuesAsText("price")).containsExactly("0", "1", "2", "3");
        assertFails(client.request("create_pit", "index=items&keep_alive=1m", ""), 503, "60.0 s");
        assertThat(rig.node("p").request("get_all_pits", "", "").findValuesAsText("pit_id"))
                .containsExactly(id);
        rig.node("p").request("delete_pit", "", "{'pit_id':['" + id + "']}");
        assertFails(client.request("search", "", body), 404, "search_context_missing_exception");
        rig.awaitNoOpenView();
    }

    @Test
    void aSearchUnderWhichTwoNodesEndedGoesToNoThird() {
        Executor later = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);
        gate(
                QUERY,
                () -> CompletableFuture.runAsync(
                        () -> {
                            throw new UnreachableException("the connection closed", false);
                        },
                        later),
                "a1",
                "a2");
        assertFails(client.request("search", "preference=_shards:0|shopper", ""), 503, "a1 failed", "a2 failed");
        assertThat(rig.node("p").received).doesNotContain(QUERY);
    }

    @Test
    void aPartialSearchGivesUpOnASilentNodeWhileItsOtherPartsAreFresh() {
        gate("search/", CompletableFuture::new, "b1");
        JsonNode answer = client.search("preference=_only_nodes:a1,b1&allow_partial_search_results=true", "");
        assertThat(answer.at("/_shards/successful").asInt()).isEqualTo(2);
        assertThat(answer.at("/_shards/failures").toString()).contains("b1 is silent");
    }

    @Test
    void aSearchThatWaitsForASilentNodeFindsACopyThatComesLater() {
        gate("search/", CompletableFuture::new, "b1");
        rig.node("b2").loading = true;
        rig.node("p").loading = true;
        CompletableFuture<RestResponse> waiting =
                client.send("search", "preference=_shards:1|_prefer_nodes:b1&checkpoints=true", "");
        eventually(() -> assertThat(rig.node("p")
                        .meters
                        .counter("sluice.search.refusals", "cause", "not_ready")
                        .count())
                .isPositive());
        rig.node("b2").loading = false;
        assertThat(RigNode.leave(waiting).findValuesAsText("node")).containsExactly("b2");
    }

    @Test
    void aBadValueFailsOnlyItsOwnSearchOfAnMsearch() {
        JsonNode answer = client.request("msearch", "", "{}\n{}\n{}\n{'aggs':{'top':{'top_hits':{'size':101}}}}\n");
        assertThat(answer.path("responses").findValuesAsText("status")).containsExactly("200", "400");
        assertFails(client.request("msearch", "", "{}\n{}\n{}\n{'no_such':1}\n"), 400, "no_such");
        assertFails(
                client.request("msearch", "rest_total_hits_as_int=true", "{}\n{'track_total_hits':10}\n"),
                400,
                "accurate");
    }

    @Test
    void anAbandonedScrollExpires() {
        String id = client.search("scroll=50ms&size=1", "").path("_scroll_id").asText();
        rig.awaitNoOpenView();
        assertFails(client.request("scroll", "scroll_id=" + id, ""), 404, "No search context found");
    }

    @Test
    void openScrollsAreBounded() {
        for (int i = 0; i < 500; i++) client.search("scroll=1m", "");
        assertFails(client.request("search", "scroll=1m", ""), 429, "500 scrolls");
        assertThat(rig.node("p")
                        .request("clear_scroll", "scroll_id=_all", "")
                        .path("num_freed")
                        .asInt())
                .isEqualTo(500);
        rig.awaitNoOpenView();
    }
}
