package io.sluice.rest.search;

import io.sluice.id.ShardId;
import io.sluice.indices.IndexResolver;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.Sources;
import io.sluice.search.SearchService;
import io.sluice.search.message.SearchBody;
import io.sluice.security.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every route that searches. */
public final class SearchEndpoints {
    private final Searches searches;
    private final FixedViewEndpoints fixedViews;

    /** Asks a shard's primary to publish an operation ahead of its next refresh. It must not block. */
    @FunctionalInterface
    public interface Publisher {
        void hasten(String index, ShardId shard, long seqNo);
    }

    /** For copies that are no part of a cluster, and so have no operator and no refresh to bring forward. */
    public SearchEndpoints(SearchService service, IndexResolver resolver, Sources sources) {
        this(service, resolver, sources, (_, _, _) -> {}, () -> null);
    }

    /** @param defaultStaleness gives the operator's default for {@code max_staleness}, or null */
    public SearchEndpoints(
            SearchService service,
            IndexResolver resolver,
            Sources sources,
            Publisher publisher,
            Supplier<@Nullable Duration> defaultStaleness) {
        this.searches = new Searches(
                service,
                resolver,
                sources,
                new StaleFallback(resolver, defaultStaleness),
                new SlowRefreshes(resolver, publisher));
        this.fixedViews = new FixedViewEndpoints(searches);
    }

    public CopyReads copyReads() {
        return new CopyReads(searches);
    }

    public List<Route> routes() {
        List<Route> routes = new ArrayList<>(fixedViews.routes());
        routes.add(Route.named("search", Role.READ)
                .on("GET POST", "/_search", "/{index}/_search")
                .params(SearchParameters.PER_SEARCH)
                .params(SearchParameters.PER_REQUEST)
                .params(SearchParameters.TURNED_OFF)
                .params(BodyParameters.ALL)
                .params("scroll")
                .body()
                .shedUnless(searches::hasRoomFor)
                .to(this::search));
        routes.add(Route.named("count", Role.READ)
                .on("GET POST", "/_count", "/{index}/_count")
                .params(SearchParameters.PER_SEARCH)
                .params(SearchParameters.TURNED_OFF)
                .params(BodyParameters.QUERY_STRING)
                // A count shows no hits, so the second changes nothing.
                .params("min_score", "include_named_queries_score")
                .body()
                .shedUnless(searches::hasRoomFor)
                .to(this::count));
        routes.add(Route.named("msearch", Role.READ)
                .on("GET POST", "/_msearch", "/{index}/_msearch")
                .params(SearchParameters.PER_SEARCH)
                .params(SearchParameters.PER_REQUEST)
                .params("max_concurrent_searches")
                .body()
                .failsByItem()
                // Only its body says what it searches.
                .shedUnless(_ -> true)
                .to(request -> MultiSearch.run(searches, request)));
        routes.addAll(new QueryEndpoints(searches).routes());
        routes.addAll(new TermVectorEndpoints(searches).routes());
        routes.add(new FieldCapsEndpoint(searches.resolver(), searches.service().schemas()).route());
        return routes;
    }

    private CompletableFuture<RestResponse> search(RestRequest request) {
        SearchParameters parameters = new SearchParameters(request);
        if (request.has("scroll")) return fixedViews.openScroll(parameters);
        return searches.of(parameters, searches.body(parameters, false), false).respond();
    }

    private CompletableFuture<RestResponse> count(RestRequest request) {
        SearchBody body = searches.body(request, BodyParameters.forCount(request));
        return searches.of(new SearchParameters(request), body, true).respond();
    }
}
