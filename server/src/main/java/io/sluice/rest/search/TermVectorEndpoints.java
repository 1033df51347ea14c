package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.answer.Answer;
import io.sluice.search.message.SearchBody;
import io.sluice.search.suggest.TermVectors;
import io.sluice.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code _termvectors} and {@code _mtermvectors} of made-up documents, with which programs tell whether a word is misspelt. */
record TermVectorEndpoints(Searches searches) {
    private static final int MAX_DOCS = 1_000;

    List<Route> routes() {
        return List.of(
                Route.named("termvectors", Role.READ)
                        .on("GET POST", "/{index}/_termvectors")
                        .params("routing")
                        .body()
                        .to(this::ofOne),
                Route.named("mtermvectors", Role.READ)
                        .on("GET POST", "/_mtermvectors", "/{index}/_mtermvectors")
                        .params("routing")
                        .body()
                        .to(this::ofEach));
    }

    private CompletableFuture<RestResponse> ofOne(RestRequest request) {
        List<Answer> answers = new ArrayList<>();
        return Cancellable.map(
                vectorsOf(request.json(), request, answers),
                reply -> AnswerAge.of(answers).respond(200, reply));
    }

    private CompletableFuture<RestResponse> ofEach(RestRequest request) {
        var options = new JsonOptions(request.json(), "[_mtermvectors]", SluiceException::parsing);
        List<JsonNode> entries = options.list("docs");
        options.finish();
        if (entries.isEmpty() || entries.size() > MAX_DOCS)
            throw options.error("needs from 1 to " + MAX_DOCS + " [docs]");
        List<Answer> answers = new ArrayList<>();
        ObjectNode reply = Json.object();
        CompletableFuture<ArrayNode> docs = CompletableFuture.completedFuture(reply.putArray("docs"));
        for (JsonNode entry : entries)
            docs = Cancellable.then(docs, done -> Cancellable.map(vectorsOrError(entry, request, answers), done::add));
        return Cancellable.map(docs, _ -> AnswerAge.of(answers).respond(200, reply));
    }

    private CompletableFuture<ObjectNode> vectorsOrError(JsonNode entry, RestRequest request, List<Answer> answers) {
        return Cancellable.recover(vectorsOf(entry, request, answers), failure -> {
            SluiceException cause = Errors.explain(failure);
            if (cause.status() != 404) return CompletableFuture.failedFuture(failure);
            return CompletableFuture.completedFuture(Json.object()
                    .put("_index", indexOf(entry, request))
                    .set("error", Errors.body(cause).get("error")));
        });
    }

    private static String indexOf(JsonNode entry, RestRequest request) {
        String index = entry.path("_index").asText(request.param("index", ""));
        if (index.isEmpty()) throw SluiceException.invalid("index is missing");
        return index;
    }

    /** @param answers is given the one that they come from */
    private CompletableFuture<ObjectNode> vectorsOf(JsonNode entry, RestRequest request, List<Answer> answers) {
        if (!entry.has("doc") || entry.has("_id"))
            throw SluiceException.illegalArgument("term vectors need a [doc], and do not support an [_id]");
        ObjectNode body = Json.object().put("size", 0);
        body.putObject("suggest")
                .putObject("only")
                .put("text", "")
                .set(
                        TermVectors.NAME,
                        entry.<ObjectNode>deepCopy()
                                .remove(List.of("_index", "routing"))
                                .put("field", ""));
        var search = new SearchBody(Json.toBytes(body));
        String index = indexOf(entry, request);

        SearchParameters asked = new SearchParameters(request)
                .inner(index, entry.path("routing").asText(request.param("routing")), search.bytes());
        return Cancellable.then(
                searches.single(index, request.user().scope()),
                target -> Cancellable.map(searches.of(asked, search, false).answer(), answer -> {
                    answers.add(answer);
                    byte[] rendered = answer.render().body();
                    request.memory().add(JsonSize.of(rendered).treeBytes());
                    JsonNode found = Json.parse(rendered);
                    return Json.object()
                            .put("_index", target.index().name())
                            .put("_version", 0)
                            .put("found", true)
                            .put("took", found.path("took").asLong())
                            .set(
                                    TermVectors.NAME,
                                    found.at("/suggest/only/0/options/0").get(TermVectors.NAME));
                }));
    }
}
