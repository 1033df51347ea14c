package io.sluice.search.serve;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.capacity.Cancellable;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.index.LocalCopies;
import io.sluice.index.document.StoredDocuments;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.ShardRef;
import io.sluice.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Gets the hits that a partial copy has found from a whole one, its <i>lender</i>. Doc ids are the same in every copy of a checkpoint, and a
 * lender renders from that very checkpoint or fails. With no lender, one search at a time reads its sources from the store. Any thread may
 * call it, and no call blocks.
 */
final class HitBorrower {
    /** Unlike an ordinary fetch, it is never passed on. */
    private static final Transport.Action LEND = new Transport.Action("search/lend", Transport.Lane.SEARCH);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MOST_LENDERS = 3;

    /** Copies apply a checkpoint within about this long of each other. */
    private static final Executor SOON = CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS, Runnable::run);

    /** Each costs a request to the store. */
    private static final int MOST_HITS_ON_DEMAND = 100;

    private final LocalSearcher local;
    private final LocalCopies copies;
    private final ClusterView cluster;
    private final Transport transport;
    private final Semaphore onDemand = new Semaphore(1);
    private final Counter lent;
    private final Counter demanded;
    private final Counter failed;

    /** From here on it lends this node's whole copies too. */
    HitBorrower(
            LocalSearcher local,
            LocalCopies copies,
            ClusterView cluster,
            Transport transport,
            SearchBodies bodies,
            MeterRegistry meters) {
        this.local = local;
        this.copies = copies;
        this.cluster = cluster;
        this.transport = transport;
        this.lent = meters.counter("sluice.search.partial.fetches", "source", "copy");
        this.demanded = meters.counter("sluice.search.partial.fetches", "source", "store");
        this.failed = meters.counter("sluice.search.partial.fetches", "source", "none");
        transport.register(
                LEND,
                (_, request) -> Cancellable.map(
                        lend(NodeFetch.decode(request, bodies)),
                        hits -> new Encoder()
                                .list(hits, (json, out) -> out.bytes(json))
                                .toBytes()));
    }

    private CompletableFuture<List<byte[]>> lend(NodeFetch fetch) {
        for (ShardRef shard : fetch.shards()) {
            if (copies.isPartial(shard.id())) return CompletableFuture.failedFuture(lacksSources());
            // The borrower may stay at this checkpoint a little longer than this copy does.
            local.holdCurrent(shard.id());
        }
        return local.fetch(fetch);
    }

    /** As {@link LocalSearcher#fetch}. Its status on a failure sends the search to another copy. */
    CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        List<String> lenders = lendersOf(fetch.shards());
        CompletableFuture<List<byte[]>> hits = new CompletableFuture<>();
        new Round(fetch, lenders, hits).ask(0, false);
        return hits;
    }

    /** Replicas of the group first, since search-only nodes tend to be added together, and the primary has the writes. */
    private List<String> lendersOf(List<ShardRef> shards) {
        Layout layout = cluster.layout();
        List<Layout.Assignment> placed = new ArrayList<>();
        for (ShardRef shard : shards) {
            Layout.Assignment assignment = layout.shards().get(shard.id());
            if (assignment == null) return List.of();
            placed.add(assignment);
        }
        List<String> nodes = new ArrayList<>(placed.getFirst().copies());
        nodes.removeIf(node -> node.equals(cluster.localNode())
                || !layout.isAlive(node)
                || placed.stream()
                        .anyMatch(shard -> !shard.copies().contains(node)
                                || shard.loading().contains(node)));
        Collections.shuffle(nodes);
        nodes.sort(Comparator.comparing(layout::isSearchOnly)
                .thenComparing(node -> node.equals(placed.getFirst().primary())));
        return nodes.subList(0, Math.min(MOST_LENDERS, nodes.size()));
    }

    static SluiceException lacksSources() {
        return new SluiceException(
                503, "no_shard_available_action_exception", "its copy is still downloading sources and positions");
    }

    /** One fetch, which asks each lender in turn, and once more if any had another checkpoint. */
    private final class Round {
        private final NodeFetch fetch;
        private final byte[] request;
        private final List<String> lenders;
        private final CompletableFuture<List<byte[]>> hits;

        Round(NodeFetch fetch, List<String> lenders, CompletableFuture<List<byte[]>> hits) {
            this.fetch = fetch;
            this.request = fetch.encode();
            this.lenders = lenders;
            this.hits = hits;
        }

        void ask(int turn, boolean missedCheckpoint) {
            if (hits.isDone()) return;
            if (turn == lenders.size() && missedCheckpoint) SOON.execute(() -> ask(turn, lenders.getFirst(), true));
            else if (turn >= (missedCheckpoint ? 2 : 1) * lenders.size()) readOnDemand();
            else ask(turn, lenders.get(turn % lenders.size()), missedCheckpoint);
        }

        private void ask(int turn, String lender, boolean missedCheckpoint) {
            CompletableFuture<List<byte[]>> reply = Cancellable.map(
                    transport.call(lender, LEND, request, TIMEOUT), bytes -> new Decoder(bytes).list(Decoder::bytes));
            Cancellable.cancelWhenDone(hits, reply);
            var _ = reply.whenComplete((json, failure) -> {
                if (failure == null) {
                    lent.increment();
                    hits.complete(json);
                    return;
                }
                int status = Failures.unwrap(failure) instanceof SluiceException known ? known.status() : 500;
                if (status == 400 || status == 413) hits.completeExceptionally(Failures.unwrap(failure));
                else ask(turn + 1, missedCheckpoint || status == 404);
            });
        }

        private void readOnDemand() {
            if (fetch.hits().size() > MOST_HITS_ON_DEMAND || !onDemand.tryAcquire()) {
                failed.increment();
                hits.completeExceptionally(lacksSources());
                return;
            }
            demanded.increment();
            CompletableFuture<Void> here = CompletableFuture.allOf(fetch.hits().stream()
                    .map(hit -> CompletableFuture.runAsync(() -> bringSource(hit), Thread::startVirtualThread))
                    .toArray(CompletableFuture<?>[]::new));
            var _ = here.whenComplete((_, _) -> onDemand.release());
            var _ = here.copy()
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .whenComplete((_, failure) -> {
                        if (failure != null) hits.completeExceptionally(lacksSources());
                        else Cancellable.forward(local.fetch(fetch), hits);
                    });
        }

        /** A search's own thread would not wait for it. */
        private void bringSource(Hit hit) {
            ShardRef shard = fetch.shards().stream()
                    .filter(each -> each.rank() == hit.rank())
                    .findFirst()
                    .orElseThrow();
            SharedView view = local.pinnedView(
                    fetch.task(),
                    shard.id(),
                    Objects.requireNonNull(shard.pin()).checkpoint());
            try {
                new StoredDocuments(view.view().reader()).whole(hit.doc());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                view.release();
            }
        }
    }
}
