package io.sluice.search.best;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.jspecify.annotations.Nullable;

/**
 * The best-scoring documents of some shards, for a query of words in fields.
 *
 * <p>Lucene goes through documents in order, and scores every posting of a word until the bar has risen above that word.
 * Here the most promising combination of words comes first, in whichever field and shard. Finding it reads no frequencies or
 * norms, and what it finds usually rules out the long postings altogether.
 */
public final class BestScores {
    final DocAndFloatFeatureBuffer batch = new DocAndFloatFeatureBuffer();
    final Runnable pulse;
    private final Podium podium;

    private BestScores(int wanted, Runnable pulse) {
        this.podium = new Podium(wanted);
        this.pulse = pulse;
    }

    /** Best first. Null if this is not such a query. */
    public static ScoreDoc @Nullable [] find(Query query, List<Shard> shards, int wanted, Runnable pulse)
            throws IOException {
        BestScores best = new BestScores(wanted, pulse);
        List<ScoreSearch> searches = new ArrayList<>();
        for (Shard shard : shards) {
            List<Formula> formulas = Formula.alternatives(shard.searcher().rewrite(query));
            if (formulas == null) return null;
            for (Formula formula : formulas) searches.add(new ScoreSearch(best, formula, shard));
        }
        Intersection intersection = new Intersection();
        for (ScoreSearch next; (next = mostPromising(searches)) != null; ) next.runNextPass(intersection);
        return best.podium.places().stream()
                .map(place -> new ScoreDoc(place.doc(), scoreOf(place.key())))
                .toArray(ScoreDoc[]::new);
    }

    private static @Nullable ScoreSearch mostPromising(List<ScoreSearch> searches) {
        ScoreSearch chosen = null;
        float most = Formula.ABSENT;
        for (ScoreSearch search : searches) {
            float promise = search.promise();
            if (promise > most) {
                most = promise;
                chosen = search;
            }
        }
        return chosen;
    }

    /** No lower score can get a place. */
    float least() {
        return podium.isFull() ? scoreOf(podium.lastKey()) : 0;
    }

    /** The same for this document and all later ones, which may lose a tie. */
    float leastFrom(int doc) {
        return podium.admits(podium.lastKey(), doc) ? least() : Math.nextUp(least());
    }

    void offer(float score, int doc) {
        podium.offer(-(long) Float.floatToIntBits(score), doc);
    }

    private static float scoreOf(long key) {
        return Float.intBitsToFloat((int) -key);
    }
}
