package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CopyRoom;
import io.sluice.catalog.GlobalState;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.memory.MemoryClaim;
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
 * From feature level 4 on it pins attachments, as it does segments. Before that, and in a copy for another bucket, it has them whole.
 *
 * @param globalState null if the cluster had some, and it was left out
 * @param synonymSets those that its indices name, unless the global state has them
 */
public record SnapshotContent(
        List<Index> indices,
        @Since(4) @Nullable GlobalState globalState,
        @Tag(value = 1, critical = true) List<Attachment> synonymSets) {
    private static final int SMALL_BYTES = 64 << 10;

    /** The object, the field that has the attachments, and each of those. */
    private static final int COPIES_WHILE_READ = 3;

    /** Less than a restore has by default, so that it ends in a 429 and not in doubt. */
    private static final long PATIENCE_MILLIS = 15_000;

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

    /** @param latest has the definitions of the indices */
    static SnapshotContent of(List<Index> indices, Catalog latest, boolean withGlobalState) {
        GlobalState global = GlobalState.of(latest);
        if (withGlobalState || global.isEmpty()) return new SnapshotContent(indices, global);
        return new SnapshotContent(
                indices,
                null,
                indices.stream()
                        .flatMap(index -> SynonymSets.usedBy(index.metadata(), latest).stream())
                        .distinct()
                        .toList());
    }

    private List<Attachment> attachments() {
        return globalState == null ? synonymSets : globalState.attachments();
    }

    /** Those that it does not have whole. */
    public List<Attachment> pinnedAttachments() {
        return attachments().stream().filter(each -> each.object() == null).toList();
    }

    /** The same with the objects of its attachments. For fibers only. */
    public SnapshotContent withWholeAttachments(Requests requests) {
        if (pinnedAttachments().isEmpty()) return this;
        List<Attachment> whole =
                attachments().stream().map(each -> each.readWhole(requests)).toList();
        return globalState == null
                ? new SnapshotContent(indices, null, whole)
                : new SnapshotContent(indices, new GlobalState(globalState.scripts(), globalState.templates(), whole));
    }

    /** The catalog with each set of synonyms that a restored index names. One that it has already stays as it is. */
    public Catalog addMissingSets(IndexMetadata restored, Catalog catalog) {
        Set<String> named = SynonymSets.namedBy(restored);
        List<Attachment> missing = attachments().stream()
                .filter(each -> each.kind().equals(SynonymSets.KIND) && named.contains(each.name()))
                .filter(set -> catalog.extensions().attachment(set.kind(), set.name()) == null)
                .toList();
        return catalog.with(catalog.extensions().attaching(missing));
    }

    public Stream<PinnedShard> shards() {
        return indices.stream().flatMap(index -> index.shards().stream());
    }

    /** All that cleanup must keep for it. */
    Stream<String> pinnedKeys() {
        return Stream.concat(keys(), pinnedAttachments().stream().map(Attachment::key));
    }

    /** Those of its shards. */
    public Stream<String> keys() {
        return shards().flatMap(shard -> shard.keys().stream());
    }

    /** It counts until the claim is closed. */
    record Held(SnapshotContent content, MemoryClaim claim) {}

    /** For a node, which may be asked for many at once. It throws a 429 if a large one finds no room in time. For fibers only. */
    static Held read(Fibers fibers, Requests requests, String uuid, CopyRoom room) {
        BlobStore.Start start = requests.getStart(Keys.snapshot(uuid), SMALL_BYTES);
        if (start == null || start.isWhole())
            return new Held(
                    decode(fibers, uuid, start == null ? null : new BlobStore.Blob(start.bytes(), "")), room.open());
        MemoryClaim claim = room.take(COPIES_WHILE_READ * start.length(), PATIENCE_MILLIS);
        try {
            return new Held(read(fibers, requests, uuid), claim);
        } catch (RuntimeException e) {
            claim.close();
            throw e;
        }
    }

    /** For a command. For fibers only. */
    public static SnapshotContent read(Fibers fibers, Requests requests, String uuid) {
        return decode(fibers, uuid, requests.get(Keys.snapshot(uuid)));
    }

    private static SnapshotContent decode(Fibers fibers, String uuid, BlobStore.@Nullable Blob blob) {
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
