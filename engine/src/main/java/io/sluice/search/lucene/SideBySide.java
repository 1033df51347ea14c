package io.sluice.search.lucene;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.search.column.Thresholds;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.count.ParallelTasks;
import io.sluice.search.hit.Matches;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique.Hits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hits of a costly search in several shards at once, if threads are idle. Shards that are searched in turn share their
 * minimum competitive score and their count, so only a search that can skip little loses little, and a busy node never does it.
 */
final class SideBySide {
    /** Fewer are ranked in about a millisecond, of which waking a thread would take too large a share. */
    private static final int LEAST_MATCHES_TO_HAND_OVER = 100_000;

    private SideBySide() {}

    /**
     * What each shard has found. Null if it has done nothing.
     *
     * @param requests one for each shard
     */
    static @Nullable List<Matches> find(
            List<ShardScanner> shards, List<CompiledRequest> requests, IdleThreads idleThreads, Finder finder)
            throws IOException {
        if (shards.size() < 2 || !isWorthIt(shards, requests)) return null;
        Matches[] found = new Matches[shards.size()];
        List<ParallelTasks.Chore> chores = new ArrayList<>();
        for (int i = 0; i < found.length; i++) {
            int place = i;
            chores.add(_ -> found[place] = finder.find(requests.get(place), shards.get(place)));
        }
        return ParallelTasks.runIfHelped(chores, idleThreads) ? List.of(found) : null;
    }

    @FunctionalInterface
    interface Finder {
        Matches find(CompiledRequest request, ShardScanner shard) throws IOException;
    }

    private static boolean isWorthIt(List<ShardScanner> shards, List<CompiledRequest> requests) throws IOException {
        long all = 0;
        long most = 0;
        for (int i = 0; i < shards.size(); i++) {
            ShardScanner shard = shards.get(i);
            Conjunction query = requests.get(i).hitQuery;
            if (!shard.plan.allows(Hits.PRUNED_SCAN) || !ranksEveryMatch(requests.get(i))) return false;
            MatchList listed = shard.listFor(Hits.MATCH_LIST, query);
            long matches =
                    listed != null ? listed.size() : MatchList.bound(shard.conditionOf(query), shard.getLeafContexts());
            all += matches;
            most = Math.max(most, matches);
        }
        return all - most >= Thresholds.size(LEAST_MATCHES_TO_HAND_OVER, 200);
    }

    private static boolean ranksEveryMatch(CompiledRequest compiled) {
        if (compiled.request.window() == 0 || compiled.request.fusing() != null) return false;
        if (!compiled.sort.isEmpty()
                && compiled.sort.getFirst().field().getComparatorSource() instanceof FirstKey.Source) return true;
        return compiled.needsScores()
                && compiled.hitQuery.scored instanceof FunctionScoreQuery rescored
                && rescored.hasLooseBound();
    }
}
