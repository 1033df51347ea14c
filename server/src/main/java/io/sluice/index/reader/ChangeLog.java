package io.sluice.index.reader;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.amendment.Row;
import io.sluice.index.document.MetadataFields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes to one segment, with what each document was before. A cache that kept {@link Position}s would keep every
 * page that has been replaced since, so it keeps a {@link Mark} and asks here. Any thread may call it.
 */
public final class ChangeLog {
    private static final int BYTES_PER_CHANGE = 64;
    private static final int BYTES_PER_STEP = 128;
    private static final List<String> ANY_AMENDMENT = List.of(MetadataFields.SEQ_NO);

    /** Names a position of a segment. Both numbers only grow from one published checkpoint to the next. */
    public record Mark(int deleted, long amendedThrough) {
        public static Mark of(Position position) {
            return new Mark(position.deletedCount(), position.amendments().lastSeqNo());
        }

        public boolean isAfter(Mark other) {
            return deleted > other.deleted || amendedThrough > other.amendedThrough;
        }
    }

    /**
     * Both lists are ascending.
     *
     * @param gone the documents that were live at the mark, and have been deleted or amended since
     * @param before the segment as it was at the mark, but only for those documents
     * @param amended those of them that are still live
     */
    public record Changes(int[] gone, LiveSegment before, int[] amended) {}

    /** @param row null if it had no amendment */
    private record Was(int doc, @Nullable Row row) {}

    private record Step(Mark from, Mark to, List<Was> docs, long bytes) {}

    private final long maxBytes;
    private final Deque<Step> newestFirst = new ArrayDeque<>();
    private Position latest;
    private long bytes;

    public ChangeLog(Position start, long maxBytes) {
        this.latest = start;
        this.maxBytes = maxBytes;
    }

    /** Makes this a position that later changes can be told from, unless a later one has been noted first. */
    public synchronized Mark note(Position position) {
        Mark mark = Mark.of(position);
        if (!mark.isAfter(Mark.of(latest))) return mark;
        List<Was> docs = new ArrayList<>();
        long stepBytes = BYTES_PER_STEP;
        for (int doc : position.changedSince(latest, ANY_AMENDMENT)) {
            if (stepBytes > maxBytes) break;
            if (!latest.isLive(doc)) continue;
            Row row = latest.amendments().row(doc);
            docs.add(new Was(doc, row));
            stepBytes += BYTES_PER_CHANGE + (row == null ? 0 : row.bytes().length);
        }
        newestFirst.addFirst(new Step(Mark.of(latest), mark, docs, stepBytes));
        latest = position;
        bytes += stepBytes;
        while (bytes > maxBytes) bytes -= newestFirst.removeLast().bytes();
        return mark;
    }

    /** What happened from the mark to this view. Null if the log does not reach from one to the other, or has too many. */
    public @Nullable Changes since(Mark mark, LiveSegment view, long maxChanges) {
        Map<Integer, Was> earliest = earliestSince(mark, view.position(), maxChanges);
        if (earliest == null) return null;
        Position now = view.position();
        List<Row> rows = new ArrayList<>();
        boolean sameValues = true;
        for (Was was : earliest.values()) {
            if (was.row() != null) rows.add(was.row());
            Row row = now.amendments().row(was.doc());
            sameValues &= row == null || (was.row() != null && was.row().seqNo() == row.seqNo());
        }
        int[] gone = earliest.keySet().stream().mapToInt(Integer::intValue).toArray();
        return new Changes(
                gone,
                sameValues ? view : view.at(new Position(now.deletes(), only(rows, view))),
                IntStream.of(gone).filter(now::isLive).toArray());
    }

    private static Amendments only(List<Row> rows, LiveSegment view) {
        return Amendments.none(view.core()).with(rows);
    }

    private synchronized @Nullable Map<Integer, Was> earliestSince(Mark mark, Position position, long maxChanges) {
        Mark reached = note(position);
        Map<Integer, Was> earliest = new TreeMap<>();
        for (Step step : newestFirst) {
            if (reached.equals(mark) || earliest.size() > maxChanges) break;
            if (!step.to().equals(reached)) continue;
            for (Was was : step.docs()) earliest.put(was.doc(), was);
            reached = step.from();
        }
        return reached.equals(mark) && earliest.size() <= maxChanges ? earliest : null;
    }
}
