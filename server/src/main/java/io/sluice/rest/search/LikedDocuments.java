package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.message.TermsLookup;
import io.sluice.search.request.SearchRequest;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fetches the documents that {@code more_like_this} names. Every product page asks for one, so a replica is searched first. A get
 * waits for its primary's log, and is left for a document that searches do not show yet.
 *
 * @param outer the search that names them
 * @param inputs is given the state in which each was looked for
 */
record LikedDocuments(
        Searches searches, SearchParameters parameters, SearchRequest outer, Consumer<SearchInputs> inputs) {
    private static final long GET_PATIENCE_MILLIS = 2_000;

    CompletableFuture<Optional<byte[]>> sourceOf(TermsLookup liked) {
        String index = indexOf(liked);
        // A point in time has its own names, and would say which of the others are missing.
        parameters.scope().require(index);
        return or(or(inPointInTime(index, liked), () -> search(index, liked)), () -> get(index, liked));
    }

    private static CompletableFuture<Optional<byte[]>> or(
            CompletableFuture<Optional<byte[]>> first, Supplier<CompletableFuture<Optional<byte[]>>> second) {
        return Cancellable.then(
                first, found -> found.isPresent() ? CompletableFuture.completedFuture(found) : second.get());
    }

    /** An edit of the document must not change the order between two pages. */
    private CompletableFuture<Optional<byte[]>> inPointInTime(String index, TermsLookup liked) {
        SearchRequest.PointInTime held = outer.pointInTime();
        if (held == null) return CompletableFuture.completedFuture(Optional.empty());
        ObjectNode body = bodyFor(liked);
        body.putObject("pit").put("id", held.id());
        SearchParameters inner = parameters.inner(Map.of(), Json.toBytes(body));
        // Of several with the id, one that the filter shows is meant.
        return or(
                firstSource(inner.within(new HeldPart(index, liked.routing(), true))),
                () -> firstSource(inner.within(new HeldPart(index, liked.routing(), false))));
    }

    private CompletableFuture<Optional<byte[]>> search(String index, TermsLookup liked) {
        ObjectNode body = bodyFor(liked);
        // Without a routing every shard is asked, since the document may have been given one.
        return firstSource(parameters.inner(index, liked.routing(), Json.toBytes(body)));
    }

    private ObjectNode bodyFor(TermsLookup liked) {
        return DocumentSearch.bodyFor(liked.id(), parameters.timeout(outer));
    }

    private CompletableFuture<Optional<byte[]>> firstSource(SearchParameters inner) {
        return Cancellable.then(
                new DocumentSearch(searches, inputs).first(inner),
                found -> found.map(hit -> likeable(hit.index(), hit.source())).orElseGet(LikedDocuments::none));
    }

    private static CompletableFuture<Optional<byte[]>> none() {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** A large source must not be parsed on an I/O thread. */
    private CompletableFuture<Optional<byte[]>> likeable(String index, byte[] source) {
        return CompletableFuture.supplyAsync(
                () -> Optional.of(new HiddenFields(searches, parameters.request()).likeable(index, source)));
    }

    /** A search has shown the document to be missing from a state that is new enough. That stands if no primary can say more. */
    private CompletableFuture<Optional<byte[]>> get(String index, TermsLookup liked) {
        long patienceMillis =
                Math.min(GET_PATIENCE_MILLIS, parameters.timeout(outer).toMillis() / 2);
        return Cancellable.recover(
                searches.sources()
                        .get(
                                index,
                                liked.id(),
                                liked.routing(),
                                parameters.scope(),
                                parameters.request().memory())
                        .copy()
                        .completeOnTimeout(Optional.empty(), patienceMillis, TimeUnit.MILLISECONDS)
                        .thenCompose(found ->
                                found.map(source -> likeable(index, source)).orElseGet(LikedDocuments::none)),
                failure -> failure instanceof SluiceException refusal && refusal.status() == 503
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private String indexOf(TermsLookup lookup) {
        if (!lookup.index().isEmpty()) return lookup.index();
        List<String> searched = parameters.request().list("index");
        if (searched.size() == 1 && !Wildcards.isPattern(searched.getFirst()) && !searched.contains("_all"))
            return searched.getFirst();
        throw SluiceException.illegalArgument(
                "a document of [more_like_this] needs an [_index], unless the search names exactly one");
    }
}
