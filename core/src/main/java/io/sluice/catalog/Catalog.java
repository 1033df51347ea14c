package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every index of the cluster. Immutable. */
public final class Catalog {
    private final State state;
    private final Map<String, IndexMetadata> byUuid = new HashMap<>();

    private record State(
            String clusterUuid,
            long version,
            long fence,
            SortedMap<String, IndexMetadata> indices,
            List<ShardId> deleted) {}

    public Catalog(String clusterUuid, long version, SortedMap<String, IndexMetadata> indices, List<ShardId> deleted) {
        this(new State(clusterUuid, version, 0, byName(indices.values()), List.copyOf(deleted)));
    }

    private Catalog(State state) {
        this.state = state;
        state.indices.values().forEach(index -> byUuid.put(index.uuid(), index));
    }

    public String clusterUuid() {
        return state.clusterUuid;
    }

    /** Rises by one each time that the catalog is stored. */
    public long version() {
        return state.version;
    }

    /** By name. */
    public SortedMap<String, IndexMetadata> indices() {
        return state.indices;
    }

    /** The shards of deleted indices whose owner records are not yet tombstones. */
    public List<ShardId> deleted() {
        return state.deleted;
    }

    /** A definition that was uploaded before this last rose can no longer enter the catalog, so cleanup may take it. */
    long fence() {
        return state.fence;
    }

    public @Nullable IndexMetadata byUuid(String uuid) {
        return byUuid.get(uuid);
    }

    public Catalog with(IndexMetadata index) {
        return withIndices(
                Stream.concat(indices().values().stream(), Stream.of(index)).toList());
    }

    public Catalog without(IndexMetadata index) {
        return withIndices(indices().values().stream()
                        .filter(other -> !other.name().equals(index.name()))
                        .toList())
                .withDeleted(Stream.concat(deleted().stream(), index.shardIds().stream()));
    }

    public Catalog withRetired(List<ShardId> shards) {
        Set<ShardId> retired = Set.copyOf(shards);
        return withDeleted(deleted().stream().filter(shard -> !retired.contains(shard)));
    }

    /** Of two with one name, the later counts. */
    Catalog withIndices(Collection<IndexMetadata> next) {
        return new Catalog(new State(clusterUuid(), version(), fence(), byName(next), deleted()));
    }

    Catalog withDefinitions(Function<IndexMetadata, Definition> next) {
        return withIndices(indices().values().stream()
                .map(index -> index.with(next.apply(index)))
                .toList());
    }

    Catalog withFenceRaised() {
        return new Catalog(new State(clusterUuid(), version(), fence() + 1, indices(), deleted()));
    }

    Catalog withVersion(long next) {
        return new Catalog(new State(clusterUuid(), next, fence(), indices(), deleted()));
    }

    private Catalog withDeleted(Stream<ShardId> next) {
        return new Catalog(new State(clusterUuid(), version(), fence(), indices(), next.toList()));
    }

    static Catalog readFrom(Decoder in) {
        return new Catalog(new State(
                in.string(),
                in.number(),
                in.number(),
                byName(in.list(IndexMetadata::readFrom)),
                List.copyOf(in.list(ShardId::readFrom))));
    }

    void writeTo(Encoder out) {
        out.string(clusterUuid())
                .number(version())
                .number(fence())
                .list(indices().values(), IndexMetadata::writeTo)
                .list(deleted(), ShardId::writeTo);
    }

    private static SortedMap<String, IndexMetadata> byName(Collection<IndexMetadata> indices) {
        SortedMap<String, IndexMetadata> named = new TreeMap<>();
        indices.forEach(index -> named.put(index.name(), index));
        return Collections.unmodifiableSortedMap(named);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Catalog that && state.equals(that.state);
    }

    @Override
    public int hashCode() {
        return state.hashCode();
    }

    @Override
    public String toString() {
        return state.toString();
    }
}
