package io.sluice.search.lucene;

import io.sluice.query.score.MatchProbe;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.request.Rescore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;

/**
 * Applies a search's {@code rescore}s to the best hits of one shard. Only the hits in the largest window change places. Those after
 * it stay after it, in their first order, even if they now score higher: how many of them were found depends on the page, and the
 * order must not.
 */
final class RescorePhase {
    private static final Comparator<Hit> BY_DOC = Comparator.comparingInt(Hit::doc);
    private static final Comparator<Hit> BEST_FIRST =
            Comparator.comparingDouble(Hit::score).reversed().thenComparing(BY_DOC);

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
        Weight weight = shard.createWeight(shard.rewrite(query), ScoreMode.COMPLETE, 1);
        hits.sort(BY_DOC);
        for (int i = 0; i < hits.size(); ) {
            LeafReaderContext segment =
                    shard.getLeafContexts().get(ReaderUtil.subIndex(hits.get(i).doc(), shard.getLeafContexts()));
            MatchProbe second = MatchProbe.of(weight, segment);
            for (int end = segment.docBase + segment.reader().maxDoc();
                    i < hits.size() && hits.get(i).doc() < end;
                    i++) {
                shard.cancellation.check();
                Hit hit = hits.get(i);
                hits.set(
                        i,
                        hit.withScore(
                                second.matches(hit.doc() - segment.docBase)
                                        ? rescore.combine(hit.score(), second.score())
                                        : hit.score() * rescore.firstWeight()));
            }
        }
    }
}
