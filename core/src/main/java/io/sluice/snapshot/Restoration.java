package io.sluice.snapshot;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.format.BegunMark;
import io.sluice.format.Bundle;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets up a new index's shards as if a writer had held them at a snapshot's checkpoints, and had then been sealed. The first
 * primary takes over from that writer as from any other, and no index file is copied. For fibers only.
 */
final class Restoration {
    private static final int AT_ONCE = 16;

    private final Fibers fibers;
    private final Requests requests;
    private final String writer;

    Restoration(Fibers fibers, Requests requests) {
        this.fibers = fibers;
        this.requests = requests;
        this.writer = Keys.newWriterId("restore", fibers.random());
        requests.write(Keys.head(writer), Head.empty(writer).seal(Head.LOG_OPEN).encode(), BlobStore.Condition.ABSENT);
    }

    /** What a new shard starts from. */
    record Origin(PinnedShard checkpoint, Owner.@Nullable Rewind rewind) {
        static List<Origin> at(List<PinnedShard> checkpoints) {
            return checkpoints.stream().map(each -> new Origin(each, null)).toList();
        }
    }

    /** Returns the loan that must enter the catalog with the index. */
    RetentionHolds.Loan prepare(List<Origin> origins, IndexMetadata index) {
        List<String> lenders =
                fibers.map(index.shardIds(), AT_ONCE, shard -> prepare(origins.get(shard.number()), shard)).stream()
                        .flatMap(borrowed -> borrowed.keys().stream())
                        .map(key -> Objects.requireNonNull(Keys.parseSegmentKey(key))
                                .shard()
                                .indexUuid())
                        .distinct()
                        .toList();
        return new RetentionHolds.Loan(index.uuid(), lenders);
    }

    /** The term goes on from the snapshot's, since the names of index files are made from it. */
    private Borrowed prepare(Origin origin, ShardId shard) {
        Manifest manifest = origin.checkpoint().readManifest(requests).movedTo(shard, UnaryOperator.identity());
        long term = manifest.id().term();
        Bundle bundle = new Bundle(Keys.segment(shard, term, 0));
        Pointer checkpoint = bundle.addManifest(manifest, bundle.length());
        bundle.upload(requests);
        Stream<String> chapters = Stream.ofNullable(origin.rewind()).flatMap(rewind -> rewind.chapters().stream());
        Borrowed borrowed =
                Borrowed.by(shard, Stream.concat(manifest.files().stream().map(StoredFile::key), chapters));
        requests.write(Keys.borrowed(shard), borrowed.encode(), BlobStore.Condition.ABSENT);
        // If a tombstone is there first, the restore was given up and will not enter the catalog.
        Owner owner = new Owner(
                term, writer, new Owner.Base(checkpoint, null, List.of(), List.of(), List.of(), origin.rewind()));
        requests.write(Keys.owner(shard), owner.encode(), BlobStore.Condition.ABSENT);
        BegunMark.store(requests, shard);
        return borrowed;
    }
}
