package io.sluice.format;

import io.sluice.blob.Concatenation;
import io.sluice.blob.Requests;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/**
 * An object being put together from index files and manifests, end to end after an empty envelope. Packs and segment
 * objects are both bundles. It has no table of contents: manifests give each file's place and checksum.
 */
public final class Bundle {
    private final String key;
    private final Concatenation content = new Concatenation();

    public Bundle(String key) {
        this.key = key;
        content.add(Envelope.BUNDLE.wrap(_ -> {}));
    }

    public List<StoredFile> addFiles(ShardStorage storage, List<IndexFile> files) {
        List<StoredFile> placed = new ArrayList<>();
        for (IndexFile file : files) {
            placed.add(new StoredFile(
                    file,
                    key,
                    content.add(
                            (offset, length) -> storage.read(file, offset, length), file.length(), file.checksum())));
        }
        return placed;
    }

    /** Ends a slice that began at {@code sliceStart}. */
    public Pointer addManifest(Manifest manifest, long sliceStart) {
        byte[] bytes = manifest.encode();
        content.add(bytes);
        return new Pointer(manifest.id(), new Extent(key, sliceStart, length() - sliceStart), bytes.length);
    }

    public String key() {
        return key;
    }

    public long length() {
        return content.length();
    }

    public void upload(Requests requests) {
        if (Keys.isPack(key)) requests.putWhole(key, content);
        else requests.put(key, content);
    }
}
