package io.sluice.snapshot;

import io.sluice.blob.Requests;
import io.sluice.format.Extent;
import io.sluice.format.Manifest;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import java.util.List;
import java.util.stream.Stream;

/**
 * One shard of a snapshot: a checkpoint that uses no pack.
 *
 * @param keys every object that it uses, the one with its manifest included
 */
public record PinnedShard(Pointer checkpoint, List<String> keys) {

    public static PinnedShard of(Manifest manifest, Pointer checkpoint) {
        return new PinnedShard(
                checkpoint,
                Stream.concat(
                                manifest.files().stream().map(StoredFile::key),
                                Stream.of(checkpoint.slice().key()))
                        .distinct()
                        .toList());
    }

    /** For fibers only. */
    public Manifest readManifest(Requests requests) {
        Extent place = checkpoint.manifest();
        return Manifest.decode(requests.read(place.key(), place.offset(), checkpoint.manifestLength()));
    }
}
