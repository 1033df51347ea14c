package io.sluice.bench.vector;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.lucene.util.VectorUtil;

/**
 * Makes up vectors that are clustered as embeddings of products are. Departments hold topics of uneven sizes. A topic's items vary along
 * a few dozen directions, plus a little noise in all: with noise alone, every item of a topic would be as near as any other.
 */
public final class Embeddings implements EmbeddingSource {
    private static final int TOPICS = 2_048;
    private static final int DIRECTIONS = 512;
    private static final int DIRECTIONS_OF_A_TOPIC = 24;

    // The lengths of a vector's parts, before it is scaled to 1.
    private static final float COMMON = 0.35f;
    private static final float DEPARTMENT = 0.5f;
    private static final float TOPIC = 0.5f;
    private static final float VARIATION = 0.55f;
    private static final float NOISE = 0.25f;

    private final int dimension;
    private final float[][] centres = new float[TOPICS][];
    private final float[][][] directions = new float[TOPICS][DIRECTIONS_OF_A_TOPIC][];

    public Embeddings(long seed, int dimension) {
        this.dimension = dimension;
        var random = new SplittableRandom(seed);
        float[] common = noisy(new float[dimension], COMMON, random);
        float[][] departments = new float[DEPARTMENTS][];
        for (int i = 0; i < DEPARTMENTS; i++) departments[i] = noisy(common, DEPARTMENT, random);
        float[][] all = new float[DIRECTIONS][];
        for (int i = 0; i < DIRECTIONS; i++) all[i] = noisy(new float[dimension], 1, random);
        for (int topic = 0; topic < TOPICS; topic++) {
            centres[topic] = noisy(departments[departmentOf(topic)], TOPIC, random);
            for (int i = 0; i < DIRECTIONS_OF_A_TOPIC; i++) directions[topic][i] = all[random.nextInt(DIRECTIONS)];
        }
    }

    @Override
    public String fingerprint() {
        return "invented-" + dimension;
    }

    @Override
    public int dimension() {
        return dimension;
    }

    @Override
    public Embedded item(int number, RandomGenerator random) {
        return query(random);
    }

    @Override
    public Embedded query(RandomGenerator random) {
        int topic = topic(random);
        return new Embedded(near(topic, random), departmentOf(topic));
    }

    private static int departmentOf(int topic) {
        return topic % DEPARTMENTS;
    }

    /** The largest topic has 2% of all items, which is ninety times the smallest. */
    private static int topic(RandomGenerator random) {
        double place = random.nextDouble();
        return (int) (place * place * TOPICS);
    }

    private float[] near(int topic, RandomGenerator random) {
        float[] vector = noisy(centres[topic], NOISE, random);
        for (float[] direction : directions[topic]) {
            float step = (float) (random.nextGaussian() * VARIATION / Math.sqrt(DIRECTIONS_OF_A_TOPIC));
            for (int i = 0; i < dimension; i++) vector[i] += step * direction[i];
        }
        return VectorUtil.l2normalize(vector);
    }

    private float[] noisy(float[] centre, float length, RandomGenerator random) {
        float[] vector = new float[dimension];
        double deviation = length / Math.sqrt(dimension);
        for (int i = 0; i < dimension; i++) vector[i] = centre[i] + (float) (random.nextGaussian() * deviation);
        return vector;
    }
}
