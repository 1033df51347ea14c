package io.sluice.query;

import io.sluice.json.JsonOptions;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.pattern.Patterns;
import io.sluice.query.text.FieldWeights;
import io.sluice.query.text.MatchType;
import io.sluice.query.text.MinimumShouldMatch;
import io.sluice.query.text.TextMatcher;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The {@code simple_query_string} query: Lucene's forgiving syntax over mapped fields. */
final class SimpleQueryString extends SimpleQueryParser {
    private final TextMatcher matcher;
    private final FieldWeights fields;
    private final Fuzziness fuzziness;
    private final boolean analyzePrefixes;

    private SimpleQueryString(TextMatcher matcher, FieldWeights fields, Fuzziness fuzziness, JsonOptions options) {
        super(matcher.analyzer(), Map.of(), flags(options));
        analyzePrefixes = options.flag("analyze_wildcard", false);
        this.matcher = matcher;
        this.fields = fields;
        this.fuzziness = fuzziness;
        setDefaultOperator(matcher.operator());
    }

    static Query compile(QueryScope scope, JsonOptions options) {
        String text = QueryString.requireFewGroups(QueryScope.text(options));
        FieldWeights fields = FieldWeights.read(scope, "simple_query_string", options);
        Fuzziness fuzziness =
                Fuzziness.read(options, "fuzzy_prefix_length", "fuzzy_max_expansions", "fuzzy_transpositions");
        TextMatcher matcher = TextMatcher.read(
                scope, options, "default_operator", fields.everything(), null, fuzziness.maxExpansions());

        Query query = new SimpleQueryString(matcher, fields, fuzziness, options).parse(text);
        return MinimumShouldMatch.apply(QueryString.requireShallow(query, 0), options.text("minimum_should_match"));
    }

    @Override
    protected @Nullable Query newDefaultQuery(String text) {
        return matcher.matchIfAnyTerms(MatchType.MOST_FIELDS, fields, text, 0, 1);
    }

    @Override
    protected @Nullable Query newPhraseQuery(String text, int slop) {
        return matcher.matchIfAnyTerms(MatchType.PHRASE, fields, text, slop, 0);
    }

    @Override
    protected Query newFuzzyQuery(String text, int edits) {
        Fuzziness given = fuzziness.withDistance(Integer.toString(edits));
        return matcher.each(fields, 1, field -> Patterns.fuzzy(field, matcher.normalize(field, text), given));
    }

    @Override
    protected Query newPrefixQuery(String text) {
        // As in OpenSearch, only a prefix that is not analyzed is refused for a number or date.
        FieldWeights searched = analyzePrefixes ? fields.ofStrings() : fields;
        return Objects.requireNonNullElse(
                matcher.prefix(searched, 1, text, analyzePrefixes), MatchNoDocsQuery.INSTANCE);
    }

    private static int flags(JsonOptions options) {
        // The high-level Java client sends the bit mask.
        String given = options.text("flags", "ALL");
        if (given.matches("-?[0-9]{1,9}")) return Integer.parseInt(given);
        int flags = 0;
        for (String name : given.toUpperCase(Locale.ROOT).split("\\|", -1)) {
            flags |= switch (name) {
                case "ALL" -> -1;
                case "NONE" -> 0;
                case "AND" -> AND_OPERATOR;
                case "OR" -> OR_OPERATOR;
                case "NOT" -> NOT_OPERATOR;
                case "PREFIX" -> PREFIX_OPERATOR;
                case "PHRASE" -> PHRASE_OPERATOR;
                case "PRECEDENCE" -> PRECEDENCE_OPERATORS;
                case "ESCAPE" -> ESCAPE_OPERATOR;
                case "WHITESPACE" -> WHITESPACE_OPERATOR;
                case "FUZZY" -> FUZZY_OPERATOR;
                case "NEAR", "SLOP" -> NEAR_OPERATOR;
                default -> throw options.error("has the unknown flag [" + name + "]");
            };
        }
        return flags;
    }
}
