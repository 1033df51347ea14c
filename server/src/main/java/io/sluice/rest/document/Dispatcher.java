package io.sluice.rest.document;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Token;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.search.CopyReading;
import io.sluice.write.Outcome;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import io.sluice.write.route.WriteRouter.Refresh;
import java.util.ArrayList;
import java.util.Collections;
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
import org.jspecify.annotations.Nullable;

/**
 * Finds each request's index, sends those that have not failed yet, and gives every one its outcome. The futures
 * complete with a token for all of them.
 */
final class Dispatcher {
    /** More items than this are not worked through on an I/O thread. */
    private static final int FEW_ITEMS = 1000;

    /** How often a request follows an alias that has changed again. */
    private static final int MAX_REDIRECTS = 5;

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

    /** @param beforeSending runs before any write can be saved */
    CompletableFuture<Token> write(
            List<WriteRequest> writes, Refresh refresh, HoldLimit hold, MemoryClaim memory, Runnable beforeSending) {
        Map<String, List<WriteRequest>> byIndex = new LinkedHashMap<>();
        for (WriteRequest write : writes) {
            if (write.outcome == null)
                byIndex.computeIfAbsent(write.index, _ -> new ArrayList<>()).add(write);
        }
        Queue<FirstWrites> firsts = new ConcurrentLinkedQueue<>();
        Map<String, CompletableFuture<IndexTarget>> targets = new HashMap<>();
        IndexResolver names = resolver.forOneRequest();
        byIndex.forEach((name, own) ->
                targets.put(name, names.forWrite(name, own.getFirst().scope).exceptionallyComposeAsync(failure -> {
                    if (!DeletedIndexRetry.lostAnIndex(failure)) return CompletableFuture.failedFuture(failure);
                    hold.requireTimeLeft();
                    FirstWrites first = new FirstWrites(name, own);
                    firsts.add(first);
                    return first.create(creator, resolver.cached(), hold.deadline(), memory);
                })));
        Function<List<Item>, CompletableFuture<WriteRouter.Results>> sender = items -> {
            beforeSending.run();
            return router.execute(items, refresh, hold, memory);
        };
        return send(writes, targets, sender, MAX_REDIRECTS).whenComplete((_, _) -> firsts.forEach(FirstWrites::amend));
    }

    private CompletableFuture<Token> send(
            List<WriteRequest> writes,
            Map<String, CompletableFuture<IndexTarget>> targets,
            Function<List<Item>, CompletableFuture<WriteRouter.Results>> sender,
            int redirects) {
        return settled(targets)
                .thenComposeAsync(
                        _ -> {
                            for (WriteRequest write : writes) {
                                if (write.outcome == null)
                                    checkAlias(write, Objects.requireNonNull(targets.get(write.index)));
                            }
                            return execute(writes, targets, sender);
                        },
                        executorFor(writes))
                .thenCompose(token -> {
                    if (writes.stream().noneMatch(Dispatcher::isMisdirected))
                        return CompletableFuture.completedFuture(token);
                    if (redirects == 0) return giveUp(writes, token);
                    return redirect(writes)
                            .thenCompose(again -> send(writes, again, sender, redirects - 1))
                            .thenApply(token::merge);
                });
    }

    /** The last index's 404 would say that the name leads nowhere, which nobody has looked up. */
    private static CompletableFuture<Token> giveUp(List<? extends DocumentRequest> requests, Token token) {
        Outcome changing = new Outcome.Failed(new SluiceException(
                503,
                Addressing.ALIAS_CHANGED,
                "its name led to another index each time that the request was sent, so it was not carried out"));
        for (DocumentRequest request : requests) {
            if (isMisdirected(request)) request.outcome = changing;
        }
        return CompletableFuture.completedFuture(token);
    }

    private static boolean isMisdirected(DocumentRequest request) {
        return request.item != null && WriteRouter.isMisdirected(request.outcome);
    }

    /** Looks the names of misdirected writes up again. It creates no index, since the one that is missing was just deleted. */
    private CompletableFuture<Map<String, CompletableFuture<IndexTarget>>> redirect(List<WriteRequest> writes) {
        CompletableFuture<Catalog> latest = resolver.latest();
        return latest.handleAsync(
                (_, _) -> {
                    Map<String, CompletableFuture<IndexTarget>> targets = new HashMap<>();
                    BulkOrder order = new BulkOrder(writes);
                    MergedShares shares = new MergedShares(writes);
                    for (WriteRequest write : writes) {
                        if (isMisdirected(write)) {
                            write.unresolve();
                            CompletableFuture<IndexTarget> target = targets.computeIfAbsent(
                                    write.index,
                                    name -> latest.thenApply(
                                            catalog -> IndexResolver.forWrite(catalog, name, write.scope)
                                                    .requireWritable()));
                            if (!target.isCompletedExceptionally()) {
                                shares.check(write, target.join().index());
                                order.check(write, target.join().index().name());
                            }
                        }
                        order.pass(write);
                    }
                    return targets;
                },
                executorFor(writes));
    }

