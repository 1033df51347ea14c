package io.sluice.search.lucene;

import io.sluice.query.ltr.RankerQuery;
import io.sluice.search.best.ProbeScorers;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.hit.TotalWindow;
import io.sluice.search.request.Rescore;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.WindowShare;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.Query;

/**
 * Applies a search's {@code rescore}s to the best hits of one shard. Only the hits in the largest window change places. Those after
 * it stay after it, in their first order, even if they now score higher: how many of them were found depends on the page, and the
 * order must not.
 */
final class RescorePhase {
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

    /**
     * What the best hits of some shards offer to a {@link TotalWindow}.
     *
     * @param request as it was sent, where the plan's asks for just what is offered
     * @param shardsOfCall how many the node searches
     */
    static Matches offered(
            Matches found, SearchRequest request, CompiledRequest plan, List<ShardScanner> shards, int shardsOfCall)
            throws IOException {
        Rescore rescore = Objects.requireNonNull(request.totalRescore());
        WindowShare share = Objects.requireNonNull(rescore.share()).forCall(shardsOfCall);
        List<Hit> hits = new ArrayList<>();
        for (Hit hit : found.hits()) {
            hits.add(hit);
            if (share.isBelowFloor(hit.score(), hit.rank())) break;
        }
        boolean moreFollow = hits.size() < found.hits().size()
                || (hits.size() == plan.request.window() && hits.size() < request.neededForRescoring());

        int window = Math.min(hits.size(), rescore.window());
        float[] second = secondScores(plan.rescorers.getFirst(), shards, hits.subList(0, window));
        for (int i = 0; i < hits.size(); i++) {
            float rescored = combined(rescore, hits.get(i).score(), i < window ? second[i] : Float.NaN);
            hits.set(i, TotalWindow.candidate(hits.get(i), rescored, moreFollow && i == hits.size() - 1));
        }
        return new Matches(found.total(), found.atLeast(), found.maxScore(), hits);
    }

    private static void rescore(List<Hit> hits, Rescore rescore, Query query, ShardScanner shard) throws IOException {
        float[] second = secondScores(query, List.of(shard), hits);
        for (int i = 0; i < second.length; i++)
            hits.set(i, hits.get(i).withScore(combined(rescore, hits.get(i).score(), second[i])));
    }

    private static float combined(Rescore rescore, float first, float second) {
        return Float.isNaN(second) ? first * rescore.firstWeight() : rescore.combine(first, second);
    }

    /** It is NaN for a hit that does not match. Only a model's may be negative. */
    private static float[] secondScores(Query query, List<ShardScanner> shards, List<Hit> hits) throws IOException {
        RankerQuery ranker = RankerQuery.behind(query);
        List<FeatureValues.Hits> ranked = new ArrayList<>();
        int[] places = new int[hits.size()];
        float[] found = new float[hits.size()];
        int next = 0;
        for (ShardScanner shard : shards) {
            int[] docs = docsOf(shard, hits, places, next);
            if (docs.length == 0) continue;
            if (ranker != null) ranked.add(new FeatureValues.Hits(shard, docs));
            else System.arraycopy(ProbeScorers.score(query, shard.conditions(), docs), 0, found, next, docs.length);
            next += docs.length;
        }
        // A model takes the hits of all the shards together, which fills its blocks.
        if (ranker != null && next > 0) found = new FeatureValues(ranker, ranked).scores();
        float boost = ranker != null && query instanceof BoostQuery boosted ? boosted.getBoost() : 1;
        float[] scores = new float[found.length];
        for (int i = 0; i < scores.length; i++) scores[places[i]] = found[i] * boost;
        return scores;
    }

    /** The shard's documents among the hits, ascending. It lists their places too, from one position on. */
    private static int[] docsOf(ShardScanner shard, List<Hit> hits, int[] places, int from) {
        long[] own = new long[hits.size() - from];
        int count = 0;
        for (int place = 0; place < hits.size(); place++) {
            if (hits.get(place).rank() == shard.rank)
                own[count++] = (long) hits.get(place).doc() << Integer.SIZE | place;
        }
        Arrays.sort(own, 0, count);
        int[] docs = new int[count];
        for (int i = 0; i < count; i++) {
            docs[i] = (int) (own[i] >>> Integer.SIZE);
            places[from + i] = (int) own[i];
        }
        return docs;
    }

    /** For a hit under a total window. Only the gatherer knew whether it was inside, but its score tells. */
    static Explanation explain(Explanation first, Hit hit, CompiledRequest plan, ShardScanner shard)
            throws IOException {
        Rescore rescore = plan.request.totalRescore();
        if (rescore == null) return first;
        Explanation second = shard.explain(plan.rescorers.getFirst(), hit.doc());
        float score = first.getValue().floatValue();
        Explanation weighted = weighted(first, rescore.firstWeight(), "primaryWeight");
        if (!second.isMatch() || score * rescore.firstWeight() == hit.score()) return weighted;
        return Explanation.match(
                hit.score(),
                "rescore by [" + rescore.mode().name().toLowerCase(Locale.ROOT) + "] of:",
                weighted,
                weighted(second, rescore.secondWeight(), "secondaryWeight"));
    }

    private static Explanation weighted(Explanation score, float weight, String name) {
        return Explanation.match(
                score.getValue().floatValue() * weight, "product of:", score, Explanation.match(weight, name));
    }
}
