package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.index.IndexResources;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search that passes over the families which cannot score enough finds the page that Lucene finds by scoring them all. */
final class NestedScoresTest {
    private static final int DOCUMENTS = 1_500;
    private static final String MAPPINGS = """
            {"properties": {"title": {"type": "text"}, "sold": {"type": "integer"},
              "offers": {"type": "nested", "properties": {"name": {"type": "text"}, "price": {"type": "integer"}}}}}""";

    private Dice dice;

    @BeforeAll
    static void lowerThresholds() {
        System.setProperty(Thresholds.EAGER, "true");
    }

    @AfterAll
    static void restoreThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void answersAreThoseOfPlainLucene(long seed, @TempDir Path root) throws IOException {
        dice = new Dice(seed);
        try (SearchRig rig = new SearchRig(root, 1, 1, new IndexResources(), MAPPINGS)) {
            int answered = 0;
            for (int round = 0; round < 2; round++) {
                for (int n = 0; n < DOCUMENTS; n++) {
                    if (round == 0 || dice.oneIn(5))
                        rig.shards.getFirst().put("d" + n, listing().toString());
                }
                rig.publish();
                for (int left = Integer.getInteger("nested.searches", 200); left > 0; left--) {
                    ObjectNode search = object("query", query(), "size", dice.pick(1, 5, 24), "_source", false);
                    JsonNode plain = ask(rig, search.deepCopy().setAll(object(Techniques.OPTION, List.of("*"))));
                    JsonNode hits = ask(rig, search).required("hits");
                    assertThat(hits).as("%s", search).isEqualTo(plain.get("hits"));
                    if (!hits.get("hits").isEmpty()) answered++;
                }
            }
            assertThat(answered).isGreaterThan(300);
        }
    }

    private static JsonNode ask(SearchRig rig, ObjectNode search) {
        return rig.node("p").request("search", "preference=_only_local", search.toString());
    }

    private ObjectNode listing() {
        List<ObjectNode> offers = dice.some(
                0, dice.oneIn(100) ? 90 : 5, () -> object("name", words(1, 5), "price", dice.between(0, 100)));
        return object("title", words(2, 8), "sold", dice.between(0, 100), "offers", offers);
    }

    private String words(int fewest, int most) {
        return String.join(" ", dice.some(fewest, most, () -> "w" + dice.between(0, dice.between(0, 40))));
    }

    private ObjectNode text(String field) {
        return dice.oneIn(6)
                ? clause("match_phrase", field, words(2, 2))
                : clause("match", field, object("query", words(1, 3), "operator", dice.oneIn(5) ? "and" : "or"));
    }

    private ObjectNode query() {
        List<ObjectNode> both = List.of(
                text("title"), dice.oneIn(5) ? clause("bool", "should", dice.some(2, 2, this::nested)) : nested());
        return switch (dice.between(0, 6)) {
            case 0 -> nested();
            case 1 -> clause("bool", "must", both);
            case 2 -> clause("bool", "must", both.getFirst(), "should", both.getLast());
            case 3 -> clause("dis_max", "queries", both, "tie_breaker", dice.maybe(0.3));
            case 4 ->
                clause(
                        "function_score",
                        "query",
                        clause("bool", "should", both),
                        "field_value_factor",
                        object("field", "sold", "modifier", "ln2p"));
            default -> clause("bool", "should", both);
        };
    }

    private ObjectNode nested() {
        ObjectNode cheap = clause("range", "offers.price", object("lte", dice.between(10, 100)));
        ObjectNode offers = switch (dice.between(0, 4)) {
            case 0 -> text("offers.name");
            case 1 -> clause("bool", "should", text("offers.name"), "filter", cheap);
            case 2 -> clause("bool", "must", text("offers.name"), "must_not", cheap);
            default -> clause("bool", "must", text("offers.name"), "filter", cheap);
        };
        String mode = dice.pick("avg", "max", "max", "min", "sum", "none");
        return clause("nested", "path", "offers", "query", offers, "score_mode", mode, "boost", dice.maybe(0.2, 3));
    }
}
