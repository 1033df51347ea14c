package io.sluice.index.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.binary.Crc32c;
import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.index.reader.SegmentCores;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.misc.store.DirectIODirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What searches seldom read stays out of the page cache. */
final class PageCacheTest {
    @TempDir
    Path folder;

    @Test
    void aScrubReadsPastTheCache() throws IOException {
        assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(folder).type()), "needs direct I/O");
        byte[] bytes = new byte[3_000_001];
        new Random(1).nextBytes(bytes);
        try (Directory direct = new DirectIODirectory(new NIOFSDirectory(folder), 1 << 18, 0) {
                    @Override
                    protected boolean useDirectIO(String name, IOContext context, OptionalLong length) {
                        return true;
                    }
                };
                IndexOutput out = direct.createOutput("a.cfs", IOContext.DEFAULT)) {
            out.writeBytes(bytes, bytes.length);
        }
        Path path = folder.resolve("a.cfs");
        IndexFile file = new IndexFile("a.cfs", bytes.length, Crc32c.of(bytes));

        assertThat(WholeFile.matchesOnDisk(path, file, _ -> {})).isTrue();
        assertThat(WholeFile.matchesOnDisk(path, new IndexFile("a.cfs", bytes.length, ~file.checksum()), _ -> {}))
                .isFalse();
        assertThat(startIsCached(path)).isFalse();
        assertThat(WholeFile.matches(path, file)).isTrue();
        assertThat(startIsCached(path)).isTrue();
    }

    @Test
    void sourcesAreNotPagedIn() throws IOException {
        Random random = new Random(1);
        try (Directory directory = new NIOFSDirectory(folder, NoLockFactory.INSTANCE)) {
            try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setCodec(new SluiceCodec()))) {
                for (int i = 0; i < 1_000; i++) {
                    byte[] source = new byte[2_000];
                    random.nextBytes(source);
                    writer.addDocument(List.of(
                            new StoredField("_source", source), new TextField("title", "word" + i, Field.Store.NO)));
                }
            }
            ShardFolder shard = new ShardFolder(folder, Runnable::run, ResidentMemory.NONE, DiskSpace::of);
            long pagedIn = SearchedParts.pageIn(shard, SegmentCores.readInfo(directory, "_0"));
            assertThat(pagedIn).isBetween(4_000L, directory.fileLength("_0.cfs") / 20);
        }
    }

    private static boolean startIsCached(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, 4096).isLoaded();
        }
    }
}
