package io.sluice.searchbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.HeavyKind;
import io.sluice.bench.shop.HeavySearch;
import io.sluice.bench.shop.HeavySearches;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.ListingVersion;
import io.sluice.bench.shop.LongListings;
import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.verify.HeavyChecks;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The heavy searches must find something, and their check must pass another order of ties and catch every spoiled answer. */
class HeavyMixTest {
    private static final ShopCatalog CATALOG = new ShopCatalog(new InventedGoods(1), 1, 3_000);
    private static final LongListings LISTINGS = new LongListings(CATALOG);
    private static final List<HeavyKind> KINDS = List.of(HeavyKind.values());
    private static final List<HeavySearch> SEARCHES = new HeavySearches(LISTINGS, 1).next(KINDS, 12 * KINDS.size());

    private static List<JsonNode> answers = List.of();
    private static List<JsonNode> inReverse = List.of();
    private static List<JsonNode> updated = List.of();

    @BeforeAll
    static void searchTwoIndicesOfTheSameListings(@TempDir Path scratch) throws IOException {
        List<ShopWrite> writes = ShopWrite.load(0, CATALOG.size());
        try (BareNode node = new BareNode(LISTINGS.definition(2), null, scratch.resolve("one"))) {
            answers = writeAndSearch(node, writes);
            updated = writeAndSearch(node, new Merchants(CATALOG).next(600));
        }
        try (BareNode node = new BareNode(LISTINGS.definition(2), null, scratch.resolve("other"))) {
            inReverse = writeAndSearch(node, writes.reversed());
        }
    }

    private static List<JsonNode> writeAndSearch(BareNode node, List<ShopWrite> writes) throws IOException {
        node.bulk(ShopWrite.bulk(CATALOG, LISTINGS::source, writes));
        node.refresh();
        // A phrase suggester's scores depend on whether a shard has one segment.
        node.mergeTo(1);
        return SEARCHES.stream()
                .map(search -> Json.parse(node.search(search.body().getBytes(StandardCharsets.UTF_8))))
                .toList();
    }

    @Test
    void listingsAreAboutOneAndAHalfKilobytesAndANewPriceChangesNothingElse() {
        double bytes = IntStream.range(0, CATALOG.size())
                .map(number ->
                        sourceOf(number, ListingVersion.LOADED).toString().length())
                .average()
                .orElseThrow();

        assertThat(bytes).isBetween(1_400.0, 1_700.0);
        assertThat(sourceOf(7, new ListingVersion(0, 5, 0)).<JsonNode>without("price"))
                .isEqualTo(sourceOf(7, ListingVersion.LOADED).without("price"));
        assertThat(sourceOf(7, new ListingVersion(5, 0, 0)).get("description"))
                .isNotEqualTo(sourceOf(7, ListingVersion.LOADED).get("description"));
    }

    private static ObjectNode sourceOf(int number, ListingVersion version) {
        return LISTINGS.source(CATALOG.listing(number, version));
    }

    @Test
    void theSeedDecidesTheSearches() {
        assertThat(new HeavySearches(LISTINGS, 1).next(KINDS, SEARCHES.size())).isEqualTo(SEARCHES);
        assertThat(new HeavySearches(LISTINGS, 2).next(KINDS, SEARCHES.size())).isNotEqualTo(SEARCHES);
    }

    @ParameterizedTest
    @EnumSource
    void everyKindFindsSomething(HeavyKind kind) {
        assertThat(IntStream.range(0, SEARCHES.size())
                        .filter(i -> SEARCHES.get(i).kind() == kind)
                        .mapToObj(answers::get)
                        .filter(answer ->
                                !hitsOf(answer).isEmpty() || !optionsOf(answer).isEmpty()))
                .hasSizeGreaterThan(1);
    }

    @Test
    void anotherOrderOfTiesPasses() {
        assertThat(mistakesOf(inReverse, 0)).isEmpty();
        assertThat(inReverse.stream().map(answer -> answer.findValues("_id")).toList())
                .isNotEqualTo(
                        answers.stream().map(answer -> answer.findValues("_id")).toList());
    }

    @Test
    void answersThatMissUpdatesAreCaught() {
        assertThat(mistakesOf(updated, 0.2)).hasSizeGreaterThan(SEARCHES.size() / 4);
    }

    private static List<String> mistakesOf(List<JsonNode> others, double updatedShare) {
        HeavyChecks checks = new HeavyChecks();
        for (int i = 0; i < SEARCHES.size(); i++)
            checks.add(SEARCHES.get(i), answers.get(i), others.get(i), updatedShare);
        return checks.mistakes();
    }

    @SuppressWarnings("ImmutableEnumChecker")
    enum Spoiling {
        TOTAL_IS_ONE_MORE(_ -> true, answer -> change(answer.at("/hits/total"), "value", 1, 1)),
        LAST_HIT_IS_LOST(
                answer -> !hitsOf(answer).isEmpty(),
                answer -> hitsOf(answer).remove(hitsOf(answer).size() - 1)),
        HIT_COMES_TWICE(
                answer -> hitsOf(answer).size() > 1,
                answer -> hitsOf(answer).set(1, hitsOf(answer).get(0))),
        SCORE_IS_A_THOUSANDTH_MORE(
                answer -> answer.at("/hits/hits/0/_score").asDouble() > 0,
                answer -> change(hitsOf(answer).get(0), "_score", 1.001, 0)),
        PRICE_IS_A_CENT_MORE(
                answer -> !hitsOf(answer).isEmpty(),
                answer -> change(answer.at("/hits/hits/0/_source"), "price", 1, 0.01)),
        FACET_COUNTS_ONE_LESS(
                answer -> answer.findParent("key") != null,
                answer -> change(answer.findParent("key"), "doc_count", 1, -1)),
        GROUPS_ARE_A_TENTH_MORE(
                answer -> answer.at("/aggregations/products/value").asLong() > 0,
                answer -> change(answer.at("/aggregations/products"), "value", 1.1, 0)),
        SUGGESTION_IS_LOST(answer -> !optionsOf(answer).isEmpty(), answer -> ((ArrayNode) optionsOf(answer)).remove(0));

        final Predicate<JsonNode> applies;
        final Consumer<JsonNode> spoil;

        Spoiling(Predicate<JsonNode> applies, Consumer<JsonNode> spoil) {
            this.applies = applies;
            this.spoil = spoil;
        }
    }

    @ParameterizedTest
    @EnumSource
    void everySpoiledAnswerIsCaught(Spoiling spoiling) {
        List<JsonNode> spoiled = new ArrayList<>();
        for (JsonNode answer : answers) {
            spoiled.add(answer.deepCopy());
            if (spoiling.applies.test(answer)) spoiling.spoil.accept(spoiled.getLast());
        }

        assertThat(mistakesOf(spoiled, 0)).hasSizeGreaterThan(10).hasSize((int)
                answers.stream().filter(spoiling.applies).count());
    }

    private static ArrayNode hitsOf(JsonNode answer) {
        return (ArrayNode) answer.at("/hits/hits");
    }

    private static JsonNode optionsOf(JsonNode answer) {
        return answer.at("/suggest/meant/0/options");
    }

    private static void change(JsonNode parent, String key, double factor, double amount) {
        ((ObjectNode) parent).put(key, parent.path(key).asDouble() * factor + amount);
    }
}
