package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.rest.RestResponse;
import io.sluice.transport.UnreachableException;
import io.sluice.write.Routing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens, held views and reported ages cover all that a search reads: the catalog and its inner searches too. */
class OneViewTest {
    private static final String LIKE =
            "'query':{'more_like_this':{'fields':['title'],'like':[{'_index':'items','_id':'%s'}],'min_term_freq':1,'min_doc_freq':1}}";
    private static final String LIKE_THE_FIRST = LIKE.formatted("0");
    private static final String GROUPS =
            "{'query':{'match':{'title':'lamp'}},'collapse':{'field':'brand','inner_hits':{'name':'all'}}}";

    private SearchRig rig;
    private RigNode client;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load("{'title':'lamp','brand':'x'}", "{'title':'lamp','brand':'x'}", "{'title':'chair','brand':'y'}");
        client = rig.node("client");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private void addAnAliasUnheard() {
        client.catalog.holdBack();
        rig.catalog
                .update(old -> new Catalog(old.clusterUuid(), old.version() + 1, old.indices(), List.of())
                        .with(rig.catalog.index().withAliases((ObjectNode) SearchRig.json("{'shop':{}}"))))
                .join();
    }

    private String tokenOf(RigNode node, String parameters, String body) {
        return node.search(parameters, body).path("token").asText();
    }

    @Test
    void aTokenBringsTheCatalogThatItsMakerWentBy() {
        addAnAliasUnheard();
        String token = tokenOf(rig.node("p"), "index=shop*&token=true", "");
        assertThat(ids(client.search("index=shop*", ""))).isEmpty();
        for (int i = 0; i < 2; i++)
            assertThat(ids(client.search("index=shop*&token=" + token, ""))).hasSize(3);
        assertThat(client.catalog.refreshes).hasValue(1);
    }

    @Test
    void aTokenWhoseCatalogCannotBeReadIsRefused() {
        addAnAliasUnheard();
        client.catalog.ageMillis = 1;
        String token = tokenOf(rig.node("p"), "index=shop*&token=true", "");
        assertFails(client.request("search", "index=shop*&max_staleness=5m&token=" + token, ""), 503, "catalog");
        assertFails(client.request("create_pit", "index=shop*&keep_alive=1m&token=" + token, ""), 503, "catalog");
    }

    @Test
    void aTokenWithNoVersionCostsOneReadAndComesBackWithOne() {
        addAnAliasUnheard();
        String returned = tokenOf(client, "index=shop*&token=" + Token.EMPTY.coveredBy(Token.LATEST_CATALOG), "");
        assertThat(ids(client.search("index=shop*&token=" + returned, ""))).hasSize(3);
        assertThat(client.catalog.refreshes).hasValue(1);
    }

    @Test
    void theReportedAgeIncludesACatalogThatMayHaveMissedAChange() {
        client.catalog.ageMillis = 25_000;
        assertThat(staleness("", "")).isLessThan(25_000);
        client.catalog.hearsOfChanges = false;
        assertThat(staleness("", "")).isGreaterThanOrEqualTo(25_000);
    }

    private long staleness(String parameters, String body) {
        return client.search("max_staleness=5m&" + parameters, body)
                .path("staleness_millis")
                .asLong();
    }

    private String pointInTime(RigNode node, String preference) {
        JsonNode opened = node.request("create_pit", "index=items&keep_alive=1m&preference=" + preference, "");
        return "'pit':{'id':'" + opened.path("pit_id").asText() + "'}";
    }

    @Test
    void fixedViewsOutlastTheStoreOnlyOnANodeThatHearsOfChanges() {
        RigNode node = rig.node("p");
        String held = "{" + pointInTime(node, "_only_local") + "}";
        String scroll = "scroll_id="
                + node.search("scroll=1m&size=1&preference=_only_local", "")
                        .path("_scroll_id")
                        .asText();
        node.catalog.ageMillis = 60_000;
        node.catalog.unansweredMillis = 50_000;
        assertThat(ids(node.search("", held))).hasSize(3);

        node.catalog.hearsOfChanges = false;
        node.catalog.holdBack();
        rig.catalog
                .update(old -> old.with(rig.catalog.index().withClosed(true)))
                .join();
        assertFails(node.request("search", "", held), 503, "catalog");
        assertFails(client.request("scroll", scroll, ""), 503, "catalog");

        node.catalog.ageMillis = 0;
        node.catalog.unansweredMillis = 0;
        assertFails(client.request("scroll", scroll, ""), 400, "index_closed_exception");
    }

