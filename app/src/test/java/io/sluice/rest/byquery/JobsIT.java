package io.sluice.rest.byquery;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Single quotes stand for double ones. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JobsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes", "2");

    private static final String ADD_ONE = "{'script':'ctx._source.stock += 1'}";
    private static final String HELD = "?wait_for_completion=false&refresh=true&requests_per_second=0.001";

    private static Response post(String path, String body) {
        return CLUSTER.call("POST", path, body.replace('\'', '"'));
    }

    private static void load(String index, int documents) {
        CLUSTER.createIndex(index, "{\"settings\":{\"number_of_shards\":2}}");
        post(
                        "/" + index + "/_bulk?refresh=true",
                        IntStream.range(0, documents)
                                .mapToObj(n -> "{'index':{'_id':%d,'routing':'r%d'}}\n{'n':%d,'stock':0}\n"
                                        .formatted(n, n % 9, n))
                                .collect(Collectors.joining()))
                .ok();
    }

    private static int count(String index, String query) {
        return CLUSTER.get("/" + index + "/_count?q=" + query)
                .ok()
                .path("count")
                .asInt();
    }

    /** Starts a job that waits after its first thousand matches. */
    private static String hold(String path, String body) {
        String task = post(path, body).ok().path("task").asText();
        awaitBatches(task, 1);
        return task;
    }

    private static void awaitBatches(String task, int batches) {
        eventually(() -> assertThat(CLUSTER.get("/_tasks/" + task)
                        .ok()
                        .at("/task/status/batches")
                        .asInt())
                .isGreaterThanOrEqualTo(batches));
    }

    private static JsonNode release(String task) {
        post("/_reindex/" + task + "/_rethrottle?requests_per_second=-1", "").ok();
        return ended(task);
    }

    private static JsonNode ended(String task) {
        return CLUSTER.get("/_tasks/" + task + "?wait_for_completion=true&timeout=60s")
                .ok();
    }

    private static String counts(JsonNode response) {
        return Stream.of("total", "created", "updated", "deleted", "noops", "version_conflicts")
                .filter(name -> response.path(name).asInt() > 0)
                .map(name -> name + " " + response.path(name))
                .collect(Collectors.joining(", "));
    }

    @Test
    void aScriptUpdatesDeletesOrPassesOver() {
        load("mixed", 1_500);
        String script =
                "{'script':{'source':'ctx._source.fresh = 1; ctx.op = params.ops[ctx._source.n % 3]','params':{'ops':['index','noop','delete']}}}";
        assertThat(counts(post("/mixed/_update_by_query?refresh", script).ok()))
                .isEqualTo("total 1500, updated 500, deleted 500, noops 500");
        assertThat(count("mixed", "fresh:1")).isEqualTo(500);
        assertThat(post("/mixed/_update_by_query?max_docs=3&refresh", script)
                        .ok()
                        .path("updated")
                        .asInt())
                .isEqualTo(3);
        for (String wrong : List.of("ctx.stock = 1", "ctx._id = null", "ctx.op = ctx._id", "ctx._source.no.x = 1"))
            assertThat(post("/mixed/_update_by_query", "{'script':'" + wrong + "'}")
                            .status())
                    .isEqualTo(400);
    }

    @Test
    void whatIsWrittenMeanwhileIsAConflictForAnUpdateAndIsStillCopied() {
        load("live", 1_200);
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'live'},'dest':{'index':'live-copy'}}");
        String update = hold("/live/_update_by_query" + HELD + "&conflicts=proceed", ADD_ONE);
        post("/live/_refresh", "").ok();
        post("/live/_update_by_query?refresh", "").ok();
        assertThat(counts(release(update).path("response")))
                .isEqualTo("total 1200, updated 1000, version_conflicts 200");
        assertThat(counts(release(copy).path("response"))).isEqualTo("total 1200, created 1200");
        CLUSTER.get("/live-copy/_doc/10?routing=r1").ok();
    }

    @Test
    void aReindexThatOnlyCreatesDeletesNothingThatExists() {
        load("wanted", 3);
        load("standing", 2);
        JsonNode answer = post("/_reindex?refresh=true", """
                {'conflicts':'proceed','source':{'index':'wanted'},'dest':{'index':'standing','op_type':'create'},
                 'script':{'source':'ctx.op = params.op','params':{'op':'delete'}}}""").ok();
        assertThat(counts(answer)).isEqualTo("total 3, deleted 1, version_conflicts 2");
        assertThat(count("standing", "n:*")).isEqualTo(2);
    }

    @Test
    void aSmallMaxDocsPassesQuicklyOverWhatNeedsNoWrite() {
        load("sparse", 6_000);
        String rare =
                "'script':{'source':'if (ctx._source.n % 1500 < 1498) ctx.op = params.op; else ctx._source.stock++','params':{'op':'noop'}}";
        post("/_reindex", "{'source':{'index':'sparse','query':{'range':{'n':{'lt':5990}}}},'dest':{'index':'nearly'}}")
                .ok();
        String aside = "?wait_for_completion=false&refresh=true&max_docs=5";
        String copy = "{'source':{'index':'sparse'},'conflicts':'proceed','dest':{'op_type':'create','index':";

        for (Response started : List.of(
                post("/_reindex" + aside, copy + "'picked'}," + rare + "}"),
                post("/_reindex" + aside, copy + "'nearly'}}"),
                post("/sparse/_update_by_query" + aside, "{" + rare + "}"))) {
            JsonNode response = ended(started.ok().path("task").asText()).path("response");
            assertThat(counts(response)).matches("total 5, (created|updated) 5, (noops|version_conflicts) \\d{4}");
        }
        assertThat(List.of(count("sparse", "stock:1"), count("picked", "n:*"), count("nearly", "n:*")))
                .containsExactly(5, 5, 5_995);

        String apart =
                "'script':{'source':'if (ctx._source.n >= 5990) ctx._index = params.to + ctx._id','params':{'to':'apart-'}}";
        Response started = post("/_reindex" + aside, copy + "'nearly'}," + apart + "}");
        assertThat(counts(ended(started.ok().path("task").asText()).path("response")))
                .matches("total 5, created 5, version_conflicts \\d{4}");
        assertThat(CLUSTER.get("/apart-*").ok())
                .as("the indices that it created")
                .hasSize(5);
    }

    @Test
    void aBlockOrACloseStopsADeletionThatIsUnderWay() {
        for (boolean closed : new boolean[] {false, true}) {
            String index = "halted-" + closed;
            load(index, 1_200);
            String task = hold("/" + index + "/_delete_by_query" + HELD, "{'query':{'match_all':{}}}");
            if (closed) post("/" + index + "/_close", "").ok();
            else
                CLUSTER.call("PUT", "/" + index + "/_settings", "{\"blocks.write\":true}")
                        .ok();
            assertThat(release(task).toString())
                    .contains(closed ? "index_closed_exception" : "cluster_block_exception");
            post("/" + index + "/_open", "").ok();
            assertThat(count(index, "stock:0")).isEqualTo(200);
        }
    }

    @Test
    void aCancelledJobSaysWhatItDid() {
        load("cancelled", 1_200);
        String task = hold("/cancelled/_delete_by_query" + HELD, "{'query':{'match_all':{}}}");
        assertThat(CLUSTER.get("/_tasks?actions=*byquery").body()).contains(task);
        CLUSTER.callOn("node-2", "POST", "/_tasks/" + task + "/_cancel", "").ok();
        JsonNode response = ended(task).path("response");
        assertThat(counts(response)).isEqualTo("total 1200, deleted 1000");
        assertThat(response.has("canceled")).isTrue();
        assertThat(count("cancelled", "stock:0")).isEqualTo(200);
    }

    private static void loadBehindAlias(String alias) {
        load(alias + "-1", 1_200);
        post("/" + alias + "-1/_alias/" + alias, "").ok();
    }

    private static void rebuildAndDelete(String source, String target, int shards) {
        String path = "/" + source + "/_rebuild/" + target;
        post(path, "{'settings':{'number_of_shards':" + shards + "}}").ok();
        post(path + "/_switch?timeout=50s&max_wait=10s", "").ok();
        CLUSTER.call("DELETE", "/" + source, "").ok();
    }

    @Test
    void jobsThroughAnAliasGoOverToEachRebuildsTarget() {
        loadBehindAlias("shop");
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'shop'},'dest':{'index':'shop-copy'}}");
        String update = hold("/shop/_update_by_query" + HELD + "&conflicts=proceed", ADD_ONE);
        post("/shop/_refresh", "").ok();
        JsonNode waiting = CLUSTER.get("/shop/_search?q=stock:0").ok().at("/hits/hits/0");
        post(
                        "/shop/_doc/%s?routing=%s&version=1&version_type=external_gte"
                                .formatted(
                                        waiting.path("_id").asText(),
                                        waiting.path("_routing").asText()),
                        "{'stock':50}")
                .ok();
        rebuildAndDelete("shop-1", "shop-2", 3);
        rebuildAndDelete("shop-2", "shop-3", 1);

        assertThat(counts(release(update).path("response"))).isEqualTo("total 1200, updated 1199, version_conflicts 1");
        assertThat(count("shop", "stock:1")).isEqualTo(1_199);
        assertThat(count("shop", "stock:50")).isEqualTo(1);
        assertThat(counts(release(copy).path("response"))).isEqualTo("total 1200, created 1200");
        assertThat(count("shop-copy", "stock:0")).as("copied before the update").isEqualTo(1_000);
    }

    @Test
    void jobsOnAPatternGoOverWithTheAliasThatItMatches() {
        loadBehindAlias("wild");
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'wild*'},'dest':{'index':'copy-of-wild'}}");
        String update = hold("/wild*/_update_by_query" + HELD, ADD_ONE);
        post("/wild-1/_rebuild/wild-2", "").ok();
        post("/wild-1/_rebuild/wild-2/_switch?timeout=50s&max_wait=10s", "").ok();
        assertThat(counts(release(update).path("response"))).isEqualTo("total 1200, updated 1200");
        assertThat(count("wild", "stock:1")).isEqualTo(1_200);
        assertThat(counts(release(copy).path("response"))).isEqualTo("total 1200, created 1200");
        assertThat(count("copy-of-wild", "stock:1")).isEqualTo(200);
    }

    @Test
    void aReindexIntoAnAliasGoesOnInEachRebuildsTarget() {
        load("feed", 1_200);
        CLUSTER.createIndex("fed-1", "{\"aliases\":{\"fed\":{}}}");
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'feed'},'dest':{'index':'fed','op_type':'create'}}");
        rebuildAndDelete("fed-1", "fed-2", 3);
        rebuildAndDelete("fed-2", "fed-3", 2);
        assertThat(counts(release(copy).path("response"))).isEqualTo("total 1200, created 1200");
        assertThat(count("fed", "n:*")).isEqualTo(1_200);
    }

    @Test
    void jobsThatAreUnderWayAtASwitchWriteEachMatchOnce() {
        load("busy-1", 50);
        post("/busy-1/_alias/busy", "").ok();
        load("few", 20);
        load("many", 1_100);
        AtomicBoolean over = new AtomicBoolean();
        String copy =
                "{'source':{'index':'%s'},'dest':{'index':'busy','op_type':'create'},'script':'ctx._id = null; ctx._source.n = -1'}";
        var updates = repeat(over, "/busy/_update_by_query?refresh=true&q=n:7", ADD_ONE);
        var shortCopies = repeat(over, "/_reindex", copy.formatted("few"));
        var longCopies = repeat(over, "/_reindex", copy.formatted("many"));
        try {
            for (int n = 1; n < 4; n++) {
                String path = "/busy-" + n + "/_rebuild/busy-" + (n + 1);
                post(path, "{'settings':{'number_of_shards':" + n + "}}").ok();
                post(path + "/_switch?timeout=50s&max_wait=10s", "").ok();
            }
        } finally {
            over.set(true);
        }
        int copied = 20 * shortCopies.join() + 1_100 * longCopies.join();
        post("/busy/_refresh", "").ok();
        assertThat(count("busy", "n:*")).isEqualTo(50 + copied);
        assertThat(count("busy", "stock:" + updates.join())).isOne();
    }

    /** Gives how often the job has run, which is once at least. */
    private static CompletableFuture<Integer> repeat(AtomicBoolean over, String path, String body) {
        return CompletableFuture.supplyAsync(
                () -> {
                    int runs = 0;
                    for (; runs == 0 || !over.get(); runs++) post(path, body).ok();
                    return runs;
                },
                Thread::startVirtualThread);
    }

    @Test
    void aDeletionFailsIfItsIndexIsRestoredMeanwhile() {
        load("revived", 1_200);
        post("/_snapshot/bucket/revived?wait_for_completion=true", "{'indices':'revived'}")
                .ok();
        String deletion = hold("/revived/_delete_by_query" + HELD, "{'query':{'match_all':{}}}");
        CLUSTER.call("DELETE", "/revived", "").ok();
        post("/_snapshot/bucket/revived/_restore?wait_for_completion=true", "").ok();
        assertThat(release(deletion).at("/error/type").asText()).isEqualTo("alias_changed_exception");
    }

    @Test
    void aJobDoesNotGoOverToASplitsTarget() {
        loadBehindAlias("forked");
        JsonNode split = post("/forked-1/_split/forked-2", "{'settings':{'number_of_shards':4}}")
                .ok();
        assertThat(ended(split.path("task").asText()).has("error")).isFalse();
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'forked'},'dest':{'index':'forked-copy'}}");
        post(
                        "/_aliases",
                        "{'actions':[{'remove':{'index':'forked-1','alias':'forked'}},{'add':{'index':'forked-2','alias':'forked'}}]}")
                .ok();
        assertThat(release(copy).at("/error/type").asText()).isEqualTo("alias_changed_exception");
    }

    @Test
    void jobsFailIfTheirAliasIsMovedToAnotherIndex() {
        loadBehindAlias("swapped");
        load("swapped-2", 10);
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'swapped'},'dest':{'index':'swapped-copy'}}");
        String deletion = hold("/swapped/_delete_by_query" + HELD, "{'query':{'match_all':{}}}");
        post(
                        "/_aliases",
                        "{'actions':[{'remove':{'index':'swapped-1','alias':'swapped'}},{'add':{'index':'swapped-2','alias':'swapped'}}]}")
                .ok();
        assertThat(release(copy).at("/error/type").asText()).isEqualTo("alias_changed_exception");
        CLUSTER.call("DELETE", "/swapped-1", "").ok();
        assertThat(release(deletion).at("/error/type").asText()).isEqualTo("alias_changed_exception");
    }

    @Test
    void aCopyStopsOnceItsIndexIsDeleted() {
        load("kept", 1_200);
        String task = hold("/_reindex" + HELD, "{'source':{'index':'kept'},'dest':{'index':'dropped'}}");
        CLUSTER.call("DELETE", "/dropped", "").ok();
        assertThat(release(task).at("/error/type").asText()).isEqualTo("index_not_found_exception");
        assertThat(CLUSTER.get("/dropped").status()).isEqualTo(404);
    }

    @Test
    void aMatchThatMovesDuringATakeOverIsCopiedOnceOrIsAConflict() {
        load("moving", 1_000);
        for (String name : List.of("moved", "capped")) {
            CLUSTER.createIndex(name + "-0", """
                {"settings":{"number_of_shards":2},"mappings":{"dynamic":false,"properties":{"n":{"type":"long"}}}}""");
            CLUSTER.createIndex(name + "-1", "{\"settings\":{\"number_of_shards\":2}}");
        }
        // The second index cannot store its new fields, so each job's one round stays half done.
        CLUSTER.storeFaults("{\"methods\":[\"PUT\"],\"keyPattern\":\"definitions/\",\"errorRate\":1}");
        String task = post("/_reindex?wait_for_completion=false&refresh=true", """
                        {'conflicts':'proceed','source':{'index':'moving'},'dest':{'index':'moved-0'},
                         'script':{'params':{'to':['moved-0','moved-1'],'skip':'noop'},'source':'\
                          ctx._routing = ctx._source.n + ctx._source.stock / 10; ctx._index = params.to[ctx._routing % 2];\
                          if (ctx._source.n == 501 && ctx._source.stock == 0) ctx.op = params.skip'}}""")
                .ok()
                .path("task")
                .asText();
        String capped = post("/_reindex?wait_for_completion=false&refresh=true", """
                        {'max_docs':600,'source':{'index':'moving'},'dest':{'index':'capped-0'},
                         'script':{'params':{'odd':'capped-1','skip':'noop'},'source':'\
                          if (ctx._source.n % 2 == 1) { ctx._index = params.odd } else if (ctx._source.stock > 0) { ctx.op = params.skip }'}}""")
                .ok()
                .path("task")
                .asText();
        eventually(() -> assertThat(count("capped-0", "n:*")).isPositive());
        eventually(() -> assertThat(count("moved-0", "n:*")).isEqualTo(500));
        post(
                        "/moving/_bulk?refresh=true",
                        IntStream.range(0, 1_000)
                                .mapToObj(n -> "{'update':{'_id':%d,'routing':'r%d'}}\n{'doc':{'stock':%d}}\n"
                                        .formatted(n, n % 9, n < 500 ? 10 : 1))
                                .collect(Collectors.joining()))
                .ok();
        assertThat(count("moving", "stock:0")).isZero();
        CLUSTER.nodeNames().forEach(CLUSTER::kill);
        CLUSTER.storeFaults("{}");
        CLUSTER.start("node-1", "node-2");
        CLUSTER.awaitGreen();

        JsonNode response = ended(task).path("response");
        assertThat(count("moved-*", "n:0")).as("copied, and then moved").isEqualTo(1);
        assertThat(count("moved-1", "stock:1")).as("changed, but not moved").isEqualTo(249);
        assertThat(count("moved-*", "n:*")).isEqualTo(749);
        assertThat(counts(response)).isEqualTo("total 1000, created 749, noops 1, version_conflicts 250");
        assertThat(ended(capped).at("/response/failures")).isEmpty();
        assertThat(count("capped-*", "n:*")).as("all odd matches, or max_docs").isBetween(500, 600);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void jobsOutlastEveryNodeAndTheirOwnNodesDisk() {
        load("stock", 9_000);
        String copy = hold("/_reindex" + HELD, "{'source':{'index':'stock'},'dest':{'index':'stock-copy'}}");
        String update = hold("/stock/_update_by_query" + HELD, ADD_ONE);
        for (String task : List.of(copy, update))
            post("/_reindex/" + task + "/_rethrottle?requests_per_second=2000", "")
                    .ok();
        awaitBatches(update, 2);
        CLUSTER.nodeNames().forEach(CLUSTER::kill);
        CLUSTER.wipe("node-1");
        CLUSTER.start("node-1", "node-2");
        CLUSTER.awaitGreen();
        assertThat(counts(ended(update).path("response"))).isEqualTo("total 9000, updated 9000");
        assertThat(counts(ended(copy).path("response"))).isEqualTo("total 9000, created 9000");
        assertThat(count("stock", "stock:1")).isEqualTo(9_000);
        assertThat(count("stock-copy", "n:*")).isEqualTo(9_000);
    }
}
