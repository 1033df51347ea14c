package io.sluice.index.draft;

import java.util.Arrays;

/** A run of longs for each document that has any, in the order of the documents. */
final class ValueRuns {
    private int[] docs;

    /** One longer than {@link #docs}, since each run ends where the next starts. */
    private int[] starts;

    private long[] values;
    private int runs;
    private int size;

    ValueRuns() {
        this(0, 0);
    }

    ValueRuns(int expectedRuns, int expectedValues) {
        docs = new int[expectedRuns];
        starts = new int[expectedRuns + 1];
        values = new long[expectedValues];
    }

    void add(int doc, long value) {
        if (!endsWith(doc)) startRun(doc);
        if (size == values.length) values = Arrays.copyOf(values, 2 * size + 4);
        values[size++] = value;
        starts[runs] = size;
    }

    private void startRun(int doc) {
        if (runs == docs.length) {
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

    int size() {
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

    long heapBytes() {
        return (long) Long.BYTES * (docs.length + values.length);
    }

    /** Whether {@link #renumbered} would leave any values. */
    boolean keepsAny(int[] newDocs) {
        return Arrays.stream(docs, 0, runs).anyMatch(doc -> newDocs[doc] >= 0);
    }

    /** @param newDocs each document's id in the segment, or -1 if it is left out */
    ValueRuns renumbered(int[] newDocs) {
        if (runs == 0) return this;
        int[] runAfter = new int[newDocs.length];
        for (int run = 0; run < runs; run++) {
            if (newDocs[docs[run]] >= 0) runAfter[newDocs[docs[run]]] = run + 1;
        }
        ValueRuns moved = new ValueRuns(runs, size);
        for (int doc = 0; doc < runAfter.length; doc++) {
            int next = runAfter[doc];
            if (next == 0) continue;
            for (int at = starts[next - 1]; at < starts[next]; at++) moved.values[moved.size++] = values[at];
            moved.docs[moved.runs++] = doc;
            moved.starts[moved.runs] = moved.size;
        }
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
