package io.sluice.query.text;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.field.MappedCompletion;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.pattern.Patterns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Matches text against fields, for every query type that analyzes its text.
 *
 * @param analyzer replaces each field's own
 * @param analyzesKeywords whether it does that for a keyword too
 * @param lenient whether a field that the text does not fit matches nothing, instead of failing the query
 * @param synonymPhrases whether a synonym of several words must match as a phrase
 * @param maxExpansions how many terms the last word of a phrase prefix may stand for
 */
public record TextMatcher(
        QueryScope scope,
        @Nullable Analyzer analyzer,
        boolean analyzesKeywords,
        Occur operator,
        boolean lenient,
        boolean synonymPhrases,
        @Nullable Fuzziness fuzziness,
        int maxExpansions) {
    private enum Operator {
        OR,
        AND
    }

    /** What becomes of one field's query, which is null if the text has no terms. Null leaves the field out. */
    public interface Finisher {
        @Nullable
        Query finish(@Nullable Query query);
    }

    public static TextMatcher read(
            QueryScope scope,
            JsonOptions options,
            String operatorOption,
            boolean lenientByDefault,
            @Nullable Fuzziness fuzziness,
            int maxExpansions) {
        String analyzer = options.text("analyzer");
        return new TextMatcher(
                scope,
                analyzer == null ? null : scope.analyzer(analyzer),
                true,
                options.choice(operatorOption, Operator.OR) == Operator.AND ? Occur.MUST : Occur.SHOULD,
                options.flag("lenient", lenientByDefault),
                options.flag("auto_generate_synonyms_phrase_query", true),
                fuzziness,
                maxExpansions);
    }

    /** One query for each field, or across fields, one for each group of fields that share an analyzer. */
    public List<Query> match(
            MatchType type, FieldWeights fields, String text, int slop, float tieBreaker, Finisher finisher) {
        boolean matchesWholeWords =
                type != MatchType.PHRASE_PREFIX && type != MatchType.BOOL_PREFIX && fuzziness == null;
        Map<Object, Map<MappedField, Float>> groups = new LinkedHashMap<>();
        (matchesWholeWords ? fields.withCompletions() : fields.boosts())
                .forEach((field, boost) -> groups.computeIfAbsent(
                                type == MatchType.CROSS_FIELDS && !(field instanceof MappedCompletion)
                                        ? analyzer(field, false)
                                        : field,
                                _ -> new LinkedHashMap<>())
                        .put(field, boost));
        List<Query> queries = new ArrayList<>();
        for (Map<MappedField, Float> group : groups.values()) {
            MappedField first = group.keySet().iterator().next();
            Query built = leniently(() -> first instanceof MappedCompletion completion
                    ? matchInput(completion, text, matchesWholeWords)
                    : new FieldQueryBuilder(this, first, analyzer(first, type.isPhrase()), group, tieBreaker)
                            .build(type, text, slop));
            // A completion's default analyzer leaves nothing of a number, and zero_terms_query must not then match
            // everything.
            if (built == null && fields.completions().containsKey(first)) continue;
            Query query = finisher.finish(built);
            if (query != null)
                queries.add(group.size() == 1 ? Queries.boost(query, group.getOrDefault(first, 1f)) : query);
        }
        return queries;
    }

    /** The fields as if they were one. Null if the text has no terms, or there are no fields. */
    public @Nullable Query combined(FieldWeights fields, String text) {
        MappedText first = null;
        for (MappedField field : fields.boosts().keySet()) {
            if (!(field instanceof MappedText words))
                throw new IllegalArgumentException("[combined_fields] does not support " + field);
            if (first == null) first = words;
            if (!words.searchAnalyzer(false).equals(first.searchAnalyzer(false))
                    || words.hasNorms() != first.hasNorms())
                throw new IllegalArgumentException(
                        "all fields of [combined_fields] must have the same search analyzer, and the same [norms]");
        }
        return first == null
                ? null
                : new FieldQueryBuilder(this, first, analyzer(first, false), fields.boosts(), 0).buildCombined(text);
    }

    /** As in OpenSearch, the whole text must be one of a document's inputs. Null if it has no words. */
    private @Nullable Query matchInput(MappedCompletion field, String text, boolean matchesWholeWords) {
        if (!matchesWholeWords)
            throw new IllegalArgumentException("Cannot use a prefix or fuzziness on " + field + ". Use a suggester");
        List<Query> forms =
                field.formsOfText(text, analyzer, IndexSearcher.getMaxClauseCount() + 1, scope.meter()).stream()
                        .map(form -> leaf(() -> field.termQuery(form, scope::now)))
                        .toList();
        return forms.isEmpty() ? null : Queries.best(forms, 0);
    }

    /** For the query strings: null if the text has no terms in any field, so that it adds no clause. */
    @Nullable
    public Query matchIfAnyTerms(MatchType type, FieldWeights fields, String text, int slop, float tieBreaker) {
        return bestIfAny(match(type, fields, text, slop, tieBreaker, query -> query), fields, tieBreaker);
    }

    /** The best of a query that is not analyzed, such as a prefix, over the fields. */
    public Query each(FieldWeights fields, float tieBreaker, Function<MappedField, Query> builder) {
        List<Query> queries = new ArrayList<>();
        fields.boosts().forEach((field, boost) -> queries.add(Queries.boost(leaf(() -> builder.apply(field)), boost)));
        return Queries.best(queries, tieBreaker);
    }

    /** If analyzed, the text may become several words, of which the last is the prefix, or none in any field, which gives null. */
    @Nullable
    public Query prefix(FieldWeights fields, float tieBreaker, String text, boolean analyzed) {
        List<Query> queries = new ArrayList<>();
        fields.boosts().forEach((field, boost) -> {
            Query query = leniently(() -> analyzed && field instanceof MappedText
                    ? new FieldQueryBuilder(this, field, analyzer(field, false), Map.of(field, 1f), 0)
                            .buildWildcard(text)
                    : Patterns.prefix(field, text, analyzer(field, false)));
            if (query != null) queries.add(Queries.boost(leaf(() -> query), boost));
        });
        return bestIfAny(queries, fields, tieBreaker);
    }

    private static @Nullable Query bestIfAny(List<Query> queries, FieldWeights fields, float tieBreaker) {
        return queries.isEmpty() && !fields.boosts().isEmpty() ? null : Queries.best(queries, tieBreaker);
    }

    /** Part of a word with its case and accents changed as the field's analyzer would. */
    public String normalize(MappedField field, String text) {
        // The case of a date's text has a meaning: 1M is a month, and 1m a minute.
        if (!(field instanceof MappedTerms)) return text;
        return analyzer(field, false).normalize(field.name(), text).utf8ToString();
    }

    /** For the patterns in which, as in OpenSearch, the query's analyzer does not touch a keyword. */
    public TextMatcher sparingKeywords() {
        return new TextMatcher(scope, analyzer, false, operator, lenient, synonymPhrases, fuzziness, maxExpansions);
    }

    public Query leaf(Supplier<Query> builder) {
        scope.countClause();
        return uncountedLeaf(builder);
    }

    Query uncountedLeaf(Supplier<Query> builder) {
        return scope.charged(Objects.requireNonNull(leniently(builder)));
    }

    private @Nullable Query leniently(Supplier<? extends @Nullable Query> builder) {
        try {
            return builder.get();
        } catch (IllegalArgumentException e) {
            if (lenient) return MatchNoDocsQuery.INSTANCE;
            throw e;
        }
    }

    /** What analyzes or normalizes the text for that field. */
    public Analyzer analyzer(MappedField field, boolean phrase) {
        if (analyzer != null && (analyzesKeywords || !(field instanceof MappedKeyword))) return analyzer;
        Analyzer own = field instanceof MappedTerms terms ? terms.searchAnalyzer(phrase) : null;
        return own != null ? own : Analyzers.KEYWORD;
    }
}
