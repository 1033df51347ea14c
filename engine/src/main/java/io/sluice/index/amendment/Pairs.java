package io.sluice.index.amendment;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntroSorter;

/** A list of values with their documents, which sort by value and then by document. */
final class Pairs {
    long[] values;
    int[] docs;
    int size;

    Pairs(int room) {
        this(new long[room], new int[room], 0);
    }

    private Pairs(long[] values, int[] docs, int size) {
        this.values = values;
        this.docs = docs;
        this.size = size;
    }

    void add(long value, int doc) {
        if (size == values.length) {
            values = ArrayUtil.grow(values);
            docs = Arrays.copyOf(docs, values.length);
        }
        values[size] = value;
        docs[size++] = doc;
    }

    void add(Pairs other, int index) {
        add(other.values[index], other.docs[index]);
    }

    Pairs copy(int from, int to) {
        return new Pairs(Arrays.copyOfRange(values, from, to), Arrays.copyOfRange(docs, from, to), to - from);
    }

    int compare(int index, Pairs other, int otherIndex) {
        return compare(index, other.values[otherIndex], other.docs[otherIndex]);
    }

    private int compare(int index, long value, int doc) {
        int byValue = Long.compare(values[index], value);
        return byValue != 0 ? byValue : Integer.compare(docs[index], doc);
    }

    void sort() {
        new IntroSorter() {
            private long pivotValue;
            private int pivotDoc;

            @Override
            protected void setPivot(int i) {
                pivotValue = values[i];
                pivotDoc = docs[i];
            }

            @Override
            protected int comparePivot(int j) {
                return -Pairs.this.compare(j, pivotValue, pivotDoc);
            }

            @Override
            protected void swap(int i, int j) {
                long value = values[i];
                values[i] = values[j];
                values[j] = value;
                int doc = docs[i];
                docs[i] = docs[j];
                docs[j] = doc;
            }
        }.sort(0, size);
    }
}
