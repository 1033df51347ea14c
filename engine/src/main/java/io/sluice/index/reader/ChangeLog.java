package io.sluice.index.reader;

import io.sluice.index.amendment.Row;
import io.sluice.index.document.MetadataFields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes to one segment, with what each document was before. A cache that kept {@link Position}s would keep every
 * page that has been replaced since, so it keeps a {@link Mark} and asks here. Any thread may call it.
 */
public final class ChangeLog {
    private static final int BYTES_PER_CHANGE = 12;
    private static final int ROW_BYTES = 48;
    private static final int BYTES_PER_STEP = 144;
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

    /**
     * @param docs ascending
     * @param rows what each had before, or null if it had no amendment
     * @param nestedRows those that their nested documents had, by root
     */
    private record Step(
            Mark from, Mark to, int[] docs, @Nullable Row[] rows, Map<Integer, List<Row>> nestedRows, long bytes) {}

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
        int[] docs = IntStream.of(position.changedSince(latest, ANY_AMENDMENT))
                .filter(latest::isLive)
                .toArray();
        @Nullable Row[] rows = new Row[docs.length];
        Map<Integer, List<Row>> nestedRows = new HashMap<>(0);
        long stepBytes = BYTES_PER_STEP;
        // A step that passes the limit is dropped below, with all before it.
        for (int i = 0; i < docs.length && stepBytes <= maxBytes; i++) {
            Row row = latest.amendments().row(docs[i]);
            rows[i] = row;
            stepBytes += BYTES_PER_CHANGE + (row == null ? 0 : ROW_BYTES + row.bytes().length);
            if (row == null || position.families() == null) continue;
            List<Row> nested = latest.amendments().rowsNestedIn(row);
            if (!nested.isEmpty()) nestedRows.put(docs[i], nested);
            for (Row one : nested) stepBytes += 2 * ROW_BYTES + one.bytes().length;
        }
        newestFirst.addFirst(new Step(Mark.of(latest), mark, docs, rows, nestedRows, stepBytes));
        latest = position;
        bytes += stepBytes;
        while (bytes > maxBytes) bytes -= newestFirst.removeLast().bytes();
        return mark;
    }

    /** What happened from the mark to this position. Null if the log does not reach from one to the other, or has too many. */
    public synchronized @Nullable Since since(Mark mark, Position position, long maxChanges) {
        Mark reached = note(position);
        List<Step> steps = new ArrayList<>();
        long changes = 0;
        for (Step step : newestFirst) {
            if (reached.equals(mark) || changes > maxChanges) break;
            if (!step.to().equals(reached)) continue;
            steps.add(step);
            changes += step.docs().length;
            reached = step.from();
        }
        return reached.equals(mark) && changes <= maxChanges ? new Since(steps.reversed(), (int) changes) : null;
    }

    /** The documents that were live at a mark, and have been deleted or amended since. */
    public static final class Since {
        private final List<Step> oldestFirst;

        /** Ascending. Each is a document in its upper half, and in the lower the step that first changed it. */
        private final long[] changes;

        private Since(List<Step> oldestFirst, int count) {
            long[] all = new long[count];
            int size = 0;
            for (int step = 0; step < oldestFirst.size(); step++) {
                for (int doc : oldestFirst.get(step).docs()) all[size++] = (long) doc << Integer.SIZE | step;
            }
            Arrays.sort(all);
            size = 0;
            for (long change : all) {
                if (size == 0 || docOf(all[size - 1]) != docOf(change)) all[size++] = change;
            }
            this.oldestFirst = oldestFirst;
            this.changes = Arrays.copyOf(all, size);
        }

        private static int docOf(long change) {
            return (int) (change >>> Integer.SIZE);
        }

        public int size() {
            return changes.length;
        }

        /** Ascending, in a new array. */
        public int[] docs() {
            int[] docs = new int[changes.length];
            Arrays.setAll(docs, i -> docOf(changes[i]));
            return docs;
        }

        /** For some of the {@link #docs}, ascending. The view is at the position that was asked about. */
        public Changes among(int[] gone, LiveSegment view) {
            Position now = view.position();
            List<Row> rows = new ArrayList<>();
            boolean sameValues = true;
            int at = 0;
            for (int doc : gone) {
                while (docOf(changes[at]) != doc) at++;
                Step step = oldestFirst.get((int) changes[at]);
                Row was = step.rows()[Arrays.binarySearch(step.docs(), doc)];
                rows.addAll(step.nestedRows().getOrDefault(doc, List.of()));
                if (was != null) rows.add(was);
                Row row = now.amendments().row(doc);
                sameValues &= row == null || (was != null && was.seqNo() == row.seqNo());
            }
            return new Changes(
                    gone,
                    sameValues
                            ? view
                            : view.at(now.with(now.removed(), now.amendments().only(rows))),
                    IntStream.of(gone).filter(now::isLive).toArray());
        }
    }
}
