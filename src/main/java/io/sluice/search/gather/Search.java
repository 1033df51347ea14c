package io.sluice.search.gather;

import io.sluice.search.message.ShardRef;
import io.sluice.search.message.Task;
import java.time.Duration;
import java.util.List;

/**
 * A search with its indices and routing resolved.
 *
 * @param shards each at the position of its rank
 */
public record Search(Task task, List<ShardRef> shards, Preference preference, boolean allowPartial, Duration timeout) {
    /** A search of more shards than this is costly. */
    public static final int MAX_NARROW_SHARDS = 4;

    /** The search that opens a fixed view. It must be whole, or every later page would lack a shard without saying so. */
    public Search under(Task.Lease lease) {
        return new Search(
                new Task(task.body(), task.nowMillis(), task.maxAgeMillis(), task.wide(), lease, null),
                shards,
                preference,
                false,
                timeout);
    }
}
