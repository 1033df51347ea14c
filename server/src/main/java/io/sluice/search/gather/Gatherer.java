package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.catalog.CatalogService;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.load.Congestion;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Trace;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.request.SearchRequest;
import io.sluice.transport.UnreachableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs searches across the cluster. Any thread may call it, and no call blocks. */
public final class Gatherer {
    /** How long a search waits for a shard that has no copy ready, since the layout reaches nodes at different times. */
    private static final long PATIENCE_NANOS = 2_000_000_000;

    /** Later tries fetch along with the query, but a hybrid search cannot, and so may lose another node between its rounds. */
    private static final int MOST_FRESH_STARTS = 4;

    private static final Executor SOON = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

    private final CopyChooser chooser;
    private final Peers peers;
    private final CatalogService catalog;

    public Gatherer(CopyChooser chooser, Peers peers, CatalogService catalog) {
        this.chooser = chooser;
        this.peers = peers;
        this.catalog = catalog;
    }

    /** Cancelling the future stops the work on every node. */
    public CompletableFuture<Gathered> gather(ResolvedSearch search) {
        if (!search.timeLeft().isPositive())
            return CompletableFuture.completedFuture(search).thenApply(Gatherer::unasked);
        Run run = new Run(search);
        run.query();
        return run.result;
    }

    private static Gathered unasked(ResolvedSearch search) {
        var late = new Target.Miss("none", Target.Why.TIMED_OUT, "was asked, since no time was left");
        return merge(
                search,
                search.shards().stream()
                        .<PartialResult>map(shard ->
                                new PartialResult.Failed(Target.of(shard).missed(late)))
                        .toList());
    }

    private static Gathered merge(ResolvedSearch search, List<PartialResult> parts) {
        List<Matches> matches = new ArrayList<>(parts.size());
        List<byte[]> aggregations = new ArrayList<>();
        List<Gathered.Source> sources = new ArrayList<>(search.shards().size());
        List<Gathered.Missing> missing = new ArrayList<>();
        boolean timedOut = false;
        for (PartialResult part : parts) {
            switch (part) {
                case PartialResult.Answered(Peer peer, NodeAnswer answer, Moment sent, Congestion _) -> {
                    matches.add(answer.nodeResult().matches());
                    if (answer.nodeResult().aggregations().length > 0)
                        aggregations.add(answer.nodeResult().aggregations());
                    answer.served()
                            .forEach(served -> sources.add(
                                    new Gathered.Source(search.shards().get(served.rank()), peer.name, served, sent)));
                }
                case PartialResult.Failed(Target target) -> {
                    missing.add(new Gathered.Missing(target.shard(), target.failure(search.preference())));
                    timedOut |= target.met(Target.Why.TIMED_OUT);
                }
            }
        }
        if (!missing.isEmpty() && (!search.allowPartial() || (sources.isEmpty() && !timedOut)))
            throw missing.getFirst().failure();
        sources.sort(Comparator.comparingInt(source -> source.shard().rank()));
        SearchRequest request = search.task().body().request();
        Matches best = Matches.merge(matches, request).withFinalScores(request);
        List<Hit> page = best.hits()
                .subList(
                        Math.min(request.from(), best.hits().size()),
                        best.hits().size());
        return new Gathered(best.total(), best.maxScore(), page, aggregations, sources, missing, timedOut);
    }

    private static List<Target> failed(List<PartialResult> parts) {
        List<Target> failed = new ArrayList<>();
        for (PartialResult part : parts) {
            if (part instanceof PartialResult.Failed(Target target)) failed.add(target);
        }
        return failed;
    }

    /** One search, through however many rounds. Each round starts afresh, so no answer mixes two views of a shard. */
    private final class Run {
        private volatile ResolvedSearch search;
        private final CompletableFuture<Gathered> result = new CompletableFuture<>();
        private final long startNanos = peers.now();
        private final long deadlineNanos;
        private final AtomicInteger freshStarts = new AtomicInteger();
        private volatile boolean fullCounts;

        Run(ResolvedSearch search) {
            this.search = WindowRounds.first(search);
            this.deadlineNanos = startNanos + search.timeLeft().toNanos();
        }

        void query() {
            FanOut fanOut = new FanOut(
                    search, chooser, peers, deadlineNanos, CallWording.of(search, freshStarts.get() > 0, fullCounts));
            Sections sections = chooser.sectionsOf(search);
            step(
                    sections == null ? fanOut.run() : fanOut.runThrough(sections),
                    this::queried,
                    result::completeExceptionally);
        }

        private void queried(List<PartialResult> parts) {
            List<Target> failed = failed(parts);
            failed.forEach(this::requireIndex);
            if (worthWaiting(failed)) {
                SOON.execute(this::query);
            } else if (!fullCounts && countedTooFew(parts)) {
                fullCounts = true;
                query();
            } else if (widened(parts)) {
                query();
            } else {
                if (Trace.isOn() && search.task().wide()) trace();
                step(
                        FetchRound.run(search, merge(search, parts), peers, deadlineNanos),
                        result::complete,
                        this::startOver);
            }
        }

        private void trace() {
            long queriedNanos = peers.now();
            Trace.QUERY_PHASE.tookNanos(queriedNanos - startNanos);
            result.thenRun(() -> Trace.MERGE_AND_FETCH.tookNanos(peers.now() - queriedNanos));
        }

        private boolean widened(List<PartialResult> parts) {
            ResolvedSearch wider = WindowRounds.next(search, parts);
            if (wider != null) search = wider;
            return wider != null;
        }

        /** Whether a node stopped counting, though all together have not passed the limit. See {@link ResolvedSearch#countLimitFor}. */
        private boolean countedTooFew(List<PartialResult> parts) {
            long total = 0;
            boolean stopped = false;
            for (PartialResult part : parts) {
                if (!(part instanceof PartialResult.Answered answered)) continue;
                Matches matches = answered.answer().nodeResult().matches();
                total += matches.total();
                stopped |= matches.atLeast();
            }
            return search.spread()
                    && stopped
                    && total <= search.task().body().request().countLimit();
        }

        /** No copy of a deleted index will come. */
        private void requireIndex(Target target) {
            IndexRef index = target.shard().index();
            if (catalog.current().byUuid(index.uuid()) == null) throw SluiceException.indexNotFound(index.name());
        }

        private boolean worthWaiting(List<Target> failed) {
            return !failed.isEmpty()
                    && ((!search.preference().exact() && !search.allowPartial())
                            || failed.stream().noneMatch(chooser::isInLayout))
                    && !result.isDone()
                    && peers.now() - startNanos < Math.min(PATIENCE_NANOS, deadlineNanos - startNanos)
                    && failed.stream().allMatch(Target::mayComeSoon);
        }

        private void startOver(Throwable failure) {
            boolean pointless = failure instanceof SluiceException known
                    && (known.status() == 400 || known.status() == 413 || known.status() == 429);
            int allowed = failure instanceof UnreachableException ? MOST_FRESH_STARTS : 1;
            if (freshStarts.incrementAndGet() > allowed
                    || pointless
                    || result.isDone()
                    || peers.now() - deadlineNanos >= 0) {
                result.completeExceptionally(failure);
                return;
            }
            query();
        }

        private <T> void step(CompletableFuture<T> work, Consumer<T> next, Consumer<Throwable> failed) {
            Cancellable.cancelWhenDone(result, work);
            work.whenComplete((value, failure) -> {
                try {
                    if (failure == null) next.accept(value);
                    else failed.accept(Failures.unwrap(failure));
                } catch (RuntimeException e) {
                    result.completeExceptionally(e);
                }
            });
        }
    }
}
