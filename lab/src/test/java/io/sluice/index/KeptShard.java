package io.sluice.index;

import io.sluice.id.CheckpointId;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.util.IOUtils;

/** A shard that starts from a folder of segments and leaves it as it is, so that any number of runs can share it. */
public final class KeptShard implements Closeable {
    /** Thin segments are small for their documents, and would otherwise be merged into far fewer than a real shard has. */
    private static final long MAX_MERGED_BYTES = 4 << 20;

    public final ShardWriter writer;
    private final Path scratch = Files.createTempDirectory("sluice-shard");
    private final IndexResources resources;
    private final LuceneStorage storage;
    private long checkpoint;

    public KeptShard(Path kept, Analyzer analyzer) throws IOException {
        List<IndexFile> files = new ArrayList<>();
        try (Stream<Path> paths = Files.list(kept.toAbsolutePath())) {
            for (Path path : paths.toList())
                files.add(describe(Files.createSymbolicLink(scratch.resolve(path.getFileName()), path)));
        }
        files.sort(Comparator.comparingLong(IndexFile::length).reversed());
        resources = new IndexResources(new IndexResources.Limits(Long.MAX_VALUE, MAX_MERGED_BYTES, Duration.ofDays(1)));
        storage = LuceneStorage.open(scratch, resources, damage -> {
            throw new AssertionError(damage);
        });
        List<ReaderState.Segment> segments = new ArrayList<>();
        for (IndexFile file : files) {
            if (!storage.has(file)) throw new IOException("the shard did not take " + file);
            if (file.name().endsWith(SegmentFiles.DATA))
                segments.add(ReaderState.Segment.asWritten(IndexFileNames.parseSegmentName(file.name())));
        }
        CommitPoint base = new CommitPoint(files, new ReaderState(segments).encode(), new byte[0], 0, 0);
        writer = storage.openWriter(1, base, analyzer, new FakeLink());
    }

    private static IndexFile describe(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        try (InputStream in = new CheckedInputStream(Files.newInputStream(file), checksum)) {
            long length = in.transferTo(OutputStream.nullOutputStream());
            return new IndexFile(file.getFileName().toString(), length, (int) checksum.getValue());
        }
    }

    /** Waits for merges first, so that runs agree on the segments. The caller closes the view. */
    public ShardView refresh() throws IOException {
        while (writer.mergeStats().current() > 0) LockSupport.parkNanos(200_000);
        ShardWriter.Capture capture = writer.capture();
        storage.serve(
                new CheckpointId(1, ++checkpoint),
                new CommitPoint(capture.files(), capture.readerState(), new byte[0], 0, 0));
        storage.keepOnly(Bucket.namesOf(capture.files()));
        capture.release().run();
        return Shards.view(storage);
    }

    @Override
    public void close() throws IOException {
        storage.close();
        resources.close();
        try (Stream<Path> left = Files.list(scratch)) {
            IOUtils.deleteFilesIgnoringExceptions(left.toList());
        }
        IOUtils.deleteFilesIgnoringExceptions(scratch);
    }
}
