package io.sluice.query;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.Bounds;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.pattern.Patterns;
import io.sluice.query.pattern.Regexps;
import io.sluice.query.text.FieldWeights;
import io.sluice.query.text.MatchType;
import io.sluice.query.text.TextMatcher;
import io.sluice.query.text.WordRuns;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The {@code query_string} query and the {@code q} parameter: Lucene's classic syntax over mapped fields. */
final class QueryString extends QueryParser {
    private static final int MAX_GROUPS = 256;

    private final TextMatcher matcher;
    private final FieldWeights defaultFields;

    /** As in OpenSearch, {@code >5} with no field before it is a range, unless {@code fields} says where to look. */
    private final boolean comparesByDefault;

    private final MatchType type;
    private final float tieBreaker;
    private final Fuzziness fuzziness;
    private final boolean analyzePrefixes;
    private final @Nullable String timeZone;
    private final WordRuns runs = new WordRuns();
    private @Nullable Query lastRun;

    private QueryString(QueryScope scope, JsonOptions options) {
        super(null, null);
        String defaultField = options.text("default_field");
        if (defaultField != null && !options.list("fields").isEmpty())
            throw options.error("cannot have both [fields] and [default_field]");
        defaultFields = defaultField == null
                ? FieldWeights.read(scope, "query_string", options)
                : FieldWeights.of(scope, List.of(defaultField));
        comparesByDefault = defaultField != null
                || (defaultFields.everything() && options.list("fields").isEmpty());
        type = options.choice("type", MatchType.BEST_FIELDS);
        tieBreaker = Queries.factor(options, "tie_breaker", type.defaultTieBreaker());
        fuzziness = Fuzziness.read(options, "fuzzy_prefix_length", "fuzzy_max_expansions", "fuzzy_transpositions")
                .withDistance(options.text("fuzziness", "AUTO"));
        matcher = TextMatcher.read(
                scope, options, "default_operator", defaultFields.everything(), null, fuzziness.maxExpansions());
        timeZone = options.text("time_zone");
        setDefaultOperator(matcher.operator() == BooleanClause.Occur.MUST ? Operator.AND : Operator.OR);
        setPhraseSlop(options.integer("phrase_slop", 0, 0, Integer.MAX_VALUE));
        setAllowLeadingWildcard(options.flag("allow_leading_wildcard", true));
        analyzePrefixes = options.flag("analyze_wildcard", false);
        // OpenSearch's Java query builders write these out.
        options.onlyDefault("max_determinized_states", "10000");
        options.onlyDefault("enable_position_increments", "true");
        options.onlyDefault("escape", "false");
    }

    static Query compile(QueryScope scope, JsonOptions options) {
        String text = requireFewGroups(QueryScope.text(options));
        var parser = new QueryString(scope, options);
        String minimumShouldMatch = options.text("minimum_should_match");
        try {
            return text.isBlank()
                    ? MatchNoDocsQuery.INSTANCE
                    : parser.withMinimum(requireShallow(parser.parse(text), 0), minimumShouldMatch);
        } catch (ParseException e) {
            String cause = String.valueOf(
                            Objects.requireNonNullElse(e.getCause(), e).getMessage())
                    .lines()
                    .findFirst()
                    .orElse("");
            throw QueryScope.failure("Failed to parse query [" + text + "]: " + cause);
        }
    }

    /** The boost of a lone field or group lies around its words. */
    private Query withMinimum(Query query, @Nullable String rule) {
        if (rule == null) return query;
        return query instanceof BoostQuery boosted
                ? new BoostQuery(withMinimum(boosted.getQuery(), rule), boosted.getBoost())
                : runs.withMinimum(query, rule);
    }

    /** Both of Lucene's parsers call themselves at each parenthesis. */
    static String requireFewGroups(String text) {
        if (text.chars().filter(character -> character == '(').count() > MAX_GROUPS) {
            throw QueryScope.failure("a query string may open at most " + MAX_GROUPS + " parentheses");
        }
        return text;
    }

