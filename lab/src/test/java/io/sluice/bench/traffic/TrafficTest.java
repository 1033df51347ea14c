package io.sluice.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One test for each row of the standard traffic. */
class TrafficTest {
    private static final Part WHOLE = new Part(0, 1);
    private static final Marketplace MARKET = new Marketplace(7, 1_000_000, 16);

    @Test
    void listingsAverageTwoKilobytesWithAP99OfNine() {
        int[] sizes = IntStream.range(0, 50_000)
                .map(item -> json(item).length())
                .sorted()
                .toArray();

        assertThat(IntStream.of(sizes).average().orElseThrow()).isCloseTo(2_048, within(100.0));
        assertThat(sizes[49_500]).isCloseTo(9_216, within(600));
        assertThat(parse(json(1)).fieldNames())
                .toIterable()
                .hasSize(16)
                .containsExactlyInAnyOrderElementsOf(parse(Listing.MAPPED_FIELDS)::fieldNames);
    }

    @Test
    void updatesHaveTheStandardMixSizesAndSkew() {
        UpdateStream stream = new UpdateStream(MARKET, WHOLE, 1, 7);
        List<List<Write>> bulks =
                Stream.generate(stream::nextBulk).limit(100_000).toList();
        List<Write> writes = bulks.stream().flatMap(List::stream).toList();

        assertThat(writes.size() / 100_000.0).isCloseTo(20, within(0.5));
        assertThat(bulks)
                .filteredOn(bulk -> bulk.size() == 500)
                .isNotEmpty()
                .allSatisfy(feed -> assertThat(feed.stream()
                                .map(write -> MARKET.sellerOf(write.item()))
                                .distinct())
                        .hasSize(1));
        assertThat(share(writes, write -> write.kind() == Write.Kind.PRICE || write.kind() == Write.Kind.STOCK))
                .isCloseTo(0.75, within(0.01));
        assertThat(share(writes, write -> write.kind() == Write.Kind.DELETE)).isCloseTo(0.05, within(0.01));
        assertThat(shareOfCommonest(writes.stream().map(Write::item).toList(), 10_000))
                .isBetween(0.44, 0.5);
        assertThat(share(writes, write -> MARKET.isQuiet(MARKET.sellerOf(write.item()))))
                .isZero();
    }

    @Test
    void searchesHaveTheStandardMixFanOutAndSkew() {
        List<Search> searches =
                Stream.generate(searches(false)::next).limit(400_000).toList();
        double shardSearches = searches.stream()
                .mapToInt(search ->
                        search.sellers().isEmpty() ? 400 : search.sellers().size())
                .average()
                .orElseThrow();

        assertThat(share(searches, search -> search.scope() == Search.Scope.ROUTED))
                .isCloseTo(0.975, within(0.002));
        assertThat(80_000 * shardSearches).isCloseTo(244_000, within(10_000.0));
        assertThat(share(searches, search -> search.kind() == Search.Kind.TEXT)).isCloseTo(0.5, within(0.01));
        assertThat(share(searches, search -> search.kind() == Search.Kind.FILTER_SORT))
                .isCloseTo(0.25, within(0.01));
        assertThat(share(searches, search -> search.kind() == Search.Kind.FACET))
                .isCloseTo(0.2, within(0.01));
        assertThat(shareOfCommonest(searches, 1_000)).isCloseTo(0.5, within(0.02));
    }

    @Test
    void searchesThatNeverRepeatAreAllDifferentAndWellFormed() {
        SearchStream stream = searches(true);

        assertThat(Stream.generate(() -> parse(stream.next().body()))
                        .limit(20_000)
                        .collect(Collectors.toSet()))
                .hasSize(20_000);
    }

    @Test
    void aBurstOnOneShardTouchesNoOther() {
        UpdateStream updates = new UpdateStream(MARKET, WHOLE, 1, 7);

        assertThat(Stream.generate(updates::nextBulkOnHotShard)
                        .limit(50)
                        .flatMap(List::stream)
                        .map(write -> MARKET.shardOfItem(write.item())))
                .containsOnly(MARKET.hotShard());
        assertThat(Stream.generate(searches(false)::nextOnHotShard)
                        .limit(50)
                        .map(search -> MARKET.shardOfSeller(search.sellers().getFirst())))
                .containsOnly(MARKET.hotShard());
    }

    @Test
    void partsLoadEachItemOnceAndWriteOnlyTheirOwn() {
        Marketplace market = new Marketplace(7, 9_500, 4);
        List<Integer> loaded = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            Part part = new Part(index, 7);
            UpdateStream stream = new UpdateStream(market, part, 1, 7);
            stream.load(100).forEachRemaining(bulk -> bulk.forEach(write -> loaded.add(write.item())));
            assertThat(Stream.generate(stream::nextBulk).limit(1_000).flatMap(List::stream))
                    .allMatch(write -> part.owns(write.item()) && write.item() < market.itemLimit());
        }

        assertThat(loaded).hasSize(9_500).doesNotHaveDuplicates();
    }

    @Test
    void theSeedDecidesTheTraffic() {
        LongFunction<String> firstBulk = seed -> {
            Marketplace market = new Marketplace(seed, 5_000, 4);
            return Write.bulkBody(market, new UpdateStream(market, WHOLE, 1, seed).nextBulk());
        };

        assertThat(firstBulk.apply(1)).isEqualTo(firstBulk.apply(1)).isNotEqualTo(firstBulk.apply(2));
    }

    /** Commits are compared on it. The hash is that of release 0.1.0's traffic. */
    @Test
    void theStandardTrafficNeverChanges() {
        StringBuilder out = new StringBuilder();
        SearchStream searches = searches(false);
        for (int i = 0; i < 1_000; i++)
            out.append(json(i)).append(searches.next().body());

        assertThat(out.toString().hashCode()).isEqualTo(-2075879669);
    }

    @Test
    void textSearchesMatchNearlyAsManyTallListingsAsStandardOnes() {
        assertThat(matchedShare(Assortment.TALL)).isCloseTo(matchedShare(Assortment.STANDARD), within(0.03));
    }

    private static double matchedShare(Assortment assortment) {
        Marketplace market = new Marketplace(assortment, 7, 1_000_000, 1);
        SearchStream stream = new SearchStream(market, SearchStream.Mix.CATALOG, true, 7, 0);
        List<Search> searches = Stream.generate(stream::next)
                .filter(search -> search.kind() == Search.Kind.TEXT)
                .limit(20_000)
                .toList();
        SplittableRandom items = new SplittableRandom(1);
        return share(searches, search -> search.matches(market.listing(items.nextInt(1_000_000), Write.LOADED)));
    }

    private static SearchStream searches(boolean neverRepeat) {
        return new SearchStream(MARKET, SearchStream.Mix.STANDARD, neverRepeat, 7, 0);
    }

    private static String json(int item) {
        StringBuilder out = new StringBuilder();
        MARKET.listing(item, Write.LOADED).appendJson(out);
        return out.toString();
    }

    private static JsonNode parse(String json) {
        return Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    private static <T> double share(List<T> all, Predicate<T> chosen) {
        return (double) all.stream().filter(chosen).count() / all.size();
    }

    private static double shareOfCommonest(List<?> all, int top) {
        Map<Object, Long> counts = all.stream().collect(Collectors.groupingBy(each -> each, Collectors.counting()));
        return counts.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(top)
                        .mapToDouble(count -> count)
                        .sum()
                / all.size();
    }
}