    @Test
    void aLikedDocumentWaitsForTheToken() throws IOException {
        ShardId shard = rig.catalog.index().shard(0);
        // The first search of a node compiles its mapping, on another thread.
        rig.nodes().forEach(node -> node.search("preference=_local", ""));
        Token edit = Token.of(Map.of(shard, rig.shard(shard).put("0", "{\"title\":\"chair\"}")));
        CompletableFuture<RestResponse> waiting = client.send("search", "token=" + edit, "{" + LIKE_THE_FIRST + "}");
        rig.publish();
        assertThat(ids(RigNode.leave(waiting))).containsExactly("2");
    }

    @Test
    void theAnswersAgeAndTokenCoverALikedDocument() {
        for (String node : List.of("a1", "a2", "p")) rig.node(node).proof = () -> 60_000;
        String body = "{" + LIKE_THE_FIRST + "}";
        assertThat(staleness("preference=_shards:1", body)).isGreaterThanOrEqualTo(60_000);
        Token seen = Token.parse(tokenOf(client, "max_staleness=5m&preference=_shards:1&token=true", body));
        assertThat(seen.seqNos()).containsOnlyKeys(rig.catalog.index().shardIds());
    }

    @Test
    void aPointInTimeHoldsALikedDocumentToo() throws IOException {
        String held = pointInTime(client, "");
        rig.load("{'title':'chair'}");
        assertThat(ids(client.search("", "{" + held + "," + LIKE_THE_FIRST + "}")))
                .containsExactly("1");
    }

    @Test
    void aPointInTimeHoldsALikedDocumentUnderEveryKeyOfItsShard() throws IOException {
        String held = pointInTime(client, "");
        rig.load("{'title':'chair'}");
        for (String key : List.of("a", "b", "c", "d", "e")) {
            String like = LIKE_THE_FIRST.replace("'_id'", "'routing':'" + key + "','_id'");
            assertThat(ids(client.search("", "{" + held + "," + like + "}")))
                    .as(key)
                    .isEqualTo(Routing.shardOf(2, key) == 0 ? List.of("1") : List.of());
        }
    }

    @Test
    void aPointInTimeHoldsALikedDocumentUnderNoKeyOrSeveral() throws IOException {
        String held = pointInTime(client, "");
        rig.load("{'title':'chair'}");
        for (String keys : List.of("", ",", ",,", "a,b,c,d,e", "e,d,c,b,a", "b,a,c,d,e", "a,b,c,d,e,")) {
            String like = LIKE_THE_FIRST.replace("'_id'", "'routing':'" + keys + "','_id'");
            assertThat(ids(client.search("", "{" + held + "," + like + "}")))
                    .as(keys)
                    .containsExactly("1");
        }
    }

    private void setAliases(String aliases) {
        rig.catalog
                .update(old -> old.with(rig.catalog.index().withAliases((ObjectNode) SearchRig.json(aliases))))
                .join();
    }

    @Test
    void aPointInTimeFindsALikedDocumentByTheAliasesOfItsOpening() {
        setAliases("{'shop':{}}");
        String body = "{" + pointInTime(client, "") + "," + LIKE_THE_FIRST.replace("items", "shop") + "}";
        setAliases("{}");
        assertThat(ids(rig.node("p").search("", body))).containsExactly("1");
    }

