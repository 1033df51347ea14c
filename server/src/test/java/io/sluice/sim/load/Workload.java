package io.sluice.sim.load;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Uneven shards, and what their searches and writes cost on an average host, in microseconds. The costs are those of release
 * 0.1.0 with 62,500 listings a shard, on machines whose tunnelled network makes each message dear.
 */
final class Workload {
    static final String INDEX = "catalog";
    static final double ROUTED_PER_NODE = 80_000.0 / 300;
    static final double UPDATES_PER_NODE = 25_000.0 / 300;
    static final int BULK = 20;

    static final double MESSAGE = 150;
    static final double CLIENT_REQUEST = 750;

    /** Reading a request's headers, and answering with a 429. */
    static final double REFUSAL = 100;

    static final double ROUTED_SEARCH = 550;
    static final double WIDE_SHARD_SEARCH = 600;
    static final double FETCH = 200;
    static final double UPDATE = 1_100;

    /** A replica that downloaded 35 MB/s lost about a core to it, mostly in the kernel. */
    static final double MEGABYTE = 25_000;

    static final double TAKEOVER = 1_600_000;

    /** What a replica does whatever its searches: it follows its writer, and collects garbage. A share of a core. */
    static final double BACKGROUND = 0.08;

    /** Text, sorts, facets with words and facets without, against their mean, as they come in a hundred searches. */
    private static final double[] KINDS = {1.05, 1.05, 1.05, 1.05, 1.05, 0.48, 0.48, 0.48, 2.4, 0.67};

    /** With this spread the largest of 75 groups is 30% over the mean, as it was on 300 machines. */
    private static final double SIZE_SIGMA = 0.19;

    private static final double POPULARITY_SIGMA = 0.35;
    private static final int BODIES = 2_000;

    final List<ShardRef> shards = new ArrayList<>();
    final SearchBodies parser = new SearchBodies(new MemoryLedger(128L << 30));

    /** Each has a mean of 1. */
    final double[] size;

    final double[] popularity;

    private final List<SearchBody> bodies = new ArrayList<>();
    private final Map<SearchBody, Double> effort = new HashMap<>();

    Workload(int shardCount, RandomGenerator random) {
        IndexRef index = new IndexRef(INDEX, INDEX, 1, null);
        for (int number = 0; number < shardCount; number++) shards.add(new ShardRef(index, number, number, -1, null));
        double[] ones = new double[shardCount];
        Arrays.fill(ones, 1);
        size = scattered(ones, SIZE_SIGMA, random);
        popularity = scattered(size, POPULARITY_SIGMA, random);
        for (int i = 0; i < BODIES; i++) {
            SearchBody body = new SearchBody(("{\"min_score\":" + i + "}").getBytes(StandardCharsets.UTF_8));
            bodies.add(body);
            effort.put(body, KINDS[i % KINDS.length] * logNormal(0.7, random));
        }
    }

    SearchBody anyBody(RandomGenerator random) {
        return bodies.get(random.nextInt(BODIES));
    }

    double searchMicros(SearchBody body, boolean wide, int shard) {
        return effort.getOrDefault(body, 1.0) * (wide ? WIDE_SHARD_SEARCH * size[shard] : ROUTED_SEARCH);
    }

    /** Its mean is 1. */
    static double logNormal(double sigma, RandomGenerator random) {
        return Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    private static double[] scattered(double[] base, double sigma, RandomGenerator random) {
        double[] values =
                Arrays.stream(base).map(it -> it * logNormal(sigma, random)).toArray();
        double mean = Arrays.stream(values).average().orElseThrow();
        return Arrays.stream(values).map(it -> it / mean).toArray();
    }
}
