package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.LongNode;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A whole number from 0 to 2^64 - 1. It is kept less 2^63, which fits a long and keeps the order. */
final class MappedUnsignedLong extends MappedQuantity {
    private static final BigInteger SHIFT = BigInteger.ONE.shiftLeft(63);
    private static final BigInteger LARGEST = BigInteger.ONE.shiftLeft(64).subtract(BigInteger.ONE);

    MappedUnsignedLong(FieldSpec spec) {
        super(spec);
    }

    @Override
    DocValues kind() {
        return DocValues.UNSIGNED;
    }

    @Override
    public Number exact(long docValue) {
        if (docValue < 0) return docValue ^ Long.MIN_VALUE;
        return BigInteger.valueOf(docValue).add(SHIFT);
    }

    @Override
    public double decode(long docValue) {
        return exact(docValue).doubleValue();
    }

    @Override
    long encode(String text) {
        if (!coerce && !MappedWholeNumber.isWhole(text))
            throw new IllegalArgumentException("the value has a decimal part");
        return shifted(MappedWholeNumber.rounded(text, RoundingMode.DOWN));
    }

    private static boolean fits(BigInteger value) {
        return value.signum() >= 0 && value.compareTo(LARGEST) <= 0;
    }

    private static long shifted(BigInteger value) {
        if (!fits(value))
            throw new IllegalArgumentException("Value [" + value + "] is out of range for an unsigned long");
        return value.subtract(SHIFT).longValueExact();
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return rangeQuery(new Bounds(value, true, value, true, null, null), nowMillis);
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return anyOf(values.stream()
                .filter(MappedWholeNumber::isWhole)
                .map(value -> MappedWholeNumber.rounded(value, RoundingMode.DOWN))
                .filter(MappedUnsignedLong::fits)
                .mapToLong(MappedUnsignedLong::shifted));
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        BigInteger least = BigInteger.ZERO;
        BigInteger most = LARGEST;
        if (bounds.from() != null) {
            least = least.max(
                    bounds.includeFrom()
                            ? MappedWholeNumber.rounded(bounds.from(), RoundingMode.CEILING)
                            : MappedWholeNumber.rounded(bounds.from(), RoundingMode.FLOOR)
                                    .add(BigInteger.ONE));
        }
        if (bounds.to() != null) {
            most = most.min(
                    bounds.includeTo()
                            ? MappedWholeNumber.rounded(bounds.to(), RoundingMode.FLOOR)
                            : MappedWholeNumber.rounded(bounds.to(), RoundingMode.CEILING)
                                    .subtract(BigInteger.ONE));
        }
        return least.compareTo(most) > 0
                ? MatchNoDocsQuery.INSTANCE
                : between(shifted(least), true, shifted(most), true);
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        return new NumberFormat(
                this,
                pattern,
                timeZone,
                docValue -> exact(docValue) instanceof BigInteger large
                        ? BigIntegerNode.valueOf(large)
                        : LongNode.valueOf(exact(docValue).longValue()),
                text -> shifted(MappedWholeNumber.rounded(text, RoundingMode.DOWN)));
    }
}
