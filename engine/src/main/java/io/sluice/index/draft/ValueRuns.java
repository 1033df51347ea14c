package io.sluice.index.draft;

import java.util.Arrays;
import org.apache.lucene.index.SortedNumericDocValues;

/** A run of longs for each document that has any, in the order of the documents. */
public final class ValueRuns {
    private final Growth growth;
    private int[] docs;

    /** One longer than {@link #docs}, since each run ends where the next starts. */
    private int[] starts;

    private long[] values;
    private int runs;
    private int size;

    ValueRuns(Growth growth) {
        this(0, 0, growth);
    }

    public ValueRuns(int expectedRuns, int expectedValues) {
        this(expectedRuns, expectedValues, new Growth());
    }

    private ValueRuns(int expectedRuns, int expectedValues, Growth growth) {
        this.growth = growth;
        docs = new int[expectedRuns];
        starts = new int[expectedRuns + 1];
        values = new long[expectedValues];
    }

    public void add(int doc, long value) {
        if (!endsWith(doc)) startRun(doc);
        if (size == values.length) makeRoomFor(1);
        values[size++] = value;
        starts[runs] = size;
    }

    /** The first so many of them. */
    void addAll(int doc, long[] more, int count) {
        if (!endsWith(doc)) startRun(doc);
        if (size + count > values.length) makeRoomFor(count);
        System.arraycopy(more, 0, values, size, count);
        size += count;
        starts[runs] = size;
    }

    private void makeRoomFor(int count) {
        int length = Math.addExact(Math.multiplyExact(2, size), count + 3);
        growth.bytes += (long) Long.BYTES * (length - values.length);
        values = Arrays.copyOf(values, length);
    }

    ValueRuns copy() {
        ValueRuns copy = new ValueRuns(growth);
        copy.docs = docs.clone();
        copy.starts = starts.clone();
        copy.values = values.clone();
        copy.runs = runs;
        copy.size = size;
        growth.bytes += (long) Long.BYTES * (docs.length + values.length);
        return copy;
    }

    SortedNumericDocValues iterator() {
        return RunCursor.over(this);
    }

    void setValueAt(int place, long value) {
        values[place] = value;
    }

    private void startRun(int doc) {
        if (runs == docs.length) {
            growth.bytes += 2L * Integer.BYTES * (runs + 4);
            docs = Arrays.copyOf(docs, 2 * runs + 4);
            starts = Arrays.copyOf(starts, docs.length + 1);
        }
        docs[runs++] = doc;
    }

    boolean endsWith(int doc) {
        return runs > 0 && docs[runs - 1] == doc;
    }

    /** Gives the document this one value, in place of any that it has. */
    void set(int doc, long value) {
        if (endsWith(doc)) values[size - 1] = value;
        else add(doc, value);
    }

    int runs() {
        return runs;
    }

    public int size() {
        return size;
    }

    int docOf(int run) {
        return docs[run];
    }

    int startOf(int run) {
        return starts[run];
    }

    int endOf(int run) {
        return starts[run + 1];
    }

    long valueAt(int place) {
        return values[place];
    }

    /** Whether {@link #renumbered} would leave any values. */
    boolean keepsAny(int[] newDocs) {
        return Arrays.stream(docs, 0, runs).anyMatch(doc -> newDocs[doc] >= 0);
    }

    /**
     * The runs that are left, in the order of the segment.
     *
     * @param newDocs each document's id in the segment, or -1 if it is left out
     */
    int[] runsInOrder(int[] newDocs) {
        int[] order = new int[newDocs.length + 1];
        for (int run = 0; run < runs; run++) order[newDocs[docs[run]] + 1] = run + 1;
        int count = 0;
        for (int doc = 1; doc < order.length; doc++) {
            int next = order[doc];
            order[count] = next - 1;
            count += Math.min(next, 1);
        }
        return Arrays.copyOf(order, count);
    }

    /** @param newDocs as above */
    ValueRuns renumbered(int[] newDocs) {
        if (runs == 0) return this;
        ValueRuns moved = new ValueRuns(runs, size);
        int at = 0;
        for (int run : runsInOrder(newDocs)) {
            if (size == runs) moved.values[at++] = values[run];
            else for (int from = starts[run]; from < starts[run + 1]; from++) moved.values[at++] = values[from];
            moved.docs[moved.runs++] = newDocs[docs[run]];
            moved.starts[moved.runs] = at;
        }
        moved.size = at;
        return moved;
    }

    void sortEachRun() {
        for (int run = 0; run < runs; run++) {
            if (endOf(run) - startOf(run) > 1) Arrays.sort(values, startOf(run), endOf(run));
        }
    }

    /** Replaces each value by its entry in the table, and leaves each run sorted and with no value twice. */
    void toSetsOf(int[] table) {
        for (int at = 0; at < size; at++) values[at] = table[(int) values[at]];
        sortEachRun();
        size = 0;
        for (int run = 0, at = 0; run < runs; run++) {
            for (long last = -1; at < endOf(run); at++) {
                if (values[at] == last) continue;
                last = values[at];
                values[size++] = last;
            }
            starts[run + 1] = size;
        }
    }
}
