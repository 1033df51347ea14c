package io.sluice.mapping.field;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/**
 * A field whose values are kept as longs in the values' order, the same long in its points and its doc values. One
 * encoding means one kind of range query, sort and aggregation for every number and date.
 */
abstract class MappedNumber extends MappedField {
    private final boolean hasDocValues;
    private final boolean ignoresMalformed;

    MappedNumber(FieldSpec spec) {
        super(spec);
        hasDocValues = spec.options().flag("doc_values", true);
        ignoresMalformed = spec.options().flag("ignore_malformed", spec.rules().ignoreMalformed());
    }

    abstract DocValues kind();

    @Override
    public final DocValues docValues() {
        return hasDocValues ? kind() : DocValues.NONE;
    }

    @Override
    public final boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    final void add(long value, List<IndexableField> out) {
        if (indexed)
            out.add(hasDocValues ? new LongField(name(), value, Field.Store.NO) : new LongPoint(name(), value));
        else if (hasDocValues) out.add(new SortedNumericDocValuesField(name(), value));
    }

    final Query between(long from, boolean includeFrom, long to, boolean includeTo) {
        requireSearchable();
        if ((!includeFrom && from == Long.MAX_VALUE) || (!includeTo && to == Long.MIN_VALUE))
            return MatchNoDocsQuery.INSTANCE;
        long least = includeFrom ? from : from + 1;
        long most = includeTo ? to : to - 1;
        if (least > most) return MatchNoDocsQuery.INSTANCE;
        return either(
                LongPoint.newRangeQuery(name(), least, most),
                SortedNumericDocValuesField.newSlowRangeQuery(name(), least, most));
    }

    final Query anyOf(LongStream values) {
        requireSearchable();
        long[] set = values.toArray();
        return either(LongPoint.newSetQuery(name(), set), SortedNumericDocValuesField.newSlowSetQuery(name(), set));
    }

    private Query either(Query points, Query docValues) {
        if (!indexed) return docValues;
        return hasDocValues ? new IndexOrDocValuesQuery(points, docValues) : points;
    }
}
