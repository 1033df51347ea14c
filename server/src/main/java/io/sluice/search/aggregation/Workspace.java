package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/** The memory that one search's aggregations hold on one node. It refuses to grow past its limit. */
public final class Workspace {
    /** The most buckets that an answer may show. */
    static final int MAX_BUCKETS = 65_535;

    static final int BYTES_PER_BUCKET = 160;

    private final long limitBytes;
    private final IdentityHashMap<Aggregation, Set<Object>> knownKeys = new IdentityHashMap<>(2);
    private long usedBytes;

    final Batch batch = new Batch();

    /** The limit is raised to what the largest allowed answer needs. */
    public Workspace(long limitBytes) {
        this.limitBytes = Math.max(limitBytes, 2L * MAX_BUCKETS * BYTES_PER_BUCKET);
    }

    static SluiceException tooManyBuckets(String reason) {
        return new SluiceException(400, "too_many_buckets_exception", "Trying to create too many buckets. " + reason);
    }

    void charge(long bytes) {
        usedBytes += bytes;
        if (usedBytes > limitBytes) {
            throw tooManyBuckets("Counting them needs more than the " + (limitBytes >> 20)
                    + " MB that one search may use. Narrow the query, or split the terms with [include.partition].");
        }
    }

    /** Every key in the shards, matched or not, for an aggregation that also shows empty buckets. */
    Set<Object> knownKeys(Aggregation aggregation) {
        return knownKeys.computeIfAbsent(aggregation, _ -> new HashSet<>());
    }
}
