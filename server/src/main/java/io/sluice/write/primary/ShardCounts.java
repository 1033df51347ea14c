package io.sluice.write.primary;

import io.sluice.index.ShardView;
import io.sluice.index.reader.LiveSegment;
import io.sluice.write.Outcome;
import io.sluice.write.ShardStats;
import java.util.List;
import org.apache.lucene.index.DirectoryReader;
import org.jspecify.annotations.Nullable;

/** What one primary has done so far. Thread-safe. */
final class ShardCounts {
    private long indexed;
    private long deleted;
    private long noops;
    private long gets;

    synchronized void add(List<Outcome> outcomes) {
        for (Outcome outcome : outcomes) {
            if (!(outcome instanceof Outcome.Written written)) continue;
            switch (written.result()) {
                case CREATED, UPDATED -> indexed++;
                case DELETED, NOT_FOUND -> deleted++;
                case NOOP -> noops++;
            }
        }
    }

    synchronized void addGets(int count) {
        gets += count;
    }

    synchronized ShardStats stats(@Nullable ShardView published, long mergesRunning) {
        if (published == null) return new ShardStats(0, 0, 0, mergesRunning, indexed, deleted, noops, gets);
        DirectoryReader reader = published.reader();
        int removed = LiveSegment.removedFrom(reader);
        return new ShardStats(
                reader.maxDoc() - removed,
                removed,
                reader.leaves().size(),
                mergesRunning,
                indexed,
                deleted,
                noops,
                gets);
    }
}
