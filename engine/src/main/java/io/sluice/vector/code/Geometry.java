package io.sluice.vector.code;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.VectorUtil;

/**
 * Turns a field's vectors into <i>points</i>, of which all codes are made. A point is the vector, at length 1 under cosine, padded to a
 * multiple of 64 dimensions and rotated, so that every dimension carries about as much as any other. The <i>gap</i> between two
 * points is their squared distance, or minus twice their inner product. The rotation is part of the format. Immutable.
 */
public final class Geometry {
    private static final int BLOCK = 64;
    private static final int ROUNDS = 2;

    /** By width, of which there are at most 250. */
    private static final Map<Integer, List<Shuffle>> SHUFFLES = new ConcurrentHashMap<>();

    /** @param factors a random sign, over the square root of a block's length */
    private record Shuffle(char[] sources, float[] factors) {}

    private final VectorSimilarityFunction similarity;
    private final int width;
    private final List<Shuffle> shuffles;

    public Geometry(int dimension, VectorSimilarityFunction similarity) {
        this.similarity = similarity;
        this.width = widthOf(dimension);
        this.shuffles = SHUFFLES.computeIfAbsent(width, Geometry::shuffles);
    }

    public static int widthOf(int dimension) {
        return Math.ceilDiv(dimension, BLOCK) * BLOCK;
    }

    private static List<Shuffle> shuffles(int width) {
        // Java specifies this generator's numbers.
        Random random = new Random(width);
        List<Shuffle> rounds = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            char[] sources = new char[width];
            float[] factors = new float[width];
            for (int i = 0; i < width; i++) {
                int other = random.nextInt(i + 1);
                sources[i] = sources[other];
                sources[other] = (char) i;
                factors[i] = random.nextBoolean() ? 0.125f : -0.125f;
            }
            rounds.add(new Shuffle(sources, factors));
        }
        return rounds;
    }

    /** How many numbers a point has. */
    public int width() {
        return width;
    }

    boolean isInnerProduct() {
        return similarity == VectorSimilarityFunction.MAXIMUM_INNER_PRODUCT;
    }

    /** The gap between the points of two vectors that are so far apart in their space. */
    public float gapAt(float distance) {
        return similarity == VectorSimilarityFunction.EUCLIDEAN ? distance : 2 * distance;
    }

    public float gap(float[] point, float[] other) {
        return isInnerProduct() ? -2 * VectorUtil.dotProduct(point, other) : VectorUtil.squareDistance(point, other);
    }

    public float[] pointOf(float[] vector) {
        float[] point = Arrays.copyOf(vector, width);
        if (similarity == VectorSimilarityFunction.COSINE) {
            float factor = (float) (1 / Math.sqrt(VectorUtil.dotProduct(point, point)));
            for (int i = 0; i < width; i++) point[i] *= factor;
        }
        float[] spare = new float[width];
        for (Shuffle shuffle : shuffles) {
            float[] mixed = spare;
            for (int i = 0; i < width; i++) mixed[i] = point[shuffle.sources[i]] * shuffle.factors[i];
            // Hadamard's transform of each block.
            mix(mixed, 1);
            mix(mixed, 4);
            mix(mixed, 16);
            spare = point;
            point = mixed;
        }
        return point;
    }

    private static void mix(float[] point, int step) {
        for (int quartet = 0; quartet < point.length / 4; quartet++) {
            int i = 4 * (quartet & -step) + (quartet & (step - 1));
            float firstSum = point[i] + point[i + step];
            float firstDifference = point[i] - point[i + step];
            float secondSum = point[i + 2 * step] + point[i + 3 * step];
            float secondDifference = point[i + 2 * step] - point[i + 3 * step];
            point[i] = firstSum + secondSum;
            point[i + step] = firstDifference + secondDifference;
            point[i + 2 * step] = firstSum - secondSum;
            point[i + 3 * step] = firstDifference - secondDifference;
        }
    }
}
