package io.sluice.rest.document;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.Errors;
import io.sluice.rest.IndexCreator;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.IndexTarget;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import io.sluice.write.route.WriteRouter.Refresh;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;

/**
 * Finds each request's index, sends those that have not failed yet, and gives every one its outcome. The futures
 * complete with a token for all of them.
 */
final class Dispatcher {
    /** More items than this are not worked through on an I/O thread. */
    private static final int FEW_ITEMS = 1000;

    private final WriteRouter router;
    private final IndexResolver resolver;
    private final IndexCreator creator;
    private final Schemas schemas;

    Dispatcher(WriteRouter router, IndexResolver resolver, IndexCreator creator, Schemas schemas) {
        this.router = router;
        this.resolver = resolver;
        this.creator = creator;
        this.schemas = schemas;
    }

    CompletableFuture<Token> write(List<WriteRequest> writes, Refresh refresh, Duration hold, MemoryClaim memory) {
        Map<String, List<WriteRequest>> byIndex = new LinkedHashMap<>();
        for (WriteRequest write : writes) {
            if (write.outcome == null)
                byIndex.computeIfAbsent(write.index, _ -> new ArrayList<>()).add(write);
        }
        Queue<FirstWrites> firsts = new ConcurrentLinkedQueue<>();
        Map<String, CompletableFuture<IndexTarget>> targets = new HashMap<>();
        byIndex.forEach((name, own) -> targets.put(name, resolver.forWrite(name).exceptionallyComposeAsync(failure -> {
            if (!isMissingIndex(failure)) return CompletableFuture.failedFuture(failure);
            FirstWrites first = new FirstWrites(name, own);
            firsts.add(first);
            return first.create(creator);
        })));
        return settled(targets)
                .thenComposeAsync(
                        _ -> {
                            for (WriteRequest write : writes) {
                                if (write.outcome == null)
                                    checkAlias(write, Objects.requireNonNull(targets.get(write.index)));
                            }
                            return execute(writes, targets, items -> router.execute(items, refresh, hold, memory));
                        },
                        executorFor(writes))
                .whenComplete((_, _) -> firsts.forEach(FirstWrites::amend));
    }

    private static boolean isMissingIndex(Throwable failure) {
        return Failures.unwrap(failure) instanceof SluiceException known
                && known.type().equals(SluiceException.INDEX_NOT_FOUND);
    }

    CompletableFuture<Token> get(List<GetRequest> gets, boolean refreshFirst, MemoryClaim memory) {
        Map<String, CompletableFuture<IndexTarget>> targets = new HashMap<>();
        for (GetRequest get : gets) targets.computeIfAbsent(get.index, resolver::single);
        return settled(targets)
                .thenComposeAsync(
                        _ -> execute(gets, targets, items -> {
                            CompletableFuture<Void> ready = refreshFirst
                                    ? router.refreshShardsOf(items)
                                    : CompletableFuture.completedFuture(null);
                            return ready.thenCompose(
                                    _ -> router.execute(items, Refresh.NO, WriteRouter.MAX_WAIT, memory));
                        }),
                        executorFor(gets));
    }

    private static void checkAlias(WriteRequest write, CompletableFuture<IndexTarget> target) {
        if (!target.isCompletedExceptionally()) write.checkAlias(target.join());
        else if (target.exceptionNow() instanceof SluiceException e && e.status() == 404) write.checkAlias(null);
    }

    private CompletableFuture<Token> execute(
            List<? extends DocumentRequest> requests,
            Map<String, CompletableFuture<IndexTarget>> targets,
            Function<List<Item>, CompletableFuture<WriteRouter.Results>> send) {
        List<DocumentRequest> sent = new ArrayList<>(requests.size());
        List<Item> items = new ArrayList<>(requests.size());
        for (DocumentRequest request : requests) {
            if (request.outcome != null) continue;
            try {
                items.add(request.resolve(
                        Objects.requireNonNull(targets.get(request.index)).join(), schemas));
                sent.add(request);
            } catch (SluiceException | CompletionException e) {
                request.fail(Errors.explain(e));
            }
        }
        return send.apply(items)
                .thenApplyAsync(
                        results -> {
                            for (int i = 0; i < sent.size(); i++)
                                sent.get(i).outcome = results.outcomes().get(i);
                            return results.token();
                        },
                        executorFor(requests));
    }

    private static CompletableFuture<Void> settled(Map<String, CompletableFuture<IndexTarget>> targets) {
        return CompletableFuture.allOf(targets.values().toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
    }

    private static Executor executorFor(List<?> requests) {
        return requests.size() > FEW_ITEMS ? ForkJoinPool.commonPool() : Runnable::run;
    }
}
