package io.sluice.search.serve;

import io.sluice.capacity.Cancellable;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.index.ShardView;
import io.sluice.load.SearchJobKind;
import io.sluice.query.ltr.Ranker;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.CallProfile;
import io.sluice.search.message.NodeAnswer.Served;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The views that one call has taken, in the order of their ranks. One thread adds them, before any other sees it. */
final class TakenViews {
    /** In a smaller one, a search of everything costs little more than a routed one. */
    private static final long LEAST_DOCS_OF_A_LARGE_INDEX = 500_000;

    private record Taken(ShardRef ref, SharedView view, IndexMetadata index, Freshness freshness) {}

    final List<ShardId> ids = new ArrayList<>();
    final List<IndexMetadata> indices = new ArrayList<>();
    final List<OpenShard> open = new ArrayList<>();
    final List<CheckpointId> checkpoints = new ArrayList<>();
    final List<ResultCache.Shard> named = new ArrayList<>();
    /** What the call's {@code sltr} queries name, by its tag. */
    final Map<Long, Ranker> rankers;

    /** Null until they have been searched. */
    volatile @Nullable CallProfile profile;

    long timeLeftNanos = NodeQuery.USUAL_TIME_NANOS;

    private final List<Taken> all = new ArrayList<>();

    private final AtomicInteger users = new AtomicInteger(1);
    private final Runnable releaseSchemas;

    /** @param releaseSchemas is run when the last user lets go */
    TakenViews(Runnable releaseSchemas, Map<Long, Ranker> rankers) {
        this.rankers = rankers;
        this.releaseSchemas = releaseSchemas;
    }

    void add(ShardRef ref, SharedView view, IndexMetadata index, Freshness freshness, OpenShard shard) {
        ids.add(ref.id());
        indices.add(index);
        open.add(shard);
        checkpoints.add(view.view().checkpoint());
        named.add(new ResultCache.Shard(shard.index(), ref.number(), ref.rank()));
        all.add(new Taken(ref, view, index, freshness));
    }

    /** A call does not say whether its search was routed, but one that needs every shard of an index hardly was. */
    SearchJobKind kindFor(SearchContext task) {
        if (task.wide() || open.isEmpty() || open.size() < indices.getFirst().shards())
            return SearchJobKind.ofSearch(task.wide());
        long docs = 0;
        for (OpenShard shard : open) docs += shard.reader().maxDoc();
        return docs >= LEAST_DOCS_OF_A_LARGE_INDEX ? SearchJobKind.UNROUTED : SearchJobKind.ROUTED;
    }

    Errand errandOf(SearchContext task) {
        // A scroll keeps the time of its first page.
        long startedMillis = task.after() == null ? task.nowMillis() : System.currentTimeMillis();
        int index = ids.isEmpty() ? 0 : ids.getFirst().indexUuid().hashCode();
        SearchBody body = task.body();
        return new Errand(task.caller(), startedMillis, timeLeftNanos, body.bytes(), body.hashCode(), index);
    }

    ShardRef ref(int position) {
        return all.get(position).ref;
    }

    /** @param spentMillis how long the call has been on this node */
    List<Served> served(SearchContext task, long spentMillis, LocalCopies copies) {
        List<Served> served = new ArrayList<>(all.size());
        for (Taken shard : all) {
            ShardView view = shard.view.view();
            served.add(new Served(
                    shard.ref.rank(),
                    view.checkpoint(),
                    view.maxSeqNo(),
                    ageMillis(shard, task, copies) - spentMillis,
                    shard.index.mappingVersion(),
                    unmapped(task, open.get(served.size())),
                    served.isEmpty() && task.body().profiled() ? profile : null));
        }
        return served;
    }

    /** A slow search outlasts the proof that it began with. A later one holds too if the copy is still at that checkpoint. */
    private static long ageMillis(Taken shard, SearchContext task, LocalCopies copies) {
        long ageMillis = shard.freshness.ageMillis();
        LocalCopies.ProvenView latest = ageMillis > task.maxAgeMillis() / 2 ? copies.acquire(shard.ref.id()) : null;
        if (latest == null) return ageMillis;
        try (ShardView view = latest.view()) {
            return view.checkpoint().equals(shard.view.view().checkpoint())
                    ? Math.min(ageMillis, latest.freshness().ageMillis())
                    : ageMillis;
        }
    }

    private static List<String> unmapped(SearchContext task, OpenShard shard) {
        if (task.lease() == null || task.after() != null) return List.of();
        return task.body().aggregatedFields().stream()
                .filter(name -> shard.schema().field(name) == null)
                .toList();
    }

    /** Keeps the views until the hits are found, and only then starts their short hold. Cancelling the result cancels the search. */
    <T> CompletableFuture<T> holdForFetch(CompletableFuture<T> search, HeldViews held) {
        retain();
        // A copy, since a step that is cancelled is not run.
        CompletableFuture<T> result = search.whenComplete((_, failure) -> {
                    if (failure == null) all.forEach(shard -> held.hold(null, shard.ref.id(), shard.view, shard.index));
                    release();
                })
                .copy();
        Cancellable.cancelWhenDone(result, search);
        return result;
    }

    /** False if the last user has let go. */
    boolean retain() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (users.decrementAndGet() > 0) return;
        releaseSchemas.run();
        for (Taken shard : all) shard.view.release();
    }

    void reportReadFailure(Throwable failure) {
        for (Taken shard : all) shard.view.view().reportReadFailure(failure);
    }

    @Override
    public String toString() {
        return all.stream().map(Taken::ref).toList().toString();
    }
}
