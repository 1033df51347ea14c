package io.sluice.search.match;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;

/**
 * A {@link Scan} of many documents. Terms are combined as bits, in a window that fits the processor's
 * cache. Ranges of numbers are then checked on what is left, as bits too if that is much, and else as a list.
 */
final class WindowScan {
    private static final int WINDOW_DOCS = 1 << 15;

    /** A range is read from the index if all else leaves over half the documents, and it leaves under one in so many. */
    private static final int DOCS_PER_MATCH_OF_A_LEADING_RANGE = 8;
    /** With so many matches, a window is not worth listing. */
    private static final int DENSE_MATCHES = 1_024;

    private final int windowDocs = Thresholds.size(WINDOW_DOCS, Long.SIZE);
    private final int denseFrom = Thresholds.size(DENSE_MATCHES, 12);
    private final Matcher listed;
    private final List<RangeMatcher> checked = new ArrayList<>();
    private final List<Bits> masks = new ArrayList<>();
    private final FixedBitSet window;
    private final int end;
    private int next;

    WindowScan(Condition condition, LeafReaderContext segment, int from, int to) throws IOException {
        Condition.All all =
                condition instanceof Condition.All own ? own : new Condition.All(List.of(condition), List.of());
        int maxDoc = segment.reader().maxDoc();
        List<Matcher> required = new ArrayList<>();
        long candidates = maxDoc;
        for (Condition member : all.required()) {
            if (!(member instanceof Condition.InRange range)) {
                required.add(member.open(segment));
                candidates = Math.min(candidates, required.getLast().cost());
            } else if (!range.range().covers(segment.reader())) {
                Bits mask = range.range().listed(segment.reader(), range.columns());
                if (mask != null) masks.add(mask);
                else checked.add(range.openRange(segment));
            }
        }
        for (RangeMatcher range : List.copyOf(checked)) {
            if (candidates > maxDoc / 2 && range.cost() < maxDoc / DOCS_PER_MATCH_OF_A_LEADING_RANGE) {
                checked.remove(range);
                required.add(range);
                candidates = range.cost();
            }
        }
        for (Matcher range : checked) range.expect(candidates);
        if (required.isEmpty()) required.add(new EveryMatcher(maxDoc));
        List<Matcher> excluded = new ArrayList<>();
        for (Condition member : all.excluded()) excluded.add(member.open(segment));
        this.listed = required.size() + excluded.size() == 1
                ? required.getFirst()
                : new AllMatcher(required, excluded, maxDoc);
        Bits live = segment.reader().getLiveDocs();
        if (live != null) masks.add(live);
        this.window = new FixedBitSet(Math.min(to - from, windowDocs));
        this.next = from;
        this.end = to;
    }

    /** Replaces the batch's documents with the next matches. Returns false if there are no more. */
    boolean next(MatchBatch batch) throws IOException {
        batch.clear();
        while (batch.size() == 0 && next < end) {
            while (!batch.isFull() && next < end) {
                int from = fillWindow();
                if (batch.size() == 0 && window.cardinality() >= denseFrom && checkedAsBits(from)) {
                    batch.set(window, from);
                    if (batch.size() > 0) return true;
                    batch.clear();
                } else {
                    batch.add(window, from);
                }
            }
            for (Matcher range : checked) batch.narrow(range.keep(batch.docs(), batch.size()));
        }
        return batch.size() > 0;
    }

    private boolean checkedAsBits(int from) throws IOException {
        for (RangeMatcher range : checked) {
            RequestWork.checkIn();
            if (!range.keep(window, from)) return false;
        }
        return true;
    }

    /** Counts the matches, and may stop once they are more than the limit. */
    long count(long limit, MatchBatch batch) throws IOException {
        long count = 0;
        while (count <= limit && next < end) {
            if (checked.isEmpty()) {
                fillWindow();
                count += window.cardinality();
            } else if (next(batch)) {
                count += batch.size();
            }
        }
        return count;
    }

    /** Like {@link #next}, but it stops at the first window that has any. */
    boolean nextFew(MatchBatch batch) throws IOException {
        batch.clear();
        while (batch.size() == 0 && next < end) {
            batch.add(window, fillWindow());
            for (Matcher range : checked) batch.narrow(range.keep(batch.docs(), batch.size()));
        }
        return batch.size() > 0;
    }

    /** Returns where the window begins. */
    private int fillWindow() throws IOException {
        RequestWork.checkIn();
        int from = next;
        int to = from + Math.min(window.length(), end - from);
        window.clear();
        // Each window is then one page of a column.
        next = Math.max(to, listed.addTo(window, from, to) & -windowDocs);
        for (Bits mask : masks) mask.applyMask(window, from);
        return from;
    }

    int reached() {
        return Math.min(next, end);
    }
}