    /** An old primary knows as little of a moved alias as this node may, so only the token can tell. */
    CompletableFuture<Token> getAfter(
            @Nullable Token presented, List<GetRequest> gets, boolean refreshFirst, MemoryClaim memory) {
        return resolver.covering(presented).thenCompose(_ -> get(presented, gets, refreshFirst, memory));
    }

    CompletableFuture<Token> getFromCopies(
            @Nullable Token presented, List<GetRequest> gets, boolean refreshFirst, CopyReading reading) {
        IndexResolver names = resolver.forOneRequest();
        return resolver.covering(presented)
                .thenCompose(_ -> reading.begin())
                .thenCompose(_ -> get(
                        gets,
                        name -> reading.lookUp(names, name),
                        refreshFirst ? after(router::refreshShardsOf, reading::read) : reading::read,
                        MAX_REDIRECTS));
    }

    CompletableFuture<Token> get(List<GetRequest> gets, boolean refreshFirst, MemoryClaim memory) {
        return get(null, gets, refreshFirst, memory);
    }

    private CompletableFuture<Token> get(
            @Nullable Token presented, List<GetRequest> gets, boolean refreshFirst, MemoryClaim memory) {
        Function<List<Item>, CompletableFuture<WriteRouter.Results>> read =
                items -> router.execute(items, Refresh.NO, HoldLimit.forReads(), memory);
        if (refreshFirst) read = after(router::refreshShardsOf, read);
        else if (presented != null && !gets.getFirst().isRealtime())
            read = after(items -> router.awaitVisible(items, presented), read);
        IndexResolver names = resolver.forOneRequest();
        return get(gets, name -> names.single(name, scopeOf(gets)), read, MAX_REDIRECTS);
    }

    /** The gets of one request have the same. */
    private static Scope scopeOf(List<GetRequest> gets) {
        return gets.getFirst().scope;
    }

    /** A get whose index is deleted under it looks its name up again, since an alias may lead to another by now. */
    private CompletableFuture<Token> get(
            List<GetRequest> gets,
            Function<String, CompletableFuture<IndexTarget>> lookUp,
            Function<List<Item>, CompletableFuture<WriteRouter.Results>> sender,
            int redirects) {
        Map<String, CompletableFuture<IndexTarget>> targets = new HashMap<>();
        for (GetRequest get : gets) targets.computeIfAbsent(get.index, lookUp);
        return settled(targets)
                .thenComposeAsync(_ -> execute(gets, targets, sender), executorFor(gets))
                .thenCompose(token -> {
                    List<GetRequest> lost =
                            gets.stream().filter(Dispatcher::isMisdirected).toList();
                    if (lost.isEmpty()) return CompletableFuture.completedFuture(token);
                    if (redirects == 0) return giveUp(lost, token);
                    lost.forEach(GetRequest::unresolve);
                    IndexResolver names = resolver.forOneRequest();
                    return get(
                                    lost,
                                    name -> names.latest().thenCompose(_ -> names.single(name, scopeOf(lost))),
                                    sender,
                                    redirects - 1)
                            .thenApply(token::merge);
                });
    }

    /** A refresh that loses an index says nothing of the others, so every item then counts as misdirected. */
    private static Function<List<Item>, CompletableFuture<WriteRouter.Results>> after(
            Function<List<Item>, CompletableFuture<Void>> refresh,
            Function<List<Item>, CompletableFuture<WriteRouter.Results>> read) {
        return items -> refresh.apply(items)
                .thenCompose(_ -> read.apply(items))
                .exceptionallyCompose(failure -> DeletedIndexRetry.lostAnIndex(failure)
                        ? CompletableFuture.completedFuture(new WriteRouter.Results(
                                Collections.nCopies(items.size(), new Outcome.Failed(Errors.explain(failure))),
                                Token.EMPTY))
                        : CompletableFuture.failedFuture(failure));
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
        UnsentWrites unsent = null;
        for (DocumentRequest request : requests) {
            if (request.outcome != null) continue;
            CompletableFuture<IndexTarget> target = Objects.requireNonNull(targets.get(request.index));
            try {
                if (unsent != null) unsent.requireNoneBefore(request, target.join());
                items.add(request.resolve(target.join(), schemas, resolver.cached()));
                sent.add(request);
            } catch (SluiceException | CompletionException e) {
                SluiceException failure = Errors.explain(e);
                request.fail(failure);
                if (request instanceof WriteRequest write && UnsentWrites.isPassing(failure)) {
                    if (unsent == null) unsent = new UnsentWrites();
                    unsent.add(write, target, failure);
                }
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

    /** Completes once each name is found or has failed, and no index's analysis is left to compile. Failures are told item by item. */
    private CompletableFuture<Void> settled(Map<String, CompletableFuture<IndexTarget>> targets) {
        return CompletableFuture.allOf(targets.values().toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .thenCompose(_ -> schemas.prepare(
                        targets.values().stream()
                                .filter(target -> !target.isCompletedExceptionally())
                                .toList(),
                        target -> target.join().index().uuid()))
                .exceptionally(_ -> null);
    }

    private static Executor executorFor(List<?> requests) {
        return requests.size() > FEW_ITEMS ? ForkJoinPool.commonPool() : Runnable::run;
    }
}
