package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.Map;

/**
 * Running totals of a node's indexing.
 *
 * @param bytes of the documents that each primary has indexed whole
 * @param cpuNanos of the whole process
 */
public record IndexingTotals(Map<ShardId, Long> bytes, long cpuNanos) {
    public static final IndexingTotals NONE = new IndexingTotals(Map.of(), 0);
}
