package io.sluice.write.primary;

import io.sluice.write.Document;
import io.sluice.write.MarkerKey;
import io.sluice.write.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How some ids of a shard stood after one write, which is in the log.
 *
 * @param throughSeqNo where the next run starts after
 * @param left about how many changes come after those
 */
public record ChangeRun(List<Change> changes, long throughSeqNo, long asOfSeqNo, long left) {
    /**
     * One id's document, or one of its markers in another scope.
     *
     * @param seqNo of the write that brought it into the run
     * @param document the document or its delete marker, or null if there is neither
     * @param mayHaveLeft whether it was deleted or given another routing key, so that an older copy may lie in any shard
     */
    public record Change(
            MarkerKey key, long seqNo, @Nullable Document document, boolean mayHaveLeft) {

        public long costBytes() {
            return Operation.OVERHEAD_BYTES + (document == null ? 0L : document.sourceBytes());
        }
    }

    /** A run ends with the change that reaches either. */
    public record Size(int changes, long bytes) {}
}
