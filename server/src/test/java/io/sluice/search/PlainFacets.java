package io.sluice.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.search.PlainSearch.Match;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Aggregations worked out from the matches' sources in plain Java, with exact sums. It gives what an answer must contain. */
record PlainFacets(Function<JsonNode, List<Match>> search) {
    ObjectNode of(JsonNode aggregations, List<Match> matches) {
        ObjectNode all = Json.object();
        aggregations.properties().forEach(named -> all.set(named.getKey(), one(named.getValue(), matches)));
        return all;
    }

    private ObjectNode bucket(JsonNode parent, Stream<Match> matches) {
        List<Match> inside = matches.toList();
        return of(parent.path("aggs"), inside).put("doc_count", inside.size());
    }

    private ObjectNode one(JsonNode definition, List<Match> matches) {
        String type = definition.fieldNames().next();
        JsonNode options = definition.get(type);
        return switch (type) {
            case "terms" -> terms(definition, matches);
            case "histogram" -> histogram(definition, matches);
            case "stats" ->
                stats(matches.stream().flatMap(match -> numbers(options, match)).toList());
            case "range" ->
                buckets(options.get("ranges")
                        .valueStream()
                        .map(range -> bucket(
                                definition,
                                matches.stream()
                                        .filter(match -> numbers(options, match).anyMatch(in(range))))));
            case "filters" ->
                buckets(options.get("filters").valueStream().map(query -> bucket(definition, passing(query, matches))));
            case "filter" -> bucket(definition, passing(options, matches));
            case "missing" ->
                bucket(
                        definition,
                        matches.stream().filter(match -> values(options, match).isEmpty()));
            case "global" -> bucket(definition, search.apply(SearchRig.json("{'match_all':{}}")).stream());
            default -> throw new IllegalArgumentException(type);
        };
    }

    private Stream<Match> passing(JsonNode query, List<Match> matches) {
        var ids = new HashSet<>(search.apply(query).stream().map(Match::id).toList());
        return matches.stream().filter(match -> ids.contains(match.id()));
    }

    private static Predicate<Double> in(JsonNode range) {
        return value -> value >= range.path("from").asDouble(Double.NEGATIVE_INFINITY)
                && value < range.path("to").asDouble(Double.POSITIVE_INFINITY);
    }

    private static ObjectNode buckets(Stream<ObjectNode> buckets) {
        ObjectNode answer = Json.object();
        ArrayNode list = answer.putArray("buckets");
        buckets.forEach(list::add);
        return answer;
    }

    private static List<JsonNode> values(JsonNode options, Match match) {
        List<JsonNode> own = match.values(options.get("field").asText());
        return own.isEmpty() && options.has("missing") ? List.of(options.get("missing")) : own;
    }

    private static Stream<Double> numbers(JsonNode options, Match match) {
        boolean single = options.get("field").asText().equals("weight");
        return values(options, match).stream().map(value -> single ? (float) value.asDouble() : value.asDouble());
    }

    private static ObjectNode stats(List<Double> numbers) {
        ObjectNode stats = Json.object().put("count", numbers.size());
        if (numbers.isEmpty()) return stats.put("sum", 0.0).putNull("min").putNull("max");
        return stats.put("min", numbers.stream().min(Double::compare).orElseThrow())
                .put("max", numbers.stream().max(Double::compare).orElseThrow())
                .put(
                        "sum",
                        numbers.stream()
                                .map(BigDecimal::new)
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                .doubleValue());
    }

    private static <K extends Comparable<K>> Map<K, List<Match>> group(
            List<Match> matches, Function<Match, Stream<K>> keys) {
        Map<K, List<Match>> groups = new TreeMap<>();
        for (Match match : matches)
            keys.apply(match)
                    .distinct()
                    .forEach(key ->
                            groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(match));
        return groups;
    }

    /** Of keywords, by count or by key. */
    private ObjectNode terms(JsonNode definition, List<Match> matches) {
        JsonNode options = definition.get("terms");
        List<Map.Entry<String, List<Match>>> found =
                group(matches, match -> values(options, match).stream().map(JsonNode::asText)).entrySet().stream()
                        .filter(term ->
                                term.getKey().matches(options.path("include").asText(".*")))
                        .sorted(order(options.path("order")))
                        .toList();
        int least = options.path("min_doc_count").asInt(1);
        List<Map.Entry<String, List<Match>>> all =
                found.stream().filter(term -> term.getValue().size() >= least).toList();
        int size = options.get("size").asInt();
        int rareBeyondShardSize = found.stream()
                .skip((long) (size * 1.5 + 10))
                .mapToInt(term -> term.getValue().size())
                .filter(count -> count < least)
                .sum();
        return buckets(all.stream()
                        .limit(size)
                        .map(term ->
                                bucket(definition, term.getValue().stream()).put("key", term.getKey())))
                .put(
                        "sum_other_doc_count",
                        rareBeyondShardSize
                                + all.stream()
                                        .skip(size)
                                        .mapToInt(term -> term.getValue().size())
                                        .sum());
    }

    /** A list is by count and then by falling key, and an object by rising key. */
    private static Comparator<Map.Entry<String, List<Match>>> order(JsonNode order) {
        Comparator<Map.Entry<String, List<Match>>> byKey = Map.Entry.comparingByKey();
        if (order.isObject()) return byKey;
        return Comparator.<Map.Entry<String, List<Match>>>comparingInt(
                        term -> -term.getValue().size())
                .thenComparing(order.isArray() ? byKey.reversed() : byKey);
    }

    /** With a whole interval, and without empty buckets. */
    private ObjectNode histogram(JsonNode definition, List<Match> matches) {
        JsonNode options = definition.get("histogram");
        int interval = options.get("interval").asInt();
        return buckets(group(
                        matches, match -> numbers(options, match).map(value -> Math.floor(value / interval) * interval))
                .entrySet()
                .stream()
                .map(step -> bucket(definition, step.getValue().stream()).put("key", step.getKey())));
    }
}
