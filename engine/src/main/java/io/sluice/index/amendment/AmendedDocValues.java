package io.sluice.index.amendment;

import java.io.IOException;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Doc values with the amended ones in place. The same documents have values, so only the values need replacing. */
final class AmendedDocValues extends DocValuesProducer {
    private final DocValuesProducer original;
    private final Amendments amendments;

    AmendedDocValues(DocValuesProducer original, Amendments amendments) {
        this.original = original;
        this.amendments = amendments;
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) throws IOException {
        NumericDocValues values = original.getNumeric(field);
        return amendments.amends(field.name) ? new OneEach(values, amendments.values(field.name)) : values;
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) throws IOException {
        SortedNumericDocValues values = original.getSortedNumeric(field);
        if (!amendments.amends(field.name)) return values;
        AmendedValues amended = amendments.values(field.name);
        NumericDocValues single = DocValues.unwrapSingleton(values);
        return single == null ? new ManyEach(values, amended) : DocValues.singleton(new OneEach(single, amended));
    }

    @Override
    public BinaryDocValues getBinary(FieldInfo field) throws IOException {
        return original.getBinary(field);
    }

    @Override
    public SortedDocValues getSorted(FieldInfo field) throws IOException {
        return original.getSorted(field);
    }

    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) throws IOException {
        return original.getSortedSet(field);
    }

    @Override
    public @Nullable DocValuesSkipper getSkipper(FieldInfo field) throws IOException {
        return amendments.amends(field.name) ? null : original.getSkipper(field);
    }

    @Override
    public DocValuesProducer getMergeInstance() {
        return new AmendedDocValues(original.getMergeInstance(), amendments);
    }

    @Override
    public void checkIntegrity() throws IOException {
        original.checkIntegrity();
    }

    @Override
    public void close() throws IOException {
        original.close();
    }

    private static final class OneEach extends NumericDocValues {
        private final NumericDocValues original;
        private final AmendedValues amended;

        OneEach(NumericDocValues original, AmendedValues amended) {
            this.original = original;
            this.amended = amended;
        }

        @Override
        public long longValue() throws IOException {
            return amended.get(original.docID(), original.longValue());
        }

        @Override
        public void longValues(int size, int[] docs, long[] values, long absent) throws IOException {
            longValues(size, docs, 0, values, 0, absent);
        }

        @Override
        public void longValues(int size, int[] docs, int docsOffset, long[] values, int valuesOffset, long absent)
                throws IOException {
            original.longValues(size, docs, docsOffset, values, valuesOffset, absent);
            for (int i = 0; i < size; i++)
                values[valuesOffset + i] = amended.get(docs[docsOffset + i], values[valuesOffset + i]);
        }

        @Override
        public boolean advanceExact(int doc) throws IOException {
            return original.advanceExact(doc);
        }

        @Override
        public int docID() {
            return original.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return original.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return original.advance(target);
        }

        @Override
        public void intoBitSet(int upTo, FixedBitSet bits, int offset) throws IOException {
            original.intoBitSet(upTo, bits, offset);
        }

        @Override
        public int docIDRunEnd() throws IOException {
            return original.docIDRunEnd();
        }

        @Override
        public long cost() {
            return original.cost();
        }
    }

    /** Some other document has several values. An amended one never has. */
    private static final class ManyEach extends SortedNumericDocValues {
        private final SortedNumericDocValues original;
        private final AmendedValues amended;

        ManyEach(SortedNumericDocValues original, AmendedValues amended) {
            this.original = original;
            this.amended = amended;
        }

        @Override
        public long nextValue() throws IOException {
            return amended.get(original.docID(), original.nextValue());
        }

        @Override
        public int docValueCount() {
            return original.docValueCount();
        }

        @Override
        public boolean advanceExact(int doc) throws IOException {
            return original.advanceExact(doc);
        }

        @Override
        public int docID() {
            return original.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return original.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return original.advance(target);
        }

        @Override
        public long cost() {
            return original.cost();
        }
    }
}
