package io.sluice.index.draft;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.util.BytesRef;

/** A finished draft's doc values. */
final class DraftDocValues extends EmptyDocValuesProducer implements Presorted {
    /** @param numbers of the terms that are in use, by their ordinals */
    private record Dictionary(DraftTerms terms, int[] numbers) {}

    private final Map<String, ValueRuns> values = new HashMap<>();
    private final Map<String, Dictionary> dictionaries = new HashMap<>();

    void addNumbers(String field, ValueRuns runs) {
        runs.sortEachRun();
        values.put(field, runs);
    }

    void addTerms(String field, ValueRuns runs, DraftTerms terms, int[] inOrder) {
        boolean[] used = new boolean[inOrder.length];
        for (int at = 0; at < runs.size(); at++) used[(int) runs.valueAt(at)] = true;
        int[] ordinals = new int[inOrder.length];
        int[] numbers = new int[inOrder.length];
        int count = 0;
        for (int number : inOrder) {
            if (!used[number]) continue;
            ordinals[number] = count;
            numbers[count++] = number;
        }
        runs.toSetsOf(ordinals);
        values.put(field, runs);
        dictionaries.put(field, new Dictionary(terms, Arrays.copyOf(numbers, count)));
    }

    static NumericDocValues single(ValueRuns runs) {
        return SortedNumericSelector.wrap(new Numbers(runs), SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }

    private ValueRuns runsOf(FieldInfo field) {
        return Objects.requireNonNull(values.get(field.name));
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) {
        return single(runsOf(field));
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) {
        return new Numbers(runsOf(field));
    }

    @Override
    public SortedDocValues getSorted(FieldInfo field) {
        return SortedSetSelector.wrap(getSortedSet(field), SortedSetSelector.Type.MIN);
    }

    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) {
        return new Ordinals(new Numbers(runsOf(field)), Objects.requireNonNull(dictionaries.get(field.name)));
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}

    private static final class Numbers extends SortedNumericDocValues {
        private final ValueRuns runs;
        private int run = -1;
        private int doc = -1;
        private int next;

        Numbers(ValueRuns runs) {
            this.runs = runs;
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
    }

    private static final class Ordinals extends SortedSetDocValues {
        private final Numbers ordinals;
        private final Dictionary dictionary;
        private final BytesRef term = new BytesRef();

        Ordinals(Numbers ordinals, Dictionary dictionary) {
            this.ordinals = ordinals;
            this.dictionary = dictionary;
        }

        @Override
        public long nextOrd() {
            return ordinals.nextValue();
        }

        @Override
        public BytesRef lookupOrd(long ordinal) {
            return dictionary.terms.read(dictionary.numbers[(int) ordinal], term);
        }

        @Override
        public long getValueCount() {
            return dictionary.numbers.length;
        }

        @Override
        public int docValueCount() {
            return ordinals.docValueCount();
        }

        @Override
        public int nextDoc() {
            return ordinals.nextDoc();
        }

        @Override
        public boolean advanceExact(int target) {
            return ordinals.advanceExact(target);
        }

        @Override
        public int advance(int target) throws IOException {
            return ordinals.advance(target);
        }

        @Override
        public int docID() {
            return ordinals.docID();
        }

        @Override
        public long cost() {
            return ordinals.cost();
        }
    }
}
