package io.sluice.warmup;

import io.sluice.id.ShardId;
import io.sluice.schema.Tag;
import java.util.List;
import java.util.Set;

/**
 * A search that some node has answered, with the shards of one index that it covered there.
 *
 * @param day on which a client sent it, counted from 1970, or 0 if it has come by a format that lacks that
 */
record PastSearch(
        String indexUuid,
        List<Integer> shards,
        String body,
        @Tag(1) long day) {
    private static final int OVERHEAD_BYTES = 160;

    PastSearch(String indexUuid, List<Integer> shards, String body) {
        this(indexUuid, shards, body, 0);
    }

    PastSearch datedNoLaterThan(long today) {
        return day == 0 || day > today ? new PastSearch(indexUuid, shards, body, today) : this;
    }

    /** It may be left with no shard. */
    PastSearch within(Set<ShardId> wanted) {
        return new PastSearch(
                indexUuid,
                shards.stream()
                        .filter(number -> wanted.contains(new ShardId(indexUuid, number)))
                        .toList(),
                body,
                day);
    }

    long memoryBytes() {
        return OVERHEAD_BYTES + 20L * shards.size() + 2L * body.length();
    }
}