    @Test
    void aPointInTimeKeepsTheAliasesThatItsSearchesName() {
        setAliases("{'shop':{}}");
        String held = "{" + pointInTime(client, "") + ",";
        setAliases("{'later':{}}");

        assertThat(ids(client.search("", held + "'query':{'term':{'_index':'shop'}}}")))
                .hasSize(3);
        assertThat(ids(client.search("", held + "'query':{'term':{'_index':'later'}}}")))
                .isEmpty();
        assertThat(client.search("", held + "'indices_boost':[{'shop':3}]}")
                        .at("/hits/max_score")
                        .asDouble())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"source", "deletedBeforeThat"})
    void aTokenOfARebuildsSourceIsNotAnsweredByAStaleCopyOfItsTarget(String written) {
        String parameters = "max_staleness=5m&token=" + Token.of(Map.of(new ShardId(written, 0), 7L));
        IndexMetadata index = rig.catalog.index();

        rig.catalog
                .update(old -> old.with(index.with(index.origin().withSource("source", false, List.of()))))
                .join();
        assertThat(ids(client.search(parameters, ""))).hasSize(3);

        rig.nodes().forEach(node -> node.proof = () -> 60_000);

        assertThat(ids(client.search("max_staleness=5m", ""))).hasSize(3);
        assertFails(client.request("search", parameters, ""), 503, "items");
    }

    @Test
    void aPointInTimeHoldsALikedDocumentOutsideItsFilter() throws IOException {
        setAliases("{'shop':{'filter':{'ids':{'values':['1','2']}}}}");
        JsonNode opened = client.request("create_pit", "index=shop&keep_alive=1m", "");
        rig.load("{'title':'chair'}");
        String body = "{'pit':{'id':'" + opened.path("pit_id").asText() + "'}," + LIKE_THE_FIRST + "}";
        assertThat(ids(client.search("", body))).containsExactly("1");
    }

    @Test
    void aLikedDocumentUnderANameThatAPointInTimeNeverKnewIsReadAsItIsNow() throws IOException {
        String body = "{" + pointInTime(client, "") + "," + LIKE_THE_FIRST.replace("items", "shop") + "}";
        setAliases("{'shop':{}}");
        rig.load("{'title':'chair'}");
        assertThat(ids(client.search("", body))).containsExactly("2");
    }

    @Test
    void aLikedDocumentThatIsMissingNeedsNoPrimary() {
        assertThat(ids(client.search("max_staleness=5m", "{" + LIKE.formatted("gone") + "}")))
                .isEmpty();
    }

    @Test
    void aKeptPlanThatComesToReadTheClockIsMadeAgain() throws IOException {
        String body = """
                {'suggest':{'text':'tabel','s':{'phrase':{'field':'title',
                 'collate':{'prune':true,'query':{'source':{'range':{'listed':{'lte':'now'}}}}}}}}}""";
        String sameCopies = "preference=_primary";
        for (int i = 0; i < 3; i++)
            assertThat(client.search(sameCopies, body).findValues("collate_match"))
                    .isEmpty();
        long listed = System.currentTimeMillis() + 1;
        rig.load("{'title':'table table table table table table table table','listed':" + listed + "}");
        eventually(() -> assertThat(System.currentTimeMillis()).isGreaterThan(listed));
        assertThat(client.search(sameCopies, body).findValuesAsText("collate_match"))
                .containsExactly("true");
    }

    /** Completes when a node is asked for a group, which is the second query that shard 0 gets. */
    private CompletableFuture<Void> beforeTheFirstGroup(CompletableFuture<?> effect) {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        AtomicInteger queries = new AtomicInteger();
        rig.node("a1").gate = action -> {
            if (!action.name().equals("search/query") || queries.incrementAndGet() != 2)
                return CompletableFuture.completedFuture(null);
            asked.complete(null);
            return effect;
        };
        return asked;
    }

    private CompletableFuture<RestResponse> searchForGroups() {
        return client.send("search", "preference=_only_nodes:a1,b1", GROUPS);
    }

    private static List<String> firstGroup(CompletableFuture<RestResponse> answer) {
        return ids(RigNode.leave(answer).at("/hits/hits/0/inner_hits/all"));
    }

    @Test
    void groupsComeFromTheCheckpointsThatFoundTheHits() throws IOException {
        CompletableFuture<Void> published = new CompletableFuture<>();
        CompletableFuture<Void> asked = beforeTheFirstGroup(published);
        CompletableFuture<RestResponse> answer = searchForGroups();
        asked.join();
        rig.load("{'title':'lamp','brand':'z'}", "{'title':'lamp','brand':'z'}");
        published.complete(null);
        assertThat(firstGroup(answer)).containsExactlyInAnyOrder("0", "1");
    }

    @Test
    void hitsAreFoundAgainIfTheirCopyCannotGiveTheGroups() {
        var asked = beforeTheFirstGroup(CompletableFuture.failedFuture(new UnreachableException("closed", false)));
        assertThat(firstGroup(searchForGroups())).containsExactlyInAnyOrder("0", "1");
        assertThat(asked).isDone();
    }
}
