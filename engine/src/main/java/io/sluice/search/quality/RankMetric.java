package io.sluice.search.quality;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of OpenSearch's measures of a search's first hits. */
public record RankMetric(String name, int k, Formula formula) {
    private static final int MAX_K = 10_000;

    /** A gain is 2 to the power of a rating. */
    public static final int MAX_RATING = 1_000;

    /** How a metric is computed. */
    @FunctionalInterface
    public interface Formula {
        /**
         * The score of one search.
         *
         * @param hits the rating of each hit in order, or null if it has none
         * @param all the ratings of all documents that were judged for the search
         * @param details is given the figures behind the score
         */
        double score(List<@Nullable Integer> hits, Collection<Integer> all, ObjectNode details);
    }

    /** From an object whose one key names it. */
    public static RankMetric parse(JsonNode json) {
        if (!json.isObject() || json.size() != 1)
            throw SluiceException.parsing("[metric] must name exactly one metric");
        String name = json.fieldNames().next();
        JsonOptions options = new JsonOptions(json.get(name), "[" + name + "]", SluiceException::parsing);
        Formula formula = switch (name) {
            case "precision" -> precision(threshold(options), options.flag("ignore_unlabeled", false));
            case "recall" -> recall(threshold(options));
            case "mean_reciprocal_rank" -> reciprocalRank(threshold(options));
            case "dcg" -> gain(options.flag("normalize", false), unknownRating(options));
            case "expected_reciprocal_rank" -> {
                options.require("maximum_relevance");
                yield expectedReciprocalRank(
                        options.integer("maximum_relevance", 0, 0, MAX_RATING), unknownRating(options));
            }
            default -> throw SluiceException.parsing("unknown metric [" + name + "]");
        };
        RankMetric metric = new RankMetric(name, options.integer("k", 10, 1, MAX_K), formula);
        options.finish();
        return metric;
    }

    private static Predicate<@Nullable Integer> threshold(JsonOptions options) {
        int least = options.integer("relevant_rating_threshold", 1, 0, MAX_RATING);
        return rating -> rating != null && rating >= least;
    }

    private static @Nullable Integer unknownRating(JsonOptions options) {
        return options.get("unknown_doc_rating") == null
                ? null
                : options.integer("unknown_doc_rating", 0, -MAX_RATING, MAX_RATING);
    }

    private static Formula precision(Predicate<@Nullable Integer> isRelevant, boolean ignoresUnrated) {
        return (hits, _, details) -> {
            long relevant = hits.stream().filter(isRelevant).count();
            long retrieved = hits.size() - (ignoresUnrated ? unrated(hits) : 0);
            details.put("relevant_docs_retrieved", relevant).put("docs_retrieved", retrieved);
            return retrieved == 0 ? 0 : (double) relevant / retrieved;
        };
    }

    private static Formula recall(Predicate<@Nullable Integer> isRelevant) {
        return (hits, all, details) -> {
            long retrieved = hits.stream().filter(isRelevant).count();
            long relevant = all.stream().filter(isRelevant).count();
            details.put("relevant_docs_retrieved", retrieved).put("relevant_docs", relevant);
            return relevant == 0 ? 0 : (double) retrieved / relevant;
        };
    }

    private static Formula reciprocalRank(Predicate<@Nullable Integer> isRelevant) {
        return (hits, _, details) -> {
            int first = IntStream.rangeClosed(1, hits.size())
                    .filter(rank -> isRelevant.test(hits.get(rank - 1)))
                    .findFirst()
                    .orElse(-1);
            details.put("first_relevant", first);
            return first < 0 ? 0 : 1.0 / first;
        };
    }

    /** As in OpenSearch, the ideal ranking is only as long as the list of hits. */
    private static Formula gain(boolean normalizes, @Nullable Integer unknown) {
        return (hits, all, details) -> {
            double gain = discounted(hits, unknown);
            details.put("dcg", gain);
            double ideal = normalizes
                    ? discounted(
                            all.stream()
                                    .sorted(Comparator.reverseOrder())
                                    .limit(hits.size())
                                    .toList(),
                            null)
                    : 0;
            if (ideal != 0) details.put("ideal_dcg", ideal).put("normalized_dcg", gain / ideal);
            details.put("unrated_docs", unrated(hits));
            if (!normalizes) return gain;
            return ideal == 0 ? 0 : gain / ideal;
        };
    }

    private static double discounted(List<? extends @Nullable Integer> ratings, @Nullable Integer unknown) {
        double sum = 0;
        for (int at = 0; at < ratings.size(); at++)
            sum += gainOf(ratings.get(at), unknown) / (Math.log(at + 2) / Math.log(2));
        return sum;
    }

    /** A reader stops at each hit with a chance that grows with its rating. */
    private static Formula expectedReciprocalRank(int highest, @Nullable Integer unknown) {
        return (hits, _, details) -> {
            double stillReading = 1;
            double sum = 0;
            for (int at = 0; at < hits.size(); at++) {
                double stops = gainOf(hits.get(at), unknown) / Math.pow(2, highest);
                sum += stillReading * stops / (at + 1);
                stillReading *= 1 - stops;
            }
            details.put("unrated_docs", unrated(hits));
            return sum;
        };
    }

    private static double gainOf(@Nullable Integer rating, @Nullable Integer unknown) {
        Integer counted = rating != null ? rating : unknown;
        return counted == null ? 0 : Math.pow(2, counted) - 1;
    }

    private static long unrated(List<@Nullable Integer> hits) {
        return hits.stream().filter(Objects::isNull).count();
    }
}
