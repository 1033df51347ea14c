package io.sluice.index.reader;

import io.sluice.index.folder.FolderDirectory;
import io.sluice.index.folder.ShardFolder;
import io.sluice.shard.CommitPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The reader of one commit point. It never reopens: the next commit point gets its own, which shares what is unchanged. */
public final class CheckpointReader extends DirectoryReader {
    private final List<LiveSegment> segments;
    private final Runnable unpinFiles;

    private CheckpointReader(Directory directory, List<LiveSegment> segments, Runnable unpinFiles) throws IOException {
        super(directory, segments.toArray(LeafReader[]::new), null);
        this.segments = segments;
        this.unpinFiles = unpinFiles;
    }

    /** The caller holds {@code previous} open during the call. */
    public static CheckpointReader open(
            CommitPoint commitPoint, @Nullable CheckpointReader previous, ShardFolder folder, SegmentCores cores)
            throws IOException {
        Map<String, LiveSegment> reusable = new HashMap<>();
        if (previous != null) {
            for (LiveSegment segment : previous.segments)
                reusable.put(segment.state().name(), segment);
        }
        Runnable unpinFiles = folder.pinWhole(commitPoint.files());
        List<LiveSegment> segments = new ArrayList<>();
        try {
            List<ReaderState.Segment> states =
                    ReaderState.decode(commitPoint.readerState()).segments();
            boolean merged = states.size() < reusable.size();
            for (ReaderState.Segment state : states)
                segments.add(LiveSegment.open(state, reusable.get(state.name()), cores, merged));
            cores.onOpened(segments);
            return new CheckpointReader(cores.directory(), segments, unpinFiles);
        } catch (IOException | RuntimeException e) {
            release(segments, unpinFiles);
            throw e;
        }
    }

    private static void release(List<LiveSegment> segments, Runnable unpinFiles) throws IOException {
        try {
            IOUtils.applyToAll(segments, LiveSegment::decRef);
        } finally {
            unpinFiles.run();
        }
    }

    /** Whether the reader is of a copy whose sources or positions are still being downloaded. */
    public static boolean isPartial(DirectoryReader reader) {
        return reader.directory() instanceof FolderDirectory files && files.folder.isPartial();
    }

    public List<LiveSegment> segments() {
        return segments;
    }

    @Override
    protected void doClose() throws IOException {
        release(segments, unpinFiles);
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    public long getVersion() {
        throw hasNoCommit();
    }

    @Override
    public boolean isCurrent() {
        throw hasNoCommit();
    }

    @Override
    public IndexCommit getIndexCommit() {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged() {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged(ExecutorService executor) {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged(IndexCommit commit) {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged(IndexCommit commit, ExecutorService executor) {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged(IndexWriter writer, boolean applyAllDeletes) {
        throw hasNoCommit();
    }

    @Override
    protected DirectoryReader doOpenIfChanged(IndexWriter writer, boolean applyAllDeletes, ExecutorService executor) {
        throw hasNoCommit();
    }

    private static UnsupportedOperationException hasNoCommit() {
        return new UnsupportedOperationException("a checkpoint's reader has no Lucene commit and never reopens");
    }
}
