package io.sluice.search;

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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bucket for each of the tags would take more than one search may. Counted from the files, they must need none. */
final class ColdFacetsTest {
    private static final int DOCUMENTS = 3_000;
    private static final String MISSING = "t5";

    /** The prices of the documents with each tag. Those without any count for {@link #MISSING}. */
    private static final Map<String, LongSummaryStatistics> PRICES = new HashMap<>();

    private static SearchRig rig;

    @BeforeAll
    static void load(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.replace(new RigNode("p", rig, new MemoryLedger(512 << 20)));
        Random random = new Random(1);
        for (int id = 0; id < DOCUMENTS; id++) {
            Set<String> tags = new TreeSet<>();
            // The common ones begin late, when buckets are no longer made.
            for (int i = 0; i < 100 && id % 100 != 99; i++)
                tags.add("t" + random.nextInt(i < 2 && id > DOCUMENTS / 2 ? 300 : 400_000));
            for (String tag : tags.isEmpty() ? Set.of(MISSING) : tags)
                PRICES.computeIfAbsent(tag, _ -> new LongSummaryStatistics()).accept(id);
            String listed = tags.isEmpty() ? "" : '"' + String.join("\",\"", tags) + '"';
            rig.shards.get(id % 2).put("" + id, "{\"price\": " + id + ", \"tags\": [" + listed + "]}");
            if (id % 1_000 == 999) rig.publish();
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
                {'size': 0, 'disabled_techniques': '%s', 'aggs': {'top': {%s
                  'terms': {'field': 'tags', 'size': 25, 'missing': '%s', 'order': [{'_count': 'desc'}%s]}}}}""".formatted(
                        disabled,
                        withSums ? "'aggs': {'sum': {'sum': {'field': 'price'}}}," : "",
                        MISSING,
                        keys.equals("asc") ? "" : ", {'_key': 'desc'}");

        // Later ones may find kept counts, or the columns of only some segments.
        for (int round = 0; round < 3; round++) {
            JsonNode facet =
                    rig.node("p").search("preference=_only_local", body).at("/aggregations/top");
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
