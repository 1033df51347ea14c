package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.id.ShardId;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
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
        routes.add(searchRoute("search", "/_search").to(this::search));
        routes.add(searchRoute("search_template", "/_search/template")
                .to(request -> Cancellable.then(new Templates(searches).expand(request), this::search)));
        routes.add(Route.named("render_search_template", Role.READ)
                .on("GET POST", "/_render/template", "/_render/template/{id}")
                .body()
                .to(this::render));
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
        routes.add(multiSearchRoute("msearch", "/_msearch")
                .to(request -> MultiSearch.run(
                        request,
                        () -> MultiSearchLines.parse(request, line -> MultiSearchLines.search(searches, line)))));
        routes.add(multiSearchRoute("msearch_template", "/_msearch/template").to(this::multiSearchTemplate));
        routes.add(new RankEvalEndpoint(searches).route());
        routes.addAll(new QueryEndpoints(searches).routes());
        routes.addAll(new TermVectorEndpoints(searches).routes());
        routes.add(new FieldCapsEndpoint(searches.resolver(), searches.service().schemas()).route());
        return routes;
    }

    private Route.Builder searchRoute(String name, String path) {
        return Route.named(name, Role.READ)
                .on("GET POST", path, "/{index}" + path)
                .params(SearchParameters.PER_SEARCH)
                .params(SearchParameters.PER_REQUEST)
                .params(SearchParameters.TURNED_OFF)
                .params(BodyParameters.ALL)
                .params("scroll")
                .body()
                .shedUnless(searches::hasRoomFor);
    }

    private static Route.Builder multiSearchRoute(String name, String path) {
        return Route.named(name, Role.READ)
                .on("GET POST", path, "/{index}" + path)
                .params(SearchParameters.PER_SEARCH)
                .params(SearchParameters.PER_REQUEST)
                .params("max_concurrent_searches")
                .body()
                .failsByItem()
                // Only its body says what it searches.
                .shedUnless(_ -> true);
    }

    private CompletableFuture<RestResponse> render(RestRequest request) {
        RestRequest whole = request.body().length == 0 ? request.withBody(Json.toBytes(Json.object())) : request;
        return new Templates(searches)
                .expand(whole)
                .thenApply(search -> RestResponse.ok(Json.object().set("template_output", search.json())));
    }

    /** Whatever is wrong with a template fails only its search. */
    private CompletableFuture<RestResponse> multiSearchTemplate(RestRequest request) {
        Templates templates = new Templates(searches);
        return MultiSearch.run(
                request,
                () -> MultiSearchLines.parse(
                        request,
                        line -> CompletableFuture.completedFuture(line)
                                .thenCompose(templates::expand)
                                .thenCompose(search -> MultiSearchLines.search(searches, search))));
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
