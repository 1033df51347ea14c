package io.sluice.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Search;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges the facets of an answer. Every listing has one category and one price. */
final class FacetCheck {
    private FacetCheck() {}

    /** What holds of any one state of the catalog: the facets count the same listings as each other and the hits. */
    static void checkSanity(Search search, CheckedAnswer answer, List<Listing> page) throws WrongAnswer {
        JsonNode stats = facet(answer, "price_stats");
        long count = stats.path("count").asLong(-1);
        CheckedAnswer.Total total = answer.hits().total();
        if (total.exact() ? count != total.value() : count < total.value()) {
            throw new WrongAnswer("the facets count " + count + " listings, and the total is " + total);
        }
        WrongAnswer.expectEqual("the sum of the price ranges", count, sum(counts(facet(answer, "prices"))));
        for (String name : List.of("brands", "categories")) {
            JsonNode terms = facet(answer, name);
            List<Long> counts = counts(terms);
            long counted = sum(counts) + terms.path("sum_other_doc_count").asLong();
            // In the catalog whose tags are counted, a listing may have no brand.
            boolean optional = search.tagged() && name.equals("brands");
            if (!optional || counted > count) WrongAnswer.expectEqual("the sum of " + name, count, counted);
            WrongAnswer.expectEqual(
                    "the order of " + name, counts.stream().sorted().toList().reversed(), counts);
        }
        for (Listing listing : page) {
            if (listing.price() < stats.path("min").asDouble()
                    || listing.price() > stats.path("max").asDouble()) {
                throw new WrongAnswer("item " + listing.item() + " costs " + listing.price() + ", outside " + stats);
            }
        }
    }

    static void checkExactly(Search search, CheckedAnswer answer, List<Listing> matches) throws WrongAnswer {
        checkTerms(answer, "brands", matches.stream().map(Listing::brandName).filter(Objects::nonNull));
        if (search.tagged())
            checkTerms(
                    answer,
                    "tags",
                    matches.stream().flatMap(listing -> listing.tags().stream().distinct()));
        checkTerms(answer, "categories", matches.stream().map(listing -> Listing.categoryName(listing.category())));
        long[] ranges = new long[Search.PRICE_STEPS.size() + 1];
        for (Listing listing : matches) {
            ranges[
                    (int) Search.PRICE_STEPS.stream()
                            .filter(step -> step <= listing.price())
                            .count()]++;
        }
        WrongAnswer.expectEqual(
                "the price ranges", Arrays.stream(ranges).boxed().toList(), counts(facet(answer, "prices")));
        if (matches.isEmpty()) return;
        var cents = matches.stream().mapToLong(Listing::priceCents).summaryStatistics();
        JsonNode stats = facet(answer, "price_stats");
        WrongAnswer.expectEqual(
                "the lowest, highest and summed price in cents",
                List.of(cents.getMin(), cents.getMax(), cents.getSum()),
                Stream.of("min", "max", "sum")
                        .map(name -> Math.round(100 * stats.path(name).asDouble()))
                        .toList());
    }

    private static void checkTerms(CheckedAnswer answer, String name, Stream<String> values) throws WrongAnswer {
        List<Map.Entry<String, Long>> expected =
                values.collect(Collectors.groupingBy(value -> value, Collectors.counting())).entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue()
                                .reversed()
                                .thenComparing(Map.Entry.comparingByKey()))
                        .limit(Search.FACET_SIZE)
                        .toList();
        List<Map.Entry<String, Long>> actual = facet(answer, name)
                .path("buckets")
                .valueStream()
                .map(bucket -> Map.entry(
                        bucket.path("key").asText(), bucket.path("doc_count").asLong()))
                .toList();
        WrongAnswer.expectEqual(name, expected, actual);
    }

    private static JsonNode facet(CheckedAnswer answer, String name) throws WrongAnswer {
        JsonNode all = answer.aggregations();
        if (all == null || !all.has(name)) throw new WrongAnswer("the facet " + name + " is missing");
        return all.get(name);
    }

    private static List<Long> counts(JsonNode facet) {
        return facet.path("buckets")
                .valueStream()
                .map(bucket -> bucket.path("doc_count").asLong())
                .toList();
    }

    private static long sum(List<Long> counts) {
        return counts.stream().mapToLong(Long::longValue).sum();
    }
}
