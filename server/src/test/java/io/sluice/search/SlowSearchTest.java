package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search that outlasts the proofs that it began with. It stands if nothing has changed meanwhile, and only then. */
class SlowSearchTest {
    private static final String QUERY = "search/query";
    private static final String ONE_COPY_EACH = "index=items&preference=_only_nodes:a1,b1";
    private static final String TWO_ROUNDS = "{'size':100,'sort':'price'}";

    private SearchRig rig;
    private RigNode client;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load("{'price':0}", "{'price':1}");
        client = rig.node("client");
        client.search("", "");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private void publishIf(boolean changed) {
        try {
            if (changed) rig.publish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its first part is answered at once, and its second when the future is completed. */
    private CompletableFuture<RestResponse> searchUntil(CompletableFuture<Void> end) {
        rig.node("b1").gate = action -> action.name().equals(QUERY) ? end : CompletableFuture.allOf();
        return client.send("search", ONE_COPY_EACH, "");
    }

    private static boolean isMadeAgain(CompletableFuture<RestResponse> coming) {
        CompletableFuture<RestResponse> again = coming.join().lastCheck().replacement();
        return again != null && again.join().status() == 200;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onTheCopyThatRunsIt(boolean changed) {
        RigNode copy = rig.node("a1");
        AtomicBoolean begun = new AtomicBoolean();
        copy.proof = () -> {
            if (!begun.getAndSet(true)) return 100;
            copy.proof = () -> 100;
            publishIf(changed);
            return 15_000;
        };
        JsonNode answer = RigNode.leave(client.send("count", "preference=_shards:0|_only_nodes:a1", ""));
        if (changed) assertFails(answer, 503, "15.0 s");
        else assertThat(answer.path("count").asInt()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onACopyThatAnsweredLongBeforeAnother(boolean changed) throws InterruptedException {
        rig.node("a1").proof = () -> 7_000;
        CompletableFuture<Void> end = new CompletableFuture<>();
        CompletableFuture<RestResponse> coming = searchUntil(end);
        Thread.sleep(3_100);
        rig.node("a1").proof = () -> 100;
        publishIf(changed);
        end.complete(null);
        assertThat(isMadeAgain(coming)).isEqualTo(changed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hitsThatWereFoundLongBeforeOthersAreFetchedWithoutASecondSearch(boolean changed) throws InterruptedException {
        CompletableFuture<Void> end = new CompletableFuture<>();
        rig.node("b1").gate = action -> action.name().equals(QUERY) ? end : CompletableFuture.allOf();
        rig.node("b1").received.clear();
        // A copy that has not moved on needs no hold, so the calls that renew it may be lost.
        if (!changed) rig.node("a1").gate = action -> action.name().equals(QUERY) ? CompletableFuture.allOf() : end;
        RigShard quick = rig.shards.getFirst();
        eventually(() -> assertThat(quick.openViews()).isZero());
        CompletableFuture<RestResponse> coming = client.send("search", ONE_COPY_EACH, TWO_ROUNDS);
        if (changed) eventually(() -> assertThat(quick.openViews()).isPositive());
        publishIf(changed);
        Thread.sleep(4_000);
        end.complete(null);
        assertThat(SearchRig.ids(RigNode.leave(coming))).containsExactly("0", "1");
        assertThat(rig.node("b1").received).containsOnlyOnce(QUERY);
    }

    @Test
    void aScrollsKeepAliveRunsFromTheEndOfAPage() throws InterruptedException {
        JsonNode first = client.search("scroll=1m&" + ONE_COPY_EACH, "{'size':1,'sort':'price'}");
        CompletableFuture<Void> end = new CompletableFuture<>();
        rig.node("b1").gate = action -> action.name().equals(QUERY) ? end : CompletableFuture.allOf();
        CompletableFuture<RestResponse> coming = client.send("scroll", "scroll=4s&" + idOf(first), "");
        Thread.sleep(4_100);
        end.complete(null);
        JsonNode second = RigNode.leave(coming);
        assertThat(SearchRig.ids(second)).containsExactly("1");
        assertThat(client.request("scroll", idOf(second), "").at("/hits/hits")).hasToString("[]");
    }

    @Test
    void aPointInTimesKeepAliveRunsFromTheEndOfASearch() throws InterruptedException {
        JsonNode id = client.request("create_pit", "keep_alive=4s&" + ONE_COPY_EACH, "")
                .path("pit_id");
        String body = "{'size':100,'sort':'price','pit':{'id':" + id + "}}";
        CompletableFuture<Void> end = new CompletableFuture<>();
        rig.node("b1").gate = action -> action.name().equals(QUERY) ? end : CompletableFuture.allOf();
        CompletableFuture<RestResponse> coming = client.send("search", "", body);
        Thread.sleep(5_500);
        end.complete(null);
        assertThat(SearchRig.ids(RigNode.leave(coming))).containsExactly("0", "1");
        Thread.sleep(500);
        assertThat(SearchRig.ids(client.search("", body))).containsExactly("0", "1");
        Thread.sleep(6_000);
        assertFails(client.request("search", "", body), 404, "No search context");
    }

    @Test
    void aPageThatFailsBeforeAnyCallCanBeAskedForAgain() {
        JsonNode first = client.search("scroll=1m", "{'size':1,'sort':'price'}");
        client.catalog.failure = new IllegalStateException("no catalog");
        assertFails(client.request("scroll", idOf(first), ""), 500, "");
        client.catalog.failure = null;
        assertThat(SearchRig.ids(client.request("scroll", idOf(first), ""))).containsExactly("1");
    }

    @Test
    void aNodeThatOnlyGathersCompilesAnalysisOnAThreadOfItsOwn() {
        rig.catalog.replaceSettings("""
                {"analysis": {"filter": {"s": {"type": "synonym", "synonyms": ["tv, telly"]}}}}""");
        Set<String> readers = ConcurrentHashMap.newKeySet();
        client.catalog.onRead = () -> readers.add(Thread.currentThread().getName());
        client.search(ONE_COPY_EACH, "{'aggs':{'a':{'terms':{'field':'price'}}}}");
        assertThat(readers).anyMatch(name -> name.startsWith("schema-compiler-"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTimeoutHoldsWhileTheGathererCompiles(boolean partial) throws Exception {
        rig.catalog.replaceSettings("""
                {"analysis": {"filter": {"s": {"type": "synonym", "synonyms": ["tv, telly"]}}}}""");
        client.search(ONE_COPY_EACH, "");
        CompletableFuture<Void> compiled = new CompletableFuture<>();
        client.catalog.onRead = () -> {
            if (Thread.currentThread().getName().startsWith("schema-compiler-")) compiled.join();
        };
        String facets = "{'aggs':{'a':{'terms':{'field':'price'}}}}";
        try {
            CompletableFuture<RestResponse> coming = client.send(
                    "search", ONE_COPY_EACH + "&timeout=1s&allow_partial_search_results=" + partial, facets);
            coming.exceptionally(_ -> null).get(20, TimeUnit.SECONDS);
            JsonNode answer = RigNode.leave(coming);
            if (partial)
                assertThat(answer.path("timed_out").asBoolean())
                        .as("%s", answer)
                        .isTrue();
            else assertFails(answer, 503, "time");
        } finally {
            compiled.complete(null);
        }
        assertThat(client.search(ONE_COPY_EACH, facets).at("/aggregations/a/buckets"))
                .hasSize(2);
    }

    @Test
    void theTimeoutHoldsWhileTheGathererWaitsForAMapping() throws Exception {
        client.catalog.holdBack();
        rig.catalog.replaceMappings(
                SearchRig.MAPPINGS.replace("\"title\"", "\"added\": {\"type\": \"date\"}, \"title\""));
        rig.node("b1").gate = _ -> {
            client.catalog.unansweredMillis = 1;
            return CompletableFuture.allOf();
        };
        CompletableFuture<RestResponse> coming =
                client.send("search", ONE_COPY_EACH + "&timeout=1s", "{'aggs':{'a':{'terms':{'field':'added'}}}}");
        coming.exceptionally(_ -> null).get(20, TimeUnit.SECONDS);
        assertFails(RigNode.leave(coming), 503, "time");
    }

    private static String idOf(JsonNode page) {
        return "scroll_id=" + page.path("_scroll_id").asText();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inTheCatalog(boolean changed) {
        AtomicLong firstAge = new AtomicLong();
        client.catalog.reading = firstAge::get;
        CompletableFuture<Void> end = new CompletableFuture<>();
        CompletableFuture<RestResponse> coming = searchUntil(end);
        firstAge.set(40_000);
        client.catalog.reading = () -> 0;
        rig.catalog
                .update(catalog -> catalog.with(rig.catalog.index().copy("other", "u2", 0)))
                .join();
        if (changed)
            rig.catalog
                    .update(catalog -> catalog.with(
                            rig.catalog.index().withAliases(Json.object().set("shop", Json.object()))))
                    .join();
        end.complete(null);
        assertThat(isMadeAgain(coming)).isEqualTo(changed);
    }
}
