package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.search.gather.Gathered.Source;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gets new proofs for the parts of a slow search that have grown old while it waited for the others. Making the search again would
 * take as long again, and a checkpoint that is still the latest is as fresh as any.
 */
public final class Renewal {
    /** What an answer should have left for being written and sent. A search that took less is simply made again. */
    public static final long MARGIN_MILLIS = 2_000;

    public static final SearchBody NOTHING =
            new SearchBody("{\"size\":0,\"query\":{\"match_none\":{}}}".getBytes(StandardCharsets.UTF_8));

    private Renewal() {}

    /** It never fails. A part that it cannot renew stays as old as it is. */
    public static CompletableFuture<Gathered> of(ResolvedSearch search, Gathered found, Gatherer gatherer) {
        if (search.started().ageMillis() < MARGIN_MILLIS) return CompletableFuture.completedFuture(found);
        SearchContext task = search.task();
        List<Source> old = found.sources().stream()
                .filter(source -> source.ageMillis() > task.maxAgeMillis() - MARGIN_MILLIS)
                .toList();
        if (old.isEmpty()) return CompletableFuture.completedFuture(found);
        List<ShardRef> shards = new ArrayList<>();
        for (Source source : old) {
            ShardRef shard = source.shard();
            shards.add(new ShardRef(shard.index(), shard.number(), shards.size(), shard.minSeqNo(), null));
        }
        ResolvedSearch probe = new ResolvedSearch(
                new SearchContext(NOTHING, task.nowMillis(), task.maxAgeMillis(), false, null, null),
                shards,
                search.preference(),
                true,
                search.timeout(),
                search.started(),
                search.memory());
        return Cancellable.recover(
                Cancellable.map(gatherer.gather(probe), latest -> renewed(found, old, latest)),
                _ -> CompletableFuture.completedFuture(found));
    }

    private static Gathered renewed(Gathered found, List<Source> old, Gathered latest) {
        Map<ShardRef, Source> proofs = new HashMap<>();
        for (Source proof : latest.sources())
            proofs.put(old.get(proof.shard().rank()).shard(), proof);
        return found.withSources(found.sources().stream()
                .map(source -> source.renewedBy(proofs.getOrDefault(source.shard(), source)))
                .toList());
    }
}
