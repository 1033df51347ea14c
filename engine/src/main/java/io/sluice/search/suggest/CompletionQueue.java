package io.sluice.search.suggest;

import io.sluice.query.clause.TermList;
import io.sluice.query.limit.RequestWork;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/** Gives the forms that complete a prefix in the {@link Completions} of several segments, the best first. It looks at no other. */
final class CompletionQueue {
    private static final int BYTES_A_RANGE = 96;

    /** Forms that begin alike, and the best of them. */
    record Range(Completions all, LeafReaderContext segment, int from, int to, int boost, int best, long score) {
        BytesRef form() {
            return all.forms.term(best);
        }

        int weight() {
            return all.weight(best);
        }
    }

    private final PriorityQueue<Range> ranges = new PriorityQueue<>(
            Comparator.comparingLong(Range::score).reversed().thenComparing(Range::form));
    private int mostRanges;

    CompletionQueue() {}

    static long scoreOf(int weight, int boost) {
        return weight == 0 || boost == 0 ? (long) weight + boost : (long) weight * boost;
    }

    void add(Completions all, LeafReaderContext segment, BytesRef prefix) {
        add(all, segment, all.forms.startOf(prefix), all.forms.endOf(prefix), 0);
    }

    void add(Completions all, LeafReaderContext segment, FuzzyPrefix near) {
        new Walk(all, segment, near).from(0, 0, 0, all.forms.size());
    }

    private void add(Completions all, LeafReaderContext segment, int from, int to, int boost) {
        if (from >= to) return;
        int best = all.best(from, to, boost);
        ranges.add(new Range(all, segment, from, to, boost, best, scoreOf(all.weight(best), boost)));
        if (ranges.size() <= mostRanges) return;
        mostRanges = 2 * ranges.size() + 64;
        RequestWork.claim((long) BYTES_A_RANGE * (mostRanges - ranges.size()));
    }

    /** The range whose best is the next form, or null after the last. */
    @Nullable
    Range next() {
        RequestWork.checkIn();
        Range first = ranges.poll();
        if (first == null) return null;
        add(first.all, first.segment, first.from, first.best, first.boost);
        add(first.all, first.segment, first.best + 1, first.to, first.boost);
        return first;
    }

    /** Goes down the sorted forms as down a trie, wherever the automaton can follow. */
    private final class Walk {
        private final Completions all;
        private final TermList forms;
        private final LeafReaderContext segment;
        private final FuzzyPrefix near;

        Walk(Completions all, LeafReaderContext segment, FuzzyPrefix near) {
            this.all = all;
            this.forms = all.forms;
            this.segment = segment;
            this.near = near;
        }

        /** The forms of the range agree in so many bytes, which lead to this state. */
        void from(int state, int depth, int from, int to) {
            Automaton beginnings = near.beginnings;
            if (from == to || state >= beginnings.getNumStates()) return;
            if (beginnings.isAccept(state)) {
                BytesRef form = forms.term(from);
                add(all, segment, from, to, near.boostOf(new BytesRef(form.bytes, form.offset, depth)));
                return;
            }
            Transition step = new Transition();
            int next = from;
            for (int left = beginnings.initTransition(state, step); left > 0 && next < to; left--) {
                beginnings.getNextTransition(step);
                next = forms.firstFrom(step.min, depth, next, to);
                while (next < to && forms.byteAt(next, depth) <= step.max) {
                    int end = forms.firstFrom(forms.byteAt(next, depth) + 1, depth, next, to);
                    from(step.dest, depth + 1, next, end);
                    next = end;
                }
            }
        }
    }
}
