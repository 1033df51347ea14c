package io.sluice.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Compares two engines' answers to one search of the same listings. It allows what the API leaves open: the order of ties, which
 * of them end a page, counts within their admitted error, and the estimate of a {@code cardinality}.
 */
final class AnswerComparison {
    /** Engines add scores up as floats, each in its own order. */
    private static final double ROUNDING = 1e-4;

    private static final double ERROR_OF_A_CARDINALITY = 0.03;

    /** How much of the ranking must agree. */
    enum Agreement {
        /** Every place has the same score or sort values. */
        EXACT,
        /** A tie at the end of a rescorer's window decides who is rescored, so only the hits on both pages must score alike. */
        COMMON_HITS,
        /** The engines' word counts differ, so no score is compared. */
        NONE
    }

    private final Agreement agreement;

    AnswerComparison(Agreement agreement) {
        this.agreement = agreement;
    }

    /** Leaves out the highlights. */
    void check(JsonNode one, JsonNode other) throws WrongAnswer {
        requireAlike("the total", one.at("/hits/total"), other.at("/hits/total"));
        checkRanked("hit", one.at("/hits/hits"), other.at("/hits/hits"));
        checkFacet("the facets", one.path("aggregations"), other.path("aggregations"));
        JsonNode words = one.at("/suggest/meant");
        JsonNode otherWords = other.at("/suggest/meant");
        require(words.size() == otherWords.size(), "the number of suggestions", words.size(), otherWords.size());
        for (int i = 0; i < words.size() && agreement != Agreement.NONE; i++)
            checkRanked(
                    "suggestion",
                    words.get(i).path("options"),
                    otherWords.get(i).path("options"));
    }

    /** Whether the hits that are on both pages have the same highlights. */
    static boolean sameHighlights(JsonNode one, JsonNode other) {
        Map<JsonNode, JsonNode> highlights = new HashMap<>();
        for (JsonNode hit : one.at("/hits/hits")) highlights.put(hit.path("_id"), hit.path("highlight"));
        return other.at("/hits/hits")
                .valueStream()
                .allMatch(hit ->
                        hit.path("highlight").equals(highlights.getOrDefault(hit.path("_id"), hit.path("highlight"))));
    }

    /** Whether at each place of the page the scores are within that share of each other. */
    static boolean scoresWithin(double share, JsonNode one, JsonNode other) {
        JsonNode hits = one.at("/hits/hits");
        for (int i = 0; i < hits.size(); i++) {
            if (!near(hits.get(i).path("_score"), other.at("/hits/hits/" + i + "/_score"), share)) return false;
        }
        return true;
    }

    private void checkRanked(String what, JsonNode one, JsonNode other) throws WrongAnswer {
        require(one.size() == other.size(), "the number of " + what + "s", one.size(), other.size());
        Map<JsonNode, JsonNode> others = new HashMap<>();
        for (JsonNode entry : other) others.put(identityOf(entry), entry);
        require(others.size() == other.size(), "the number of distinct " + what + "s", one.size(), others.size());
        int common = 0;
        for (int i = 0; i < one.size(); i++) {
            JsonNode entry = one.get(i);
            String name = what + " " + identityOf(entry);
            if (agreement == Agreement.EXACT)
                requireAlike("the rank of " + what + " " + i, rankOf(entry), rankOf(other.get(i)));
            JsonNode twin = others.remove(identityOf(entry));
            if (twin == null) {
                if (agreement == Agreement.EXACT && !alike(rankOf(entry), rankOf(one.get(one.size() - 1))))
                    throw new WrongAnswer(name + " is in one answer only, or comes twice");
                continue;
            }
            common++;
            if (agreement != Agreement.NONE) requireAlike("the rank of " + name, rankOf(entry), rankOf(twin));
            if (entry.path("_id").equals(twin.path("_id")))
                require(
                        entry.path("_source").equals(twin.path("_source")),
                        "the source of " + name,
                        entry.path("_source"),
                        twin.path("_source"));
        }
        if (agreement == Agreement.COMMON_HITS && common == 0 && !one.isEmpty())
            throw new WrongAnswer("no " + what + " is in both answers");
    }

    /** A collapsed hit stands for its group, of which any tied member may be shown. */
    private static JsonNode identityOf(JsonNode entry) {
        return entry.has("fields") ? entry.get("fields") : entry.path(entry.has("_id") ? "_id" : "text");
    }

    private static JsonNode rankOf(JsonNode entry) {
        return entry.has("sort") ? entry.get("sort") : entry.path(entry.has("score") ? "score" : "_score");
    }

    private static void checkFacet(String what, JsonNode one, JsonNode other) throws WrongAnswer {
        long error = Math.max(
                one.path("doc_count_error_upper_bound").asLong(),
                other.path("doc_count_error_upper_bound").asLong());
        if (error > 0) {
            checkApproximateTerms(what, one.path("buckets"), other.path("buckets"), error);
        } else if (one.size() == 1 && one.has("value")) {
            require(near(one.get("value"), other.path("value"), ERROR_OF_A_CARDINALITY), what, one, other);
        } else if (one.isObject() && !one.has("buckets") && one.size() == other.size()) {
            for (var part : one.properties())
                checkFacet(what + "/" + part.getKey(), part.getValue(), other.path(part.getKey()));
        } else requireAlike(what, one, other);
    }

    private static void checkApproximateTerms(String what, JsonNode one, JsonNode other, long error)
            throws WrongAnswer {
        require(one.size() == other.size(), "the number of buckets of " + what, one.size(), other.size());
        Map<JsonNode, Long> counts = new HashMap<>();
        for (JsonNode bucket : other)
            counts.put(bucket.path("key"), bucket.path("doc_count").asLong());
        long least = other.path(other.size() - 1).path("doc_count").asLong();
        for (JsonNode bucket : one) {
            long count = bucket.path("doc_count").asLong();
            long otherCount = counts.getOrDefault(bucket.path("key"), least);
            require(Math.abs(count - otherCount) <= error, what + " " + bucket.path("key"), count, otherCount);
        }
    }

    private static void requireAlike(String what, JsonNode one, JsonNode other) throws WrongAnswer {
        require(alike(one, other), what, one, other);
    }

    private static boolean alike(JsonNode one, JsonNode other) {
        return one.equals(
                (a, b) ->
                        a.equals(b) || near(a, b, a.isIntegralNumber() && b.isIntegralNumber() ? 0 : ROUNDING) ? 0 : 1,
                other);
    }

    private static boolean near(JsonNode one, JsonNode other, double share) {
        if (!one.isNumber() || !other.isNumber()) return one.equals(other);
        return Math.abs(one.asDouble() - other.asDouble())
                <= share * Math.max(Math.abs(one.asDouble()), Math.abs(other.asDouble()));
    }

    private static void require(boolean holds, String what, Object one, Object other) throws WrongAnswer {
        if (!holds) throw new WrongAnswer(what + " is " + one + " in one answer and " + other + " in the other");
    }
}
