package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.rest.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search whose answer grows too old before it leaves, or whose index is deleted under it. */
class OvertakenSearchTest {
    private static final String A1_FIRST = "_shards:0|_prefer_nodes:a1";
    private static final long LIFE_LEFT_MILLIS = 1_000;

    private SearchRig rig;
    private RigNode client;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load("{'price':0}", "{'price':1}");
        client = rig.node("client");
        // The first search of a JVM is slow enough to outlast a proof.
        client.search("", "");
        rig.node("a1").proof = () -> 10_000 - LIFE_LEFT_MILLIS;
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    /** Holds a finished response back until what {@code a1} gave it is too old. */
    private static void outlast(CompletableFuture<RestResponse> coming) throws InterruptedException {
        assertThat(coming.join().status()).isEqualTo(200);
        Thread.sleep(LIFE_LEFT_MILLIS + 10);
    }

    private JsonNode leaveOnceA1IsStale(CompletableFuture<RestResponse> coming) throws InterruptedException {
        outlast(coming);
        rig.node("a1").proof = () -> 10_010;
        return RigNode.leave(coming);
    }

    @Test
    void anotherCopyAnswersInItsPlace() throws InterruptedException {
        JsonNode answer = leaveOnceA1IsStale(client.send("search", "checkpoints=true&preference=" + A1_FIRST, ""));
        assertThat(answer.findValuesAsText("node")).containsExactly("a2");
        assertThat(answer.path("took").asLong()).isGreaterThan(LIFE_LEFT_MILLIS);
    }

    @Test
    void itIsRefusedIfNoOtherCopyMayAnswer() throws InterruptedException {
        assertFails(leaveOnceA1IsStale(client.send("count", "preference=_shards:0|_only_nodes:a1", "")), 503, "10.0 s");
    }

    @Test
    void itIsRefusedOnceItsTimeoutHasPassed() throws InterruptedException {
        assertFails(
                leaveOnceA1IsStale(client.send("search", "timeout=1s&preference=" + A1_FIRST, "")), 503, "on its way");
    }

    @Test
    void itIsRefusedAfterThreeTries() throws InterruptedException {
        CompletableFuture<RestResponse> coming = client.send("search", "preference=_shards:0|_only_nodes:a1", "");
        for (int tries = 1; tries <= 3; tries++) {
            outlast(coming);
            coming = coming.join().lastCheck().replacement();
        }
        assertFails(RigNode.leave(coming), 503, "on its way");
    }

    @Test
    void anMsearchMakesOnlyThoseAgainThatAreTooOld() throws InterruptedException {
        String lines = "{'preference':'%s'}\n{}\n"
                .repeat(3)
                .formatted(A1_FIRST, "_shards:1|_only_nodes:b1", "_shards:0|_only_nodes:a1");
        CompletableFuture<RestResponse> coming = client.send("msearch", "checkpoints=true", lines);
        coming.join();
        rig.node("b1").received.clear();
        JsonNode responses = leaveOnceA1IsStale(coming).path("responses");
        assertThat(responses.findValuesAsText("status")).containsExactly("200", "200", "503");
        assertThat(responses.findValuesAsText("node")).containsExactly("a2", "b1");
        assertThat(rig.node("b1").received).doesNotContain("search/query");
    }

    @Test
    void aPointInTimeIsOpenedAgainAndTheOldOneClosed() throws InterruptedException {
        String id = leaveOnceA1IsStale(
                        client.send("create_pit", "index=items&keep_alive=1m&preference=" + A1_FIRST, ""))
                .path("pit_id")
                .asText();
        assertThat(client.request("get_all_pits", "", "").findValuesAsText("pit_id"))
                .containsExactly(id);
        assertThat(client.search("checkpoints=true", "{'pit':{'id':'" + id + "'}}")
                        .findValuesAsText("node"))
                .containsExactly("a2");
    }

    @Test
    void aSearchThatWaitsForADeletedIndexGetsA404() {
        rig.layout().shards().clear();
        CompletableFuture<RestResponse> waiting = client.send("search", "index=items", "");
        assertThat(waiting).isNotDone();
        deleteTheIndex();
        assertFails(RigNode.leave(waiting), 404, "no such index [items]");
    }

    @Test
    void aPartialSearchWaitsToLearnWhyItsShardsLeftTheLayout() {
        rig.layout().shards().clear();
        CompletableFuture<RestResponse> waiting =
                client.send("search", "index=it*&allow_partial_search_results=true", "");
        deleteTheIndex();
        assertThat(RigNode.leave(waiting).at("/_shards/total")).hasToString("0");
    }

    @Test
    void aWildcardLeavesOutAnIndexThatOnlyOtherNodesKnowToBeDeleted() {
        client.catalog.holdBack();
        deleteTheIndex();
        assertThat(client.search("index=it*", "").at("/_shards/total").asInt()).isZero();
    }

    @Test
    void aPartialSearchThatHasNoTimeToStartAgainHasTimedOut() {
        for (String node : List.of("a1", "b1"))
            rig.node(node).gate = _ -> {
                client.catalog.unansweredMillis = 1;
                return CompletableFuture.failedFuture(SluiceException.indexNotFound("items"));
            };
        JsonNode answer = client.search(
                "index=it*&allow_partial_search_results=true&timeout=1s&preference=_only_nodes:a1,b1", "");
        assertThat(answer.path("timed_out").asBoolean()).isTrue();
    }

    @Test
    void aWildcardThatCannotStartAgainGetsNo404() {
        rig.node("a2").gate = _ -> CompletableFuture.failedFuture(SluiceException.indexNotFound("items"));
        assertFails(
                client.request("search", "index=it*&preference=_shards:0|_only_nodes:a2", ""),
                503,
                "deleted under the search");
    }

    private void deleteTheIndex() {
        IndexMetadata index = rig.catalog.index();
        rig.catalog.update(catalog -> catalog.without(index)).join();
    }
}
