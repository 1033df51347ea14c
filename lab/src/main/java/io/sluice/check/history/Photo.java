package io.sluice.check.history;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A listing with a vector. Its numbers are small and whole, so distances and sources can be compared exactly. */
public record Photo(int number, List<Integer> vector, int price) {
    public static final int DIMENSION = 8;
    public static final int PRICES = 100;

    /** As the index is first filled, which is not recorded item by item. */
    public static Photo original(int number) {
        return drawn(number, new SplittableRandom(number));
    }

    public static Photo drawn(int number, RandomGenerator random) {
        return new Photo(number, random.ints(DIMENSION, -50, 50).boxed().toList(), random.nextInt(PRICES));
    }
}
