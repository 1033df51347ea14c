package io.sluice.searchbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopOptions;
import io.sluice.bench.shop.ShopPage.Ranking;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.Ruling;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.bench.shop.model.WriteHistory;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The model must pass a real node's answers, and catch each of them once it is spoiled. */
class ShopModelTest {
    private static final int SHARDS = 2;
    private static final ShopCatalog CATALOG = new ShopCatalog(new InventedGoods(1), 1, 12_000);
    private static final long WRITTEN = 10;
    private static final long VISIBLE = 20;

    private static final WriteHistory UPDATED = new WriteHistory(CATALOG);
    private static List<SeenSearch> before = List.of();
    private static List<SeenSearch> after = List.of();

    private static List<SeenSearch> parts = List.of();

    @BeforeAll
    static void searchBeforeAndAfterUpdates(@TempDir Path scratch) throws IOException {
        ShopOptions shop = new ShopOptions();
        shop.shards = SHARDS;
        try (BareNode node = new BareNode(shop.definition(), null, scratch.resolve("node"))) {
            for (int from = 0; from < CATALOG.size(); from += 1_000)
                node.bulk(ShopWrite.bulk(CATALOG, ShopWrite.load(from, from + 1_000)));
            node.refresh();
            before = search(node);
            parts = before.stream()
                    .map(seen -> ask(node, new ShareOfCatalog(SHARDS, 2_000).partOf(seen.search())))
                    .toList();
            List<ShopWrite> writes = new Merchants(CATALOG).next(600);
            node.bulk(ShopWrite.bulk(CATALOG, writes));
            node.refresh();
            UPDATED.add(writes, WRITTEN, VISIBLE);
            after = search(node);
        }
    }

    private static List<SeenSearch> search(BareNode node) {
        Shoppers.Habits habits = new Shoppers.Habits(EnumSet.allOf(SearchKind.class), 0, 0.2, 0.2);
        Shoppers shoppers = new Shoppers(CATALOG, habits, 1_000, 1);
        List<SeenSearch> seen = new ArrayList<>();
        while (seen.size() < 600) {
            seen.add(ask(node, shoppers.next()));
            shoppers.saw(seen.getLast().search(), seen.getLast().answer().at("/hits/hits"));
        }
        return seen;
    }

    private static SeenSearch ask(BareNode node, ShopSearch search) {
        byte[] answer = node.search(search.body(CATALOG.goods()).getBytes(StandardCharsets.UTF_8));
        return new SeenSearch(search, Json.parse(answer), 0, 0);
    }

