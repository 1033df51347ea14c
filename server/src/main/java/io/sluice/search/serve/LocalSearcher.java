package io.sluice.search.serve;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.index.ShardView;
import io.sluice.index.folder.Damage;
import io.sluice.index.folder.NotHereYetException;
import io.sluice.load.SearchJobKind;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.ltr.Ranker;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.insight.TechniqueMetrics;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.CallProfile;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeAnswer.Cause;
import io.sluice.search.message.NodeAnswer.Refusal;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.ShardSearcher;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.Techniques;
import io.sluice.shard.Freshness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches this node's copies. It takes each view on the caller's thread, before any queue or cache, so a search that starts
 * after another has ended cannot see an earlier checkpoint.
 */
public final class LocalSearcher implements ShardSearcher {
    private static final Logger LOG = LoggerFactory.getLogger(LocalSearcher.class);
    private static final long TOKEN_WAIT_MILLIS = 2_000;

    /** What a scroll, a point in time or a fetch has in place of a proof: its view was judged when it was first taken. */
    private static final Freshness FIXED = () -> 0;

    private final LocalCopies copies;
    private final CatalogService catalog;
    private final Schemas schemas;
    private final SearchThreads threads;
    private final CallAccounting accounting;
    private final LuceneSearch lucene;
    private final ResultCache results;
    private final RankerCache rankers;
    private final HeldViews held;
    private final Map<Cause, Counter> refused = new EnumMap<>(Cause.class);

    public LocalSearcher(
            LocalCopies copies,
            CatalogService catalog,
            Schemas schemas,
            SearchThreads threads,
            CallAccounting accounting,
            MemoryLedger memory,
            MeterRegistry meters) {
        this.copies = copies;
        this.catalog = catalog;
        this.schemas = schemas;
        this.threads = threads;
        this.accounting = accounting;
        this.held = new HeldViews(
                memory.account("scrolls.views", memory.heapBytes() / 64), MemoryMappings.ofThisProcess()::areScarce);
        this.lucene = new LuceneSearch(memory);
        this.results = new ResultCache(memory, meters);
        this.rankers = new RankerCache(catalog, memory);
        TechniqueMetrics.register(lucene, meters);
        for (Cause cause : Cause.values())
            refused.put(
                    cause,
                    meters.counter(
                            "sluice.search.refusals", "cause", cause.name().toLowerCase(Locale.ROOT)));
    }

    @Override
    public CompletableFuture<NodeAnswer> query(NodeQuery query) {
        long arrivedNanos = System.nanoTime();
        CompletableFuture<?> compiled = Cancellable.then(mappings(query), _ -> compiled(query.shards()));
        CompletableFuture<?> ready = query.patient() ? Cancellable.then(compiled, _ -> tokens(query)) : compiled;
        return Cancellable.then(
                ready,
                _ -> rankers.with(query.task().body().rankers(), loaded -> {
                    TakenViews taken = roomFor(query.shards(), loaded);
                    try {
                        return answer(query, taken, arrivedNanos);
                    } finally {
                        taken.release();
                    }
                }));
    }

    private CompletableFuture<Void> compiled(List<ShardRef> shards) {
        return withSynonyms(schemas.prepare(shards, shard -> shard.index().uuid()), shards);
    }

    private <T> CompletableFuture<T> withSynonyms(CompletableFuture<T> first, List<ShardRef> shards) {
        CompletableFuture<T> prepared = first;
        IndexRef last = null;
        for (ShardRef shard : shards) {
            IndexRef index = shard.index();
            if (index.synonyms().isEmpty() || index.equals(last)) continue;
            last = index;
            prepared = prepared.thenCompose(value -> schemas.synonyms()
                    .load(schemas.of(metadata(shard)), index.synonyms())
                    .thenApply(_ -> value));
        }
        return prepared;
    }

    private TakenViews roomFor(List<ShardRef> shards, Map<Long, Ranker> loaded) {
        return new TakenViews(schemas.reserve(shards, shard -> shard.index().uuid()), loaded);
    }

