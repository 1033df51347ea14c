package io.sluice.warmup;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Set;

/** A search that some node has answered, with the shards of one index that it covered there. */
record PastSearch(String indexUuid, List<Integer> shards, String body) {
    private static final int OVERHEAD_BYTES = 160;

    /** It may be left with no shard. */
    PastSearch within(Set<ShardId> wanted) {
        return new PastSearch(
                indexUuid,
                shards.stream()
                        .filter(number -> wanted.contains(new ShardId(indexUuid, number)))
                        .toList(),
                body);
    }

    long memoryBytes() {
        return OVERHEAD_BYTES + 20L * shards.size() + 2L * body.length();
    }
}
