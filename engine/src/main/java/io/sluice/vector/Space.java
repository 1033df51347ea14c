package io.sluice.vector;

import static io.sluice.vector.FixedOrderSums.products;

import java.util.Arrays;
import java.util.Locale;
import org.apache.lucene.index.VectorSimilarityFunction;

/** A way to measure how far apart two vectors are, with OpenSearch's name, distance and score. */
public enum Space {
    /** Its distance is the square of the usual one. */
    L2,
    COSINESIMIL,
    INNERPRODUCT,
    L1,
    LINF;

    /** No sum of squares of such numbers overflows a float. */
    private static final float LARGEST_NUMBER = 1e15f;

    /** A float cannot tell the direction of a shorter vector. */
    private static final float LEAST_SQUARED_LENGTH = 1e-30f;

    /** Throws an {@link IllegalArgumentException} if there is none of that name. */
    public static Space named(String name) {
        for (Space space : values()) {
            if (space.toString().equalsIgnoreCase(name)) return space;
        }
        throw new IllegalArgumentException(
                "[space_type] must be one of " + Arrays.toString(values()) + ", but is [" + name + "]");
    }

    /** Throws an {@link IllegalArgumentException} if no distance to the vector can be measured. */
    public void requireMeasurable(float[] vector) {
        for (float number : vector) {
            if (!(Math.abs(number) <= LARGEST_NUMBER))
                throw new IllegalArgumentException(
                        "a vector's numbers must be from -1e15 to 1e15, but one is " + number);
        }
        if (this == COSINESIMIL && products(vector, vector) < LEAST_SQUARED_LENGTH)
            throw new IllegalArgumentException("zero vector is not supported when space type is [cosinesimil]");
    }

    /**
     * Less is nearer. Only that of an inner product can be negative. It uses none of Lucene's sums, which add in an order that depends
     * on the processor and the compiler: every copy must give a document the same score, or {@code search_after} would repeat it.
     */
    public float distance(float[] one, float[] other) {
        return (float)
                switch (this) {
                    case COSINESIMIL ->
                        Math.clamp(
                                1 - products(one, other) / Math.sqrt(products(one, one) * products(other, other)),
                                0,
                                2);
                    case INNERPRODUCT -> 0 - products(one, other);
                    case L2 -> FixedOrderSums.squaredDifferences(one, other);
                    case L1, LINF -> {
                        double sum = 0;
                        for (int i = 0; i < one.length; i++) {
                            double apart = Math.abs(one[i] - other[i]);
                            sum = this == LINF ? Math.max(sum, apart) : sum + apart;
                        }
                        yield sum;
                    }
                };
    }

    /** That of a {@code knn} query. It is never negative. */
    public float score(float distance) {
        if (this == COSINESIMIL) return (2 - distance) / 2;
        return distance >= 0 ? 1 / (1 + distance) : 1 - distance;
    }

    /** A distance that no vector with at least this score exceeds, however the score was rounded. */
    public float farthestWith(float score) {
        float less = score - 4 * Math.ulp(score);
        if (this == COSINESIMIL) return 2 - 2 * less;
        return less > 1 ? 1 - less : 1 / Math.max(0, less) - 1;
    }

    /** What a segment notes of it. */
    public VectorSimilarityFunction similarity() {
        return switch (this) {
            case L2, L1, LINF -> VectorSimilarityFunction.EUCLIDEAN;
            case COSINESIMIL -> VectorSimilarityFunction.COSINE;
            case INNERPRODUCT -> VectorSimilarityFunction.MAXIMUM_INNER_PRODUCT;
        };
    }

    /** Whether sketches and signs tell anything of its distances. They are of rotated vectors. */
    public boolean survivesRotation() {
        return this != L1 && this != LINF;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
