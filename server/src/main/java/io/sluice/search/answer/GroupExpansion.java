package io.sluice.search.answer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.gather.Gathered;
import io.sluice.search.gather.Gatherer;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.plan.Techniques;
import io.sluice.search.request.InnerRequest;
import io.sluice.search.request.Refinements;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.Scalars;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives collapsed hits their {@code inner_hits}. A group may lie in any shards, so each is a search of its own, as in OpenSearch.
 * All read the very views that found the hits, which their nodes hold as for a fetch.
 */
final class GroupExpansion {
    private static final int HITS_AT_ONCE = 8;

    private final ResolvedSearch search;
    private final SearchRequest request;
    private final Gatherer gatherer;
    private final Function<IndexRef, Schema> schemas;

    GroupExpansion(ResolvedSearch search, Gatherer gatherer, Function<IndexRef, Schema> schemas) {
        this.search = search;
        this.request = search.task().body().request();
        this.gatherer = gatherer;
        this.schemas = schemas;
    }

    CompletableFuture<Gathered> of(Gathered found) {
        if (found.page().isEmpty()) return CompletableFuture.completedFuture(found);
        // Those that a partial answer lacks are not asked again.
        List<ShardRef> shards = new ArrayList<>();
        for (Gathered.Source source : found.sources()) {
            ShardRef shard = source.pinned();
            shards.add(new ShardRef(shard.index(), shard.number(), shards.size(), shard.minSeqNo(), shard.pin()));
        }
        CompletableFuture<List<Hit>> page = CompletableFuture.completedFuture(new ArrayList<>());
        for (int from = 0; from < found.page().size(); from += HITS_AT_ONCE) {
            List<Hit> some = found.page().subList(from, Math.min(found.page().size(), from + HITS_AT_ONCE));
            page = Cancellable.then(
                    page,
                    done -> Cancellable.map(
                            all(some.stream().map(hit -> expanded(hit, shards)).toList()), more -> {
                                done.addAll(more);
                                return done;
                            }));
        }
        return Cancellable.map(page, found::withPage);
    }

    /** Whether a view has been let go, or its node does not answer. */
    static boolean lostAView(Throwable failure) {
        return failure instanceof SluiceException known
                && (known.status() == 503 || known.type().equals(SearchContext.Lease.MISSING));
    }

    private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
        CompletableFuture<List<T>> whole = CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
        for (CompletableFuture<T> part : parts) Cancellable.cancelWhenDone(whole, part);
        return whole;
    }

    private CompletableFuture<Hit> expanded(Hit hit, List<ShardRef> shards) {
        Schema schema = schemas.apply(search.shards().get(hit.rank()).index());
        ObjectNode query = Json.object();
        ObjectNode group = query.putObject("bool");
        restrict(group, hit.group(), schema);
        if (request.query() != null) group.set("must", request.query());
        CompletableFuture<Map<String, RawJson>> groups = CompletableFuture.completedFuture(new LinkedHashMap<>());
        for (InnerRequest wanted : request.groupHits()) {
            wanted.requireWindowWithin(schema.rules().maxInnerWindow());
            groups = Cancellable.then(
                    groups,
                    done -> Cancellable.map(gatherer.gather(searchFor(wanted, query, shards)), found -> {
                        done.put(wanted.name(), shown(found));
                        return done;
                    }));
        }
        return Cancellable.map(groups, byName -> with(hit, byName));
    }

    private void restrict(ObjectNode bool, @Nullable Object key, Schema schema) {
        String name = Objects.requireNonNull(request.collapse());
        if (key == null) {
            bool.putObject("must_not").putObject("exists").put("field", name);
            return;
        }
        MappedField field = schema.field(name);
        ObjectNode filter = bool.putObject("filter");
        String value = key.toString();
        switch (field == null ? "" : field.type()) {
            case "date" ->
                filter.putObject("range")
                        .putObject(name)
                        .put("gte", value)
                        .put("lte", value)
                        .put("format", "epoch_millis");
            case "boolean" -> filter.putObject("term").put(name, !value.equals("0"));
            default -> filter.putObject("term").put(name, value);
        }
    }

    private ResolvedSearch searchFor(InnerRequest wanted, ObjectNode query, List<ShardRef> shards) {
        ObjectNode body = wanted.body().deepCopy().put("track_total_hits", true).set("query", query);
        if (request.postFilter() != null) body.set("post_filter", request.postFilter());
        if (request.contents().hiddenSource()) body.put("hidden_source", true);
        if (request.refinements().namedScores()) body.put("include_named_queries_score", true);
        body.set(Refinements.ALIASES, request.refinements().aliases());
        SearchContext task = search.task();
        for (String label : task.body().disabled().labels())
            body.withArray(Techniques.OPTION).add(label);
        return new ResolvedSearch(
                new SearchContext(
                        new SearchBody(Json.toBytes(body)),
                        task.nowMillis(),
                        task.maxAgeMillis(),
                        task.wide(),
                        task.lease(),
                        null,
                        false,
                        task.caller()),
                shards,
                search.preference(),
                false,
                search.timeout(),
                search.started(),
                search.memory());
    }

    private static RawJson shown(Gathered found) {
        ObjectNode total = Json.object().put("value", found.total()).put("relation", "eq");
        Map<String, RawJson> hits = new LinkedHashMap<>();
        hits.put("total", RawJson.of(total.toString()));
        hits.put(
                "max_score",
                RawJson.of(
                        Float.isNaN(found.maxScore())
                                ? "null"
                                : Float.toString(Scalars.finiteScore(found.maxScore()))));
        hits.put(
                "hits",
                RawJson.array(
                        found.page().stream().map(hit -> RawJson.of(hit.json())).toList()));
        return RawJson.object(Map.of("hits", RawJson.object(hits)));
    }

    /** A {@code nested} query may have given it inner hits already. */
    private Hit with(Hit hit, Map<String, RawJson> groups) {
        Map<String, RawJson> members = RawJson.of(hit.json()).members();
        Map<String, RawJson> inner =
                members.getOrDefault("inner_hits", RawJson.of("{}")).members();
        inner.putAll(groups);
        members.put("inner_hits", RawJson.object(inner));
        byte[] json = RawJson.object(members).toBytes();
        search.memory().add(json.length);
        return hit.withJson(json);
    }
}
