package io.sluice.sim;

import io.sluice.id.CheckpointId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an outside observer knows of one shard. */
final class ShardHistory {
    /** A checkpoint that a stored head named. */
    static final class Published {
        final CheckpointId id;
        final BitSet operations;
        final Set<String> keys;
        final int files;
        final long at;
        long supersededAt = Long.MAX_VALUE;

        /** When the first acknowledged write that it lacks was due, among so many of {@link #dueWrites}. */
        private long firstDueAt = Long.MAX_VALUE;

        private int writesChecked;

        Published(CheckpointId id, BitSet operations, Set<String> keys, int files, long at) {
            this.files = files;
            this.id = id;
            this.operations = operations;
            this.keys = keys;
            this.at = at;
        }
    }

    /** An acknowledged write, and the time of its acknowledgment plus its refresh interval. */
    record DueWrite(int operation, long dueAt) {}

    final List<DueWrite> dueWrites = new ArrayList<>();
    final NavigableMap<CheckpointId, Published> published = new TreeMap<>();
    final BitSet acknowledged = new BitSet();
    final BitSet logged = new BitSet();

    /** Acknowledged operations by the term that took them. */
    final SortedMap<Long, BitSet> acknowledgedInTerm = new TreeMap<>();

    /** Since when each node has been listed as a copy without a break. */
    final Map<String, Long> listedSince = new HashMap<>();

    /** The newest checkpoint that each node could have answered from, across its restarts. */
    final Map<String, CheckpointId> answeredFrom = new HashMap<>();

    long ownerTerm;

    /** Its owner record is the tombstone, so it takes no more writes and its objects may go. */
    boolean retired;

    /** A refresh has returned for the operations up to this one. */
    long visibleSeqNo = -1;

    /** Since when a copy of that checkpoint is stale: it was superseded, or a write that it lacks fell due. */
    long staleSince(Published checkpoint) {
        while (checkpoint.writesChecked < dueWrites.size()) {
            DueWrite write = dueWrites.get(checkpoint.writesChecked++);
            if (!checkpoint.operations.get(write.operation()))
                checkpoint.firstDueAt = Math.min(checkpoint.firstDueAt, write.dueAt());
        }
        return Math.min(checkpoint.supersededAt, checkpoint.firstDueAt);
    }

    @Nullable
    Published latest() {
        return published.isEmpty() ? null : published.lastEntry().getValue();
    }
}
