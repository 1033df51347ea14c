package io.sluice.index.reader;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.amendment.Row;
import io.sluice.memory.Account;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Tells every cache what has changed in one segment. Caches reach it through {@link LiveSegment}, and ask one of two things:
 *
 * <ul>
 *   <li>Which documents were deleted or amended between two checkpoints, and what they were before. That is read from a log, which
 *       is written only while some cache follows it, and forgets its oldest changes. A cache that it no longer reaches starts again.
 *   <li>Which documents may have another value of a field. The amendments themselves tell that, however old the question, so what is
 *       costly to build and ignores deletes is never lost.
 * </ul>
 *
 * Each checkpoint is appended as it is opened, so a search computes no difference and takes no lock. Thread-safe.
 * journal/change-feed.md has the reasons.
 */
final class ChangeFeed {
    /** That lasts a full shard some tens of minutes of the standard updates. */
    private static final int DOCS_PER_LOG_BYTE = 2;

    private static final int LEAST_LOG_BYTES = 16 << 10;
    private static final int BYTES_PER_CHANGE = 10;
    private static final int BYTES_PER_ROW = 48;
    private static final int BYTES_PER_STEP = 64;

    /** A checkpoint, with the changes and their bytes from the log's beginning through it. */
    private record Step(Mark mark, long changes, long bytes) {}

    /**
     * The log at one moment. A later one may share the arrays, and writes only past this one's end.
     *
     * @param docs the changed documents after the first step, ascending within each
     * @param rowsBefore the amendments that each had before that step, if any
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Log(
            Step[] steps,
            int stepCount,
            int[] docs,
            @Nullable Row[] rowsBefore) {
        Step last() {
            return steps[stepCount - 1];
        }

        long bytesAfter(int step) {
            return last().bytes - steps[step].bytes;
        }

        int offsetAfter(int step) {
            return (int) (steps[step].changes - steps[0].changes);
        }

        /** Where the changes after this checkpoint begin, or -1 if it is not in the log. */
        int offsetAfter(Mark mark) {
            int low = 0;
            for (int high = stepCount - 1; low < high; ) {
                int middle = (low + high) >>> 1;
                if (mark.isAfter(steps[middle].mark)) low = middle + 1;
                else high = middle;
            }
            return steps[low].mark.equals(mark) ? offsetAfter(low) : -1;
        }

        Log with(Mark mark, int[] changed, @Nullable Row[] rows, long bytes) {
            int size = offsetAfter(stepCount - 1);
            Log next = new Log(
                    ArrayUtil.grow(steps, stepCount + 1),
                    stepCount + 1,
                    ArrayUtil.grow(docs, size + changed.length),
                    ArrayUtil.grow(rowsBefore, size + changed.length));
            next.steps[stepCount] = new Step(mark, last().changes + changed.length, last().bytes + bytes);
            System.arraycopy(changed, 0, next.docs, size, changed.length);
            System.arraycopy(rows, 0, next.rowsBefore, size, changed.length);
            return next;
        }

        /** Its newest part that takes no more than so many bytes. */
        Log within(long bytes) {
            int first = 0;
            while (bytesAfter(first) > bytes) first++;
            int from = offsetAfter(first);
            int to = offsetAfter(stepCount - 1);
            return new Log(
                    Arrays.copyOfRange(steps, first, stepCount),
                    stepCount - first,
                    Arrays.copyOfRange(docs, from, to),
                    Arrays.copyOfRange(rowsBefore, from, to));
        }
    }

    private final @Nullable Account memory;
    private final long maxBytes;
    private volatile Position latest;
    /** Null while no cache follows it. */
    private volatile @Nullable Log log;
    /** The newest checkpoint that a cache has asked about. A race can only make it a little older. */
    private volatile Mark followed;

    /** @param memory null for a segment outside any checkpoint, to which nothing is appended */
    ChangeFeed(Position start, @Nullable Account memory) {
        this.memory = memory;
        this.maxBytes = Math.max(LEAST_LOG_BYTES, start.deletes().maxDoc() / DOCS_PER_LOG_BYTE);
        this.latest = start;
        this.followed = Mark.of(start);
    }

    /** A position that is no later than the latest, as a new primary may open, changes nothing. */
    synchronized void append(Position next) {
        if (!Mark.of(next).isAfter(Mark.of(latest))) return;
        Log before = log;
        if (before != null) replace(extended(before, next));
        latest = next;
    }

    /** Null if there is no room, or no cache that is recent enough to be corrected. */
    private @Nullable Log extended(Log before, Position next) {
        int[] changed = next.changedSince(latest);
        long bytes = BYTES_PER_STEP + (long) BYTES_PER_CHANGE * changed.length;
        if (bytes > maxBytes) return null;
        @Nullable Row[] rows = new Row[changed.length];
        for (int i = 0; i < rows.length && bytes <= maxBytes; i++) {
            Row row = latest.amendments().row(changed[i]);
            rows[i] = row;
            if (row != null) bytes += BYTES_PER_ROW + row.bytes().length;
        }
        if (bytes > maxBytes) return null;
        // Trimming copies the log, so it makes room for many steps.
        Log kept = before.bytesAfter(0) + bytes <= maxBytes ? before : before.within((maxBytes - bytes) / 4 * 3);
        return kept.steps[0].mark.isAfter(followed) ? null : kept.with(Mark.of(next), changed, rows, bytes);
    }

    private void replace(@Nullable Log next) {
        Log before = log;
        if (memory == null || before == null) return;
        long more = (next == null ? 0 : next.bytesAfter(0)) - before.bytesAfter(0);
        boolean fits = more <= 0 || memory.tryTake(more);
        if (!fits) memory.release(before.bytesAfter(0));
        else if (more < 0) memory.release(-more);
        log = fits ? next : null;
    }

    /** Call it when the segment has closed. */
    synchronized void close() {
        replace(null);
    }

    /** Returns whether the log will tell of the changes after this checkpoint. */
    boolean follow(Mark mark) {
        Log known = log;
        noteFollowed(mark);
        return (known != null ? known : begin()).offsetAfter(mark) >= 0;
    }

    private synchronized Log begin() {
        Log known = log;
        if (known != null) return known;
        Log empty = new Log(new Step[] {new Step(Mark.of(latest), 0, 0)}, 1, new int[0], new Row[0]);
        log = empty;
        return empty;
    }

    private void noteFollowed(Mark mark) {
        if (mark.isAfter(followed)) followed = mark;
    }

    /** Null unless the log reaches from the one checkpoint on to the other. */
    @Nullable
    Changes between(Mark earlier, Mark later) {
        Log known = log;
        if (known == null || earlier.isAfter(later)) return null;
        int from = known.offsetAfter(earlier);
        int to = known.offsetAfter(later);
        if (from < 0 || to < 0) return null;
        noteFollowed(later);
        return new Changes(known.docs, known.rowsBefore, from, to);
    }

    /** See {@link LiveSegment#amendedSince}. */
    int @Nullable [] amendedBetween(long seqNo, Amendments view, String field) {
        Amendments later = seqNo <= view.lastSeqNo() ? view : latest.amendments();
        if (seqNo > later.lastSeqNo()) return null;
        if (!later.amends(field)) return new int[0];
        return IntStream.of(later.docsAfter(Math.min(seqNo, view.lastSeqNo())))
                .filter(later.values(field)::has)
                .toArray();
    }
}