    @Test
    void aShareOfACatalogRanksTheWholePageAndCountsItsPart() {
        assertThat(judgeFresh(parts)).allMatch(ruling -> ruling.mistake() == null);
        assertThat(parts)
                .anyMatch(part ->
                        part.answer().at("/hits/total").toString().equals("{\"value\":40,\"relation\":\"gte\"}"));
        List<SeenSearch> oneTooEarly = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            ShopSearch search = before.get(i).search();
            ArrayNode page = hitsOf(before.get(i).answer());
            if (search.page().after() != null || page.size() < search.page().size()) continue;
            assertThat(hitsOf(parts.get(i).answer())).containsExactly(page.get(page.size() - 1));
            ObjectNode answer = parts.get(i).answer().deepCopy();
            hitsOf(answer).set(0, page.get(page.size() - 2));
            if (search.page().ranking().key != null)
                oneTooEarly.add(new SeenSearch(parts.get(i).search(), answer, 0, 0));
        }
        assertThat(judgeFresh(oneTooEarly)).hasSizeGreaterThan(20).allMatch(ruling -> ruling.mistake() != null);
    }

    @Test
    void rightAnswersPassOnAFreshIndexAndAfterUpdates() {
        assertThat(judgeFresh(before)).allMatch(ruling -> ruling.mistake() == null && ruling.settled());
        assertThat(judgeAt(VISIBLE + 1, after)).allMatch(ruling -> ruling.mistake() == null && ruling.settled());
        assertThat(before.stream().map(seen -> seen.search().kind()).distinct()).containsOnly(SearchKind.values());
    }

    @Test
    void whileWritesAreUnderWayBothStatesPassButAreNotSettled() {
        for (List<SeenSearch> answers : List.of(before, after))
            assertThat(judgeAt(WRITTEN + 1, answers))
                    .allMatch(ruling -> ruling.mistake() == null)
                    .anyMatch(ruling -> !ruling.settled());
    }

    @Test
    void staleAndPrematureAnswersAreCaught() {
        List<SeenSearch> stale = new ArrayList<>();
        List<SeenSearch> premature = new ArrayList<>();
        for (int i = 0; i < before.size(); i++) {
            if (!before.get(i).search().equals(after.get(i).search())) continue;
            if (factsOf(before.get(i)).equals(factsOf(after.get(i)))) continue;
            stale.add(before.get(i));
            premature.add(after.get(i));
        }

        assertThat(judgeAt(VISIBLE + 1, stale)).hasSizeGreaterThan(100).allMatch(ruling -> ruling.mistake() != null);
        assertThat(judgeAt(WRITTEN - 1, premature)).allMatch(ruling -> ruling.mistake() != null);
    }

    /** Leaves out what depends on scores, which any write changes a little. */
    private static List<Object> factsOf(SeenSearch seen) {
        JsonNode answer = seen.answer();
        return List.of(
                answer.at("/hits/total"),
                answer.findValues("doc_count"),
                seen.search().page().ranking().key == null ? List.of() : answer.findValues("_source"));
    }

    @SuppressWarnings("ImmutableEnumChecker")
    enum Spoiling {
        TOTAL_IS_ONE_MORE((_, _) -> true, answer -> add(answer.at("/hits/total"), "value", 1)),
        TOTAL_IS_ONLY_A_BOUND(
                (_, _) -> true, answer -> answer.withObject("/hits/total").put("relation", "gte")),
        FIRST_HIT_IS_LOST((_, hits) -> !hits.isEmpty(), answer -> hitsOf(answer).remove(0)),
        LAST_HIT_IS_LOST(
                (search, hits) -> hits.size() > 1 && search.page().ranking().key != null,
                answer -> hitsOf(answer).remove(hitsOf(answer).size() - 1)),
        HIT_COMES_TWICE(
                (_, hits) -> hits.size() > 1,
                answer -> hitsOf(answer).set(1, hitsOf(answer).get(0))),
        HITS_ARE_SWAPPED(
                (search, hits) -> hits.size() > 1 && search.page().ranking() != Ranking.RELEVANCE,
                answer -> hitsOf(answer).insert(0, hitsOf(answer).remove(1))),
        SCORE_IS_A_THOUSANDTH_MORE(
                (search, hits) -> !hits.isEmpty() && search.page().ranking() == Ranking.RELEVANCE,
                answer -> add(
                        hitsOf(answer).get(0),
                        "_score",
                        answer.at("/hits/max_score").asDouble() / 1_000)),
        PRICE_IS_A_CENT_MORE((_, hits) -> !hits.isEmpty(), answer -> add(answer.findValue("_source"), "price", 0.01)),
        FACET_COUNTS_ONE_LESS(
                (search, hits) -> !hits.isEmpty() && !search.facets().isEmpty(),
                answer -> add(bucketsOf(answer, "condition").get(0), "doc_count", -1)),
        FACET_LACKS_ITS_FIRST_VALUE(
                (search, hits) -> !hits.isEmpty() && !search.facets().isEmpty(), answer -> {
                    JsonNode lost = bucketsOf(answer, "condition").remove(0);
                    add(
                            facetOf(answer, "condition"),
                            "sum_other_doc_count",
                            lost.path("doc_count").asDouble());
                }),
        BAND_COUNTS_ONE_MORE(
                (search, _) -> !search.facets().isEmpty(),
                answer -> add(bucketsOf(answer, "price").get(2), "doc_count", 1));

        final BiPredicate<ShopSearch, JsonNode> applies;
        final Consumer<ObjectNode> spoil;

        Spoiling(BiPredicate<ShopSearch, JsonNode> applies, Consumer<ObjectNode> spoil) {
            this.applies = applies;
            this.spoil = spoil;
        }
    }

    @ParameterizedTest
    @EnumSource
    void everySpoiledAnswerIsCaught(Spoiling spoiling) {
        assertThat(judgeFresh(spoiled(before, spoiling)))
                .hasSizeGreaterThan(20)
                .allMatch(ruling -> ruling.mistake() != null);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SCORE_IS_A_THOUSANDTH_MORE")
    void andSoItIsAfterUpdates(Spoiling spoiling) {
        // Updates leave scores some leeway, and so the place where a later page by score begins.
        List<SeenSearch> pinned = after.stream()
                .filter(seen -> seen.search().page().ranking().key != null
                        || seen.search().page().after() == null)
                .toList();
        assertThat(judgeAt(VISIBLE + 1, spoiled(pinned, spoiling)))
                .hasSizeGreaterThan(20)
                .allMatch(ruling -> ruling.mistake() != null);
    }

    private static List<SeenSearch> spoiled(List<SeenSearch> answers, Spoiling spoiling) {
        List<SeenSearch> spoiled = new ArrayList<>();
        for (SeenSearch seen : answers) {
            if (!spoiling.applies.test(seen.search(), seen.answer().at("/hits/hits"))) continue;
            ObjectNode answer = seen.answer().deepCopy();
            spoiling.spoil.accept(answer);
            spoiled.add(new SeenSearch(seen.search(), answer, 0, 0));
        }
        return spoiled;
    }

    private static List<Ruling> judgeFresh(List<SeenSearch> answers) {
        return new ShopModel(CATALOG, SHARDS, new WriteHistory(CATALOG)).judge(answers);
    }

    private static List<Ruling> judgeAt(long nanos, List<SeenSearch> answers) {
        return new ShopModel(CATALOG, SHARDS, UPDATED)
                .judge(answers.stream()
                        .map(seen -> new SeenSearch(seen.search(), seen.answer(), nanos, nanos))
                        .toList());
    }

    private static ArrayNode hitsOf(JsonNode answer) {
        return (ArrayNode) answer.at("/hits/hits");
    }

    private static JsonNode facetOf(JsonNode answer, String name) {
        return answer.path("aggregations").path(name).findParent("buckets");
    }

    private static ArrayNode bucketsOf(JsonNode answer, String name) {
        return (ArrayNode) facetOf(answer, name).path("buckets");
    }

    private static void add(JsonNode parent, String key, double amount) {
        ((ObjectNode) parent).put(key, parent.path(key).asDouble() + amount);
    }
}
