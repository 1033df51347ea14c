package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexOrigin.Unfinished;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.json.TimeValues;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One index. The JSON trees are shared and must not be changed.
 *
 * @param refreshMillis -1 to publish only on request
 * @param aliases by alias name, each with its options, such as {@code is_write_index}
 * @param abandoned whether its rebuild ended while its definition was damaged, and so could not be made to say that it is {@link #unfinished}
 */
public record IndexMetadata(
        String name,
        String uuid,
        long createdMillis,
        int shards,
        int replicas,
        @PlusOne long refreshMillis,
        Definition definition,
        ObjectNode aliases,
        @Tag(value = 1, critical = true) @Nullable Region region,
        @Tag(value = 2, critical = true) boolean abandoned,
        UnknownFields unknown) {
    public static final int MAX_SHARDS = 4096;
    public static final String GC_DELETES = "gc_deletes";
    public static final String DEFAULT_GC_DELETES = "60s";
    public static final String HISTORY_RETENTION = "history.retention";

    /** An index whose name starts so is a tool's, for a moment. Only a request that names it reads it, and no rule follows it. */
    public static final String SCRATCH_PREFIX = ".sluice-scratch-";

    /** The setting by which OpenSearch shows that an index is closed. */
    private static final String CLOSED = "verified_before_close";

    /** An index with a new definition. */
    public IndexMetadata(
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
        this(
                name,
                uuid,
                createdMillis,
                shards,
                replicas,
                refreshMillis,
                Definition.first(mappingVersion, settings, mappings),
                aliases,
                null,
                false,
                UnknownFields.NONE);
    }

    /** Every other setting, such as {@code analysis}, as a tree without the leading {@code index}. */
    public ObjectNode settings() {
        return definition.settings();
    }

    public IndexOrigin origin() {
        return definition.origin();
    }

    /** It is parsed for each call. */
    public ObjectNode mappings() {
        return definition.mappings();
    }

    /** Rises with every change to the mappings or the settings. */
    public long mappingVersion() {
        return definition.id().version();
    }

    /** Whether clients are kept out. Its copies are kept up all the same. */
    public boolean closed() {
        return definition.damage() == null && (abandoned || settings().has(CLOSED));
    }

    /** The 400 that a closed index gives, the 503 of one whose definition is damaged, or null. */
    public @Nullable SluiceException closedRefusal() {
        if (definition.damage() != null) return definition.refusal();
        return closed() ? new SluiceException(400, "index_closed_exception", "index [" + name + "] is closed") : null;
    }

    /** Why it takes no writes, or null if it does. */
    public @Nullable SluiceException writeRefusal() {
        SluiceException closed = closedRefusal();
        if (closed != null) return closed;
        SluiceException elsewhere = region == null ? null : region.refusal(name);
        if (elsewhere != null) return elsewhere;
        for (String block : List.of("write", "read_only", "read_only_allow_delete")) {
            if (settings().path("blocks").path(block).asBoolean()) {
                return new SluiceException(
                        403,
                        "cluster_block_exception",
                        "index [" + name + "] is blocked by its setting [index.blocks." + block + "]");
            }
        }
        return null;
    }

    /** For how long a deleted document's version is remembered. */
    public Duration keepDeletes() {
        return TimeValues.parseStoredRetention(
                GC_DELETES, settings().path(GC_DELETES).asText(DEFAULT_GC_DELETES));
    }

    /** For how long it can be rewound, or 0. */
    public long retentionMillis() {
        JsonNode value = settings().path("history").path("retention");
        return value.isTextual()
                ? Math.max(
                        0,
                        TimeValues.parseStoredRetention(HISTORY_RETENTION, value.asText())
                                .toMillis())
                : 0;
    }

    public IndexMetadata withClosed(boolean closed) {
        ObjectNode next = closed
                ? settings().deepCopy().put(CLOSED, "true")
                : settings().deepCopy().without(CLOSED);
        IndexMetadata changed = with(definition.next(next, mappings())).withAbandoned(false);
        return !abandoned && origin().unfinished() == Unfinished.NO
                ? changed
                : changed.with(origin().with(Unfinished.ACCEPTED));
    }

    /** Whether it is closed because it has only a part of its documents. Only a request that names it may open it. */
    public boolean unfinished() {
        return closed() && (abandoned || origin().unfinished() == Unfinished.CLOSED);
    }

    IndexMetadata asUnfinished() {
        SluiceException damage = definition.refusal();
        if (damage == null) return withClosed(true).with(origin().with(Unfinished.CLOSED));
        // An earlier level has no other place to say it.
        if (!Formats.atLevel(Formats.LINEAGE_LEVEL)) throw damage;
        return withAbandoned(true);
    }

    private IndexMetadata withAbandoned(boolean next) {
        return new IndexMetadata(
                name, uuid, createdMillis, shards, replicas, refreshMillis, definition, aliases, region, next, unknown);
    }

    /** Whether a rebuild's switch has put it, or the index that it is a copy of, in the place of the one with that uuid. */
    boolean isSwitchedFrom(String sourceUuid) {
        return definition.damage() == null
                && origin().sourceUuid().equals(sourceUuid)
                && !origin().branched()
                && origin().switchPoint() != null;
    }

    public ShardId shard(int number) {
        return new ShardId(uuid, number);
    }

    public List<ShardId> shardIds() {
        return IntStream.range(0, shards).mapToObj(this::shard).toList();
    }

    public IndexMetadata withMappings(ObjectNode next) {
        return with(definition.next(settings(), next));
    }

    public IndexMetadata withReplicas(int next) {
        return with(shards, next, refreshMillis);
    }

    /** With the settings that are not in the definition changed. */
    public IndexMetadata with(int nextShards, int nextReplicas, long nextRefreshMillis) {
        return new IndexMetadata(
                name,
                uuid,
                createdMillis,
                nextShards,
                nextReplicas,
                nextRefreshMillis,
                definition,
                aliases,
                region,
                abandoned,
                unknown);
    }

    public IndexMetadata withAliases(ObjectNode next) {
        return new IndexMetadata(
                name,
                uuid,
                createdMillis,
                shards,
                replicas,
                refreshMillis,
                definition,
                next,
                region,
                abandoned,
                unknown);
    }

    /** A new index with the same definition, at the same version, which its checkpoints name. */
    public IndexMetadata copy(String nextName, String nextUuid, long nowMillis) {
        return new IndexMetadata(
                nextName,
                nextUuid,
                nowMillis,
                shards,
                replicas,
                refreshMillis,
                definition.tagged(0),
                aliases,
                null,
                abandoned,
                unknown);
    }

    /** It keeps its version, so its definition must not be in the bucket yet. */
    public IndexMetadata with(IndexOrigin next) {
        return with(definition.with(mappingVersion(), next));
    }

    /** The same change for an index that is in the catalog, whose version must rise. */
    public IndexMetadata revised(IndexOrigin next) {
        return with(definition.with(mappingVersion() + 1, next));
    }

    public IndexMetadata with(Definition next) {
        return new IndexMetadata(
                name, uuid, createdMillis, shards, replicas, refreshMillis, next, aliases, region, abandoned, unknown);
    }

    public IndexMetadata with(Region next) {
        return new IndexMetadata(
                name,
                uuid,
                createdMillis,
                shards,
                replicas,
                refreshMillis,
                definition,
                aliases,
                next,
                abandoned,
                unknown);
    }

    public boolean isScratch() {
        return name.startsWith(SCRATCH_PREFIX);
    }

    public Region requireRegion() {
        return Objects.requireNonNull(region, "the index is in no pair of regions");
    }

    /** Whether its shards have importers in place of primaries. */
    public boolean isImported() {
        return region != null && region.imports();
    }

    /** The write that a copy of the shard must have. A token from the other region names the index there. */
    public long seqNoIn(Token token, int number) {
        long own = token.seqNo(shard(number));
        if (region == null) return own;
        region.requireAnswerable(token, this);
        return Math.max(own, token.seqNo(region.peer().shard(number)));
    }

    /** Whether its values are safe to act on. They come from the bucket or from another node. */
    public boolean isSound() {
        return ShardId.isUuid(uuid) && shards >= 1 && shards <= MAX_SHARDS && replicas >= 0;
    }

    public void requireSound() {
        if (!isSound()) throw new CorruptDataException("the catalog holds values that no release writes");
    }
}
