package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.message.SearchBody;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads a document that a query names by searching for its id, which needs no primary and no store.
 *
 * @param inputs is given the state in which it was looked for
 */
record DocumentSearch(Searches searches, Consumer<SearchInputs> inputs) {
    /** The source includes what the mapping hides. */
    record Found(String index, byte[] source) {}

    static ObjectNode bodyFor(String id, Duration timeout) {
        return Json.object()
                .put("size", 1)
                .put("hidden_source", true)
                .put("track_total_hits", false)
                .put("timeout", timeout.toMillis() + "ms")
                .set("query", Json.object().set("term", Json.object().put("_id", id)));
    }

    /** The parameters have a body from {@link #bodyFor}. */
    CompletableFuture<Optional<Found>> first(SearchParameters inner) {
        return Cancellable.map(
                searches.asAsked(inner, new SearchBody(inner.request().body()), false)
                        .answer(),
                answer -> {
                    inputs.accept(answer.asPremises());
                    return answer.gathered().page().stream()
                            .map(hit -> RawJson.of(hit.json()).members())
                            .findFirst()
                            .map(hit ->
                                    new Found(Json.parse(member(hit, "_index")).asText(), member(hit, "_source")));
                });
    }

    private static byte[] member(Map<String, RawJson> hit, String name) {
        return Objects.requireNonNull(hit.get(name)).toBytes();
    }
}
