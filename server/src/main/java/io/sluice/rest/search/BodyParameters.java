package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBody;
import io.sluice.source.SourceFilter;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Moves the URL parameters that have a place in a search body into it, so that the body alone says what to search for. */
public final class BodyParameters {
    public static final List<String> QUERY_STRING =
            List.of("q", "df", "default_operator", "analyzer", "analyze_wildcard", "lenient");

    private static final List<String> SAME_NAME = List.of(
            "from",
            "size",
            "track_total_hits",
            "track_scores",
            "version",
            "seq_no_primary_term",
            "explain",
            "include_named_queries_score");
    private static final List<String> LISTS = List.of("stored_fields", "docvalue_fields");

    static final List<String> ALL = Stream.of(
                    QUERY_STRING, SAME_NAME, LISTS, List.of("sort", "_source", "_source_includes", "_source_excludes"))
            .flatMap(List::stream)
            .toList();

    private static final Set<String> NAMES = Set.copyOf(ALL);

    private BodyParameters() {}

    /** With {@code countAll}, totals are exact unless the request says otherwise. Most bodies pass through untouched. */
    static byte[] forSearch(RestRequest request, boolean countAll) {
        if (!countAll && Collections.disjoint(NAMES, request.params().keySet())) return request.body();
        ObjectNode body = parse(request);
        for (String name : SAME_NAME) {
            if (request.has(name)) body.put(name, request.required(name).isEmpty() ? "true" : request.required(name));
        }
        if (request.has("stored_fields"))
            body.set("stored_fields", Json.MAPPER.valueToTree(request.list("stored_fields")));
        if (request.has("docvalue_fields"))
            request.list("docvalue_fields").forEach(listIn(body, "docvalue_fields")::add);
        if (countAll && !body.hasNonNull("track_total_hits")) body.put("track_total_hits", true);
        addSort(request, body);
        addSourceFilter(request, body);
        addQueryString(request, body);
        return Json.toBytes(body);
    }

    static byte[] forCount(RestRequest request) {
        ObjectNode body = parse(request);
        body.forEachEntry((key, _) -> {
            if (!key.equals("query")) throw SluiceException.parsing("request does not support [" + key + "]");
        });
        addSoleQueryString(request, body);
        if (request.has("min_score")) body.put("min_score", request.required("min_score"));
        return Json.toBytes(body.put("size", 0).put("track_total_hits", true));
    }

    /** Makes a query of {@code q}, where that may not replace one in the body. */
    public static void addSoleQueryString(RestRequest request, ObjectNode body) {
        if (request.has("q") && body.has("query"))
            throw SluiceException.illegalArgument("give the parameter [q] or a [query] in the body, not both");
        addQueryString(request, body);
    }

    private static ObjectNode parse(RestRequest request) {
        SearchBody.requireSmall(request.body());
        return request.json();
    }

    /** The body's own entries, as a list to add to. */
    private static ArrayNode listIn(ObjectNode body, String name) {
        JsonNode given = body.get(name);
        if (given instanceof ArrayNode list) return list;
        ArrayNode list = body.putArray(name);
        return given == null || given.isNull() ? list : list.add(given);
    }

    private static void addSort(RestRequest request, ObjectNode body) {
        if (!request.has("sort")) return;
        ArrayNode sort = listIn(body, "sort");
        for (String key : request.list("sort")) {
            int colon = key.lastIndexOf(':');
            if (colon < 0) sort.add(key);
            else sort.addObject().put(key.substring(0, colon), key.substring(colon + 1));
        }
    }

    private static void addSourceFilter(RestRequest request, ObjectNode body) {
        SourceFilter filter = request.sourceFilter();
        if (filter == null) return;
        if (filter.enabled())
            body.putObject("_source").putPOJO("includes", filter.includes()).putPOJO("excludes", filter.excludes());
        else body.put("_source", false);
    }

    private static void addQueryString(RestRequest request, ObjectNode body) {
        if (!request.has("q")) {
            for (String name : QUERY_STRING) {
                if (request.has(name)) throw SluiceException.illegalArgument("parameter [" + name + "] needs [q]");
            }
            return;
        }
        ObjectNode query = body.putObject("query").putObject("query_string").put("query", request.required("q"));
        if (request.has("df")) query.put("default_field", request.required("df"));
        for (String name : List.of("default_operator", "analyzer")) {
            if (request.has(name)) query.put(name, request.required(name));
        }
        for (String name : List.of("analyze_wildcard", "lenient")) {
            if (request.has(name)) query.put(name, request.flag(name, false));
        }
    }
}
