package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.KeptBucket;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored documents of earlier releases have no checksums of their own, and still none is read with its rot. */
final class OldSegmentRotTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void noChangedSourceIsRead(String release, @TempDir Path root) throws IOException {
        KeptBucket bucket = KeptBucket.load(release);
        int refused = 0;
        try (IndexResources resources =
                new IndexResources(new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofDays(1)))) {
            for (Manifest manifest : bucket.manifests()) {
                Path folder = root.resolve(manifest.shard().toString());
                LuceneStorage storage = LuceneStorage.open(folder, resources, _ -> {});
                try (Closeable _ = storage::close) {
                    for (StoredFile file : manifest.files()) receive(storage, file, bucket);
                    storage.serve(manifest.id(), manifest.snapshot());
                    for (StoredFile file : manifest.files()) {
                        if (file.file().name().endsWith(".cfs"))
                            refused += rotEachSource(
                                    storage, folder.resolve(file.file().name()));
                    }
                }
            }
        }
        assertThat(refused).isPositive();
    }

    /** Returns how many reads were refused. */
    private static int rotEachSource(LuceneStorage storage, Path path) throws IOException {
        Map<String, String> whole = Shards.documents(storage);
        int refused = 0;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            String content =
                    StandardCharsets.ISO_8859_1.decode(bytes.duplicate()).toString();
            for (int at = content.indexOf("{\""); at >= 0; at = content.indexOf("{\"", at + 1)) {
                byte right = bytes.get(at);
                bytes.put(at, (byte) (right ^ 1));
                try {
                    assertThat(Shards.documents(storage)).isEqualTo(whole);
                } catch (CorruptIndexException _) {
                    refused++;
                }
                bytes.put(at, right);
            }
        }
        return refused;
    }

    private static void receive(LuceneStorage storage, StoredFile file, KeptBucket bucket) throws IOException {
        try (ShardStorage.Download download = storage.download(file.file(), 1)) {
            download.stripes().getFirst().append(bucket.objects().get(file.key()), (int) file.offset(), (int)
                    file.file().length());
            download.finish();
        }
    }
}
