package io.sluice.rest.search;

import io.sluice.access.Scope;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.indices.CatalogScanThreads;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.json.JsonSize;
import io.sluice.load.Admission;
import io.sluice.load.SearchJobKind;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.Sources;
import io.sluice.runtime.Moment;
import io.sluice.search.SearchService;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.gather.Preference;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.RankerUses;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.StoredScriptUses;
import io.sluice.search.message.TermsLookup;
import io.sluice.search.request.Rescore;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import io.sluice.search.request.SortTypes;
import io.sluice.search.view.OpeningAliases;
import io.sluice.shard.Freshness;
import io.sluice.write.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a request's index names, routing and preference into the shards to search. */
record Searches(
        SearchService service,
        IndexResolver resolver,
        Sources sources,
        StaleFallback fallback,
        SlowRefreshes refreshes) {
    private static final int DEFAULT_MAX_WINDOW = 10_000;

    /** A collector reserves room for its whole window at once, so no index setting may go past this. */
    private static final int LARGEST_WINDOW = 1_000_000;

    /** For a request whose body has not been read. With no index in its path, it may be for any point in time. */
    boolean hasRoomFor(RestRequest head) {
        Admission admission = service.admission();
        if (admission.admitsAny(head.caller(), head.arrival().patience()) || !head.has("index")) return true;
        try {
            Preference preference = Preference.parse(head.param("preference"));
            IndexExpression indices = IndexParams.of(head);
            if (!preference.usesReplicas() || CatalogScanThreads.isNeededFor(indices, resolver.cached())) return true;
            List<ShardRef> shards = shards(
                    indices.targets(resolver.cached()),
                    IndexTarget::unfiltered,
                    head.routingKeys(),
                    preference,
                    Token.EMPTY);
            boolean wide = shards.size() > ResolvedSearch.MAX_NARROW_SHARDS;
            List<ShardId> ids = shards.stream().map(ShardRef::id).toList();
            if (admission.admits(
                    SearchJobKind.ofSearch(wide),
                    ids,
                    head.caller(),
                    head.arrival().patience())) return true;
            service.load().onRefused(wide, shards.size());
            return false;
        } catch (SluiceException _) {
            // Reading the request will say what is wrong with it.
            return true;
        }
    }

    SearchBody body(SearchParameters parameters, boolean countAll) {
        return body(
                parameters.request(),
                BodyParameters.forSearch(parameters.request(), countAll || parameters.totalAsInt()));
    }

    /** Every body that holds a user's query is read here, so that none reaches what a mapping hides from that user. */
    SearchBody body(RestRequest request, byte[] json) {
        SearchBody body = service.bodies().parse(json);
        if (body.automatonBytes() > 0) request.memory().add(body.automatonBytes());
        return new HiddenFields(this, request).allowed(body);
    }

    RetriedSearch of(SearchParameters parameters, SearchBody body, boolean countOnly) {
        RetriedSearch asked = asAsked(parameters, body, countOnly);
        Duration limit = fallback.limit();
        if (limit == null || !mayFallBack(parameters, body.request())) return asked;
        return asked.orStale(() -> asAsked(new SearchParameters(parameters.request(), limit, null), body, countOnly));
    }

    /** Whether the search starts again under the operator's default for {@code max_staleness} if it is refused. */
    boolean mayFallBack(SearchParameters parameters, SearchRequest request) {
        return fallback.limit() != null
                && !parameters.namesStaleness()
                && request.pointInTime() == null
                && !parameters.request().has("scroll");
    }

    /** The one index of an endpoint that is put as a search. Its name may be as old as that search accepts. */
    CompletableFuture<IndexTarget> single(String name, Scope scope) {
        Duration limit = fallback.limit();
        return limit == null
                ? resolver.single(name, scope)
                : fallback.either(() -> resolver.single(name, scope), () -> resolver.single(name, scope, limit));
    }

    /** Without the operator's default for {@code max_staleness}, unless the parameters have it already. */
    RetriedSearch asAsked(SearchParameters parameters, SearchBody body, boolean countOnly) {
        AnswerStyle style = parameters.style(body.request(), countOnly);
        SearchRequest.PointInTime pointInTime = body.request().pointInTime();
        return new RetriedSearch(this, parameters, body, search -> {
            if (pointInTime == null)
                return UnfitIndices.leftOutOf(search, part -> service.answers().to(part, style));
            CompletableFuture<Answer> answer = service.answers().to(search, style);
            answer.whenComplete((_, _) -> service.fixedViews().endSearch(pointInTime.id()));
            return answer;
        });
    }

    /** @param inputs is given what was read on the way, by any thread */
    CompletableFuture<ResolvedSearch> resolve(
            SearchParameters parameters, SearchBody body, Moment started, Consumer<SearchInputs> inputs) {
        return Cancellable.then(
                resolver.covering(parameters.request().token()),
                _ -> Cancellable.then(catalogLag(parameters), lag -> {
                    inputs.accept(new SearchInputs(lag, Token.EMPTY));
                    return fillIn(parameters, body, started, inputs);
                }));
    }

    /** Of the oldest catalog that the search can use, for its scripts and pipelines as for its names. */
    CompletableFuture<Freshness> catalogLag(SearchParameters parameters) {
        Duration accepted = parameters.maxStaleness();
        return accepted.toMillis() > Freshness.LIMIT_MILLIS
                ? resolver.lookUp(_ -> resolver.lag(), accepted)
                : CompletableFuture.completedFuture(() -> 0);
    }

    private CompletableFuture<ResolvedSearch> fillIn(
            SearchParameters parameters, SearchBody body, Moment started, Consumer<SearchInputs> inputs) {
        if (body.usesStoredScripts()) {
            return resolver.lookUp(
                            catalog -> StoredScriptUses.inline(body, catalog.scripts()::require),
                            parameters.maxStaleness())
                    .thenCompose(filled -> {
                        parameters.request().memory().add(filled.memoryBytes());
                        return fillIn(parameters, filled, started, inputs);
                    });
        }
        if (!body.lookups().isEmpty())
            return lookUpTerms(body, parameters, inputs)
                    .thenCompose(filled -> fillIn(parameters, filled, started, inputs));
        CompletableFuture<?> learning = pipelines().learning(parameters.request(), body);
        return learning == null
                ? inShards(parameters, body, started)
                : learning.thenCompose(_ -> inShards(parameters, body, started));
    }

    private SearchPipelines pipelines() {
        return new SearchPipelines(resolver, service.bodies());
    }

    private CompletableFuture<ResolvedSearch> inShards(SearchParameters parameters, SearchBody body, Moment started) {
        if (body.rankers().isEmpty()) return onceFilledIn(parameters, body, started);
        return resolver.lookUp(catalog -> RankerUses.resolve(body, catalog), parameters.maxStaleness())
                .thenCompose(resolved -> {
                    parameters.request().memory().add(resolved.memoryBytes());
                    return onceFilledIn(parameters, resolved, started);
                });
    }

    private CompletableFuture<ResolvedSearch> onceFilledIn(
            SearchParameters parameters, SearchBody body, Moment started) {
        SearchRequest.PointInTime pointInTime = body.request().pointInTime();
        return pointInTime == null
                ? inIndices(parameters, body, started)
                : inPointInTime(parameters, body, pointInTime, started);
    }

    /** One node fetches the values, so every shard filters by the same ones. */
    private CompletableFuture<SearchBody> lookUpTerms(
            SearchBody body, SearchParameters parameters, Consumer<SearchInputs> inputs) {
        MemoryClaim memory = parameters.request().memory();
        Map<TermsLookup, CompletableFuture<Optional<byte[]>>> documents = new HashMap<>();
        for (TermsLookup lookup : body.lookups())
            documents.computeIfAbsent(
                    lookup,
                    _ -> lookup.path().isEmpty()
                            ? new LikedDocuments(this, parameters, body.request(), inputs).sourceOf(lookup)
                            : new LookupDocuments(this, parameters, body.request(), inputs).sourceOf(lookup));
        // A large source must not be parsed on an I/O thread.
        return CompletableFuture.allOf(documents.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(_ -> TermsLookup.inline(body, lookup -> {
                    Optional<byte[]> source =
                            Objects.requireNonNull(documents.get(lookup)).join();
                    source.ifPresent(json -> memory.add(JsonSize.of(json).treeBytes()));
                    return source;
                }));
    }

    private CompletableFuture<ResolvedSearch> inIndices(SearchParameters parameters, SearchBody body, Moment started) {
        RestRequest request = parameters.request();
        for (SortKey key : body.request().sort()) {
            if (key.isShardDoc())
                throw SluiceException.invalid(
                        "_shard_doc is only supported with point-in-time (PIT). Add a PIT or remove _shard_doc.");
        }
        Preference preference = Preference.parse(request.param("preference"));
        Duration maxStaleness = parameters.maxStaleness();
        Token token = Objects.requireNonNullElse(parameters.request().token(), Token.EMPTY);
        return resolver.resolve(IndexParams.of(request), maxStaleness).thenApply(targets -> {
            for (IndexTarget target : targets) requireWindow(body.request(), target.index());
            List<ShardRef> shards = shards(
                    targets,
                    target -> target.searched(targets.size() > 1, request.memory())
                            .withSynonyms(SynonymSets.tagsOf(SynonymSets.namedBy(target.index()), resolver.cached())),
                    request.routingKeys(),
                    preference,
                    token);
            return search(
                    parameters,
                    body,
                    resolver.cached(),
                    shards,
                    preference,
                    SwitchedTokens.maxAgeMillis(
                            maxStaleness.toMillis(),
                            token,
                            targets.stream().map(IndexTarget::index),
                            resolver.cached()),
                    null,
                    isMixed(body.request(), shards),
                    started);
        });
    }

    private CompletableFuture<ResolvedSearch> inPointInTime(
            SearchParameters parameters, SearchBody body, SearchRequest.PointInTime pointInTime, Moment started) {
        for (String name : List.of("index", "routing", "preference", "max_staleness")) {
            // The high-level Java client sends an empty list of indices.
            if (!parameters.request().param(name, "").isEmpty())
                throw SluiceException.invalid(
                        "[" + (name.equals("index") ? "indices" : name) + "] cannot be used with point in time");
        }
        Token token = parameters.request().token();
        if (token != null && !token.seqNos().isEmpty())
            throw SluiceException.invalid("a [token] cannot be presented to a point in time, only when it is opened");

        HeldPart part = parameters.heldPart();
        boolean namesAliases = BodyAliases.mayBeIn(body);
        String alias = namesAliases ? OpeningAliases.ALL : part == null ? null : part.name();
        return service.fixedViews()
                .shardsOf(
                        pointInTime.id(),
                        SearchParameters.keepAliveMillis("keep_alive", pointInTime.keepAlive()),
                        parameters.timeout(body.request()),
                        SortTypes.of(body.request()),
                        alias,
                        parameters.scope())
                .thenApply(pinned -> {
                    try {
                        // A home of release 0.6.0 has not checked that.
                        for (ShardRef shard : pinned.shards())
                            parameters
                                    .scope()
                                    .requireBehind("the id", shard.index().name());
                        pinned.shards().stream()
                                .map(shard -> shard.index().uuid())
                                .distinct()
                                .forEach(uuid -> requireWindow(
                                        body.request(), resolver.cached().byUuid(uuid)));
                        OpeningAliases opening = namesAliases ? pinned.aliases() : null;
                        return search(
                                parameters,
                                body,
                                opening == null
                                        ? resolver.cached()
                                        : opening.putBack(pinned.shards(), resolver.cached()),
                                part == null ? pinned.shards() : part.of(pinned, resolver.cached()),
                                Preference.DEFAULT,
                                SearchContext.ANY_AGE,
                                pinned.lease(),
                                pinned.mixedSort(),
                                started);
                    } catch (RuntimeException refused) {
                        service.fixedViews().endSearch(pointInTime.id());
                        throw refused;
                    }
                });
    }

    private ResolvedSearch search(
            SearchParameters parameters,
            SearchBody body,
            Catalog names,
            List<ShardRef> shards,
            Preference preference,
            long maxAgeMillis,
            SearchContext.@Nullable Lease lease,
            boolean mixedSort,
            Moment started) {
        SearchContext task = new SearchContext(
                pipelines()
                        .applied(
                                parameters.request(),
                                BodyAliases.resolved(
                                        body,
                                        shards,
                                        names,
                                        parameters.scope(),
                                        parameters.request().memory()),
                                shards),
                System.currentTimeMillis(),
                maxAgeMillis,
                shards.size() > ResolvedSearch.MAX_NARROW_SHARDS,
                lease,
                null,
                mixedSort,
                parameters.request().caller());
        return new ResolvedSearch(
                task,
                shards,
                preference,
                parameters.allowPartial(),
                parameters.timeout(body.request()),
                started,
                parameters.request().memory());
    }

    private boolean isMixed(SearchRequest request, List<ShardRef> shards) {
        if (request.searchAfter().isEmpty()) return false;
        List<Schema> schemas = service.schemas()
                .ofEach(shards.stream()
                        .map(shard -> shard.index().uuid())
                        .distinct()
                        .map(resolver.cached()::byUuid)
                        .filter(Objects::nonNull)
                        .toList());
        return SortTypes.of(request).areMixedIn(schemas);
    }

    /** The index is null if it has been deleted, or is too new for this node to know. */
    private static void requireWindow(SearchRequest request, @Nullable IndexMetadata index) {
        if (index != null) {
            for (Rescore rescore : request.refinements().rescores())
                OptionalLimit.RESCORE_WINDOW.require(
                        rescore.window(), OptionalLimit.RESCORE_WINDOW.in(index.settings()));
        }
        int setting = index == null
                ? DEFAULT_MAX_WINDOW
                : index.settings().path("max_result_window").asInt(DEFAULT_MAX_WINDOW);
        long window = (long) request.from() + request.size();
        int limit = Math.min(setting, LARGEST_WINDOW);
        if (window <= limit) return;
        throw SluiceException.illegalArgument(
                "Result window is too large, from + size must be less than or equal to: [" + limit + "] but was ["
                        + window
                        + "]. See the scroll api for a more efficient way to request large data sets. This limit can be set by changing the [index.max_result_window] index level setting.");
    }

    /** Ranked as OpenSearch breaks ties: by shard number, then by index name. */
    private static List<ShardRef> shards(
            List<IndexTarget> targets,
            Function<IndexTarget, IndexRef> refs,
            List<String> routing,
            Preference preference,
            Token token) {
        record Chosen(IndexRef index, ShardId id, long seqNo) {}
        List<Chosen> chosen = new ArrayList<>();
        for (IndexTarget target : targets) {
            IndexMetadata index = target.index();
            IndexRef ref = refs.apply(target);
            List<String> keys = target.searchRouting(routing);
            BitSet numbers = new BitSet();
            if (keys.isEmpty()) numbers.set(0, index.shards());
            for (String key : keys) numbers.set(Routing.shardOf(index, key));
            for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
                if (preference.wants(number))
                    chosen.add(new Chosen(ref, index.shard(number), index.seqNoIn(token, number)));
            }
        }
        if (targets.size() > 1)
            chosen.sort(Comparator.comparingInt(shard -> shard.id().number()));
        List<ShardRef> shards = new ArrayList<>(chosen.size());
        for (Chosen shard : chosen)
            shards.add(new ShardRef(shard.index(), shard.id().number(), shards.size(), shard.seqNo(), null));
        return shards;
    }
}
