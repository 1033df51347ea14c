package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.TermsLookup;
import io.sluice.source.Wildcards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the documents that {@code more_like_this} names. Every product page asks for one, so a replica is searched first. A get
 * waits for its primary's log, and is left for a document that searches do not show yet.
 */
record LikedDocuments(Searches searches, RestRequest request) {
    CompletableFuture<Optional<byte[]>> sourceOf(TermsLookup liked) {
        String index = indexOf(liked);
        return Cancellable.then(
                search(index, liked),
                found -> found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : searches.sources().get(index, liked.id(), liked.routing(), request.memory()));
    }

    private CompletableFuture<Optional<byte[]>> search(String index, TermsLookup liked) {
        ObjectNode body = Json.object().put("size", 1).put("track_total_hits", false);
        body.putObject("query").putObject("term").put("_id", liked.id());
        // Without a routing every shard is asked, since the document may have been given one.
        RestRequest asked = searchOf(index, liked.routing(), Json.toBytes(body), request);
        return Cancellable.map(
                searches.of(new SearchParameters(asked), new SearchBody(asked.body()), false)
                        .answer(),
                answer -> answer.gathered().page().stream()
                        .findFirst()
                        .map(hit -> RawJson.of(hit.json()).members().get("_source"))
                        .map(RawJson::toBytes));
    }

    /** A search that is made on behalf of a request. */
    static RestRequest searchOf(String index, @Nullable String routing, byte[] body, RestRequest request) {
        Map<String, String> params = new HashMap<>(Map.of("index", index));
        if (routing != null) params.put("routing", routing);
        if (request.has("max_staleness")) params.put("max_staleness", request.required("max_staleness"));
        return new RestRequest(
                "POST", params, body, request.memory(), request.user(), request.arrival(), request.caller());
    }

    private String indexOf(TermsLookup lookup) {
        if (!lookup.index().isEmpty()) return lookup.index();
        List<String> searched = request.list("index");
        if (searched.size() == 1 && !Wildcards.isPattern(searched.getFirst()) && !searched.contains("_all"))
            return searched.getFirst();
        throw SluiceException.illegalArgument(
                "a document of [more_like_this] needs an [_index], unless the search names exactly one");
    }
}
