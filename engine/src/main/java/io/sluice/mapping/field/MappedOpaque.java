package io.sluice.mapping.field;

import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.search.Query;

/** A field with no values that a range query, a sort or an aggregation could use. Most cannot answer a term query either. */
abstract class MappedOpaque extends MappedField {
    private final String complaint;

    /** The complaint follows the field's name in a refusal. */
    MappedOpaque(FieldSpec spec, String complaint) {
        super(spec);
        this.complaint = complaint;
    }

    @Override
    public final DocValues docValues() {
        return DocValues.NONE;
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        throw unsearchable();
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        throw unsearchable();
    }

    @Override
    public final Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        throw unsearchable();
    }

    private IllegalArgumentException unsearchable() {
        return new IllegalArgumentException(this + " " + complaint);
    }
}
