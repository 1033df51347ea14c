package io.sluice.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.rest.Errors;
import io.sluice.rest.IndexTarget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.write.Condition;
import io.sluice.write.Document;
import io.sluice.write.Matches;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Routing;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import io.sluice.write.route.WriteRouter.Results;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code _delete_by_query}, on a thread of its own. It deletes what matched when it began, and each document
 * only if it has not changed since.
 */
final class DeleteByQuery {
    /** From {@code slices} on, they say how OpenSearch would go about it, and change nothing that is deleted. */
    static final List<String> PARAMS = List.of(
            "routing",
            "conflicts",
            "max_docs",
            "refresh",
            "wait_for_completion",
            "timeout",
            "slices",
            "scroll",
            "scroll_size",
            "requests_per_second",
            "wait_for_active_shards",
            "request_cache");

    private static final int PAGE = 1000;

    /** For how long it waits out a primary that is overloaded. */
    private static final int MAX_REFUSED_SECONDS = 90;

    private final WriteRouter router;
    private final JsonNode query;
    private final List<String> routing;
    private final long maxDocs;
    private final boolean proceed;
    private final boolean refresh;
    private final Duration timeout;
    private final long startMillis = System.currentTimeMillis();
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private int status = 200;
    private long total;
    private long deleted;
    private long batches;
    private long conflicts;
    private long retries;

    private record Shard(IndexMetadata index, ShardId id, JsonNode query, CompletableFuture<Results> start) {}

    DeleteByQuery(WriteRouter router, RestRequest request) {
        ObjectNode body = request.json();
        body.fieldNames().forEachRemaining(key -> {
            if (!List.of("query", "max_docs", "conflicts").contains(key) && !isClientsDefault(key, body))
                throw SluiceException.parsing("[_delete_by_query] does not support [" + key + "]");
        });
        if (!body.has("query")) throw SluiceException.invalid("query is missing");
        String onConflict = request.param("conflicts", body.path("conflicts").asText("abort"));
        if (!onConflict.equals("abort") && !onConflict.equals("proceed")) {
            throw SluiceException.illegalArgument(
                    "conflicts may only be \"proceed\" or \"abort\" but was [" + onConflict + "]");
        }
        request.onlyDefault("wait_for_completion", "true", "");
        request.onlyDefault("requests_per_second", "-1", "-1.0");
        this.timeout = request.duration("timeout", WriteRouter.MAX_WAIT);
        this.router = router;
        this.query = body.get("query");
        this.routing = request.routingKeys();
        this.maxDocs = request.number(
                "max_docs",
                body.has("max_docs")
                        ? RestRequest.parseNumber(
                                "max_docs", body.get("max_docs").asText())
                        : Long.MAX_VALUE);
        this.proceed = onConflict.equals("proceed");
        this.refresh = request.flag("refresh", false);
        if (maxDocs < 1) throw SluiceException.illegalArgument("[max_docs] must be at least 1");
    }

    /**
     * The high-level Java client sends the search that OpenSearch would run. Its {@code size} is only that of a page, so
     * one that comes alone is refused: whoever wrote it may mean {@code max_docs}.
     */
    private static boolean isClientsDefault(String key, ObjectNode body) {
        return key.equals("_source") || (key.equals("size") && body.has("_source"));
    }

