package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.load.Admission;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBody;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the body of an {@code _msearch}. A malformed line or an unknown key fails the whole request, and a bad value only its search. */
final class MultiSearchLines {
    private static final int MAX_SEARCHES = 1_000;

    private static final String SYNTAX_ERROR = "parsing_exception";

    private MultiSearchLines() {}

    /** @param search is given each pair of lines as a request of its own */
    static List<CompletableFuture<RetriedSearch>> parse(
            RestRequest request, Function<RestRequest, CompletableFuture<RetriedSearch>> search) {
        SearchBody.requireSmall(request.requiredBody());
        Deque<String> lines = new String(request.body(), StandardCharsets.UTF_8)
                .lines()
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<CompletableFuture<RetriedSearch>> items = new ArrayList<>();
        while (!lines.isEmpty()) {
            String header = lines.remove();
            while (!lines.isEmpty() && lines.element().isBlank()) lines.remove();
            // A blank line is an empty header only before a body; before another header it is just a blank line.
            if (header.isBlank() && (lines.isEmpty() || isHeader(lines))) continue;
            if (lines.isEmpty())
                throw SluiceException.illegalArgument("the last header of the msearch has no body after it");
            if (items.size() == MAX_SEARCHES)
                throw SluiceException.illegalArgument("an msearch may hold at most " + MAX_SEARCHES + " searches");
            items.add(search.apply(new RestRequest(
                    request.method(),
                    withHeader(request, header),
                    lines.remove().getBytes(StandardCharsets.UTF_8),
                    request.memory(),
                    request.user(),
                    request.arrival(),
                    request.caller())));
        }
        if (items.isEmpty()) throw SluiceException.invalid("no requests added");
        return items;
    }

    static CompletableFuture<RetriedSearch> search(Searches searches, RestRequest request) {
        SearchParameters parameters = new SearchParameters(request);
        if (!searches.hasRoomFor(parameters.request())) return CompletableFuture.failedFuture(Admission.refusal());
        SearchBody body;
        try {
            body = searches.body(parameters, false);
        } catch (SluiceException e) {
            if (e.status() != 400 || e.type().equals(SYNTAX_ERROR)) throw e;
            return CompletableFuture.failedFuture(e);
        }
        return CompletableFuture.completedFuture(searches.of(parameters, body, false));
    }

    /** Whether the next line is a header. An empty object may be either, and is one if the lines then pair up. */
    private static boolean isHeader(Deque<String> lines) {
        JsonNode next = Json.parse(lines.element().getBytes(StandardCharsets.UTF_8));
        if (next.isEmpty())
            return lines.stream().filter(line -> !line.isBlank()).count() % 2 == 0;
        return next.propertyStream().map(Map.Entry::getKey).anyMatch(key -> !key.equals("timeout") && isHeaderKey(key));
    }

    private static boolean isHeaderKey(String key) {
        return key.equals("index") || SearchParameters.PER_SEARCH.contains(key);
    }

    private static Map<String, String> withHeader(RestRequest request, String line) {
        Map<String, String> parameters = new HashMap<>(request.params());
        if (line.isBlank()) return parameters;
        JsonNode header = Json.parse(line.getBytes(StandardCharsets.UTF_8));
        if (!header.isObject()) throw SluiceException.parsing("an msearch header must be a JSON object");
        header.forEachEntry((key, value) -> {
            if (!isHeaderKey(key) || JsonOptions.oneOrMany(value).stream().anyMatch(JsonNode::isContainerNode)) {
                throw SluiceException.illegalArgument(
                        "key [" + key + "] is not supported in the metadata section, or its value is not");
            }
            if (!value.isNull())
                parameters.put(
                        key,
                        JsonOptions.oneOrMany(value).stream()
                                .map(JsonNode::asText)
                                .collect(Collectors.joining(",")));
        });
        return parameters;
    }
}
