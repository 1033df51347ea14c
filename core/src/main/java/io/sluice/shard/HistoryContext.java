package io.sluice.shard;

import io.sluice.id.ShardId;
import io.sluice.schema.Fixed64;
import org.jspecify.annotations.Nullable;

/** What keeping a shard's history needs to know of the catalog and of log records, neither of which replication can read. */
public interface HistoryContext {
    /** Names one version of an index's settings and mapping. */
    record MappingId(long version, @Fixed64 long tag) {}

    /** For how long an index keeps its history, or 0, by the newest definition that this node knows. */
    record Keeping(long retentionMillis, MappingId mapping) {}

    /** A log record's number among those of its shard, the definition that it names, and what it wrote. */
    record Gist(long number, MappingId mapping, WriteCounts writes) {}

    /** Null if this node cannot tell. It does not block. */
    default @Nullable Keeping keeping(ShardId shard) {
        return null;
    }

    /** It runs on a worker thread. */
    default Gist gistOf(byte[] record) {
        throw new UnsupportedOperationException("no shard of this host keeps a history");
    }
}
