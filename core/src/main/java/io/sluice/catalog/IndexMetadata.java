package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.id.ShardId;
import io.sluice.json.TimeValues;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One index. The JSON trees are shared and must not be changed.
 *
 * @param refreshMillis -1 to publish only on request
 * @param settings every other setting, such as {@code analysis}, as a tree without the leading {@code index}
 * @param mappingVersion rises with every change to {@code mappings} or {@code settings}
 * @param aliases by alias name, each with its options, such as {@code is_write_index}
 */
public record IndexMetadata(
        String name,
        String uuid,
        long createdMillis,
        int shards,
        int replicas,
        long refreshMillis,
        ObjectNode settings,
        ObjectNode mappings,
        long mappingVersion,
        ObjectNode aliases) {

    public static final int MAX_SHARDS = 4096;
    public static final String GC_DELETES = "gc_deletes";
    public static final String DEFAULT_GC_DELETES = "60s";

    /** The setting by which OpenSearch shows that an index is closed. */
    private static final String CLOSED = "verified_before_close";

    /** Whether clients are kept out. Its copies are kept up all the same. */
    public boolean closed() {
        return settings.has(CLOSED);
    }

    /** For how long a deleted document's version is remembered. */
    public Duration keepDeletes() {
        return TimeValues.parse(GC_DELETES, settings.path(GC_DELETES).asText(DEFAULT_GC_DELETES));
    }

    public IndexMetadata withClosed(boolean closed) {
        ObjectNode next = closed
                ? settings.deepCopy().put(CLOSED, "true")
                : settings.deepCopy().without(CLOSED);
        return revised(next, mappings);
    }

    public ShardId shard(int number) {
        return new ShardId(uuid, number);
    }

    public List<ShardId> shardIds() {
        return IntStream.range(0, shards).mapToObj(this::shard).toList();
    }

    public IndexMetadata withMappings(ObjectNode next) {
        return revised(settings, next);
    }

    private IndexMetadata revised(ObjectNode nextSettings, ObjectNode nextMappings) {
        return new IndexMetadata(
                name,
                uuid,
                createdMillis,
                shards,
                replicas,
                refreshMillis,
                nextSettings,
                nextMappings,
                mappingVersion + 1,
                aliases);
    }
}
