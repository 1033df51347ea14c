package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of 36 shards on 12 groups of replicas. Each shard has 20 red items, and the first has 900 blue ones too. */
class SpreadSearchTest {
    private static final int SHARDS = 36;

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, SHARDS, 12);
        for (int id = 0; id < 20 * SHARDS; id++)
            rig.shards.get(id % SHARDS).put("r" + id, "{\"title\":\"red\",\"price\":" + id + "}");
        for (int id = 0; id < 900; id++)
            rig.shards.getFirst().put("b" + id, "{\"title\":\"blue\",\"price\":" + id + "}");
        rig.publish();
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static JsonNode total(String word, int limit, String rest) {
        String body = "{'query':{'match':{'title':'%s'}},'track_total_hits':%s%s}".formatted(word, limit, rest);
        return rig.node("client").search("", body).at("/hits/total");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'size':0", ",'sort':'price'", ",'collapse':{'field':'price'}"})
    void theTotalIsExactUpToTheLimitHoweverUnevenlyTheMatchesLie(String rest) {
        for (String word : List.of("red", "blue")) {
            int matches = word.equals("red") ? 720 : 900;
            for (int limit : List.of(1, 30, matches - 1, matches, 10_000)) {
                assertThat(total(word, limit, rest))
                        .as("%s up to %s", word, limit)
                        .isEqualTo(SearchRig.json("{'value':%s,'relation':'%s'}"
                                .formatted(Math.min(matches, limit), matches > limit ? "gte" : "eq")));
            }
        }
    }

    @Test
    void aPageThatIsSpreadOverTheNodesNeedsNoSecondRoundAndOneThatIsNotStillHasEveryHit() {
        rig.nodes().forEach(node -> node.received.clear());
        for (String word : List.of("red", "blue")) {
            JsonNode answer =
                    rig.node("client").search("", "{'query':{'match':{'title':'%s'}},'sort':'price'}".formatted(word));
            assertThat(answer.findValuesAsText("price"))
                    .containsExactly("0", "1", "2", "3", "4", "5", "6", "7", "8", "9");
            assertThat(rig.nodes())
                    .filteredOn(node -> node.received.contains("search/fetch"))
                    .hasSize(word.equals("red") ? 0 : 1);
        }
    }

    @Test
    @AtFeatureLevel(2)
    void aLongerPageComesInOneRoundOnceEveryNodeCanBeToldHowManyHitsToBring() {
        assertThat(nodesThatFetch("red", "")).isEqualTo(12);
        Formats.learnOfLevel(3);
        assertThat(nodesThatFetch("red", "")).isZero();
        assertThat(nodesThatFetch("blue", "")).isOne();
        assertThat(nodesThatFetch("red", ",'highlight':{'fields':{'title':{}}}"))
                .isEqualTo(12);
    }

    private static long nodesThatFetch(String word, String rest) {
        rig.nodes().forEach(node -> node.received.clear());
        String body = "{'query':{'match':{'title':'%s'}},'sort':'price','size':48%s}".formatted(word, rest);
        assertThat(rig.node("client").search("", body).findValues("price").stream()
                        .map(JsonNode::asInt))
                .containsExactlyElementsOf(IntStream.range(0, 48).boxed().toList());
        return rig.nodes().stream()
                .filter(node -> node.received.contains("search/fetch"))
                .count();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'_source':['price'],'version':true,'seq_no_primary_term':true",
                "'stored_fields':'_none_','docvalue_fields':['price']",
                "'_source':false,'fields':['t*'],'track_scores':true",
                "'highlight':{'fields':{'title':{}}}",
                "'explain':true",
                "'collapse':{'field':'price'}",
                "'script_fields':{'two':{'script':'1 + 1'}}"
            })
    void hitsThatAreFetchedLaterShowWhatOneNodeWouldShow(String shown) {
        String body = "{'query':{'match':{'title':'red'}},'sort':'price','size':40,%s}".formatted(shown);
        JsonNode spread = rig.node("client").search("", body).path("hits");
        assertThat(spread.path("hits")).hasSize(40);
        assertThat(spread)
                .isEqualTo(
                        rig.node("p").search("preference=_only_nodes:p", body).path("hits"));
    }

    @Test
    void busyNodesCostItNoSearchWhileEachShardHasAnotherReplica() {
        List<RigNode> busy =
                rig.nodes().stream().filter(node -> node.name.endsWith("1")).toList();
        for (RigNode node : busy)
            node.gate = action -> action.name().equals("search/query")
                    ? CompletableFuture.failedFuture(SluiceException.rejected("too busy"))
                    : CompletableFuture.completedFuture(null);
        try {
            RigNode gatherer = rig.node("a2");
            RigNode alsoBusy = rig.node("b2");
            alsoBusy.gate = rig.node("b1").gate;
            // These use up the budget for extra calls.
            for (int i = 0; i < 100; i++) gatherer.request("search", "preference=_shards:1", "");
            alsoBusy.gate = _ -> CompletableFuture.completedFuture(null);

            JsonNode answer = gatherer.search("checkpoints=true", "");
            assertThat(answer.findValuesAsText("node")).hasSize(SHARDS).allMatch(name -> name.endsWith("2"));
        } finally {
            for (RigNode node : busy) node.gate = _ -> CompletableFuture.completedFuture(null);
        }
    }

    @Test
    void aCallThatTheOthersLeaveBehindIsRepeatedElsewhere() {
        RigNode stuck = rig.node("c1");
        stuck.received.clear();
        stuck.gate = action -> action.name().equals("search/query")
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(null);
        try {
            for (int i = 0; i < 12 && !stuck.received.contains("search/query"); i++) {
                JsonNode answer = rig.node("p").search("checkpoints=true", "{'size':" + i + "}");
                assertThat(answer.findValuesAsText("node")).hasSize(SHARDS).doesNotContain("c1");
            }
            assertThat(stuck.received).contains("search/query");
        } finally {
            stuck.gate = _ -> CompletableFuture.completedFuture(null);
        }
    }
}
