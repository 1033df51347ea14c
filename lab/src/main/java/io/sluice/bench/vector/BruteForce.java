package io.sluice.bench.vector;

import io.sluice.bench.vector.EmbeddingSource.Embedded;
import io.sluice.bench.vector.VectorCatalog.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.VectorUtil;

/** Judges answers by comparing each search's vector with every item's. */
public record BruteForce(VectorCatalog catalog, UnitSpace space) {
    public static final int HITS = 10;

    /** Sums of floats differ by this much with their order. */
    private static final float TIE = 1e-6f;

    private static final double SCORE_TOLERANCE = 1e-4;

    /** OpenSearch's spaces, for vectors of length 1, which they all rank alike. */
    public enum UnitSpace {
        INNERPRODUCT,
        COSINESIMIL,
        L2;

        double score(double product) {
            return switch (this) {
                case INNERPRODUCT -> product >= 0 ? 1 + product : 1 / (1 - product);
                case COSINESIMIL -> (1 + product) / 2;
                case L2 -> 1 / (3 - 2 * product);
            };
        }
    }

    public record Scored(int id, double score) {}

    /** An answer. It must show at least {@code leastUpdates} of the catalog's updates, and can show at most {@code mostUpdates}. */
    public record Sample(
            Embedded query, VectorFilter.Drawn filter, int leastUpdates, int mostUpdates, List<Scored> hits) {}

    /** Of the nearest items that an answer should have, it has {@code found}. */
    public record Recall(int found, int wanted, List<String> mistakes) {}

    public List<Recall> judge(List<Sample> samples) {
        int parts = 4 * Runtime.getRuntime().availableProcessors();
        float[][] nearest = IntStream.range(0, parts)
                .parallel()
                .mapToObj(part -> scan(part, parts, samples))
                .reduce(BruteForce::merge)
                .orElseThrow();
        return IntStream.range(0, samples.size())
                .mapToObj(i -> judge(samples.get(i), nearest[i]))
                .toList();
    }

    /** For each sample, its highest products in ascending order. */
    private float[][] scan(int part, int parts, List<Sample> samples) {
        float[][] nearest = new float[samples.size()][HITS];
        for (float[] products : nearest) Arrays.fill(products, Float.NEGATIVE_INFINITY);
        for (int id = part; id < catalog.size(); id += parts) {
            State latest = catalog.after(catalog.updates(), id);
            Embedded usual = latest.deleted() ? null : catalog.embedded(latest);
            for (int i = 0; i < nearest.length; i++) {
                Sample sample = samples.get(i);
                State item = latest.updates() <= sample.leastUpdates ? latest : catalog.after(sample.leastUpdates, id);
                if (item.deleted()) continue;
                Embedded embedded =
                        usual != null && item.embedding() == latest.embedding() ? usual : catalog.embedded(item);
                if (sample.filter.passing().test(item, embedded.department()))
                    offer(product(sample, embedded), nearest[i]);
            }
        }
        return nearest;
    }

    private static float product(Sample sample, Embedded item) {
        return VectorUtil.dotProduct(sample.query.vector(), item.vector());
    }

    private static void offer(float product, float[] highest) {
        if (product <= highest[0]) return;
        highest[0] = product;
        Arrays.sort(highest);
    }

    private static float[][] merge(float[][] into, float[][] other) {
        for (int i = 0; i < into.length; i++) {
            for (float product : other[i]) offer(product, into[i]);
        }
        return into;
    }

    private Recall judge(Sample sample, float[] highest) {
        int wanted = (int)
                IntStream.range(0, HITS).filter(i -> Float.isFinite(highest[i])).count();
        int found = 0;
        List<String> mistakes = new ArrayList<>();
        if (sample.hits.stream().map(Scored::id).distinct().count() < sample.hits.size())
            mistakes.add("an item comes twice in " + sample.hits);
        for (Scored hit : sample.hits) {
            float product = productOf(hit, sample);
            if (Float.isNaN(product))
                mistakes.add(hit + " is deleted, has another vector's score, or is outside the filter "
                        + sample.filter.query());
            else if (product >= highest[0] - TIE) found++;
        }
        return new Recall(Math.min(found, wanted), wanted, mistakes);
    }

    /** NaN if no state that the search may have seen explains the hit. */
    private float productOf(Scored hit, Sample sample) {
        for (State item : catalog.between(sample.leastUpdates, sample.mostUpdates, hit.id)) {
            if (item.deleted()) continue;
            Embedded embedded = catalog.embedded(item);
            float product = product(sample, embedded);
            if (sample.filter.passing().test(item, embedded.department())
                    && Math.abs(space.score(product) - hit.score) <= SCORE_TOLERANCE) return product;
        }
        return Float.NaN;
    }
}
