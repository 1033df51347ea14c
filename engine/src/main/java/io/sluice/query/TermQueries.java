package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.Bounds;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedRange;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.query.clause.Queries;
import io.sluice.query.clause.TermListQuery;
import io.sluice.query.limit.QueryMemory;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.pattern.Fuzziness;
import io.sluice.query.pattern.Patterns;
import io.sluice.query.pattern.Regexps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The queries that look for values as they are given, with no analysis. */
record TermQueries(QueryScope scope) {

    Query term(String name, JsonOptions options) {
        String value = options.requireText("value");
        boolean ignoreCase = options.flag("case_insensitive", false);
        QueryMemory.onValues(List.of(value));
        return on(
                name,
                field -> ignoreCase && !field.type().equals("boolean")
                        ? Patterns.wildcard(field, Patterns.escape(value), null, true)
                        : field.termQuery(value, scope::now));
    }

    Query terms(JsonNode body, JsonOptions options) {
        List<String> names = new ArrayList<>(1);
        for (Map.Entry<String, JsonNode> option : body.properties()) {
            if (!option.getKey().equals("boost") && !option.getKey().equals("_name")) names.add(option.getKey());
        }
        if (names.size() != 1) throw options.error("must name exactly one field");
        String name = names.getFirst();
        if (!body.get(name).isArray())
            throw options.error(
                    "needs an array of values. Only a search may have a lookup in its place, with [index], [id] and [path]");
        return anyOf(name, options.get(name), () -> options.texts(name));
    }

    Query ids(JsonOptions options) {
        return anyOf("_id", options.get("values"), () -> options.texts("values"));
    }

    Query range(String name, JsonOptions options) {
        String above = options.text("gt");
        String below = options.text("lt");
        boolean includeFrom = options.flag("include_lower", true) && above == null;
        boolean includeTo = options.flag("include_upper", true) && below == null;
        var bounds = new Bounds(
                bound(options, "from", "gt", "gte"),
                includeFrom,
                bound(options, "to", "lt", "lte"),
                includeTo,
                options.text("format"),
                options.text("time_zone"));
        MappedRange.Relation relation = options.choice("relation", MappedRange.Relation.INTERSECTS);
        if (bounds.from() == null && bounds.to() == null) return exists(name);
        if (scope.field(name) instanceof MappedRange spans)
            return on(name, _ -> spans.rangeQuery(bounds, relation, scope::now));
        return on(name, field -> field.rangeQuery(bounds, scope::now));
    }

    Query prefix(String name, JsonOptions options) {
        String value = options.requireText("value");
        boolean ignoreCase = options.flag("case_insensitive", false);
        options.onlyDefault("rewrite", "constant_score");
        return on(
                name, field -> ignoreCase ? Patterns.prefixIgnoringCase(field, value) : Patterns.prefix(field, value));
    }

    Query wildcard(String name, JsonOptions options) {
        String pattern = options.requireText(options.get("wildcard") == null ? "value" : "wildcard");
        boolean ignoreCase = options.flag("case_insensitive", false);
        options.onlyDefault("rewrite", "constant_score");
        return on(name, field -> Patterns.wildcard(field, pattern, null, ignoreCase));
    }

    Query regexp(String name, JsonOptions options) {
        String pattern = options.requireText("value");
        scope.schema().rules().require(OptionalLimit.REGEXP_LENGTH, pattern.length());
        int syntax = Regexps.syntax(options);
        boolean ignoreCase = options.flag("case_insensitive", false);
        options.onlyDefault("rewrite", "constant_score");
        int workLimit = options.integer("max_determinized_states", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
        return on(name, field -> Regexps.compile(field, pattern, null, syntax, ignoreCase, workLimit));
    }

    Query fuzzy(String name, JsonOptions options) {
        String value = options.requireText("value");
        Fuzziness fuzziness = Fuzziness.read(options, "prefix_length", "max_expansions", "transpositions")
                .withDistance(options.text("fuzziness", "AUTO"));
        return on(name, field -> Patterns.fuzzy(field, value, fuzziness));
    }

    /** The name may be a pattern, or an object, which exists if one of its fields does. */
    Query exists(String name) {
        if (List.of("_index", "_version", "_seq_no").contains(name)) return exists("_id");
        if (name.equals("_routing")) return on(name, field -> Patterns.prefix(field, ""));
        List<MappedField> fields = scope.schema().fieldsMatching(name);
        if (fields.isEmpty() && scope.field(name) == null)
            fields = scope.schema().fieldsMatching(name + ".*");
        for (int i = 0; i < Math.max(1, fields.size()); i++) scope.countClause();
        List<Query> queries = fields.stream().map(this::exists).toList();
        return new ConstantScoreQuery(queries.size() == 1 ? queries.getFirst() : Queries.any(queries));
    }

    Query exists(MappedField field) {
        return UnlistedExistsQuery.ifNeeded(scope.schema(), field);
    }

    /** @param values reads the source, which a list that is shared already can do without */
    private Query anyOf(String name, @Nullable JsonNode source, Supplier<List<String>> values) {
        int size = source == null ? 0 : source.isArray() ? source.size() : 1;
        int limit = scope.schema().rules().maxTerms();
        if (size > limit) {
            throw SluiceException.illegalArgument("The number of terms [" + size
                    + "] used in the Terms Query request has exceeded the allowed maximum of [" + limit
                    + "]. This maximum can be set by changing the [index.max_terms_count] index level setting.");
        }
        if (source != null && size >= QueryMemory.LEAST_SHARED_VALUES && scope.field(name) != null)
            return on(name, field -> scope.memory().ofList(source, readingOf(field), () -> anyOf(field, values.get())));
        List<String> few = values.get();
        if (size < QueryMemory.LEAST_SHARED_VALUES) QueryMemory.onValues(few);
        return on(name, field -> few.isEmpty() ? MatchNoDocsQuery.INSTANCE : anyOf(field, few));
    }

    /** A field that takes its terms as they are given makes the same of a list in every index. */
    private static @Nullable Object readingOf(MappedField field) {
        return field instanceof MappedTerms text && text.indexed() && text.normalizer() == null
                ? List.of(field.name(), field.type())
                : null;
    }

    private Query anyOf(MappedField field, List<String> values) {
        if (values.size() < TermListQuery.LEAST_TERMS || !(field instanceof MappedTerms text) || !text.indexed())
            return field.termsQuery(values, scope::now);
        List<BytesRef> terms = new ArrayList<>(values.size());
        for (String value : values) terms.add(text.term(value));
        return new TermListQuery(field.name(), terms);
    }

    private Query on(String name, Function<MappedField, Query> builder) {
        scope.countClause();
        MappedField field = scope.field(name);
        return field == null ? MatchNoDocsQuery.INSTANCE : scope.charged(builder.apply(field));
    }

    private static @Nullable String bound(JsonOptions options, String... names) {
        String found = null;
        for (String name : names) {
            String given = options.text(name);
            if (given == null) continue;
            if (found != null) throw options.error("may have only one of " + Arrays.toString(names));
            found = given;
        }
        return found;
    }
}