    CompletableFuture<RestResponse> start(CompletableFuture<List<IndexTarget>> targets) {
        CompletableFuture<RestResponse> answer = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                answer.complete(run(targets.join()));
            } catch (RuntimeException | InterruptedException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    private RestResponse run(List<IndexTarget> targets) throws InterruptedException {
        targets.forEach(IndexTarget::requireWritable);
        List<Shard> shards = targets.stream().flatMap(this::begin).toList();
        // A query that any shard refuses deletes nothing.
        shards.forEach(shard -> documents(shard.start().join()));
        for (Shard shard : shards) {
            try {
                if (!shard.start().join().outcomes().isEmpty()) empty(shard);
            } catch (SluiceException | CompletionException e) {
                fail(shard, null, Errors.explain(e));
            }
        }
        if (refresh)
            router.refresh(targets.stream().map(IndexTarget::index).toList()).join();
        ObjectNode body = Json.object()
                .put("took", System.currentTimeMillis() - startMillis)
                .put("timed_out", false)
                .put("total", total)
                .put("deleted", deleted)
                .put("batches", batches)
                .put("version_conflicts", conflicts)
                .put("noops", 0);
        body.putObject("retries").put("bulk", retries).put("search", 0);
        body.put("throttled_millis", 0)
                .put("requests_per_second", -1.0)
                .put("throttled_until_millis", 0)
                .set("failures", failures);
        // A 429 would say that nothing was deleted.
        return RestResponse.json(status == 429 && deleted > 0 ? 503 : status, body);
    }

    /** Asks every shard at once where it stands, so that nothing written later is deleted. */
    private Stream<Shard> begin(IndexTarget target) {
        IndexMetadata index = target.index();
        ObjectNode filtered = Json.object();
        ArrayNode filters = filtered.putObject("bool").putArray("filter").add(query);
        if (target.filter() != null) filters.add(target.filter());
        List<String> keys = target.searchRouting(routing);
        Stream<ShardId> ids = keys.isEmpty()
                ? index.shardIds().stream()
                : keys.stream()
                        .map(key -> index.shard(Routing.shardOf(index, key)))
                        .distinct();
        return ids.map(id -> new Shard(
                index,
                id,
                filtered,
                router.find(index, id, new Matches(filtered, startMillis, -1, Long.MAX_VALUE, 1))));
    }

    private void empty(Shard shard) throws InterruptedException {
        long through = shard.start().join().token().seqNo(shard.id());
        long after = -1;
        while (deleted < maxDocs && failures.isEmpty()) {
            int size = (int) Math.min(PAGE, maxDocs - deleted);
            List<Document> page = documents(router.find(
                            shard.index(), shard.id(), new Matches(shard.query(), startMillis, after, through, size))
                    .join());
            if (page.isEmpty()) return;
            total += page.size();
            batches++;
            delete(
                    shard,
                    page.stream().map(document -> deletion(shard, document)).toList());
            if (page.size() < size) return;
            after = page.getLast().revision().seqNo();
        }
    }

    private static Item deletion(Shard shard, Document document) {
        Condition unchanged = new Condition(
                Condition.Kind.SEQ_NO,
                document.revision().seqNo(),
                document.revision().term());
        return new Item(
                shard.index(),
                shard.id(),
                new Operation(document.id(), document.routing(), unchanged, new Operation.Delete()));
    }

    private void delete(Shard shard, List<Item> page) throws InterruptedException {
        List<Item> left = page;
        for (int waited = 0; !left.isEmpty(); waited++) {
            if (waited > 0) {
                retries++;
                Thread.sleep(Duration.ofSeconds(1));
            }
            List<Outcome> outcomes =
                    router.execute(left, WriteRouter.Refresh.NO, timeout).join().outcomes();
            List<Item> refused = new ArrayList<>();
            for (int i = 0; i < left.size(); i++) {
                if (outcomes.get(i).isRefusal() && waited < MAX_REFUSED_SECONDS) refused.add(left.get(i));
                else count(shard, left.get(i).operation(), outcomes.get(i));
            }
            left = refused;
        }
    }

    private void count(Shard shard, Operation operation, Outcome outcome) {
        switch (outcome) {
            case Outcome.Conflict conflict -> {
                conflicts++;
                if (!proceed)
                    fail(
                            shard,
                            operation.id(),
                            Checks.conflict(
                                    operation.id(), operation.condition().explain(conflict)));
            }
            case Outcome.Failed failed -> fail(shard, operation.id(), failed.cause());
            default -> deleted++;
        }
    }

    private void fail(Shard shard, @Nullable String id, SluiceException cause) {
        status = Math.max(status, cause.status());
        failures.addObject()
                .put("index", shard.index().name())
                .put("id", id)
                .put("status", cause.status())
                .set("cause", Errors.cause(cause));
    }

    private static List<Document> documents(Results results) {
        if (!results.outcomes().isEmpty() && results.outcomes().getFirst() instanceof Outcome.Failed failed)
            throw failed.cause();
        return results.outcomes().stream()
                .map(outcome -> ((Outcome.Found) outcome).document())
                .toList();
    }
}
