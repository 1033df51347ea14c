package io.sluice.index.writer;

import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.DeleteBitmap;
import io.sluice.index.reader.DocIdGaps;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.ReaderState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Turns a writer's live docs into bitmaps and deltas. A delta is sent again with every checkpoint, so it is folded
 * into a new bitmap once sending it has cost as much as that bitmap will. It serves one thread at a time.
 */
final class DeleteTracker {
    /** A delta this short costs about as much as naming a bitmap in each manifest would. */
    private static final int TINY_DELTA_BYTES = 128;
    /** What one more file costs beside its bytes, in requests and bookkeeping. */
    private static final int FILE_COST_BYTES = 16 << 10;
    /** Segments of one size come due together. Past this, the rest wait for the next checkpoint. */
    private static final int BITMAP_BYTES_PER_CAPTURE = 256 << 10;

    private final WriterDirectory directory;
    private Map<String, Tracked> tracked = new HashMap<>();
    private long nextBitmapNumber;

    /** @param live the live docs that the state describes, or null for all */
    private record Tracked(
            ReaderState.Segment state, @Nullable Bits live, long deltaBytesSent) {}

    DeleteTracker(WriterDirectory directory, long term, List<LiveSegment> base) {
        this.directory = directory;
        this.nextBitmapNumber = SegmentFiles.firstNumber(term);
        for (LiveSegment segment : base) {
            tracked.put(
                    segment.state().name(),
                    new Tracked(segment.state(), segment.position().unremoved(), 0));
        }
    }

    /** Describes the segments, writes the bitmaps that are due, and deletes those that are replaced. */
    ReaderState describe(List<SegmentReader> segments) throws IOException {
        Map<String, Tracked> next = new HashMap<>();
        List<ReaderState.Segment> states = new ArrayList<>();
        long bitmapBytes = 0;
        for (SegmentReader segment : segments) {
            Tracked current = withNewDeletes(segment);
            long size = DeleteBitmap.estimateBytes(segment.maxDoc(), segment.numDeletedDocs());
            int delta = current.state().delta().length;
            boolean due = delta > TINY_DELTA_BYTES && current.deltaBytesSent() > size + FILE_COST_BYTES;
            if (due && (bitmapBytes < BITMAP_BYTES_PER_CAPTURE || delta >= size)) {
                current = withBitmapIfRoom(segment, current);
                bitmapBytes += size;
            }
            next.put(segment.getSegmentName(), current);
            states.add(current.state());
        }
        for (Tracked old : tracked.values()) {
            String bitmap = old.state().bitmap();
            Tracked successor = next.get(old.state().name());
            if (bitmap != null
                    && (successor == null || !bitmap.equals(successor.state().bitmap()))) {
                directory.deleteFile(bitmap);
            }
        }
        tracked = next;
        return new ReaderState(states);
    }

    private Tracked withNewDeletes(SegmentReader segment) {
        String name = segment.getSegmentName();
        Tracked last = tracked.get(name);
        if (last == null) last = new Tracked(ReaderState.Segment.asWritten(name), null, 0);
        ReaderState.Segment state = last.state();
        // Deletes only ever grow, so an equal count means equal bits.
        if (segment.numDeletedDocs() != state.deletedCount()) {
            int[] old = DocIdGaps.decode(state.delta(), segment.maxDoc());
            int[] added = DocIdGaps.newlyDeleted(last.live(), segment.getLiveDocs());
            if (state.deletedCount() + added.length != segment.numDeletedDocs()) {
                throw new IllegalStateException("a deleted document of segment " + name + " came back");
            }
            state = state.withDeletes(segment.numDeletedDocs(), state.bitmap(), DocIdGaps.encode(union(old, added)));
        }
        return new Tracked(state, segment.getLiveDocs(), last.deltaBytesSent() + state.delta().length);
    }

    private static int[] union(int[] left, int[] right) {
        int[] all = new int[left.length + right.length];
        for (int i = 0, l = 0, r = 0; i < all.length; i++) {
            all[i] = r == right.length || (l < left.length && left[l] < right[r]) ? left[l++] : right[r++];
        }
        return all;
    }

    /** On a full disk the delta goes on growing. */
    private Tracked withBitmapIfRoom(SegmentReader segment, Tracked without) throws IOException {
        byte[] content = DeleteBitmap.encode(segment.getLiveDocs(), segment.numDeletedDocs());
        Runnable giveRoomBack = directory.claim(content.length);
        if (giveRoomBack == null) return without;
        String name = SegmentFiles.bitmap(segment.getSegmentName(), nextBitmapNumber++);
        try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
            out.writeBytes(content, content.length);
        } finally {
            giveRoomBack.run();
        }
        var state = ReaderState.Segment.asWritten(segment.getSegmentName())
                .withDeletes(segment.numDeletedDocs(), name, new byte[0]);
        return new Tracked(state, segment.getLiveDocs(), 0);
    }
}
