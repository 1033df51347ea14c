package io.sluice.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.Errors;
import io.sluice.rest.IndexExpression;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.IndexTarget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Survivors;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.Routing;
import io.sluice.write.SeqNos;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.ShardReply;
import io.sluice.write.route.Age;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private final IndexResolver resolver;
    private final IndexExpression expression;
    private final Survivors survivors;
    private final MemoryClaim memory;
    private final String query;
    private final List<String> routing;
    private final long maxDocs;
    private final boolean proceed;
    private final boolean refresh;
    private final Duration timeout;
    private final Age ageAtStart;
    private final long startMillis = System.currentTimeMillis();
    private final long startNanos;
    private final DeletionFailures failures = new DeletionFailures();
    private long total;
    private long deleted;
    private long batches;
    private long conflicts;
    private long retries;

    private record Shard(IndexTarget target, ShardId id, CompletableFuture<SeqNos> matches) {
        IndexMetadata index() {
            return target.index();
        }
    }

    DeleteByQuery(WriteRouter router, IndexResolver resolver, RestRequest request) {
        this.ageAtStart = request.arrival().age();
        this.startNanos = System.nanoTime();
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
        this.resolver = resolver;
        this.expression = IndexExpression.explicit(request).withOptions(request);
        this.survivors = new Survivors(resolver, expression);
        this.memory = request.memory();
        this.query = text(body.get("query"));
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
        // After a pause of unknown length it could not tell which documents are newer than it.
        request.arrival().requireWithin(Duration.ZERO);
    }

    /**
     * The high-level Java client sends the search that OpenSearch would run. Its {@code size} is only that of a page, so
     * one that comes alone is refused: whoever wrote it may mean {@code max_docs}.
     */
    private static boolean isClientsDefault(String key, ObjectNode body) {
        return key.equals("_source") || (key.equals("size") && body.has("_source"));
    }

    CompletableFuture<RestResponse> start() {
        CompletableFuture<RestResponse> answer = new CompletableFuture<>();
        memory.holdUntil(answer);
        Thread.startVirtualThread(() -> {
            try {
                answer.complete(run());
            } catch (RuntimeException | InterruptedException e) {
                answer.completeExceptionally(e);
            }
        });
        // It goes on without its client, and so must its claim.
        return answer.copy();
    }

    private RestResponse run() throws InterruptedException {
        List<Shard> shards = choose();
        for (Shard shard : shards) {
            try {
                empty(shard);
            } catch (SluiceException | CompletionException e) {
                fail(shard, null, Errors.explain(e));
            }
        }
        try {
            List<IndexMetadata> indices =
                    shards.stream().map(Shard::index).distinct().toList();
            if (!indices.stream().allMatch(this::exists))
                indices = survivors.among(indices).join();
            if (refresh) survivors.apply(indices, router::refresh).join();
        } catch (CompletionException e) {
            failures.add(String.join(",", expression.parts()), null, Errors.explain(e));
        }
        ObjectNode body = Json.object()
                .put("took", age().toMillis())
                .put("timed_out", false)
                .put("total", total)
                .put("deleted", deleted)
                .put("batches", batches)
                .put("version_conflicts", conflicts)
                .put("noops", 0);
        body.putObject("retries").put("bulk", retries).put("search", 0);
        body.put("throttled_millis", 0).put("requests_per_second", -1.0).put("throttled_until_millis", 0);
        return failures.answer(body, deleted > 0);
    }

    /**
     * Has every shard choose its documents before any is deleted, so that a query that one refuses deletes nothing. It starts again
     * from the names if that loses an index.
     */
    private List<Shard> choose() {
        // A node that was paused or cut off may not have heard that an alias has moved.
        resolver.latest().join();
        while (true) {
            List<IndexTarget> targets = resolver.resolve(expression).join();
            targets.forEach(IndexTarget::requireWritable);
            List<Shard> shards = targets.stream().flatMap(this::begin).toList();
            try {
                shards.forEach(shard -> shard.matches().join());
                return shards;
            } catch (CompletionException e) {
                boolean lost = !targets.stream().map(IndexTarget::index).allMatch(this::exists);
                if (!lost || age().compareTo(WriteRouter.MAX_WAIT) > 0) throw e;
            }
        }
    }

    private Duration age() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private boolean exists(IndexMetadata index) {
        return resolver.cached().byUuid(index.uuid()) != null;
    }

    private Stream<Shard> begin(IndexTarget target) {
        IndexMetadata index = target.index();
        List<String> keys = target.searchRouting(routing);
        Stream<ShardId> ids = keys.isEmpty()
                ? index.shardIds().stream()
                : keys.stream()
                        .map(key -> index.shard(Routing.shardOf(index, key)))
                        .distinct();
        JsonNode filter = target.filter();
        PublishedMatches matches =
                new PublishedMatches.OfQuery(query, filter == null ? null : text(filter), startMillis);
        return ids.map(id -> new Shard(
                target,
                id,
                router.find(index, id, matches, ageAtStart.plus(age().toMillis()))
                        .thenApply(this::keep)));
    }

    private static String text(JsonNode json) {
        return new String(Json.toBytes(json), StandardCharsets.UTF_8);
    }

    private SeqNos keep(ShardReply reply) {
        if (!(reply instanceof ShardReply.Chosen chosen))
            throw ((Outcome.Failed) outcomes(reply).getFirst()).cause();
        memory.add(chosen.matches().memoryBytes());
        return chosen.matches();
    }

    private static List<Outcome> outcomes(ShardReply reply) {
        return ((ShardReply.Done) reply).outcomes();
    }

    private void empty(Shard shard) throws InterruptedException {
        SeqNos.Cursor left = shard.matches().join().cursor();
        while (left.hasNext() && deleted < maxDocs && failures.isEmpty() && exists(shard.index())) {
            PublishedMatches next = new PublishedMatches.Numbered(left.next((int) Math.min(PAGE, maxDocs - deleted)));
            List<Operation> page = outcomes(router.find(shard.index(), shard.id(), next, Age.NONE)
                            .join())
                    .stream()
                    .map(found -> deletion(((Outcome.Found) found).document()))
                    .toList();
            if (page.isEmpty()) continue;
            total += page.size();
            batches++;
            delete(shard, page);
        }
    }

    private static Operation deletion(Document document) {
        WriteCondition unchanged = new WriteCondition(
                WriteCondition.Kind.SEQ_NO,
                document.revision().seqNo(),
                document.revision().term());
        return new Operation(document.id(), document.routing(), unchanged, new Operation.Delete());
    }

    private void delete(Shard shard, List<Operation> page) throws InterruptedException {
        List<Operation> left = page;
        for (int waited = 0; !left.isEmpty(); waited++) {
            if (waited > 0) {
                retries++;
                Thread.sleep(Duration.ofSeconds(1));
            }
            List<Outcome> outcomes = send(shard, left);
            List<Operation> refused = new ArrayList<>();
            for (int i = 0; i < left.size(); i++) {
                if (outcomes.get(i).isRefusal() && waited < MAX_REFUSED_SECONDS) refused.add(left.get(i));
                else count(shard, left.get(i), outcomes.get(i));
            }
            if (outcomes.stream().anyMatch(WriteRouter::isMisdirected))
                resolver.latest().join();
            left = refused;
        }
    }

    /** Throws unless the names still lead to the shard's documents. The primary checks that their aliases stay as they are now. */
    private List<Outcome> send(Shard shard, List<Operation> deletions) {
        IndexTarget now = expression.targets(resolver.cached()).stream()
                .filter(target -> showsTheSame(target, shard.target()))
                .findFirst()
                .orElseThrow(() -> new SluiceException(
                        503,
                        Addressing.ALIAS_CHANGED,
                        expression.parts() + " no longer stands for the documents that were chosen in ["
                                + shard.index().name() + "]"));
        List<Addressing.View> views = Stream.concat(now.aliases().stream(), expression.excludingPatterns())
                .map(alias -> Addressing.View.of(now.index(), alias))
                .toList();
        List<Item> items = deletions.stream()
                .map(deletion -> new Item(now.index(), shard.id(), deletion))
                .toList();
        return router.execute(items, views, WriteRouter.Refresh.NO, timeout)
                .join()
                .outcomes();
    }

    private boolean showsTheSame(IndexTarget now, IndexTarget before) {
        return now.index().uuid().equals(before.index().uuid())
                && Objects.equals(now.filter(), before.filter())
                && now.searchRouting(routing).equals(before.searchRouting(routing));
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

    /** What a deleted index fails with is no failure, since its documents are gone too. Its name is judged at the end. */
    private void fail(Shard shard, @Nullable String id, SluiceException cause) {
        if (exists(shard.index())) failures.add(shard.index().name(), id, cause);
    }
}
