package io.sluice.index.draft;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;

/** One field's numbers or ordinals, as whichever kind of doc values Lucene's writer asks for. That reads them up to four times. */
public final class Column extends EmptyDocValuesProducer {
    private final IOSupplier<SortedNumericDocValues> passes;
    private final SortedSetDocValues dictionary;

    /** @param dictionary for its terms alone, if the values are ordinals */
    public Column(IOSupplier<SortedNumericDocValues> passes, SortedSetDocValues dictionary) {
        this.passes = passes;
        this.dictionary = dictionary;
    }

    public static Column of(ValueRuns runs, SortedSetDocValues dictionary) {
        return new Column(runs::iterator, dictionary);
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) throws IOException {
        return SortedNumericSelector.wrap(passes.get(), SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) throws IOException {
        return passes.get();
    }

    @Override
    public SortedDocValues getSorted(FieldInfo field) throws IOException {
        return SortedSetSelector.wrap(getSortedSet(field), SortedSetSelector.Type.MIN);
    }

    /** Where each document has one value, the writer is spared a pass and two wrappers. */
    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) throws IOException {
        SortedNumericDocValues ordinals = passes.get();
        NumericDocValues single = DocValues.unwrapSingleton(ordinals);
        return single == null ? new Ordinals(ordinals) : DocValues.singleton(new Ordinal(single));
    }

    private final class Ordinal extends SortedDocValues {
        private final NumericDocValues ordinals;

        Ordinal(NumericDocValues ordinals) {
            this.ordinals = ordinals;
        }

        @Override
        public int ordValue() throws IOException {
            return (int) ordinals.longValue();
        }

        @Override
        public BytesRef lookupOrd(int ordinal) throws IOException {
            return dictionary.lookupOrd(ordinal);
        }

        @Override
        public int getValueCount() {
            return (int) dictionary.getValueCount();
        }

        @Override
        public TermsEnum termsEnum() throws IOException {
            return dictionary.termsEnum();
        }

        @Override
        public int nextDoc() throws IOException {
            return ordinals.nextDoc();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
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

    private final class Ordinals extends SortedSetDocValues {
        private final SortedNumericDocValues ordinals;

        Ordinals(SortedNumericDocValues ordinals) {
            this.ordinals = ordinals;
        }

        @Override
        public long nextOrd() throws IOException {
            return ordinals.nextValue();
        }

        @Override
        public BytesRef lookupOrd(long ordinal) throws IOException {
            return dictionary.lookupOrd(ordinal);
        }

        @Override
        public long getValueCount() {
            return dictionary.getValueCount();
        }

        @Override
        public TermsEnum termsEnum() throws IOException {
            return dictionary.termsEnum();
        }

        @Override
        public int docValueCount() {
            return ordinals.docValueCount();
        }

        @Override
        public int nextDoc() throws IOException {
            return ordinals.nextDoc();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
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
