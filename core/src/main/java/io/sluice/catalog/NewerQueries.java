package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the parts of a query that need feature level 3 before it may be stored, since any node may come to compile it. */
public final class NewerQueries {
    private static final Set<String> TYPES =
            Set.of("terms_set", "distance_feature", "combined_fields", "geo_shape", "sltr");

    private static final Set<String> COMPOUND =
            Set.of("bool", "constant_score", "nested", "dis_max", "boosting", "function_score", "script_score");

    private static final Set<String> CLAUSES =
            Set.of("must", "should", "filter", "must_not", "query", "queries", "positive", "negative");

    private final Set<String> completionFields = new HashSet<>();

    private NewerQueries() {}

    /** For queries on indices with those mappings. */
    public static NewerQueries on(Stream<? extends JsonNode> mappings) {
        NewerQueries queries = new NewerQueries();
        mappings.forEach(mapping -> queries.noteCompletions(mapping, ""));
        return queries;
    }

    /** Throws a 400 that names the level, unless the cluster has it or the query does without. */
    public void requireLevel(JsonNode query) {
        in(query).forEach(feature -> Formats.requireLevel(Formats.TAGGED_LEVEL, feature));
    }

    /** Each as a refusal names it. */
    Stream<String> in(JsonNode query) {
        if (query.isArray()) return query.valueStream().flatMap(this::in);
        return query.propertyStream().flatMap(clause -> in(clause.getKey(), clause.getValue()));
    }

    private Stream<String> in(String type, JsonNode body) {
        if (TYPES.contains(type)) return Stream.of("storing a [" + type + "] query");
        if (COMPOUND.contains(type)) return inClausesOf(body);
        return switch (type) {
            case "knn" -> body.valueStream().flatMap(field -> in(field.path("filter")));
            case "wrapper" -> in(unwrapped(body));
            default ->
                body.propertyStream()
                        .filter(field -> completionFields.contains(field.getKey()))
                        .map(field -> "storing a query of the completion field [" + field.getKey() + "]");
        };
    }

    /** One that cannot be read is left for the compiler to refuse. */
    private static JsonNode unwrapped(JsonNode wrapper) {
        try {
            return Json.parse(
                    Base64.getMimeDecoder().decode(wrapper.path("query").asText()));
        } catch (IllegalArgumentException | SluiceException _) {
            return Json.object();
        }
    }

    private Stream<String> inClausesOf(JsonNode body) {
        return Stream.concat(
                CLAUSES.stream().sorted().flatMap(name -> in(body.path(name))),
                body.path("functions").valueStream().flatMap(this::inClausesOf));
    }

    private void noteCompletions(JsonNode parent, String prefix) {
        for (String group : Set.of("properties", "fields")) {
            parent.path(group).forEachEntry((name, field) -> {
                if (field.path("type").asText().equals("completion")) completionFields.add(prefix + name);
                noteCompletions(field, prefix + name + ".");
            });
        }
    }
}
