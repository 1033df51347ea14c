package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import java.util.function.LongSupplier;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** A double, or a float or half float, which is kept as the double that equals it. */
final class MappedDecimal extends MappedQuantity {
    private final boolean single;
    private final boolean half;

    MappedDecimal(FieldSpec spec) {
        super(spec);
        single = !spec.type().equals("double");
        half = spec.type().equals("half_float");
    }

    @Override
    DocValues kind() {
        return DocValues.DOUBLE;
    }

    @Override
    public double decode(long docValue) {
        return NumericUtils.sortableLongToDouble(docValue);
    }

    @Override
    public double roundBound(double bound) {
        if (!single) return bound;
        return half ? Float.float16ToFloat(Float.floatToFloat16((float) bound)) : (float) bound;
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        return between(
                bounds.from() == null ? Long.MIN_VALUE : encode(bounds.from()), bounds.includeFrom(),
                bounds.to() == null ? Long.MAX_VALUE : encode(bounds.to()), bounds.includeTo());
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        return new NumberFormat(
                this,
                pattern,
                timeZone,
                docValue -> single ? FloatNode.valueOf((float) decode(docValue)) : DoubleNode.valueOf(decode(docValue)),
                this::encode);
    }

    @Override
    long encode(String text) {
        double value = roundBound(single ? Float.parseFloat(text) : Double.parseDouble(text));
        if (!Double.isFinite(value)) throw new IllegalArgumentException("[" + type() + "] supports only finite values");
        return NumericUtils.doubleToSortableLong(value);
    }
}
