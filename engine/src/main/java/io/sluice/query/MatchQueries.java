package io.sluice.query;

import io.sluice.json.JsonOptions;
import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.text.CommonWords;
import io.sluice.query.text.FieldWeights;
import io.sluice.query.text.MatchType;
import io.sluice.query.text.MinimumShouldMatch;
import io.sluice.query.text.TextMatcher;
import java.util.function.UnaryOperator;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Reads the options of the {@code match} queries, {@code multi_match} and {@code combined_fields}. */
final class MatchQueries {
    private enum ZeroTerms {
        NONE,
        ALL
    }

    private MatchQueries() {}

    static Query match(QueryScope scope, MatchType type, String name, JsonOptions options) {
        return compile(scope, type, FieldWeights.only(scope.field(name)), 0, options);
    }

    static Query multiMatch(QueryScope scope, JsonOptions options) {
        MatchType type = options.choice("type", MatchType.BEST_FIELDS);
        // OpenSearch's clients may send a slop of any size with any type.
        options.integer("slop", 0, 0, Integer.MAX_VALUE);
        float tieBreaker = Queries.factor(options, "tie_breaker", type.defaultTieBreaker());
        return compile(scope, type, FieldWeights.read(scope, "multi_match", options), tieBreaker, options);
    }

    static Query combinedFields(QueryScope scope, JsonOptions options) {
        String text = QueryScope.text(options);
        options.require("fields");
        options.onlyDefault("lenient", "false");
        options.onlyDefault("auto_generate_synonyms_phrase_query", "false");
        FieldWeights fields = FieldWeights.read(scope, "combined_fields", options);
        String minimum = options.text("minimum_should_match");
        Query ifNoTerms = ifNoTerms(options);
        Query words =
                TextMatcher.read(scope, options, "operator", false, null, 0).combined(fields, text);
        if (fields.boosts().isEmpty()) return MatchNoDocsQuery.INSTANCE;
        if (words == null) return ifNoTerms;
        // Unlike in a match, OpenSearch counts a lone word here too.
        if (words instanceof CombinedWordQuery && minimum != null && MinimumShouldMatch.required(1, minimum) > 1)
            return MatchNoDocsQuery.INSTANCE;
        return MinimumShouldMatch.apply(words, minimum);
    }

    private static Query ifNoTerms(JsonOptions options) {
        return options.choice("zero_terms_query", ZeroTerms.NONE) == ZeroTerms.ALL
                ? MatchAllDocsQuery.INSTANCE
                : MatchNoDocsQuery.INSTANCE;
    }

    private static Query compile(
            QueryScope scope, MatchType type, FieldWeights fields, float tieBreaker, JsonOptions options) {
        String text = QueryScope.text(options);
        Fuzziness limits = Fuzziness.read(options, "prefix_length", "max_expansions", "fuzzy_transpositions");
        String distance = options.text("fuzziness");
        if (distance != null && (type.isPhrase() || type == MatchType.CROSS_FIELDS)) {
            throw options.error("does not support [fuzziness] for phrases or across fields");
        }
        int slop = type.isPhrase() ? options.integer("slop", 0, 0, Integer.MAX_VALUE) : 0;
        TextMatcher matcher = TextMatcher.read(
                scope,
                options,
                "operator",
                fields.everything(),
                distance == null ? null : limits.withDistance(distance),
                limits.maxExpansions());
        UnaryOperator<Query> requirement = requirement(type, options);
        Query ifNoTerms = ifNoTerms(options);
        return Queries.best(
                matcher.match(
                        type,
                        fields,
                        text,
                        slop,
                        tieBreaker,
                        query -> query == null ? ifNoTerms : requirement.apply(query)),
                tieBreaker);
    }

    /** Decides which of a field's words must match. */
    private static UnaryOperator<Query> requirement(MatchType type, JsonOptions options) {
        String minimum = options.text("minimum_should_match");
        if (options.get("cutoff_frequency") == null) return words -> MinimumShouldMatch.apply(words, minimum);
        if (type == MatchType.CROSS_FIELDS || type == MatchType.BOOL_PREFIX)
            throw options.error("does not support [cutoff_frequency] with a prefix or across fields");
        float cutoff = Queries.factor(options, "cutoff_frequency", 1);
        return words -> CommonWords.apply(words, cutoff, minimum);
    }
}
