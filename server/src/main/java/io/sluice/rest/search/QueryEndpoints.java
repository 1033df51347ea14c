package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.answer.Answer;
import io.sluice.search.hit.Hit;
import io.sluice.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code _explain} and {@code _validate/query}. Each is put as a search, so that a query means what it does there. */
record QueryEndpoints(Searches searches) {
    List<Route> routes() {
        return List.of(
                Route.named("explain", Role.READ)
                        .on("GET POST", "/{index}/_explain/{id}")
                        .params(BodyParameters.QUERY_STRING)
                        .params("routing", "preference")
                        .body()
                        .to(this::explain),
                Route.named("validate_query", Role.READ)
                        .on("GET POST", "/_validate/query", "/{index}/_validate/query")
                        .params(BodyParameters.QUERY_STRING)
                        .params(IndexParams.NAMES)
                        .params("explain", "rewrite", "all_shards")
                        .body()
                        .to(this::validate));
    }

    private static JsonNode queryOf(RestRequest request) {
        return Json.parse(BodyParameters.forCount(request)).path("query");
    }

    private RetriedSearch search(RestRequest request, ObjectNode body) {
        body.put("track_total_hits", false).put("_source", false);
        return searches.of(new SearchParameters(request), searches.body(request, Json.toBytes(body)), false);
    }

    private CompletableFuture<RestResponse> explain(RestRequest request) {
        JsonNode query = queryOf(request);
        if (query.isMissingNode()) throw SluiceException.invalid("query is missing");
        return Cancellable.then(
                searches.single(request.required("index"), request.user().scope()), target -> {
                    ObjectNode reply = Json.object()
                            .put("_index", target.index().name())
                            .put("_id", request.required("id"))
                            .put("matched", false);
                    ObjectNode itself = Json.object();
                    itself.putObject("ids").putArray("values").add(request.required("id"));
                    ObjectNode explained = Json.object()
                            .put("explain", true)
                            .<ObjectNode>set("query", query)
                            .set("post_filter", itself);
                    return Cancellable.then(
                            search(request, Json.object().set("query", itself)).answer(),
                            found -> found.gathered().page().isEmpty()
                                    ? CompletableFuture.completedFuture(
                                            AnswerAge.of(List.of(found)).respond(404, reply))
                                    : search(request, explained)
                                            .respond(
                                                    (answer, json) -> withExplanation(reply.deepCopy(), answer, json),
                                                    _ -> {}));
                });
    }

    private static byte[] withExplanation(ObjectNode reply, Answer answer, byte[] json) {
        List<Hit> hits = answer.gathered().page();
        if (answer.style().staleness())
            reply.set(AnswerAge.FIELD, Json.parse(json).get(AnswerAge.FIELD));
        reply.put("matched", !hits.isEmpty());
        if (hits.isEmpty())
            reply.putObject("explanation")
                    .put("value", 0.0)
                    .put("description", "the query does not match the document")
                    .putArray("details");
        else reply.set("explanation", Json.parse(hits.getFirst().json()).get("_explanation"));
        return Json.toBytes(reply);
    }

    private CompletableFuture<RestResponse> validate(RestRequest request) {
        request.onlyDefault("rewrite", "false");
        request.onlyDefault("all_shards", "false");
        boolean explains = request.flag("explain", false);
        CompletableFuture<Answer> tried = Cancellable.then(CompletableFuture.completedFuture(request), _ -> {
            ObjectNode body = Json.object().put("size", 0);
            ArrayNode clauses = body.putObject("query").putObject("bool").putArray("must");
            clauses.addObject().putObject("match_none");
            JsonNode query = queryOf(request);
            if (!query.isMissingNode()) clauses.add(query);
            return search(request, body).answer();
        });
        return Cancellable.recover(Cancellable.map(tried, answer -> valid(answer, explains)), failure -> {
            SluiceException cause = Errors.explain(failure);
            if (cause.status() != 400 || cause.type().equals("index_closed_exception"))
                return CompletableFuture.failedFuture(failure);
            ObjectNode reply = verdict(false, 0);
            // Clients look for the reason in either place.
            if (explains)
                reply.put("error", cause.reason())
                        .putArray("explanations")
                        .addObject()
                        .put("index", request.param("index", "_all"))
                        .put("valid", false)
                        .put("error", cause.reason());
            return CompletableFuture.completedFuture(RestResponse.ok(reply));
        });
    }

    private static RestResponse valid(Answer answer, boolean explains) {
        List<String> indices = answer.search().shards().stream()
                .map(shard -> shard.index().name())
                .distinct()
                .toList();
        ObjectNode reply = verdict(true, indices.size());
        if (explains)
            indices.forEach(index -> reply.withArrayProperty("explanations")
                    .addObject()
                    .put("index", index)
                    .put("valid", true));
        return AnswerAge.of(List.of(answer)).respond(200, reply);
    }

    /** The high-level Java client cannot read a verdict without {@code _shards}. */
    private static ObjectNode verdict(boolean isValid, int shards) {
        ObjectNode reply = Json.object();
        reply.putObject("_shards")
                .put("total", shards)
                .put("successful", shards)
                .put("failed", 0);
        return reply.put("valid", isValid);
    }
}
