package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Stands in for replication: holds published files, and brings a storage to a snapshot. */
public final class Bucket {
    private final Map<String, byte[]> files = new ConcurrentHashMap<>();
    private final AtomicLong bytesFetched = new AtomicLong();

    /** Uploads the writer's next capture. It fails if a name comes back with other bytes. */
    CommitPoint publish(LuceneStorage storage, ShardWriter writer) throws IOException {
        return publish(storage, writer.capture());
    }

    CommitPoint publish(LuceneStorage storage, ShardWriter.Capture capture) throws IOException {
        try {
            for (IndexFile file : capture.files()) upload(storage, file);
        } finally {
            capture.release().run();
        }
        return new CommitPoint(capture.files(), capture.readerState(), new byte[0], 0, 0);
    }

    public void upload(LuceneStorage storage, IndexFile file) throws IOException {
        if (!files.containsKey(file.name())) {
            try (InputStream in = storage.read(file, 0, file.length())) {
                files.put(file.name(), in.readAllBytes());
            }
        }
        assertThat(Shards.describe(file.name(), content(file))).isEqualTo(file);
    }

    byte[] content(IndexFile file) {
        return Objects.requireNonNull(files.get(file.name()));
    }

    void fetch(LuceneStorage storage, List<IndexFile> wanted) throws IOException {
        for (IndexFile file : wanted) {
            if (storage.has(file)) continue;
            try {
                download(storage, file);
            } catch (CorruptDataException e) {
                // The bytes that it resumed from were bad, and are gone now.
                download(storage, file);
            }
        }
    }

    private void download(LuceneStorage storage, IndexFile file) throws IOException {
        try (ShardStorage.Download download = storage.download(file, 1)) {
            for (ShardStorage.Stripe stripe : download.stripes()) {
                int missing = (int) (file.length() - stripe.position());
                stripe.append(content(file), (int) stripe.position(), missing);
                bytesFetched.addAndGet(missing);
            }
            download.finish();
        }
    }

    public void follow(LuceneStorage storage, CheckpointId id, CommitPoint commitPoint) throws IOException {
        fetch(storage, commitPoint.files());
        storage.serve(id, commitPoint);
        storage.keepOnly(namesOf(commitPoint.files()));
    }

    long bytesFetched() {
        return bytesFetched.get();
    }

    static Set<String> namesOf(List<IndexFile> files) {
        return files.stream().map(IndexFile::name).collect(Collectors.toCollection(TreeSet::new));
    }
}
