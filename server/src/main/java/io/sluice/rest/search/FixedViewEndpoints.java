package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.TimeValues;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.message.SearchBody;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.Options;
import io.sluice.search.view.FixedViews;
import io.sluice.search.view.FixedViews.Kind;
import io.sluice.security.Role;
import io.sluice.security.User;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The routes of scrolls and points in time. */
final class FixedViewEndpoints {
    private static final SearchBody NOTHING =
            new SearchBody(Json.toBytes(Json.object().put("size", 0).put("track_total_hits", false)));
    private static final Pattern ROUNDED_TIME = Pattern.compile("([1-9]\\d{0,8})(?:\\.(\\d))?(micros|ms|s|m|h|d)");

    private final Searches searches;
    private final FixedViews views;

    FixedViewEndpoints(Searches searches) {
        this.searches = searches;
        this.views = searches.service().fixedViews();
    }

    List<Route> routes() {
        return List.of(
                Route.named("scroll", Role.READ)
                        .on("GET POST", "/_search/scroll", "/_search/scroll/{scroll_id}")
                        .params("scroll", "scroll_id", "rest_total_hits_as_int")
                        .body()
                        .changes()
                        .to(this::nextPage),
                Route.named("clear_scroll", Role.READ)
                        .on("DELETE", "/_search/scroll", "/_search/scroll/{scroll_id}")
                        .params("scroll_id")
                        .streamedBody()
                        .to(this::clearScrolls),
                Route.named("create_pit", Role.READ)
                        .on("POST", "/{index}/_search/point_in_time")
                        .params(IndexParams.NAMES)
                        .params(
                                "keep_alive",
                                "routing",
                                "preference",
                                "allow_partial_pit_creation",
                                "max_staleness",
                                "token")
                        .body()
                        .to(this::openPointInTime),
                Route.named("delete_pit", Role.READ)
                        .on("DELETE", "/_search/point_in_time")
                        .body()
                        .to(request ->
                                closePointsInTime(ViewIds.of(request, Kind.POINT_IN_TIME, "pit_id"), request.user())),
                Route.named("delete_all_pits", Role.READ)
                        .on("DELETE", "/_search/point_in_time/_all")
                        .to(request -> closePointsInTime(List.of(ViewIds.ALL), request.user())),
                Route.named("get_all_pits", Role.READ)
                        .on("GET", "/_search/point_in_time/_all")
                        .to(request -> listPointsInTime(request.user())));
    }

    CompletableFuture<RestResponse> openScroll(SearchParameters parameters) {
        SearchBody body = searches.body(parameters, true);
        SearchRequest request = body.request();
        if (request.from() > 0) throw SluiceException.invalid("using [from] is not allowed in a scroll context");
        if (request.size() == 0) throw SluiceException.invalid("[size] cannot be [0] in a scroll context");
        if (request.countLimit() != SearchRequest.COUNT_ALL)
            throw SluiceException.invalid("disabling [track_total_hits] is not allowed in a scroll context");
        if (request.pointInTime() != null)
            throw SluiceException.invalid("using [point in time] is not allowed in a scroll context");
        if (!request.searchAfter().isEmpty())
            throw SluiceException.invalid("`search_after` cannot be used in a scroll context.");
        if (!request.refinements().rescores().isEmpty())
            throw SluiceException.invalid("using [rescore] is not allowed in a scroll context");
        if (request.refinements().hybrid() != null)
            throw SluiceException.invalid("a [hybrid] query cannot be used in a scroll context");
        if (request.collapse() != null) throw SluiceException.invalid("cannot use `collapse` in a scroll context");
        if (parameters.request().flag("request_cache", false))
            throw SluiceException.invalid("[request_cache] cannot be used in a scroll context");
        return open(Kind.SCROLL, parameters, body, "scroll", (_, json) -> json);
    }

    private CompletableFuture<RestResponse> open(
            Kind kind,
            SearchParameters parameters,
            SearchBody body,
            String keepAliveName,
            BiFunction<Answer, byte[], byte[]> content) {
        long keepAliveMillis = SearchParameters.keepAliveMillis(
                keepAliveName, parameters.request().required(keepAliveName));
        AnswerStyle style = parameters.style(body.request(), false);
        return new RetriedSearch(
                        searches,
                        parameters,
                        body,
                        search -> views.open(kind, parameters.request().user().name(), search, style, keepAliveMillis))
                .respond(content, outdated -> views.close(FixedViews.idOf(outdated), kind, Scope.ALL));
    }

    private CompletableFuture<RestResponse> nextPage(RestRequest request) {
        JsonOptions body = Options.of("scroll", request.json());
        String id = body.text("scroll_id");
        String keepAlive = body.text("scroll");
        body.finish();
        if (id == null) id = request.param("scroll_id");
        if (id == null) throw SluiceException.invalid("scrollId is missing");
        long keepAliveMillis =
                SearchParameters.keepAliveMillis("scroll", keepAlive != null ? keepAlive : request.param("scroll"));
        return Cancellable.map(
                views.nextPage(
                        id,
                        keepAliveMillis,
                        request.flag("rest_total_hits_as_int", false),
                        request.user().grants().maySeeHiddenFields(),
                        request.user().scope()),
                page -> RestResponse.json(200, page));
    }

