package io.sluice.query;

import io.sluice.json.JsonOptions;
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

/** Reads the options of the {@code match} queries and {@code multi_match}. */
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
        ZeroTerms zeroTerms = options.choice("zero_terms_query", ZeroTerms.NONE);
        Query ifNoTerms = zeroTerms == ZeroTerms.ALL ? MatchAllDocsQuery.INSTANCE : MatchNoDocsQuery.INSTANCE;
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
