package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prices are decimals, and each must fall in the bucket that decimal arithmetic gives it. */
class HistogramTest {
    private static final int CENTS = 5_000;

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load(prices().map(price -> "{'cost':%1$s,'price':%1$s,'weight':%1$s}".formatted(price))
                .toArray(String[]::new));
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static Stream<BigDecimal> prices() {
        return IntStream.rangeClosed(-CENTS, CENTS).mapToObj(cents -> BigDecimal.valueOf(cents, 2));
    }

    @ParameterizedTest
    @CsvSource({"0.1,0", "0.01,0", "0.05,0", "0.3,0", "0.07,0.02", "0.1,-0.03", "2.5,0.99", "10,0", "0.003,0"})
    void everyPriceFallsInItsDecimalBucket(BigDecimal interval, BigDecimal offset) {
        Map<Double, Long> expected = prices().map(price -> price.subtract(offset)
                        .divide(interval, 0, RoundingMode.FLOOR)
                        .multiply(interval)
                        .add(offset))
                .collect(Collectors.groupingBy(BigDecimal::doubleValue, Collectors.counting()));
        for (String field : List.of("cost", "price", "weight")) {
            assertThat(buckets("'field':'%s','interval':%s,'offset':%s,'min_doc_count':1"
                            .formatted(field, interval, offset)))
                    .as(field)
                    .isEqualTo(expected);
        }
    }

    @Test
    void boundsAreDecimalsToo() {
        assertThat(buckets("'field':'cost','interval':0.1,'hard_bounds':{'min':0.3,'max':0.7}"))
                .containsOnlyKeys(0.3, 0.4, 0.5, 0.6, 0.7);
        assertThat(buckets("'field':'absent','interval':0.1,'extended_bounds':{'min':0.3,'max':0.7}"))
                .containsOnlyKeys(0.3, 0.4, 0.5, 0.6, 0.7);
    }

    @Test
    void anIntervalOfManyDigitsPutsEachValueBetweenTheKeysThatItShows() {
        TreeMap<Double, Long> found = new TreeMap<>(buckets("'field':'price','interval':" + 1.0 / 3));
        assertThat(prices().collect(Collectors.groupingBy(
                        price -> found.floorKey(price.doubleValue()), Collectors.counting())))
                .isEqualTo(found);
    }

    @Test
    void aFormatThatWouldHaveNoEffectIsRefused() {
        assertFails(
                rig.node("client").request("search", "", "{'aggs':{'b':{'terms':{'field':'brand','format':'0.0'}}}}"),
                400,
                "brand",
                "format");
    }

    @Test
    void aLongThatADoubleCannotPlaceIsRefused(@TempDir Path root) throws IOException {
        long edge = 1L << 60;
        try (SearchRig large = new SearchRig(root, 1)) {
            large.load("{'sizes':" + (edge - 1) + "}", "{'sizes':7}");
            Function<String, JsonNode> search =
                    aggregation -> large.node("client").request("search", "", "{'aggs':{'b':{" + aggregation + "}}}");
            assertFails(search.apply("'range':{'field':'sizes','ranges':[{'to':" + edge + "}]}"), 400, "2^53");
            assertFails(search.apply("'histogram':{'field':'sizes','interval':1,'min_doc_count':1}"), 400, "2^53");
            assertThat(search.apply("'range':{'field':'sizes','ranges':[{'to':" + Long.MAX_VALUE + "}]}")
                            .at("/aggregations/b/buckets/0/doc_count")
                            .asInt())
                    .isEqualTo(2);
        }
    }

    private static Map<Double, Long> buckets(String options) {
        return rig.node("client")
                .search("", "{'size':0,'aggs':{'h':{'histogram':{" + options + "}}}}")
                .at("/aggregations/h/buckets")
                .valueStream()
                .collect(Collectors.toMap(
                        bucket -> bucket.path("key").asDouble(),
                        bucket -> bucket.path("doc_count").asLong()));
    }
}
