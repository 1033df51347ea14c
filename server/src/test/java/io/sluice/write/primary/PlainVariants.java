package io.sluice.write.primary;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the searches of {@code RandomVariants} from the listings' JSON, by looking at every object. */
final class PlainVariants {
    /** An object of a level, with the one that it is nested in. */
    private record Item(
            String level, JsonNode json, @Nullable Item parent) {
        List<Item> inside(String path) {
            if (path.equals(level)) return List.of(this);
            String next = level.isEmpty() && path.startsWith("offers") ? "offers" : path;
            return at(next).valueStream()
                    .flatMap(object -> new Item(next, object, this).inside(path).stream())
                    .toList();
        }

        Item around(String path) {
            return path.equals(level) ? this : Objects.requireNonNull(parent).around(path);
        }

        private JsonNode at(String path) {
            return json.at("/"
                    + path.substring(level.isEmpty() ? 0 : level.length() + 1).replace('.', '/'));
        }

        List<JsonNode> values(String field) {
            if (level.isEmpty() && field.equals("shop.reviews.stars")) return json.findValues("stars");
            if (!field.substring(0, Math.max(0, field.lastIndexOf('.'))).equals(level)) return List.of();
            JsonNode value = at(field);
            return value.isArray()
                    ? value.valueStream().distinct().toList()
                    : value.isMissingNode() ? List.of() : List.of(value);
        }
    }

    private static final Comparator<JsonNode> VALUES = Comparator.<JsonNode>comparingDouble(
                    value -> value.isNumber() ? value.doubleValue() : 0)
            .thenComparing((JsonNode value) -> value.asText());

    private PlainVariants() {}

    /** The total, each hit's source and inner hits, and the aggregations. */
    static ObjectNode answer(JsonNode search, Collection<? extends JsonNode> listings) {
        JsonNode query = search.get("query");
        List<Item> matches = listings.stream()
                .map(json -> new Item("", json, null))
                .filter(item -> score(query, item) != null)
                .toList();
        ObjectNode answer = Json.object().put("total", matches.size());
        ArrayNode hits = answer.putArray("hits");
        JsonNode shown = query.findParent("inner_hits");
        for (Item hit : sorted(matches, search.at("/sort/0"), query)
                .limit(search.get("size").asInt())
                .toList()) {
            ObjectNode json = hits.addObject().set("source", hit.json());
            if (search.at("/sort/0").has("_score")) json.put("score", Math.round(100 * score(query, hit)));
            if (shown == null) continue;
            List<Item> offers = hit.inside("offers").stream()
                    .filter(offer -> score(shown.get("query"), offer) != null)
                    .toList();
            JsonNode options = shown.get("inner_hits");
            json.put("matching", offers.size());
            sorted(
                            offers,
                            options.has("sort")
                                    ? options.get("sort")
                                    : Json.object().put("_score", "desc"),
                            shown.get("query"))
                    .skip(options.path("from").asInt())
                    .limit(2)
                    .map(Item::json)
                    .forEach(json.putArray("offers")::add);
        }
        return answer.set("aggregations", aggregate(search.path("aggs"), matches));
    }

    private static Stream<Item> sorted(List<Item> items, JsonNode sort, JsonNode query) {
        String field = sort.fieldNames().next();
        JsonNode options = sort.get(field);
        boolean descending =
                (options.isTextual() ? options : options.get("order")).asText().equals("desc");
        IdentityHashMap<Item, @Nullable JsonNode> keys = new IdentityHashMap<>();
        for (Item item : items)
            keys.put(item, field.equals("_score") ? FloatNode.valueOf(score(query, item)) : key(item, field, options));
        return items.stream()
                .sorted(Comparator.<Item, JsonNode>comparing(
                                keys::get, Comparator.nullsLast(descending ? VALUES.reversed() : VALUES))
                        .thenComparingInt(item -> item.json().path("n").asInt()));
    }

    private static @Nullable JsonNode key(Item item, String field, JsonNode options) {
        Stream<Item> owners = Stream.of(item);
        for (JsonNode step = options.get("nested"); step != null; step = step.get("nested")) {
            JsonNode now = step;
            owners = owners.flatMap(owner -> owner.inside(now.get("path").asText()).stream())
                    .filter(owner -> !now.has("filter") || score(now.get("filter"), owner) != null);
        }
        List<JsonNode> values = owners.flatMap(owner -> owner.values(field).stream())
                .sorted(VALUES)
                .toList();
        if (values.isEmpty()) return null;
        return switch (options.path("mode").asText()) {
            case "sum" ->
                IntNode.valueOf(values.stream().mapToInt(JsonNode::asInt).sum());
            case "max" -> values.getLast();
            default -> values.getFirst();
        };
    }

