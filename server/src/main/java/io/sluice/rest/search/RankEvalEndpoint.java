package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.quality.RankMetric;
import io.sluice.search.template.SearchTemplate;
import io.sluice.security.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code _rank_eval}. Its searches run as those of an {@code _msearch} do, and it scores that answer. */
record RankEvalEndpoint(Searches searches) {
    private static final int MAX_SEARCHES = 10_000;
    private static final int AT_ONCE = 10;
    private static final List<String> UNRELATED_TO_RANKING =
            List.of("aggs", "aggregations", "suggest", "highlight", "explain", "profile");

    private record Judged(String index, String id) {}

    private record Rated(String id, Map<Judged, Integer> ratings, CompletableFuture<ObjectNode> body) {}

    Route route() {
        return Route.named("rank_eval", Role.READ)
                .on("GET POST", "/_rank_eval", "/{index}/_rank_eval")
                .params(SearchParameters.PER_SEARCH)
                .body()
                .shedUnless(searches::hasRoomFor)
                .to(this::evaluate);
    }

    private CompletableFuture<RestResponse> evaluate(RestRequest request) {
        JsonOptions body = options(request.json(), "[rank_eval]");
        RankMetric metric = RankMetric.parse(body.require("metric"));
        int atOnce = body.integer("max_concurrent_searches", AT_ONCE, 1, Integer.MAX_VALUE);
        List<JsonNode> given = body.list("requests");
        if (given.isEmpty() || given.size() > MAX_SEARCHES)
            throw body.error("needs from 1 to " + MAX_SEARCHES + " [requests]");
        Templates templates = new Templates(searches);
        Map<String, CompletableFuture<SearchTemplate>> byId = new HashMap<>();
        for (JsonNode each : body.list("templates")) {
            JsonOptions entry = options(each, "an entry of [templates]");
            JsonOptions template = options(entry.require("template"), "[template]");
            template.onlyDefault("lang", SearchTemplate.LANGUAGE);
            byId.put(entry.requireText("id"), templates.find(template, request, request.memory()));
            entry.finish();
        }
        body.finish();
        CompletableFuture<List<Rated>> parsed = CompletableFuture.allOf(
                        byId.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(_ -> {
                    Map<String, Rated> all = new LinkedHashMap<>();
                    for (JsonNode each : given) {
                        Rated rated = rated(options(each, "a rated request"), metric, byId, templates, request);
                        if (all.put(rated.id, rated) != null)
                            throw SluiceException.illegalArgument("two rated requests have the id [" + rated.id + "]");
                    }
                    return List.copyOf(all.values());
                });
        return Cancellable.then(
                parsed,
                all -> scored(
                        MultiSearch.run(
                                request,
                                atOnce,
                                () -> all.stream()
                                        .map(rated -> search(rated, request))
                                        .toList()),
                        all,
                        metric,
                        request));
    }

    private static Rated rated(
            JsonOptions options,
            RankMetric metric,
            Map<String, CompletableFuture<SearchTemplate>> byId,
            Templates templates,
            RestRequest request) {
        String id = options.requireText("id");
        Map<Judged, Integer> ratings = new HashMap<>();
        options.require("ratings");
        for (JsonNode each : options.list("ratings")) {
            JsonOptions rating = options(each, "a rating of [" + id + "]");
            rating.require("rating");
            Judged document = new Judged(rating.requireText("_index"), rating.requireText("_id"));
            if (ratings.put(document, rating.integer("rating", 0, -RankMetric.MAX_RATING, RankMetric.MAX_RATING))
                    != null)
                throw SluiceException.illegalArgument(
                        "[" + id + "] rates the document [" + document.id + "] of [" + document.index + "] twice");
            rating.finish();
        }
        JsonNode plain = options.get("request");
        String templateId = options.text("template_id");
        JsonNode params = Templates.paramsIn(options);
        List<String> shown = options.texts("summary_fields");
        options.finish();
        CompletableFuture<SearchTemplate> template = byId.get(templateId);
        if (plain instanceof ObjectNode search && templateId == null)
            return new Rated(id, ratings, CompletableFuture.completedFuture(forRanking(search, metric, shown)));
        if (plain != null || template == null)
            throw SluiceException.illegalArgument(
                    "[" + id + "] needs either a [request], or the [template_id] of one of the [templates]");
        return new Rated(
                id,
                ratings,
                template.thenApply(it -> forRanking(
                        request.withBody(templates.render(it, params, request)).json(), metric, shown)));
    }

    private static ObjectNode forRanking(ObjectNode search, RankMetric metric, List<String> shown) {
        for (String option : UNRELATED_TO_RANKING) {
            if (search.hasNonNull(option) && !search.get(option).asText().equals("false"))
                throw SluiceException.illegalArgument("a rated request may not have [" + option + "]");
        }
        // Hits are rated by their ids, which [stored_fields] can take away.
        search.remove("stored_fields");
        search.put("size", metric.k()).put("track_total_hits", false);
        return shown.isEmpty() ? search.put("_source", false) : search.putPOJO("_source", shown);
    }

    private CompletableFuture<RetriedSearch> search(Rated rated, RestRequest request) {
        return rated.body.thenCompose(body -> MultiSearchLines.search(searches, request.withBody(Json.toBytes(body))));
    }

    /** If answers have grown too old when the score is about to leave, it is made again from their replacements. */
    private static CompletableFuture<RestResponse> scored(
            CompletableFuture<RestResponse> coming, List<Rated> all, RankMetric metric, RestRequest request) {
        return Cancellable.then(
                coming,
                answers -> CompletableFuture.supplyAsync(() -> {
                    request.memory().add(2 * JsonSize.of(answers.body()).treeBytes());
                    return RestResponse.ok(summary(Json.parse(answers.body()).get("responses"), all, metric))
                            .withItems(answers.itemStatuses())
                            .withLastCheck(() -> {
                                CompletableFuture<RestResponse> again =
                                        answers.lastCheck().replacement();
                                return again == null ? null : scored(again, all, metric, request);
                            });
                }));
    }

    private static ObjectNode summary(JsonNode answers, List<Rated> all, RankMetric metric) {
        ObjectNode details = Json.object();
        ObjectNode failures = Json.object();
        for (int i = 0; i < all.size(); i++) {
            JsonNode answer = answers.get(i);
            if (answer.has("error")) failures.putObject(all.get(i).id).set("error", answer.get("error"));
            else details.set(all.get(i).id, quality(answer.at("/hits/hits"), all.get(i).ratings, metric));
        }
        double mean = details.valueStream()
                .mapToDouble(one -> one.get("metric_score").asDouble())
                .average()
                .orElse(Double.NaN);
        ObjectNode summary = Json.object()
                .put("metric_score", mean)
                .<ObjectNode>set("details", details)
                .set("failures", failures);
        answers.valueStream()
                .filter(answer -> answer.has(AnswerAge.FIELD))
                .mapToLong(answer -> answer.get(AnswerAge.FIELD).asLong())
                .max()
                .ifPresent(oldest -> summary.put(AnswerAge.FIELD, oldest));
        return summary;
    }

    private static ObjectNode quality(JsonNode hits, Map<Judged, Integer> ratings, RankMetric metric) {
        ObjectNode quality = Json.object().putNull("metric_score");
        ArrayNode unrated = quality.putArray("unrated_docs");
        ArrayNode shown = quality.putArray("hits");
        List<@Nullable Integer> inOrder = new ArrayList<>();
        for (JsonNode hit : hits) {
            Judged document =
                    new Judged(hit.path("_index").asText(), hit.path("_id").asText());
            Integer rating = ratings.get(document);
            inOrder.add(rating);
            shown.addObject().<ObjectNode>set("hit", hit).put("rating", rating);
            if (rating == null)
                unrated.addObject().put("_index", document.index).put("_id", document.id);
        }
        ObjectNode figures = quality.putObject("metric_details").putObject(metric.name());
        return quality.put("metric_score", metric.formula().score(inOrder, ratings.values(), figures));
    }

    private static JsonOptions options(JsonNode json, String owner) {
        return new JsonOptions(json, owner, SluiceException::parsing);
    }
}
