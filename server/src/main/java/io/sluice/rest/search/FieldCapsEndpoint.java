package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.mapping.field.MappedField;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.syntax.Options;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code _field_caps}: each field's types across some indices, and what can be done with it. */
record FieldCapsEndpoint(IndexResolver resolver, Schemas schemas) {
    private static final List<String> METADATA = List.of("_id", "_routing", "_seq_no");
    private static final int MAX_PATTERNS = 1_000;
    private static final int BYTES_A_USE = 96;

    /** A field in one index. */
    private record Use(String index, String type, boolean searchable, boolean aggregatable, JsonNode meta) {
        /** One that has no values of its own. */
        Use(String index, String type) {
            this(index, type, false, false, MissingNode.getInstance());
        }
    }

    Route route() {
        return Route.named("field_caps", Role.READ)
                .on("GET POST", "/_field_caps", "/{index}/_field_caps")
                .params(IndexParams.NAMES)
                .params("fields", "include_unmapped")
                .body()
                .to(this::answer);
    }

    private CompletableFuture<RestResponse> answer(RestRequest request) {
        JsonOptions body = Options.of("_field_caps", request.json());
        List<String> patterns = Stream.concat(request.list("fields").stream(), body.texts("fields").stream())
                .distinct()
                .toList();
        body.finish();
        if (patterns.isEmpty() || patterns.size() > MAX_PATTERNS)
            throw SluiceException.invalid("[fields] must name 1 to " + MAX_PATTERNS + " fields");
        // Mappings must not be compiled on an I/O thread.
        return resolver.resolve(IndexParams.of(request)).thenApplyAsync(targets -> {
            Map<String, SortedMap<String, Use>> uses = new TreeMap<>();
            for (IndexTarget target : targets) {
                Map<String, Use> own = usesIn(target.index(), patterns);
                request.memory()
                        .add(own.keySet().stream()
                                .mapToLong(name -> BYTES_A_USE + 2L * name.length())
                                .sum());
                own.forEach((name, use) ->
                        uses.computeIfAbsent(name, _ -> new TreeMap<>()).put(use.index(), use));
            }
            List<String> indices = targets.stream()
                    .map(target -> target.index().name())
                    .sorted()
                    .toList();
            ObjectNode reply = Json.object().putPOJO("indices", indices);
            ObjectNode fields = reply.putObject("fields");
            uses.forEach((name, byIndex) -> {
                if (request.flag("include_unmapped", false)) {
                    request.memory().add((long) BYTES_A_USE * (indices.size() - byIndex.size()));
                    indices.forEach(index -> byIndex.putIfAbsent(index, new Use(index, "unmapped")));
                }
                describe(byIndex.values(), fields.putObject(name));
            });
            return RestResponse.ok(reply);
        });
    }

    private Map<String, Use> usesIn(IndexMetadata index, List<String> patterns) {
        Schema schema = schemas.of(index);
        Map<String, Use> uses = new HashMap<>();
        Stream.concat(Stream.of("*"), METADATA.stream())
                .flatMap(name -> schema.fieldsMatching(name).stream())
                .filter(field -> Wildcards.matchesAny(patterns, field.name()))
                .forEach(field -> {
                    String name = field.name();
                    uses.put(
                            name,
                            new Use(
                                    index.name(),
                                    METADATA.contains(name) ? name : field.type(),
                                    field.searchable(),
                                    field.docValues() != MappedField.DocValues.NONE,
                                    field.definition().path("meta")));
                    for (int dot = name.indexOf('.'); dot > 0; dot = name.indexOf('.', dot + 1)) {
                        String parent = name.substring(0, dot);
                        if (schema.isObject(parent))
                            uses.put(parent, new Use(index.name(), schema.isNested(parent) ? "nested" : "object"));
                    }
                });
        return uses;
    }

    private static void describe(Collection<Use> uses, ObjectNode field) {
        uses.stream()
                .collect(Collectors.groupingBy(Use::type, TreeMap::new, Collectors.toList()))
                .forEach((type, alike) -> {
                    ObjectNode entry = field.putObject(type).put("type", type);
                    if (alike.size() < uses.size())
                        entry.putPOJO("indices", alike.stream().map(Use::index).toList());
                    describeAbility("searchable", Use::searchable, alike, entry);
                    describeAbility("aggregatable", Use::aggregatable, alike, entry);
                    describeMeta(alike, entry);
                });
    }

    /** Each key lists the values that any index gives it. */
    private static void describeMeta(List<Use> uses, ObjectNode entry) {
        Map<String, SortedSet<String>> values = new TreeMap<>();
        for (Use use : uses)
            use.meta()
                    .forEachEntry((key, value) ->
                            values.computeIfAbsent(key, _ -> new TreeSet<>()).add(value.asText()));
        if (!values.isEmpty()) entry.putPOJO("meta", values);
    }

    private static void describeAbility(String ability, Predicate<Use> has, List<Use> uses, ObjectNode entry) {
        List<String> lacking =
                uses.stream().filter(has.negate()).map(Use::index).toList();
        entry.put(ability, lacking.isEmpty());
        if (!lacking.isEmpty() && lacking.size() < uses.size()) entry.putPOJO("non_" + ability + "_indices", lacking);
    }
}
