package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import io.sluice.transport.UnreachableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scrolls and points in time whose pages are lost, whose mapping changes, or whose home is paused. */
class FixedViewTest {
    private static final String BY_PRICE = "{'size':2,'sort':'price'}";
    private static final String BY_NEW_FIELD = "'size':2,'sort':[{'discount':{'unmapped_type':'float'}},'price']";

    private SearchRig rig;
    private RigNode client;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load(IntStream.range(0, 7).mapToObj(n -> "{'price':" + n + "}").toArray(String[]::new));
        client = rig.node("client");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode after(JsonNode page) {
        return rig.node("p")
                .request("scroll", "scroll_id=" + page.path("_scroll_id").asText(), "");
    }

    private void mapTheNewFieldAsLong() {
        rig.catalog.replaceMappings(
                SearchRig.MAPPINGS.replace("\"title\":", "\"discount\": {\"type\": \"long\"}, \"title\":"));
    }

    @Test
    void aRequestThatIsSentAgainGetsTheSamePage() {
        JsonNode second = after(client.search("scroll=1m", BY_PRICE));
        assertThat(ids(after(second))).containsExactly("4", "5");
        JsonNode third = after(second);
        assertThat(ids(third)).containsExactly("4", "5");
        JsonNode fourth = after(third);
        assertThat(ids(fourth)).containsExactly("6");
        assertFails(after(second), 404, "has been used already");
        assertThat(after(after(fourth)).at("/hits/hits")).hasToString("[]");
    }

    @ParameterizedTest
    @CsvSource({"asc, 0, 2", "desc, 2, 0"})
    void aPageMayEndOnTheNumberThatJavaScriptWritesForTheLargestLong(
            String order, String before, String next, @TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(
                root, 2, 2, new IndexResources(), "{\"properties\":{\"serial\":{\"type\":\"unsigned_long\"}}}");
        rig.load("{'serial':9223372036854775999}", "{'serial':9223372036854776000}", "{'serial':9223372036854776001}");
        JsonNode first = rig.node("client").search("scroll=1m", "{'size':2,'sort':{'serial':'" + order + "'}}");
        assertThat(ids(first)).containsExactly(before, "1");
        assertThat(ids(after(first))).containsExactly(next);
    }

    @Test
    void aSecondPageThatIsLostBetweenNodesIsMadeAgain() {
        JsonNode first = client.search("scroll=1m", BY_PRICE);
        rig.node("p").losesReplies = true;
        assertFails(after(first), 503, "reset");
        rig.node("p").losesReplies = false;

        JsonNode second = after(first);
        assertThat(ids(second)).containsExactly("2", "3");
        assertFails(after(first), 404, "has been used already");
        assertThat(ids(after(second))).containsExactly("4", "5");
    }

    @Test
    void aProgramThatKeepsSendingOneIdGetsAnError() {
        JsonNode first = client.search("scroll=1m", BY_PRICE);
        JsonNode second = after(first);
        assertFails(after(first), 404, "Send the [_scroll_id] of the latest page");
        for (int tries = 0; tries <= 10; tries++) assertThat(ids(after(second))).containsExactly("4", "5");
        assertFails(after(second), 404, "has been used already");
    }

    @Test
    void theIdsOfAllItsPagesClearAScroll() {
        JsonNode first = client.search("scroll=1m", BY_PRICE);
        String ids = first.path("_scroll_id") + ("," + after(first).path("_scroll_id")).repeat(2_000);
        assertThat(client.request("clear_scroll", "", "{'scroll_id':[" + ids + "]}")
                        .path("num_freed")
                        .asInt())
                .isOne();
        rig.awaitNoOpenView();
    }

    @Test
    void aViewWhoseEndWasNotHeardOfIsGivenUpAndOneThatIsOpenIsNot() throws Exception {
        JsonNode kept = client.search("scroll=1h", BY_PRICE);
        JsonNode deleted = client.search("scroll=1h", BY_PRICE);
        rig.nodes()
                .forEach(node -> node.gate = action -> action.name().contains("release")
                        ? CompletableFuture.failedFuture(new UnreachableException("reset", false))
                        : CompletableFuture.completedFuture(null));
        client.request("clear_scroll", "", "{'scroll_id':[" + deleted.path("_scroll_id") + "]}");
        rig.nodes().forEach(node -> node.gate = _ -> CompletableFuture.completedFuture(null));
        eventually(() -> assertThat(client.received).contains("search/fixed/ended"));
        Thread.sleep(1_000);

        assertThat(ids(after(kept))).containsExactly("2", "3");
        client.request("clear_scroll", "", "{'scroll_id':[" + kept.path("_scroll_id") + "]}");
        rig.awaitNoOpenView();
    }

