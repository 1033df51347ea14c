package io.sluice.index.writer;

import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.reader.SegmentCores;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexDeletionPolicy;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.StringHelper;

/**
 * Makes the Lucene commit that an IndexWriter needs out of a checkpoint's reader. The commit and its delete files stay
 * in the writer's directory. They are never shipped, so their names need no term.
 */
final class Promotion {
    /** The commit would otherwise hold the base's files on disk for as long as the writer lives. */
    static final IndexDeletionPolicy KEEP_NO_COMMIT = new IndexDeletionPolicy() {
        @Override
        public void onInit(List<? extends IndexCommit> commits) {
            commits.forEach(IndexCommit::delete);
        }

        @Override
        public void onCommit(List<? extends IndexCommit> commits) {
            onInit(commits);
        }
    };

    private Promotion() {}

    static void commit(long term, List<LiveSegment> base, WriterDirectory directory) throws IOException {
        SegmentInfos infos = new SegmentInfos(ReaderState.LUCENE_MAJOR);
        infos.counter = SegmentFiles.firstNumber(term);
        for (LiveSegment segment : base) {
            SegmentInfo info = SegmentCores.readInfo(directory, segment.state().name());
            SegmentFiles.of(info).forEach(directory::adopt);
            infos.add(withDeletes(info, segment));
        }
        infos.commit(directory);
    }

    private static SegmentCommitInfo withDeletes(SegmentInfo info, LiveSegment segment) throws IOException {
        byte[] id = StringHelper.randomId();
        SegmentCommitInfo intact = new SegmentCommitInfo(info, 0, 0, -1, -1, -1, id);
        Bits live = segment.position().unremoved();
        if (live == null) return intact;
        int deleted = segment.position().removedCount();
        info.getCodec().liveDocsFormat().writeLiveDocs(live, info.dir, intact, deleted, IOContext.DEFAULT);
        return new SegmentCommitInfo(info, deleted, 0, intact.getNextDelGen(), -1, -1, id);
    }
}
