package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.request.SortKey;
import io.sluice.search.request.SortKey.Mode;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.comparators.LongComparator;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** A sort by a number, date or boolean. Lucene always compares longs, and the two extremes stand for no value. */
final class NumberSort {
    private final SortKey key;
    private final MappedField field;
    private final ValueFormat format;
    private final LongSupplier nowMillis;
    private final boolean whole;
    private final boolean single;

    /** Whether a document's values are combined into a new one, and not just picked from. */
    private final boolean combined;

    NumberSort(SortKey key, MappedField field, LongSupplier nowMillis) {
        this.key = key;
        this.field = field;
        this.format = field.format(null, null);
        this.nowMillis = nowMillis;
        this.whole = field.docValues() == MappedField.DocValues.LONG;
        this.single = field.type().equals("float") || field.type().equals("half_float");
        this.combined = key.mode() != Mode.MIN && key.mode() != Mode.MAX;
        if (combined && isUnsigned())
            throw SluiceException.illegalArgument("a sort by " + field + " supports only the modes [min] and [max]");
    }

    private boolean isUnsigned() {
        return field.docValues() == MappedField.DocValues.UNSIGNED;
    }

    SortColumn column(String name, NestedValues.@Nullable Choice nested) {
        long atTheEnd = key.missingFirst() == key.descending() ? Long.MAX_VALUE : Long.MIN_VALUE;
        long missing = key.missing() == null ? atTheEnd : parse(asSortValue(key.missing()));
        SortField sortField = combined || nested != null
                ? new SortField(name, combining(missing, nested), key.descending())
                : new SortedNumericSortField(
                        name,
                        SortField.Type.LONG,
                        key.descending(),
                        key.mode() == Mode.MIN ? SortedNumericSelector.Type.MIN : SortedNumericSelector.Type.MAX,
                        missing);
        return new SortColumn(sortField, value -> show((Long) value), this::parse, this::nearest);
    }

    /** As in OpenSearch, the digits of a {@code missing} date are milliseconds, in quotes or not. */
    private JsonNode asSortValue(JsonNode missing) {
        boolean digits = field.type().equals("date") && missing.asText().matches("-?\\d{1,18}");
        return digits ? LongNode.valueOf(missing.asLong()) : missing;
    }

    private Object show(long value) {
        if (whole || isUnsigned()) return field.exact(value);
        if (value == Long.MAX_VALUE) return Double.POSITIVE_INFINITY;
        if (value == Long.MIN_VALUE) return Double.NEGATIVE_INFINITY;
        return combined && !single
                ? NumericUtils.sortableLongToDouble(value)
                : format.sortValue(value).numberValue();
    }

    private long parse(JsonNode value) {
        if (whole && value.isIntegralNumber() && value.canConvertToLong()) return value.longValue();
        // JavaScript rounds the extremes to numbers just outside a long.
        if (value.asText().endsWith("Infinity") || (whole && Math.abs(value.doubleValue()) >= 0x1p63))
            return (long) SortColumn.number(value);
        return combined && !whole ? nearest(SortColumn.number(value)) : format.docValue(value, nowMillis);
    }

    private long nearest(Number given) {
        long extreme = given.doubleValue() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        if (Double.isInfinite(given.doubleValue())) return extreme;
        if (combined && !whole)
            return sortable(single ? Float.parseFloat(given.toString()) : Scalars.nearestDouble(given));
        try {
            return whole
                    ? Scalars.decimal(given).toBigInteger().longValueExact()
                    : format.docValue(TextNode.valueOf(given.toString()), nowMillis);
        } catch (ArithmeticException | SluiceException _) {
            // It is outside the type's range.
            return extreme;
        }
    }

    /** A sum that overflows is shown like no value, so it must sort like none. */
    private static long sortable(double value) {
        return Double.isInfinite(value) ? (long) value : NumericUtils.doubleToSortableLong(value);
    }

    private long combine(SortedNumericDocValues values) throws IOException {
        int count = values.docValueCount();
        if (!combined) {
            for (int skip = key.mode() == Mode.MAX ? count - 1 : 0; skip > 0; skip--) values.nextValue();
            return values.nextValue();
        }
        int used = key.mode() == Mode.MEDIAN ? 2 - count % 2 : count;
        for (int skip = (count - used) / 2; skip > 0; skip--) values.nextValue();
        if (whole) return key.mode() == Mode.SUM ? wholeSum(values, used) : wholeMean(values, used);
        double sum = 0;
        for (int i = 0; i < used; i++) sum += field.decode(values.nextValue());
        double result = key.mode() == Mode.SUM ? sum : sum / used;
        return sortable(single ? (float) result : result);
    }

    private long wholeSum(SortedNumericDocValues values, int count) throws IOException {
        long sum = 0;
        int wraps = 0;
        for (int i = 0; i < count; i++) {
            long value = values.nextValue();
            long next = sum + value;
            if ((next < sum) != (value < 0)) wraps += Long.signum(value);
            sum = next;
        }
        if (wraps != 0)
            throw SluiceException.illegalArgument(
                    "a document's values of " + field + " add up to more than a long holds, so [sum] cannot sort it");
        return sum;
    }

    /** Exact, with a half rounded up. Dividing each value first keeps the sum within a long. */
    private static long wholeMean(SortedNumericDocValues values, int count) throws IOException {
        long quotients = 0;
        long remainders = 0;
        for (int i = 0; i < count; i++) {
            long value = values.nextValue();
            quotients += Math.floorDiv(value, count);
            remainders += Math.floorMod(value, count);
        }
        return quotients + (2 * remainders + count) / (2L * count);
    }

    private FieldComparatorSource combining(long missing, NestedValues.@Nullable Choice nested) {
        return new FirstKey.Source() {
            @Override
            @Nullable
            FirstKey firstKey(ShardScanner first) {
                if (combined || nested == null || nested.paths().size() > 1 || nested.maxChildren() < Integer.MAX_VALUE)
                    return null;
                String path = nested.paths().getFirst();
                return new NestedKey(
                        new NestedKey.Order(
                                path,
                                nested.filters().get(path),
                                field.name(),
                                key.mode() == Mode.MIN,
                                missing,
                                key.descending()),
                        first);
            }

            @Override
            public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
                NestedValues inner = nested == null ? null : new NestedValues(nested);
                return new LongComparator(slots, name, missing, reversed, Pruning.NONE) {
                    @Override
                    public LeafFieldComparator getLeafComparator(LeafReaderContext segment) throws IOException {
                        return new LongLeafComparator(segment) {
                            @Override
                            protected NumericDocValues getNumericDocValues(LeafReaderContext context, String fieldName)
                                    throws IOException {
                                return combinedValues(
                                        inner != null
                                                ? inner.numbers(context, fieldName)
                                                : DocValues.getSortedNumeric(context.reader(), fieldName));
                            }
                        };
                    }
                };
            }
        };
    }

    private NumericDocValues combinedValues(SortedNumericDocValues values) {
        return new FilterNumericDocValues(DocValues.emptyNumeric()) {
            @Override
            public boolean advanceExact(int doc) throws IOException {
                return values.advanceExact(doc);
            }

            @Override
            public long longValue() throws IOException {
                return combine(values);
            }
        };
    }
}
