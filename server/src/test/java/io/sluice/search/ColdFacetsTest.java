package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bucket for each of the tags would take more than one search may. They must need none, from files or from two indices' columns. */
@Timeout(120)
final class ColdFacetsTest {
    private static final int DOCUMENTS = 3_000;
    private static final String MISSING = "t5";

    /** The prices of the documents with each tag. Those without any count for {@link #MISSING}. */
    private static final Map<String, LongSummaryStatistics> PRICES = new HashMap<>();

    private static final int CLASSES = 10;

    /** The same, by the last digit of the price. */
    private static final Map<Integer, Map<String, LongSummaryStatistics>> PRICES_BY_CLASS = new HashMap<>();

    private static SearchRig rig;

    @BeforeAll
    static void load(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.replace(new RigNode("p", rig, new MemoryLedger(512 << 20)));
        RigShard other = rig.addIndex("other", rig.catalog.index().mappings());
        List<RigShard> shards = List.of(rig.shards.get(0), rig.shards.get(1), other);
        Random random = new Random(1);
        for (int id = 0; id < DOCUMENTS; id++) {
            Set<String> tags = new TreeSet<>();
            // The common ones begin late, when buckets are no longer made.
            for (int i = 0; i < 100 && id % 100 != 99; i++)
                tags.add("t" + random.nextInt(i < 2 && id > DOCUMENTS / 2 ? 300 : 400_000));
            for (String tag : tags.isEmpty() ? Set.of(MISSING) : tags) {
                for (var prices : List.of(PRICES, PRICES_BY_CLASS.computeIfAbsent(id % CLASSES, _ -> new HashMap<>())))
                    prices.computeIfAbsent(tag, _ -> new LongSummaryStatistics())
                            .accept(id);
            }
            String listed = tags.isEmpty() ? "" : '"' + String.join("\",\"", tags) + '"';
            shards.get(id % shards.size()).put("" + id, "{\"price\": " + id + ", \"tags\": [" + listed + "]}");
            if (id % 1_000 < 999) continue;
            rig.publish();
            other.publish();
        }
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @Test
    void aTermThatNoColumnHasGetsNoneOfTheDocumentsWithoutATerm(@TempDir Path root) throws IOException {
        try (SearchRig mixed = new SearchRig(root, 1)) {
            RigShard shard = mixed.shards.getFirst();
            for (int id = 0; id < 20_000; id++) shard.put("" + id, id % 1_000 == 0 ? "{\"tags\": \"old\"}" : "{}");
            mixed.publish();
            String body = "{'size': 0, 'disabled_techniques': ['cache.results', 'cache.counts'],"
                    + " 'aggs': {'top': {'terms': {'field': 'tags', 'size': 1}, 'aggs': {'dearest': {'max': {'field': 'price'}}}}}}";
            for (int round = 0; round < 30; round++) mixed.node("p").search("preference=_only_local", body);
            // So few matches are read from their file.
            for (int id = 0; id < 4; id++) {
                String tags = IntStream.range(20_000 * id, 20_000 * (id + 1))
                        .mapToObj(tag -> "\"t" + tag + "\"")
                        .collect(Collectors.joining(","));
                shard.put("new" + id, "{\"tags\": [" + tags + "]}");
            }
            mixed.publish();
            assertThat(mixed.node("p").search("preference=_only_local", body).at("/aggregations/top/buckets/0"))
                    .isEqualTo(SearchRig.json("{'key': 'old', 'doc_count': 20, 'dearest': {'value': null}}"));
        }
    }

    @Test
    void aFacetWithAMissingTermIsKeptThoughItHasManyBuckets(@TempDir Path root) throws IOException {
        try (SearchRig shop = new SearchRig(root, 1)) {
            RigShard shard = shop.shards.getFirst();
            for (int id = 0; id < 40_000; id++)
                shard.put("" + id, "{\"price\": 1, \"tags\": \"t" + id % 20_000 + "\"}");
            String body =
                    "{'size': 0, 'profile': true, 'disabled_techniques': 'cache.results', 'query': {'range': {'price': {'gte': 1}}},"
                            + " 'aggs': {'top': {'terms': {'field': 'tags', 'missing': 'none'}}}}";
            shop.publish();
            eventually(() -> assertThat(shop.node("p")
                            .search("preference=_only_local", body)
                            .path("profile")
                            .findValues("used")
                            .toString())
                    .contains("cache.counts"));
        }
    }

    @ParameterizedTest
    @CsvSource({"*, false", "*, true", "cache.results, true"})
    void soAreThoseOfEachBucketOfAnotherAggregation(String disabled, boolean withSums) {
        String body = """
                {'size': 0, 'disabled_techniques': '%s', 'aggs': {'classes': {
                  'terms': {'script': 'doc.price.value %% 10'}, 'aggs': {'top': {%s
                  'terms': {'field': 'tags', 'size': 5, 'missing': '%s'}}}}}}""".formatted(disabled, withSums ? "'aggs': {'sum': {'sum': {'field': 'price'}}}," : "", MISSING);
        JsonNode answer = rig.node("p").search("index=items,other&preference=_only_local", body);
        assertThat(answer.at("/aggregations/classes/buckets"))
                .as("%.300s", answer)
                .hasSize(CLASSES);
        for (JsonNode outer : answer.at("/aggregations/classes/buckets")) {
            Map<String, LongSummaryStatistics> prices =
                    PRICES_BY_CLASS.get((int) outer.path("key").asDouble());
            List<String> top = prices.keySet().stream()
                    .sorted(Comparator.comparingLong(
                                    (String tag) -> -prices.get(tag).getCount())
                            .thenComparing(Comparator.naturalOrder()))
                    .limit(5)
                    .toList();
            assertThat(outer.at("/top/buckets"))
                    .map(bucket -> bucket.path("key").asText() + " " + bucket.path("doc_count") + " "
                            + bucket.at("/sum/value").asLong())
                    .isEqualTo(top.stream()
                            .map(tag -> tag + " " + prices.get(tag).getCount() + " "
                                    + (withSums ? prices.get(tag).getSum() : 0))
                            .toList());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "*, asc, false",
        "*, desc, true",
        "cache.rows, asc, false",
        "cache.rows, asc, true",
        "cache.rows, desc, false",
        "cache.results, asc, false",
        "cache.results, desc, true"
    })
    void theCommonestTermsAreFoundWithOrWithoutColumns(String disabled, String keys, boolean withSums) {
        Comparator<String> byKey = keys.equals("asc") ? Comparator.naturalOrder() : Comparator.reverseOrder();
        List<String> top = PRICES.keySet().stream()
                .sorted(Comparator.comparingLong(
                                (String tag) -> -PRICES.get(tag).getCount())
                        .thenComparing(byKey))
                .limit(25)
                .toList();
        String body = """
                {'size': 0, 'profile': true, 'disabled_techniques': '%s', 'aggs': {'top': {%s
                  'terms': {'field': 'tags', 'size': 25, 'missing': '%s', 'order': [{'_count': 'desc'}%s]}}}}""".formatted(
                        disabled,
                        withSums ? "'aggs': {'sum': {'sum': {'field': 'price'}}}," : "",
                        MISSING,
                        keys.equals("asc") ? "" : ", {'_key': 'desc'}");

        // Where columns are allowed, it goes on while they are packed, and until every shard has had them.
        for (int round = 0, warm = 0; disabled.equals("cache.results") ? warm < 3 : round < 2; round++) {
            JsonNode answer = rig.node("p").search("index=items,other&preference=_only_local", body);
            List<JsonNode> plans = answer.path("profile").findValues("used");
            if (plans.stream().allMatch(used -> used.toString().matches(".*cache.(rows|counts).*"))) warm++;
            JsonNode facet = answer.at("/aggregations/top");
            List<String> shown = new ArrayList<>();
            long documents = facet.path("sum_other_doc_count").asLong();
            for (JsonNode bucket : facet.path("buckets")) {
                shown.add(bucket.path("key").asText());
                LongSummaryStatistics prices = PRICES.get(shown.getLast());
                assertThat(bucket.path("doc_count").asLong()).isEqualTo(prices.getCount());
                if (withSums) assertThat(bucket.at("/sum/value").asLong()).isEqualTo(prices.getSum());
                documents += prices.getCount();
            }
            assertThat(shown).isEqualTo(top);
            assertThat(documents)
                    .isEqualTo(PRICES.values().stream()
                            .mapToLong(LongSummaryStatistics::getCount)
                            .sum());
        }
    }
}