    private CompletableFuture<RestResponse> clearScrolls(RestRequest request) {
        return close(Kind.SCROLL, ViewIds.of(request, Kind.SCROLL, "scroll_id"), request.user())
                .thenApply(closed -> {
                    int freed = Collections.frequency(closed.values(), true);
                    return RestResponse.json(
                            freed == 0 ? 404 : 200,
                            Json.object().put("succeeded", true).put("num_freed", freed));
                });
    }

    /** The high-level Java client repeats its URL in a body, which OpenSearch does not read. */
    private static void requireBodyRepeatsUrl(RestRequest request) {
        JsonOptions body = Options.of("point_in_time", request.json());
        List.of("allow_partial_pit_creation", "ignore_throttled").forEach(body::get);
        String keepAlive = body.text("keep_alive");
        if (keepAlive != null && !repeatsKeepAlive(keepAlive, request.required("keep_alive")))
            throw SluiceException.illegalArgument(
                    "the body of a point in time has another [keep_alive] than its URL. Give it only in the URL");
        IndexExpression inUrl = IndexParams.of(request);
        List<String> names = body.words("indices");
        List<String> states = body.words("expand_wildcards");
        var inBody = new IndexExpression(
                names.isEmpty()
                        ? inUrl.parts()
                        : List.of(String.join(",", names).split(",", -1)),
                body.flag("ignore_unavailable", inUrl.ignoreUnavailable()),
                body.flag("allow_no_indices", inUrl.allowNoIndices()),
                IndexParams.expands(states, "open", inUrl.expandOpen()),
                IndexParams.expands(states, "closed", inUrl.expandClosed()),
                inUrl.scope());
        body.finish();
        if (!inBody.equals(inUrl))
            throw SluiceException.illegalArgument(
                    "the body of a point in time chooses other indices than its URL. Give [indices], [expand_wildcards],"
                            + " [ignore_unavailable] and [allow_no_indices] in the URL");
    }

    /** In the body, that client rounds down to a tenth of the unit, so {@code 100s} becomes {@code 1.6m}. */
    private static boolean repeatsKeepAlive(String inBody, String inUrl) {
        Matcher parts = ROUNDED_TIME.matcher(inBody);
        Duration exact = TimeValues.parse("keep_alive", inUrl);
        if (!parts.matches()) return TimeValues.parse("keep_alive", inBody).equals(exact);
        Duration tenth = TimeValues.parse("keep_alive", "1" + parts.group(3)).dividedBy(10);
        return exact.dividedBy(tenth)
                == Long.parseLong(parts.group(1) + Objects.requireNonNullElse(parts.group(2), "0"));
    }

    private CompletableFuture<RestResponse> openPointInTime(RestRequest request) {
        requireBodyRepeatsUrl(request);
        return open(Kind.POINT_IN_TIME, new SearchParameters(request), NOTHING, "keep_alive", (first, json) -> {
            ObjectNode answer = Json.object().put("pit_id", FixedViews.idOf(first));
            answer.setAll(((ObjectNode) Json.parse(json)).retain("_shards", "staleness_millis", "token"));
            return Json.toBytes(
                    answer.put("creation_time", first.search().task().nowMillis()));
        });
    }

    private CompletableFuture<RestResponse> closePointsInTime(List<String> ids, User user) {
        return close(Kind.POINT_IN_TIME, ids, user).thenApply(closed -> {
            ObjectNode answer = Json.object();
            ArrayNode pits = answer.putArray("pits");
            // As in OpenSearch, deleting one that is already gone succeeds.
            closed.keySet()
                    .forEach(id -> pits.addObject().put("successful", true).put("pit_id", id));
            return RestResponse.ok(answer);
        });
    }

    private CompletableFuture<RestResponse> listPointsInTime(User user) {
        return all(Kind.POINT_IN_TIME, user).thenApply(open -> {
            ObjectNode answer = Json.object();
            ArrayNode pits = answer.putArray("pits");
            open.forEach(view -> pits.addObject()
                    .put("pit_id", view.id())
                    .put("creation_time", view.createdMillis())
                    .put("keep_alive", view.keepAliveMillis()));
            return RestResponse.ok(answer);
        });
    }

    /** Those that the user opened, or everybody's for an admin. With its id, any reader of its indices can use or close a view. */
    private CompletableFuture<List<FixedViews.Description>> all(Kind kind, User user) {
        return views.list(kind)
                .thenApply(open -> open.stream()
                        .filter(view -> user.isAdmin() || view.owner().equals(user.name()))
                        .toList());
    }

    /** Completes with whether each was open. */
    private CompletableFuture<Map<String, Boolean>> close(Kind kind, List<String> ids, User user) {
        CompletableFuture<List<String>> named = ids.equals(List.of(ViewIds.ALL))
                ? all(kind, user)
                        .thenApply(open ->
                                open.stream().map(FixedViews.Description::id).toList())
                : CompletableFuture.completedFuture(ids);
        return named.thenCompose(all -> {
            Map<String, CompletableFuture<Boolean>> calls = new LinkedHashMap<>();
            all.forEach(id -> calls.computeIfAbsent(id, _ -> views.close(id, kind, user.scope())));
            return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> {
                        Map<String, Boolean> closed = new LinkedHashMap<>();
                        calls.forEach((id, call) -> closed.put(id, call.join()));
                        return closed;
                    });
        });
    }
}
