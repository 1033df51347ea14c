package io.sluice.bench.vector;

import java.util.random.RandomGenerator;

/** Gives vectors of length 1. Any thread may call it. */
public interface EmbeddingSource {
    int DEPARTMENTS = 32;

    /** The vectors of a department lie near each other. */
    @SuppressWarnings("ArrayRecordComponent")
    record Embedded(float[] vector, int department) {}

    /** It tells one source from another. */
    String fingerprint();

    int dimension();

    /** The same arguments give the same vector. */
    Embedded item(int number, RandomGenerator random);

    Embedded query(RandomGenerator random);
}
