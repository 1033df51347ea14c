package io.sluice.index.draft;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;

/** A pass over {@link ValueRuns} as doc values. */
final class RunCursor extends SortedNumericDocValues {
    private final ValueRuns runs;
    private int run = -1;
    private int doc = -1;
    private int next;

    private RunCursor(ValueRuns runs) {
        this.runs = runs;
    }

    static SortedNumericDocValues over(ValueRuns runs) {
        RunCursor cursor = new RunCursor(runs);
        return runs.size() == runs.runs() ? DocValues.singleton(cursor.new Single()) : cursor;
    }

    @Override
    public int nextDoc() {
        if (run + 1 == runs.runs()) {
            doc = NO_MORE_DOCS;
        } else {
            doc = runs.docOf(++run);
            next = runs.startOf(run);
        }
        return doc;
    }

    @Override
    public boolean advanceExact(int target) {
        while (run + 1 < runs.runs() && runs.docOf(run + 1) <= target) run++;
        doc = target;
        if (run < 0 || runs.docOf(run) != target) return false;
        next = runs.startOf(run);
        return true;
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int docValueCount() {
        return runs.endOf(run) - runs.startOf(run);
    }

    @Override
    public long nextValue() {
        return runs.valueAt(next++);
    }

    @Override
    public long cost() {
        return runs.runs();
    }

    private final class Single extends NumericDocValues {
        @Override
        public long longValue() {
            return runs.valueAt(run);
        }

        @Override
        public boolean advanceExact(int target) {
            return RunCursor.this.advanceExact(target);
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int nextDoc() {
            return RunCursor.this.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return runs.runs();
        }
    }
}