    /** Lucene recurses into a query, and a string can nest one without parentheses. */
    static Query requireShallow(Query query, int depth) {
        if (depth > QueryCompiler.MAX_DEPTH) throw QueryCompiler.tooDeep();
        if (query instanceof BoostQuery boosted) requireShallow(boosted.getQuery(), depth);
        if (query instanceof BooleanQuery bool) bool.forEach(clause -> requireShallow(clause.query(), depth + 1));
        return query;
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String name, String text, boolean quoted) {
        if (quoted || "_exists_".equals(name)) return getFieldQuery(name, text, getPhraseSlop());
        if ((name != null || comparesByDefault)
                && text.length() > 1
                && (text.startsWith(">") || text.startsWith("<"))) {
            boolean inclusive = text.length() > 2 && text.charAt(1) == '=';
            String bound = text.substring(inclusive ? 2 : 1);
            return text.startsWith(">")
                    ? getRangeQuery(name, bound, null, inclusive, true)
                    : getRangeQuery(name, null, bound, true, inclusive);
        }
        MappedField field = name == null ? null : matcher.scope().field(name);
        if (timeZone != null && field != null && field.type().equals("date"))
            return getRangeQuery(name, text, text, true, true);
        Query query = matcher.matchIfAnyTerms(type, fields(name), text, getPhraseSlop(), tieBreaker);
        // The parser joins a run's words with spaces. Those of its last token are escaped ones.
        if (spaces(text) > spaces(token.image)) lastRun = query;
        return query;
    }

    private static long spaces(String text) {
        return text.chars().filter(character -> character == ' ').count();
    }

    @Override
    protected void addClause(List<BooleanClause> clauses, int conjunction, int modifiers, @Nullable Query query) {
        super.addClause(clauses, conjunction, modifiers, query);
        if (lastRun != null) runs.add(clauses.getLast());
        lastRun = null;
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String name, String text, int slop) {
        if ("_exists_".equals(name)) return new TermQueries(matcher.scope()).exists(text);
        return matcher.matchIfAnyTerms(MatchType.PHRASE, fields(name), text, slop, tieBreaker);
    }

    @Override
    protected Query getRangeQuery(
            @Nullable String name, @Nullable String from, @Nullable String to, boolean includeFrom, boolean includeTo) {
        return matcher.each(
                fields(name),
                tieBreaker,
                field -> field.rangeQuery(
                        new Bounds(
                                from == null ? null : matcher.normalize(field, from),
                                includeFrom || from == null,
                                to == null ? null : matcher.normalize(field, to),
                                includeTo || to == null,
                                null,
                                timeZone),
                        matcher.scope()::now));
    }

    @Override
    protected float getFuzzyDistance(Token tilde, String text) {
        return (tilde.image.length() == 1 ? fuzziness : fuzziness.withDistance(tilde.image.substring(1))).edits(text);
    }

    @Override
    protected Query getFuzzyQuery(@Nullable String name, String text, float edits) {
        Fuzziness given = fuzziness.withDistance(Integer.toString((int) edits));
        return matcher.each(
                fields(name), tieBreaker, field -> Patterns.fuzzy(field, matcher.normalize(field, text), given));
    }

    @Override
    protected @Nullable Query getPrefixQuery(@Nullable String name, String text) {
        return matcher.sparingKeywords().prefix(fields(name), tieBreaker, text, analyzePrefixes);
    }

    @Override
    protected Query getWildcardQuery(@Nullable String name, String pattern) throws ParseException {
        if (pattern.equals("*")) {
            if (name == null ? defaultFields.everything() : name.equals("*"))
                return matcher.leaf(() -> MatchAllDocsQuery.INSTANCE);
            return name == null
                    ? matcher.each(defaultFields, tieBreaker, new TermQueries(matcher.scope())::exists)
                    : new TermQueries(matcher.scope()).exists(name);
        }
        if (!getAllowLeadingWildcard() && (pattern.startsWith("*") || pattern.startsWith("?"))) {
            throw new ParseException("'*' or '?' not allowed as first character in a wildcard");
        }
        TextMatcher literals = analyzePrefixes ? matcher : matcher.sparingKeywords();
        return matcher.each(
                fields(name),
                tieBreaker,
                field -> Patterns.wildcard(field, pattern, literals.analyzer(field, false), false));
    }

    @Override
    protected Query getRegexpQuery(@Nullable String name, String pattern) {
        matcher.scope().schema().rules().require(OptionalLimit.REGEXP_LENGTH, pattern.length());
        return matcher.each(
                fields(name),
                tieBreaker,
                field -> Regexps.compile(
                        field, pattern, matcher.analyzer(field, false), RegExp.ALL, false, Integer.MAX_VALUE));
    }

    @Override
    protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) throws ParseException {
        Query query = super.getBooleanQuery(clauses);
        return query == null ? null : Queries.allowingOnlyNegatives(query);
    }

    private FieldWeights fields(@Nullable String name) {
        return name == null ? defaultFields : FieldWeights.named(matcher.scope(), name);
    }
}