    /** Null if it does not match. */
    private static @Nullable Float score(JsonNode query, Item item) {
        String type = query.fieldNames().next();
        JsonNode body = query.get(type);
        if (type.equals("bool")) return bool(body, item);
        if (type.equals("nested")) return nested(body, item);
        String field = body.isEmpty() ? "" : body.fieldNames().next();
        boolean matches = switch (type) {
            case "constant_score" -> score(body.get("filter"), item) != null;
            case "exists" -> !item.values(body.get("field").asText()).isEmpty();
            case "term" -> item.values(field).contains(body.get(field));
            case "range" ->
                item.values(field).stream()
                        .anyMatch(value ->
                                value.asInt() <= body.get(field).get("lte").asInt());
            default -> true;
        };
        return matches ? (Float) (float) body.path("boost").asInt(1) : null;
    }

    private static @Nullable Float bool(JsonNode body, Item item) {
        if (body.has("must_not") && score(body.get("must_not"), item) != null) return null;
        if (body.path("filter").isObject())
            return score(body.get("filter"), item) == null ? null : score(body.get("must"), item);
        String occur = body.fieldNames().next();
        List<Float> scores = body.get(occur)
                .valueStream()
                .flatMap(clause -> Stream.ofNullable(score(clause, item)))
                .toList();
        if (scores.size() < (occur.equals("should") ? 1 : body.get(occur).size())) return null;
        return occur.equals("filter")
                ? 0
                : (float) scores.stream().mapToDouble(score -> score).sum();
    }

    private static @Nullable Float nested(JsonNode body, Item item) {
        DoubleSummaryStatistics scores = item.inside(body.get("path").asText()).stream()
                .flatMap(child -> Stream.ofNullable(score(body.get("query"), child)))
                .mapToDouble(score -> score)
                .summaryStatistics();
        if (scores.getCount() == 0) return null;
        return (float)
                switch (body.get("score_mode").asText()) {
                    case "avg" -> scores.getAverage();
                    case "sum" -> scores.getSum();
                    case "min" -> scores.getMin();
                    case "max" -> scores.getMax();
                    default -> 0;
                };
    }

    private static ObjectNode aggregate(JsonNode definitions, List<Item> items) {
        ObjectNode all = Json.object();
        definitions.forEachEntry((name, definition) -> all.set(name, one(definition, items)));
        return all;
    }

    private static ObjectNode one(JsonNode definition, List<Item> items) {
        String type = definition.fieldNames().next();
        JsonNode body = definition.get(type);
        String path = body.path("path").asText();
        String field = body.path("field").asText();
        Set<JsonNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        return switch (type) {
            case "sum" ->
                Json.object()
                        .put(
                                "value",
                                items.stream()
                                        .flatMap(item -> item.values(field).stream())
                                        .mapToDouble(JsonNode::asDouble)
                                        .sum());
            case "filter" ->
                bucket(
                        definition,
                        items.stream().filter(item -> score(body, item) != null).toList());
            case "nested" ->
                bucket(
                        definition,
                        items.stream()
                                .flatMap(item -> item.inside(path).stream())
                                .toList());
            case "reverse_nested" ->
                bucket(
                        definition,
                        items.stream()
                                .map(item -> item.around(path))
                                .filter(item -> seen.add(item.json()))
                                .toList());
            default -> terms(definition, field, body.get("size").asInt(), items);
        };
    }

    private static ObjectNode terms(JsonNode definition, String field, int size, List<Item> items) {
        Map<String, List<Item>> byKey = new TreeMap<>();
        for (Item item : items) {
            for (JsonNode key : item.values(field))
                byKey.computeIfAbsent(key.asText(), _ -> new ArrayList<>()).add(item);
        }
        List<String> keys = byKey.keySet().stream()
                .sorted(Comparator.comparingInt(key -> -byKey.get(key).size()))
                .toList();
        ObjectNode json = Json.object()
                .put("doc_count_error_upper_bound", 0)
                .put(
                        "sum_other_doc_count",
                        keys.stream()
                                .skip(size)
                                .mapToInt(key -> byKey.get(key).size())
                                .sum());
        keys.stream()
                .limit(size)
                .map(key -> bucket(definition, byKey.get(key)).put("key", key))
                .forEach(json.putArray("buckets")::add);
        return json;
    }

    private static ObjectNode bucket(JsonNode definition, List<Item> items) {
        return aggregate(definition.path("aggs"), items).put("doc_count", items.size());
    }
}
