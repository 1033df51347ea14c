package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.transport.UnreachableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fetches the hits of a page from the very views that found them. No other copy can stand in. */
final class FetchRound implements Peers.Listener {
    private final CompletableFuture<Gathered> outcome = new CompletableFuture<>();
    private final ResolvedSearch search;

    private FetchRound(ResolvedSearch search) {
        this.search = search;
    }

    static CompletableFuture<Gathered> run(ResolvedSearch search, Gathered found, Peers peers, long deadlineNanos) {
        for (Hit hit : found.page()) {
            if (!hit.fetched()) return new FetchRound(search).fetch(found, peers, deadlineNanos);
        }
        return CompletableFuture.completedFuture(found);
    }

    private CompletableFuture<Gathered> fetch(Gathered found, Peers peers, long deadlineNanos) {
        Map<Integer, Gathered.Source> byRank = found.sources().stream()
                .collect(Collectors.toMap(source -> source.shard().rank(), source -> source));
        Hit[] page = found.page().toArray(Hit[]::new);
        IntFunction<Gathered.Source> sourceAt = position -> Objects.requireNonNull(byRank.get(page[position].rank()));
        Map<String, List<Integer>> positionsByNode = IntStream.range(0, page.length)
                .filter(position -> !page[position].fetched())
                .boxed()
                .collect(Collectors.groupingBy(
                        position -> sourceAt.apply(position).node()));
        SearchContext task = search.task().with(search.task().body().forFetching());
        List<CompletableFuture<?>> calls = new ArrayList<>();
        positionsByNode.forEach((node, positions) -> {
            List<ShardRef> shards = positions.stream()
                    .map(position -> sourceAt.apply(position).pinned())
                    .distinct()
                    .toList();
            Peer peer = peers.get(node);
            CompletableFuture<List<byte[]>> reply = peer.host.fetch(new NodeFetch(
                    task,
                    shards,
                    positions.stream().map(position -> page[position]).toList()));
            peers.watch(peer, reply, peers.paceOf(1, false), deadlineNanos, this);
            Cancellable.cancelWhenDone(outcome, reply);
            calls.add(reply.thenAccept(json -> {
                search.memory().add(json.stream().mapToLong(hit -> hit.length).sum());
                for (int i = 0; i < json.size(); i++)
                    page[positions.get(i)] = page[positions.get(i)].withJson(json.get(i));
            }));
            calls.getLast().whenComplete((_, failure) -> {
                if (failure != null) outcome.completeExceptionally(Failures.unwrap(failure));
            });
        });
        Cancellable.forward(
                CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> found.withPage(List.of(page))),
                outcome);
        return outcome;
    }

    @Override
    public void slow() {}

    @Override
    public void silent() {
        outcome.completeExceptionally(
                new UnreachableException("a node fell silent between finding hits and fetching them", true));
    }

    @Override
    public void expired() {
        outcome.completeExceptionally(new SluiceException(
                503,
                "search_phase_execution_exception",
                "Time exceeded: fetching the hits took the search past "
                        + search.timeout().toMillis() + " ms"));
    }
}
