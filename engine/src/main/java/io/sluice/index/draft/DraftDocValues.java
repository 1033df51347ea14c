package io.sluice.index.draft;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.FilterSortedSetDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A finished draft's doc values. */
final class DraftDocValues extends EmptyDocValuesProducer implements Presorted {
    private final Map<String, Column> columns = new HashMap<>();

    void addNumbers(String field, ValueRuns runs) {
        runs.sortEachRun();
        columns.put(field, Column.of(runs, DocValues.emptySortedSet()));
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
        columns.put(field, Column.of(runs, new Dictionary(terms, Arrays.copyOf(numbers, count))));
    }

    private Column columnOf(FieldInfo field) {
        return Objects.requireNonNull(columns.get(field.name));
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) throws IOException {
        return columnOf(field).getNumeric(field);
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) throws IOException {
        return columnOf(field).getSortedNumeric(field);
    }

    @Override
    public SortedDocValues getSorted(FieldInfo field) throws IOException {
        return columnOf(field).getSorted(field);
    }

    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) throws IOException {
        return columnOf(field).getSortedSet(field);
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}

    private static final class Dictionary extends FilterSortedSetDocValues {
        private final DraftTerms terms;

        /** Of the terms that are in use, by their ordinals. */
        private final int[] numbers;

        private final BytesRef term = new BytesRef();

        Dictionary(DraftTerms terms, int[] numbers) {
            super(DocValues.emptySortedSet());
            this.terms = terms;
            this.numbers = numbers;
        }

        @Override
        public BytesRef lookupOrd(long ordinal) {
            return terms.read(numbers[(int) ordinal], term);
        }

        @Override
        public long getValueCount() {
            return numbers.length;
        }

        @Override
        public TermsEnum termsEnum() {
            return new FilterLeafReader.FilterTermsEnum(TermsEnum.EMPTY) {
                private int ordinal = -1;

                @Override
                public @Nullable BytesRef next() {
                    return ++ordinal < numbers.length ? lookupOrd(ordinal) : null;
                }

                @Override
                public long ord() {
                    return ordinal;
                }
            };
        }
    }
}
