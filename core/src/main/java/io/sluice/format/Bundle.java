package io.sluice.format;

import io.sluice.blob.Concatenation;
import io.sluice.blob.Requests;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * An object being put together from index files and manifests, end to end after an empty envelope. Packs and segment
 * objects are both bundles. It has no table of contents: manifests give each file's place and checksum.
 */
public final class Bundle {
    private final String key;
    private final LongAdder reads = new LongAdder();
    private Concatenation content = new Concatenation();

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
                            (offset, length) -> counted(storage.read(file, offset, length)),
                            file.length(),
                            file.checksum())));
        }
        return placed;
    }

    /** It grows while an upload takes in its files' bytes. */
    public long progress() {
        return reads.sum();
    }

    private InputStream counted(InputStream file) {
        return new FilterInputStream(file) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                reads.increment();
                return in.read(bytes, offset, length);
            }
        };
    }

    /** Ends a slice that began at {@code sliceStart}. */
    public Pointer addManifest(Manifest manifest, long sliceStart) {
        byte[] bytes = manifest.encode();
        content.add(bytes);
        return new Pointer(manifest.id(), new Extent(key, sliceStart, length() - sliceStart), bytes.length);
    }

    /** Reads a slice as an upload would, and throws if that fails. It blocks. */
    public void read(Extent slice) throws IOException {
        try (InputStream in = content.range(slice.offset(), slice.length()).open()) {
            in.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Puts zeros in place of a slice that no head will name. */
    public void blank(Extent slice) {
        Concatenation blanked = content.range(0, slice.offset());
        blanked.add(new byte[Math.toIntExact(slice.length())]);
        blanked.add(content.range(slice.end(), length() - slice.end()));
        content = blanked;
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
