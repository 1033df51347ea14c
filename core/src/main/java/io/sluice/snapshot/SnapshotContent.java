package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.GlobalState;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import io.sluice.schema.Since;
import io.sluice.schema.Tag;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a finished snapshot holds, as one immutable object. It has each index's whole definition, so it needs no other.
 *
 * @param globalState null if the cluster had some, and it was left out
 * @param synonymSets those that its indices name, whole, unless the global state has them
 */
public record SnapshotContent(
        List<Index> indices,
        @Since(4) @Nullable GlobalState globalState,
        @Tag(value = 1, critical = true) List<Attachment> synonymSets) {
    public SnapshotContent(List<Index> indices, @Nullable GlobalState globalState) {
        this(indices, globalState, List.of());
    }

    /** An index as it was, with its shards in order. */
    public record Index(IndexMetadata metadata, List<PinnedShard> shards) {
        public Index {
            metadata.requireSound();
            metadata.definition().requireWhole();
            if (shards.size() != metadata.shards())
                throw new CorruptDataException(
                        "a snapshot has " + shards.size() + " of an index's " + metadata.shards() + " shards");
        }
    }

    /** The catalog with each set of synonyms that a restored index names. One that it has already stays as it is. */
    public Catalog addMissingSets(IndexMetadata restored, Catalog catalog) {
        Set<String> named = SynonymSets.namedBy(restored);
        List<Attachment> missing = (globalState == null ? synonymSets : globalState.attachments())
                .stream()
                        .filter(each -> each.kind().equals(SynonymSets.KIND) && named.contains(each.name()))
                        .filter(set -> catalog.extensions().attachment(set.kind(), set.name()) == null)
                        .toList();
        return catalog.with(catalog.extensions().attaching(missing));
    }

    public Stream<PinnedShard> shards() {
        return indices.stream().flatMap(index -> index.shards().stream());
    }

    public Stream<String> keys() {
        return shards().flatMap(shard -> shard.keys().stream());
    }

    /** For fibers only. */
    public static SnapshotContent read(Fibers fibers, Requests requests, String uuid) {
        BlobStore.Blob blob = requests.get(Keys.snapshot(uuid));
        if (blob == null) throw new CorruptDataException(Keys.snapshot(uuid) + " is missing from the bucket");
        return fibers.call(() ->
                Stored.of(Keys.snapshot(uuid), blob, SnapshotContent::decode).value());
    }

    public byte[] encode() {
        return Envelope.SNAPSHOT.encode(this);
    }

    public static SnapshotContent decode(byte[] bytes) {
        Decoder in = Envelope.SNAPSHOT.unwrap(bytes);
        SnapshotContent content = Records.read(in, SnapshotContent.class);
        return in.format() < 4 ? new SnapshotContent(content.indices, GlobalState.NONE) : content;
    }
}
