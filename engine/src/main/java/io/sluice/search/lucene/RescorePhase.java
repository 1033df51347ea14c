package io.sluice.search.lucene;

import io.sluice.search.best.ProbeScorers;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.request.Rescore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.search.Query;

/**
 * Applies a search's {@code rescore}s to the best hits of one shard. Only the hits in the largest window change places. Those after
 * it stay after it, in their first order, even if they now score higher: how many of them were found depends on the page, and the
 * order must not.
 */
final class RescorePhase {
    private static final Comparator<Hit> BY_DOC = (a, b) -> Integer.compare(a.doc(), b.doc());
    private static final Comparator<Hit> BEST_FIRST = (a, b) -> {
        int order = Float.compare(b.score(), a.score());
        return order != 0 ? order : Integer.compare(a.doc(), b.doc());
    };

    private RescorePhase() {}

    /** It keeps only so many hits. */
    static Matches of(Matches found, CompiledRequest plan, ShardScanner shard, int wanted) throws IOException {
        if (plan.rescorers.isEmpty() || found.hits().isEmpty()) return found;
        List<Hit> hits = new ArrayList<>(found.hits());
        List<Rescore> rescores = plan.request.refinements().rescores();
        int largestWindow = rescores.stream().mapToInt(Rescore::window).max().orElse(0);
        for (int i = 0; i < rescores.size(); i++) {
            Rescore rescore = rescores.get(i);
            int window = Math.min(rescore.window(), hits.size());
            rescore(hits.subList(0, window), rescore, plan.rescorers.get(i), shard);
            hits.subList(window, hits.size()).replaceAll(hit -> hit.withScore(hit.score() * rescore.firstWeight()));
            hits.subList(0, Math.min(largestWindow, hits.size())).sort(BEST_FIRST);
        }
        return new Matches(
                found.total(),
                found.atLeast(),
                hits.getFirst().score(),
                List.copyOf(hits.subList(0, Math.min(wanted, hits.size()))));
    }

    private static void rescore(List<Hit> hits, Rescore rescore, Query query, ShardScanner shard) throws IOException {
        hits.sort(BY_DOC);
        int[] docs = new int[hits.size()];
        Arrays.setAll(docs, i -> hits.get(i).doc());
        float[] second = ProbeScorers.score(
                ProbeScorers.of(query, shard.conditions()), shard.getLeafContexts(), docs, shard.cancellation::check);
        for (int i = 0; i < docs.length; i++) {
            Hit hit = hits.get(i);
            hits.set(
                    i,
                    hit.withScore(
                            second[i] < 0
                                    ? hit.score() * rescore.firstWeight()
                                    : rescore.combine(hit.score(), second[i])));
        }
    }
}