    /** The gatherer may know a field that this node does not, and a search must not take that field for unmapped. */
    private CompletableFuture<?> mappings(NodeQuery query) {
        Catalog known = catalog.current();
        for (ShardRef shard : query.shards()) {
            IndexMetadata index = known.byUuid(shard.index().uuid());
            if (index == null || index.mappingVersion() < shard.index().mappingVersion())
                return catalog.refresh().copy();
        }
        return CompletableFuture.completedFuture(known);
    }

    private CompletableFuture<Void> tokens(NodeQuery query) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        awaitTokens(query.shards().iterator(), over);
        return over.completeOnTimeout(null, TOKEN_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** It waits for one shard at a time, so that a search of many costs one wait. */
    private void awaitTokens(Iterator<ShardRef> shards, CompletableFuture<Void> over) {
        while (shards.hasNext() && !over.isDone()) {
            ShardRef shard = shards.next();
            if (hasToken(shard)) continue;
            CompletableFuture<Void> wait = copies.awaitSeqNo(shard.id(), shard.minSeqNo());
            if (wait.isDone()) continue;
            Cancellable.cancelWhenDone(over, wait);
            var _ = wait.thenRun(() -> awaitTokens(shards, over));
            return;
        }
        over.complete(null);
    }

    private boolean hasToken(ShardRef shard) {
        if (shard.minSeqNo() < 0) return true;
        LocalCopies.ProvenView proven = copies.acquire(shard.id());
        if (proven == null) return false;
        try (ShardView view = proven.view()) {
            return view.maxSeqNo() >= shard.minSeqNo();
        }
    }

    private CompletableFuture<NodeAnswer> answer(NodeQuery query, TakenViews taken, long arrivedNanos) {
        SearchContext task = query.task();
        taken.timeLeftNanos = query.timeLeftNanos();
        List<Refusal> refusals = new ArrayList<>();
        for (ShardRef shard : query.shards()) {
            Refusal refusal = take(task, shard, taken);
            if (refusal == null) continue;
            refusals.add(refusal);
            Objects.requireNonNull(refused.get(refusal.cause())).increment();
        }
        if (taken.ids.isEmpty())
            return CompletableFuture.completedFuture(new NodeAnswer(List.of(), refusals, NodeResult.NONE));
        accounting.counts().onAsked(taken.ids);
        Share share = query.share() == Share.WHOLE && !refusals.isEmpty() ? Share.FETCH_ALL : query.share();
        // A hit shows its score, and a candidate has none before all shards have answered.
        if (share != Share.WHOLE && Matches.areScoredLast(task.body().request())) share = Share.FETCH_LATER;
        CompletableFuture<NodeResult> found = query.namesDocuments()
                ? run(SearchJobKind.ROUTED, task, taken, cancellation -> DocumentLookup.read(taken, cancellation))
                : find(task, taken, share, query.countLimit());
        if (query.holdsViews() || (task.lease() == null && share == Share.FETCH_LATER))
            found = taken.holdForFetch(found, held);
        return Cancellable.map(found, nodeResult -> {
            // Read before the ages, so that a pause between the two can only make a proof look older.
            long spentMillis = (System.nanoTime() - arrivedNanos) / 1_000_000;
            return new NodeAnswer(taken.served(task, spentMillis, copies), refusals, nodeResult);
        });
    }

    /** Adds the shard's view to the list, or says why the copy will not serve. */
    private @Nullable Refusal take(SearchContext task, ShardRef shard, TakenViews taken) {
        if (shard.pin() != null) {
            // The gatherer may not have heard of the close yet.
            IndexMetadata index = catalog.current().byUuid(shard.index().uuid());
            SluiceException closed = task.lease() == null || index == null ? null : index.closedRefusal();
            if (closed != null) throw closed;
            add(task, shard, pinnedView(task, shard.id(), shard.pin().checkpoint()), FIXED, taken);
            return null;
        }
        LocalCopies.ProvenView proven = copies.acquire(shard.id());
        if (proven == null) {
            metadata(shard);
            return new Refusal(shard.rank(), Cause.NOT_READY, "has no copy that has caught up");
        }
        Refusal refusal = judge(task, shard, proven);
        if (refusal == null) add(task, shard, new SharedView(proven.view()), proven.freshness(), taken);
        else proven.view().close();
        return refusal;
    }

    /** A fetch that waited for a slower node has outlasted its hold, which is no loss if the copy has not moved on. */
    SharedView pinnedView(SearchContext task, ShardId shard, CheckpointId checkpoint) {
        try {
            return held.take(task.lease(), shard, checkpoint);
        } catch (SluiceException expired) {
            LocalCopies.ProvenView current = task.lease() == null ? copies.acquire(shard) : null;
            if (current == null) throw expired;
            if (current.view().checkpoint().equals(checkpoint)) return new SharedView(current.view());
            current.view().close();
            throw expired;
        }
    }

    /** Keeps the copy's current checkpoint for a few seconds, as a search does for its fetch. */
    void holdCurrent(ShardId shard) {
        IndexMetadata index = catalog.current().byUuid(shard.indexUuid());
        LocalCopies.ProvenView current = index == null ? null : copies.acquire(shard);
        if (index == null || current == null) return;
        SharedView view = new SharedView(current.view());
        try {
            held.hold(null, shard, view, index);
        } finally {
            view.release();
        }
    }

    private static @Nullable Refusal judge(SearchContext task, ShardRef shard, LocalCopies.ProvenView proven) {
        ShardView view = proven.view();
        long ageMillis = proven.freshness().ageMillis();
        if (ageMillis > task.maxAgeMillis())
            return Refusal.stale(shard.rank(), view.checkpoint(), ageMillis, task.maxAgeMillis());
        if (view.maxSeqNo() >= shard.minSeqNo()) return null;
        return new Refusal(
                shard.rank(),
                Cause.BEHIND_TOKEN,
                "has operations up to " + view.maxSeqNo() + " and the token needs " + shard.minSeqNo());
    }

    private void add(SearchContext task, ShardRef shard, SharedView view, Freshness freshness, TakenViews taken) {
        try {
            // Read after the view was taken, so that it knows every field in the checkpoint.
            IndexMetadata newest = metadata(shard);
            IndexMetadata index = task.lease() == null ? newest : held.hold(task.lease(), shard.id(), view, newest);
            IndexRef local = new IndexRef(
                    index.name(),
                    index.uuid(),
                    index.mappingVersion(),
                    shard.index().filter(),
                    shard.index().amongOthers(),
                    shard.index().synonyms());
            Schema schema = schemas.of(index);
            if (!local.synonyms().isEmpty())
                schema = schemas.synonyms()
                        .loaded(
                                schema,
                                local.synonyms(),
                                task.lease() == null ? null : task.lease().id());
            taken.add(
                    shard,
                    view,
                    index,
                    freshness,
                    new OpenShard(
                            shard.rank(),
                            local,
                            schema,
                            view.view().reader(),
                            Techniques.disabledBy(newest.settings())));
        } catch (RuntimeException e) {
            view.release();
            throw e;
        }
    }

    private IndexMetadata metadata(ShardRef shard) {
        IndexMetadata index = catalog.current().byUuid(shard.index().uuid());
        if (index == null) throw SluiceException.indexNotFound(shard.index().name());
        return index;
    }

    private CompletableFuture<NodeResult> find(SearchContext task, TakenViews taken, Share share, int countLimit) {
        SearchJobKind kind = taken.kindFor(task);
        Supplier<CompletableFuture<LuceneSearch.Result>> search = () -> submit(
                kind, task, taken, cancellation -> lucene.search(task, taken.open, share, countLimit, cancellation));
        if (task.body().profiled()) return Cancellable.map(search.get(), result -> profiled(result, taken));
        if (task.after() != null
                || task.mixedSort()
                || !task.body().repeats()
                || LuceneSearch.disabledFor(task, taken.open).contains(Technique.Cache.RESULTS))
            return Cancellable.map(search.get(), LuceneSearch.Result::nodeResult);
        CompletableFuture<NodeResult> found = results.get(
                new ResultCache.Question(task.body(), share, countLimit, taken.named), taken.checkpoints, search);
        // It may yet have to search by itself.
        if (taken.retain()) found.whenComplete((_, _) -> taken.release());
        return found;
    }

    private static NodeResult profiled(LuceneSearch.Result result, TakenViews taken) {
        List<CallProfile.Shard> shards = new ArrayList<>();
        for (int i = 0; i < taken.named.size(); i++)
            shards.add(new CallProfile.Shard(
                    taken.named.get(i).index().name(),
                    taken.named.get(i).number(),
                    result.plans().get(i).used().labels(),
                    result.plans().get(i).abandoned().labels()));
        taken.profile = Objects.requireNonNull(taken.profile).with(shards);
        return result.nodeResult();
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        return Cancellable.then(
                withSynonyms(CompletableFuture.completedFuture(fetch), fetch.shards()),
                _ -> rankers.with(
                        fetch.task().body().rankers(), loaded -> fetch(fetch, roomFor(fetch.shards(), loaded))));
    }

    private CompletableFuture<List<byte[]>> fetch(NodeFetch fetch, TakenViews taken) {
        try {
            fetch.shards().forEach(shard -> take(fetch.task(), shard, taken));
            // It came only to keep its views, and must not add to a queue that may be why its search waits.
            if (fetch.hits().isEmpty()) return CompletableFuture.completedFuture(List.of());
            return submit(
                    SearchJobKind.FOLLOW_UP,
                    fetch.task(),
                    taken,
                    cancellation -> lucene.fetch(fetch.task(), taken.open, fetch.hits(), cancellation).stream()
                            .map(Hit::json)
                            .toList());
        } finally {
            taken.release();
        }
    }

    private <T> CompletableFuture<T> submit(
            SearchJobKind kind, SearchContext task, TakenViews taken, SearchThreads.Work<T> unbilled) {
        return run(kind, task, taken, accounting.of(unbilled, task, taken));
    }

    /** The work holds the views itself, since it can outlast the caller that started it. */
    private <T> CompletableFuture<T> run(
            SearchJobKind kind, SearchContext task, TakenViews taken, SearchThreads.Work<T> work) {
        if (!taken.retain()) return CompletableFuture.failedFuture(new CancellationException());
        return threads.submit(
                kind,
                taken.errandOf(task),
                cancellation -> {
                    try {
                        holdFilters(taken, cancellation::checkAndHold);
                        return Ranker.among(taken.rankers, () -> work.run(cancellation));
                    } catch (IndexSearcher.TooManyClauses e) {
                        throw new SluiceException(
                                400,
                                "too_many_clauses",
                                "the query expands to more than " + e.getMaxClauseCount() + " clauses");
                    } catch (IOException | UncheckedIOException | IndexOutOfBoundsException | InternalError e) {
                        throw unreadable(taken, e);
                    } catch (RuntimeException e) {
                        if (NotHereYetException.isBehind(e)) throw HitBorrower.lacksSources();
                        CorruptIndexException damage = Damage.behind(e);
                        throw damage == null ? e : unreadable(taken, damage);
                    }
                },
                taken::release);
    }

    /** Compiling the request for an index parses its aliases' filter. */
    private static void holdFilters(TakenViews taken, LongConsumer hold) {
        Set<IndexRef> seen = new HashSet<>();
        for (OpenShard shard : taken.open) {
            if (shard.index().filter() != null && seen.add(shard.index()))
                hold.accept(shard.index().parsedFilterBytes());
        }
    }

    /** Its status sends the search on to another copy. */
    private static SluiceException unreadable(TakenViews taken, Throwable cause) {
        if (NotHereYetException.isBehind(cause)) return HitBorrower.lacksSources();
        LOG.warn("cannot read {}", taken, cause);
        taken.reportReadFailure(cause);
        return new SluiceException(500, "corrupt_index_exception", "cannot read its files: " + cause);
    }

    @Override
    public void release(String leaseId) {
        held.release(leaseId);
    }

    /** Those of scrolls and points in time. */
    public Set<String> heldLeases() {
        return held.leaseIds();
    }

    /** Call it a few times a second, on a thread that may close files. */
    public void closeExpiredViews() {
        held.closeExpired(uuid -> catalog.current().byUuid(uuid) != null);
    }

    public void closeAllViews() {
        held.close();
    }
}
