package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.search.answer.Answer;
import io.sluice.search.gather.Gathered;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.ShardRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Lets a search that allows partial results go on without the indices whose mappings do not fit its query. A node fails its whole call
 * for one such index, so they are found by asking one shard of each. Used once.
 */
final class UnfitIndices {
    private final ResolvedSearch search;
    private final Function<ResolvedSearch, CompletableFuture<Answer>> runner;
    private final Map<IndexRef, SluiceException> causes = new ConcurrentHashMap<>();

    private UnfitIndices(ResolvedSearch search, Function<ResolvedSearch, CompletableFuture<Answer>> runner) {
        this.search = search;
        this.runner = runner;
    }

    static CompletableFuture<Answer> leftOutOf(
            ResolvedSearch search, Function<ResolvedSearch, CompletableFuture<Answer>> runner) {
        CompletableFuture<Answer> whole = runner.apply(search);
        if (!search.allowPartial()) return whole;
        return Cancellable.recover(
                whole,
                failure -> isMisfit(failure)
                        ? new UnfitIndices(search, runner).answer(failure)
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isMisfit(Throwable failure) {
        return Errors.explain(failure).type().equals("query_shard_exception");
    }

    private CompletableFuture<Answer> answer(Throwable failure) {
        List<IndexRef> indices =
                search.shards().stream().map(ShardRef::index).distinct().toList();
        if (indices.size() < 2) return CompletableFuture.failedFuture(failure);
        CompletableFuture<Boolean> tried = CompletableFuture.completedFuture(true);
        for (IndexRef index : indices) tried = Cancellable.then(tried, _ -> fits(index));
        return Cancellable.then(
                tried,
                _ -> causes.isEmpty() || causes.size() == indices.size()
                        ? CompletableFuture.failedFuture(failure)
                        : Cancellable.map(
                                runner.apply(among(shard -> !causes.containsKey(shard.index()))), this::withFailures));
    }

    private CompletableFuture<Boolean> fits(IndexRef index) {
        ShardRef first = search.shards().stream()
                .filter(shard -> shard.index().equals(index))
                .findFirst()
                .orElseThrow();
        return Cancellable.recover(Cancellable.map(runner.apply(among(first::equals)), _ -> true), failure -> {
            if (!isMisfit(failure)) return CompletableFuture.failedFuture(failure);
            causes.put(index, Errors.explain(failure));
            return CompletableFuture.completedFuture(false);
        });
    }

    private ResolvedSearch among(Predicate<ShardRef> wanted) {
        List<ShardRef> shards = new ArrayList<>();
        for (ShardRef shard : search.shards()) {
            if (wanted.test(shard))
                shards.add(new ShardRef(shard.index(), shard.number(), shards.size(), shard.minSeqNo(), shard.pin()));
        }
        return new ResolvedSearch(
                search.task(), shards, search.preference(), true, search.timeout(), search.started(), search.memory());
    }

    private Answer withFailures(Answer rest) {
        List<Gathered.Missing> missing = new ArrayList<>(rest.gathered().missing());
        for (ShardRef shard : search.shards()) {
            SluiceException cause = causes.get(shard.index());
            if (cause != null) missing.add(new Gathered.Missing(shard, cause));
        }
        return rest.withMissing(missing);
    }
}