    @Test
    void aViewWhoseHomeHasLeftTheClusterIsGivenUp() {
        client.search("scroll=1h", BY_PRICE);
        rig.layout().nodes().remove("client");
        rig.awaitNoOpenView();
    }

    @Test
    void aLongScrollRepeatsNoId() throws IOException {
        rig.load(IntStream.range(0, 4_200).mapToObj(n -> "{'price':" + n + "}").toArray(String[]::new));
        List<String> seen = new ArrayList<>();
        Set<JsonNode> scrollIds = new HashSet<>();
        JsonNode page = client.search("scroll=1m", "{'size':1,'sort':'price'}");
        int total = page.at("/hits/total/value").asInt();
        while (!ids(page).isEmpty()) {
            seen.addAll(ids(page));
            scrollIds.add(page.path("_scroll_id"));
            JsonNode next = after(page);
            if (seen.size() > 4_090) assertThat(ids(after(page))).as("a retry").isEqualTo(ids(next));
            page = next;
        }
        assertThat(Set.copyOf(seen)).hasSize(total).hasSameSizeAs(seen);
        assertThat(scrollIds.size()).isEqualTo(total);
    }

    @Test
    void aScrollKeepsItsMapping() {
        JsonNode page = client.search("scroll=1m", "{" + BY_NEW_FIELD + "}");
        mapTheNewFieldAsLong();
        List<String> seen = new ArrayList<>();
        for (; !ids(page).isEmpty() && seen.size() < 20; page = after(page)) seen.addAll(ids(page));
        assertThat(seen).containsExactly("0", "1", "2", "3", "4", "5", "6");
    }

    @Test
    void aPointInTimeKeepsItsMapping() {
        String body = "{" + BY_NEW_FIELD + ",'pit':{'id':" + openPointInTime() + "}}";
        JsonNode before = client.search("", body).path("hits");
        mapTheNewFieldAsLong();
        assertThat(client.search("", body).path("hits")).isEqualTo(before);
    }

    @Test
    void aPointInTimeShowsItsAggregationsByItsOwnMapping() {
        String body =
                "{'pit':{'id':" + openPointInTime() + "},'aggs':{'a':{'range':{'field':'since','ranges':[{'to':5}]}}}}";
        JsonNode before = client.search("", body).path("aggregations");
        rig.catalog.replaceMappings(SearchRig.MAPPINGS.replace("\"listed\"", "\"since\""));
        assertThat(client.search("", body).path("aggregations")).isEqualTo(before);
    }

    @Test
    void anEmptyListOfIndicesNamesNoneBesideAPointInTime() {
        String body = "\n{'pit':{'id':" + openPointInTime() + "}}\n";
        JsonNode answers = client.request("msearch", "", "{'index':[]}" + body + "{'index':['items']}" + body);
        assertThat(answers.path("responses")
                        .valueStream()
                        .map(answer -> answer.path("status").asInt()))
                .containsExactly(200, 400);
    }

    private JsonNode openPointInTime() {
        return client.request("create_pit", "index=items&keep_alive=1m", "").path("pit_id");
    }

    @Test
    void theTimeoutCoversAPausedHome() {
        JsonNode pointInTime = openPointInTime();
        JsonNode first = client.search("scroll=1m&timeout=2s", BY_PRICE);
        client.gate = _ -> new CompletableFuture<>();
        CompletableFuture<?> page = rig.node("p")
                .send("scroll", "scroll_id=" + first.path("_scroll_id").asText(), "");
        assertFails(
                rig.node("p").request("search", "timeout=50ms", "{'pit':{'id':" + pointInTime + "}}"),
                503,
                "Time exceeded");
        assertThat(page.handle((_, failure) -> failure))
                .succeedsWithin(20, TimeUnit.SECONDS)
                .isNotNull();
    }

    @Test
    void theTimeoutCoversALookUp() {
        client.catalog.unansweredMillis = 1;
        assertFails(client.request("search", "index=unknown&timeout=50ms", ""), 503, "Time exceeded");
    }

    @Test
    void aSearchThatAllowsPartialResultsHasNoneIfItsTermsComeTooLate() {
        String excluding =
                "{'query':{'bool':{'must_not':{'terms':{'brand':{'index':'users','id':'ann','path':'hidden'}}}}}}";
        assertFails(client.request("search", "timeout=50ms", excluding), 503, "Time exceeded");
        JsonNode partial = client.search("timeout=50ms&allow_partial_search_results=true", excluding);
        assertThat(partial.path("timed_out").asBoolean()).isTrue();
        assertThat(partial.at("/_shards/failed").asInt()).isEqualTo(2);
        assertThat(ids(partial)).isEmpty();
        for (int i = 0; i < 20; i++)
            assertFails(
                    client.request("search", "scroll=1m&timeout=5ms&allow_partial_search_results=true", excluding),
                    503,
                    "no time was left");
    }
}
