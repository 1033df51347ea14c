package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.message.TermsLookup;
import io.sluice.search.request.SearchRequest;
import io.sluice.shard.Freshness;
import io.sluice.write.Routing;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Fetches the documents of {@code terms} lookups. A get comes first, since it sees the latest write. But it needs a primary and the
 * store, so a search that accepts an older state takes the document from a copy if the get is late or refused.
 *
 * @param outer the search that names them
 * @param inputs is given the state of a copy that stood in for a get
 */
record LookupDocuments(
        Searches searches, SearchParameters parameters, SearchRequest outer, Consumer<SearchInputs> inputs) {
    /** A get takes about a fifth of this. */
    private static final long PATIENCE_MILLIS = 500;

    CompletableFuture<Optional<byte[]>> sourceOf(TermsLookup lookup) {
        if (!searches.resolver().isImported(lookup.index())) return fromPrimary(lookup);
        // That went by a catalog of any age. The search brings a recent one, in which the index may have been promoted.
        return Cancellable.then(
                search(lookup, inputs),
                found -> searches.resolver().isImported(lookup.index())
                        ? CompletableFuture.completedFuture(found)
                        : fromPrimary(lookup));
    }

    private CompletableFuture<Optional<byte[]>> fromPrimary(TermsLookup lookup) {
        CompletableFuture<Optional<byte[]>> get = searches.sources()
                .get(
                        lookup.index(),
                        lookup.id(),
                        lookup.routing(),
                        parameters.scope(),
                        parameters.request().memory());
        if (parameters.maxStaleness().toMillis() > Freshness.LIMIT_MILLIS) return orFromACopy(get, lookup);
        if (!searches.mayFallBack(parameters, outer)) return get;
        CompletableFuture<Optional<byte[]>> watched = get.copy();
        failOnceCopiesAreStale(watched, lookup);
        return watched;
    }

    /** If no copy can answer either, the get has the last word. */
    private CompletableFuture<Optional<byte[]>> orFromACopy(
            CompletableFuture<Optional<byte[]>> get, TermsLookup lookup) {
        return Cancellable.recover(
                get.copy().orTimeout(patienceMillis(), TimeUnit.MILLISECONDS),
                late -> Failures.unwrap(late) instanceof SluiceException && !StaleFallback.isRefusal(late)
                        ? get
                        : Cancellable.recover(search(lookup, inputs), _ -> get));
    }

    /**
     * The operator's default is only for searches that would be refused without it. So this one waits for its get through a failover,
     * and fails, to start again under that default, once the document's copies refuse searches too.
     */
    private void failOnceCopiesAreStale(CompletableFuture<?> get, TermsLookup lookup) {
        Executor later = CompletableFuture.delayedExecutor(patienceMillis(), TimeUnit.MILLISECONDS);
        later.execute(() -> {
            if (get.isDone()) return;
            var _ = search(lookup, _ -> {}).whenComplete((_, failure) -> {
                if (failure != null && StaleFallback.isRefusal(failure))
                    get.completeExceptionally(Failures.unwrap(failure));
                else failOnceCopiesAreStale(get, lookup);
            });
        });
    }

    private long patienceMillis() {
        return Math.clamp(parameters.timeout(outer).toMillis() / 4, 10, PATIENCE_MILLIS);
    }

    /** As a get would, it asks one shard of one index, whatever an alias's filter says. */
    private CompletableFuture<Optional<byte[]>> search(TermsLookup lookup, Consumer<SearchInputs> read) {
        return Cancellable.then(
                searches.resolver().single(lookup.index(), parameters.scope(), parameters.maxStaleness()), target -> {
                    String given = lookup.routing() == null || lookup.routing().isEmpty() ? null : lookup.routing();
                    String key = target.documentRouting(given);
                    if (key == null && target.index().mappings().has("_routing"))
                        throw SluiceException.illegalArgument("routing is required for [" + lookup.index() + "]");
                    byte[] body = Json.toBytes(DocumentSearch.bodyFor(lookup.id(), parameters.timeout(outer)));
                    int shard = Routing.shardOf(target.index(), Objects.requireNonNullElse(key, lookup.id()));
                    return Cancellable.map(
                            new DocumentSearch(searches, read)
                                    .first(parameters.inShard(target.index().name(), shard, body)),
                            found -> found.map(DocumentSearch.Found::source));
                });
    }
}
