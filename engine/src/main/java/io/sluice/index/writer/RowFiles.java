package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.amendment.Row;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.reader.ReaderState.Amended;
import io.sluice.index.reader.ReaderState.RowFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;

/**
 * Ships a writer's amendments. A segment's latest rows ride in every checkpoint until that has cost as much as a file, and
 * {@link RowFilePolicy} keeps the files few. It serves one thread at a time.
 */
final class RowFiles {
    /** Rows this short cost about as much as naming a file in each manifest would. */
    private static final int TINY_BYTES = 128;
    /** What one more file costs beside its bytes, in requests and bookkeeping. */
    private static final int FILE_COST_BYTES = 8 << 10;

    private static final Shipped NOTHING = new Shipped(Amended.NONE, 0);

    private final WriterDirectory directory;
    private Map<String, Shipped> shipped = new HashMap<>();
    private long nextNumber;

    private record Shipped(Amended state, long recentBytesSent) {}

    RowFiles(WriterDirectory directory, long term, List<LiveSegment> base) {
        this.directory = directory;
        this.nextNumber = SegmentFiles.firstNumber(term);
        for (LiveSegment segment : base)
            shipped.put(segment.state().name(), new Shipped(segment.state().amended(), 0));
    }

    /** Adds the amendments to a description of the segments, writes the files that are due, and deletes the rest. */
    ReaderState describe(ReaderState segments, Map<String, Amendments> amendments) throws IOException {
        Map<String, Shipped> next = new HashMap<>();
        List<ReaderState.Segment> states = new ArrayList<>();
        for (ReaderState.Segment segment : segments.segments()) {
            String name = segment.name();
            Shipped last = Objects.requireNonNullElse(shipped.remove(name), NOTHING);
            Shipped now = ship(name, last, Objects.requireNonNull(amendments.get(name)));
            next.put(name, now);
            states.add(segment.with(now.state));
        }
        for (Shipped gone : shipped.values()) delete(gone.state.files());
        shipped = next;
        return new ReaderState(states);
    }

    private Shipped ship(String segment, Shipped last, Amendments amendments) throws IOException {
        if (amendments.isEmpty()) return NOTHING;
        List<RowFile> files = last.state.files();
        long filed = files.isEmpty() ? -1 : files.getLast().throughSeqNo();
        long[] seqNos = amendments.seqNosAfter(filed);
        if (seqNos.length < FILE_COST_BYTES) {
            byte[] recent = Row.encodeAll(amendments.rowsBetween(filed, Long.MAX_VALUE));
            long sent = last.recentBytesSent + recent.length;
            if (recent.length <= TINY_BYTES || sent <= FILE_COST_BYTES)
                return new Shipped(new Amended(amendments.count(), amendments.lastSeqNo(), files, recent), sent);
        }
        List<RowFile> kept = new ArrayList<>(files);
        for (int from = 0; from < seqNos.length; from += RowFilePolicy.MAX_ROWS) {
            int to = Math.min(seqNos.length, from + RowFilePolicy.MAX_ROWS);
            int first = RowFilePolicy.firstToJoin(kept, to - from);
            if (first == kept.size() || !replace(segment, kept, first, kept.size(), seqNos[to - 1], amendments))
                replace(segment, kept, kept.size(), kept.size(), seqNos[to - 1], amendments);
        }
        while (RowFilePolicy.isWasteful(kept, amendments.count())) {
            RowFilePolicy.Span span = RowFilePolicy.toClean(
                    kept,
                    amendments.countRows(
                            kept.stream().mapToLong(RowFile::throughSeqNo).toArray()));
            long through = kept.get(span.to() - 1).throughSeqNo();
            if (!replace(segment, kept, span.from(), span.to(), through, amendments)) break;
        }
        return new Shipped(new Amended(amendments.count(), amendments.lastSeqNo(), List.copyOf(kept), new byte[0]), 0);
    }

    /**
     * Puts one file in the place of some, with those rows of their range that no later row has replaced. New rows alone have their room.
     * False if older ones have none to be written again, and nothing has then changed.
     */
    private boolean replace(
            String segment, List<RowFile> files, int from, int to, long throughSeqNo, Amendments amendments)
            throws IOException {
        List<Row> rows =
                amendments.rowsBetween(from == 0 ? -1 : files.get(from - 1).throughSeqNo(), throughSeqNo);
        byte[] content = Row.encodeAll(rows);
        Runnable giveRoomBack = from == to ? () -> {} : directory.claim(content.length);
        if (giveRoomBack == null) return false;
        try {
            List<RowFile> replaced = files.subList(from, to);
            delete(replaced);
            replaced.clear();
            if (rows.isEmpty()) return true;
            String name = SegmentFiles.rows(segment, nextNumber++);
            try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
                out.writeBytes(content, content.length);
            }
            files.add(from, new RowFile(name, rows.size(), throughSeqNo));
            return true;
        } finally {
            giveRoomBack.run();
        }
    }

    private void delete(List<RowFile> files) throws IOException {
        for (RowFile file : files) directory.deleteFile(file.name());
    }
}
