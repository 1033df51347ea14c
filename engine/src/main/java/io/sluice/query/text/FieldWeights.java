package io.sluice.query.text;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedCompletion;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.mapping.field.MappedRange;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.limit.QueryScope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a list such as {@code ["title^3", "tag*"]} names, with their boosts.
 *
 * @param completions those that a pattern names. Only a search for whole words includes them, since any other would have to refuse
 * @param everything whether the list asked for all fields, so that a value need not fit each of them
 */
public record FieldWeights(Map<MappedField, Float> boosts, Map<MappedField, Float> completions, boolean everything) {
    /** One field, or none for null. */
    public static FieldWeights only(@Nullable MappedField field) {
        return new FieldWeights(field == null ? Map.of() : Map.of(field, 1f), Map.of(), false);
    }

    /** An empty list means the index's default fields. */
    public static FieldWeights of(QueryScope scope, List<String> given) {
        if (given.size() > IndexSearcher.getMaxClauseCount()) throw new IndexSearcher.TooManyClauses();
        Map<String, Float> patterns = new LinkedHashMap<>();
        for (String entry : given.isEmpty() ? scope.schema().rules().defaultFields() : given) {
            int caret = entry.indexOf('^');
            patterns.put(
                    caret < 0 ? entry : entry.substring(0, caret),
                    caret < 0 ? 1 : Float.parseFloat(entry.substring(caret + 1)));
        }
        return matching(scope, patterns);
    }

    /** One name or pattern, in which a caret is only a character. */
    public static FieldWeights named(QueryScope scope, String pattern) {
        return matching(scope, Map.of(pattern, 1f));
    }

    private static FieldWeights matching(QueryScope scope, Map<String, Float> patterns) {
        Map<MappedField, Float> boosts = new LinkedHashMap<>();
        Map<MappedField, Float> completions = new LinkedHashMap<>();
        patterns.forEach((pattern, boost) -> {
            boolean wildcard = pattern.contains("*");
            MappedField named = wildcard ? null : scope.field(pattern);
            List<MappedField> alone = named == null ? List.of() : List.of(named);
            for (MappedField field : wildcard ? scope.schema().fieldsMatching(pattern) : alone) {
                if (!wildcard
                        || field instanceof MappedRange
                        || (field.searchable() && !(field instanceof MappedGeoPoint || field.takesObjects())))
                    boosts.merge(field, boost, (one, other) -> one * other);
                else if (field instanceof MappedCompletion)
                    completions.merge(field, boost, (one, other) -> one * other);
            }
        });
        return new FieldWeights(boosts, completions, patterns.containsKey("*"));
    }

    public FieldWeights ofStrings() {
        Map<MappedField, Float> strings = new LinkedHashMap<>(boosts);
        strings.keySet().removeIf(field -> !(field instanceof MappedTerms));
        return new FieldWeights(strings, Map.of(), everything);
    }

    Map<MappedField, Float> withCompletions() {
        if (completions.isEmpty()) return boosts;
        Map<MappedField, Float> all = new LinkedHashMap<>(boosts);
        completions.forEach((field, boost) -> all.merge(field, boost, (one, other) -> one * other));
        return all;
    }

    public static FieldWeights read(QueryScope scope, String type, JsonOptions options) {
        for (JsonNode name : options.list("fields")) {
            if (name.isNull()) throw SluiceException.parsing("[" + type + "] field name in [fields] cannot be null");
        }
        return of(scope, options.texts("fields"));
    }
}
