package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.ReaderState;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.SegmentReader;

/** Describes a writer's flushes as files and reader state. It serves one thread at a time. */
final class Captures {
    private final ShardFolder folder;
    private final DeleteTracker deletes;
    private final RowFiles rowFiles;

    /** The last capture's files stay until the next, so that the copy beside this writer need not download them. */
    private Runnable unpinLast = () -> {};

    Captures(ShardFolder folder, WriterDirectory directory, long term, List<LiveSegment> base) {
        this.folder = folder;
        this.deletes = new DeleteTracker(directory, term, base);
        this.rowFiles = new RowFiles(directory, term, base);
    }

    ShardWriter.Capture describe(List<SegmentReader> segments, Map<String, Amendments> amendments) throws IOException {
        ReaderState state = rowFiles.describe(deletes.describe(segments), amendments);
        List<IndexFile> files = filesOf(segments, state);
        Runnable unpinOlder = unpinLast;
        unpinLast = folder.pinWhole(files);
        unpinOlder.run();
        return new ShardWriter.Capture(files, state.encode(), folder.pinWhole(files));
    }

    private List<IndexFile> filesOf(List<SegmentReader> segments, ReaderState state) throws IOException {
        Set<String> names = new LinkedHashSet<>();
        for (SegmentReader segment : segments) names.addAll(SegmentFiles.of(segment.getSegmentInfo().info));
        for (ReaderState.Segment segment : state.segments()) names.addAll(segment.sideFiles());
        List<IndexFile> files = new ArrayList<>();
        for (String name : names) files.add(folder.require(name).file);
        return List.copyOf(files);
    }

    void close() {
        unpinLast.run();
    }
}
