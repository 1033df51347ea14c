package io.sluice.search.column;

import io.sluice.mapping.field.MappedField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.MathUtil;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Small unsigned codes for a segment's doc values, in the same order. Code 1 is the least value, and each further code is
 * one step more. A price's doc value takes 64 bits, and its cents about 20.
 *
 * @param highest the code of the greatest value that was seen
 */
record NumberCoding(Unit unit, long least, long step, long highest) {
    static final long NO_CODE = 0;

    private static final int MAX_DECIMALS = 9;
    private static final List<Unit> UNITS = units();

    /**
     * What the steps are counted in: the doc values themselves if the scale is 0, or else fractions of the double that they
     * stand for.
     */
    record Unit(double scale, boolean single) {
        long of(long docValue) {
            return scale == 0 ? docValue : Math.round(NumericUtils.sortableLongToDouble(docValue) * scale);
        }

        long docValue(long units) {
            if (scale == 0) return units;
            double value = (double) units / scale;
            return NumericUtils.doubleToSortableLong(single ? (float) value : value);
        }
    }

    private static List<Unit> units() {
        List<Unit> units = new ArrayList<>();
        for (int decimals = 0; decimals <= MAX_DECIMALS; decimals++) {
            units.add(new Unit(Math.pow(10, decimals), false));
            units.add(new Unit(Math.pow(10, decimals), true));
        }
        units.add(new Unit(0, false));
        return List.copyOf(units);
    }

    /** Null if the values span all longs. A unit that does not fit nearly always fails on the first few. */
    static @Nullable NumberCoding of(IOSupplier<NumericDocValues> values) throws IOException {
        for (Unit unit : UNITS) {
            NumberCoding coding = fit(unit, values.get());
            if (coding != null) return coding;
        }
        return null;
    }

    private static @Nullable NumberCoding fit(Unit unit, NumericDocValues values) throws IOException {
        if (values.nextDoc() == DocIdSetIterator.NO_MORE_DOCS) return new NumberCoding(unit, 0, 1, 1);
        long first = unit.of(values.longValue());
        long least = first;
        long most = first;
        long step = 0;
        do {
            long value = values.longValue();
            long units = unit.of(value);
            if (unit.docValue(units) != value) return null;
            least = Math.min(least, units);
            most = Math.max(most, units);
            if (step != 1) step = most - least < 0 ? 1 : MathUtil.gcd(step, units - first);
        } while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS);
        step = Math.max(1, step);
        long highest = Long.divideUnsigned(most - least, step) + 1;
        return highest == NO_CODE ? null : new NumberCoding(unit, least, step, highest);
    }

    /** For a value that was seen. */
    long code(long docValue) {
        long above = unit.of(docValue) - least;
        return (step == 1 ? above : Long.divideUnsigned(above, step)) + 1;
    }

    /** The same codes, reaching this value too. Null if it has no code up to {@code limit}. */
    @Nullable
    NumberCoding reaching(long docValue, long limit) {
        long code = code(docValue);
        if (unit.of(docValue) < least
                || code == NO_CODE
                || Long.compareUnsigned(code, limit) > 0
                || docValue(code) != docValue) return null;
        return Long.compareUnsigned(code, highest) > 0 ? new NumberCoding(unit, least, step, code) : this;
    }

    long docValue(long code) {
        return unit.docValue(least + (code - 1) * step);
    }

    /** How many codes stand for less than this value, or with {@code orEqual} for no more. */
    long codesBelow(long docValue, boolean orEqual) {
        long low = 0;
        long high = highest;
        while (low != high) {
            long middle = high - ((high - low) >>> 1);
            long value = docValue(middle);
            if (value < docValue || (orEqual && value == docValue)) low = middle;
            else high = middle - 1;
        }
        return low;
    }

    private boolean isDecimal(MappedField field) {
        return unit.scale != 0 && field.decode(NumericUtils.doubleToSortableLong(1)) == 1;
    }

    private boolean isWhole(MappedField field) {
        return unit.scale == 0 && field.docValues() == MappedField.DocValues.LONG;
    }

    /** Whether {@link #decodeNarrow} can, which computes in doubles and so needs units that they hold exactly. */
    boolean decodesNarrow(MappedField field) {
        return Math.abs((double) least) + (highest + 1.0) * step < 0x1p52 && (isDecimal(field) || isWhole(field));
    }

    /** The same as {@link #decode}, with half the bytes to read. */
    void decodeNarrow(int[] codes, int size, double[] numbers) {
        double origin = (double) (least - step);
        double stride = (double) step;
        double scale = unit.scale == 0 ? 1 : unit.scale;
        if (unit.single) for (int i = 0; i < size; i++) numbers[i] = (float) ((origin + codes[i] * stride) / scale);
        else for (int i = 0; i < size; i++) numbers[i] = (origin + codes[i] * stride) / scale;
    }

    /** What {@link MappedField#decode} gives for each, in loops that the compiler turns into vector instructions. */
    void decode(long[] codes, int size, MappedField field, double[] numbers) {
        long origin = least - step;
        long stride = step;
        double scale = unit.scale;
        boolean decimal = isDecimal(field);
        if (isWhole(field)) {
            for (int i = 0; i < size; i++) numbers[i] = (double) (origin + codes[i] * stride);
        } else if (decimal && !unit.single) {
            for (int i = 0; i < size; i++) numbers[i] = (double) (origin + codes[i] * stride) / scale;
        } else if (decimal) {
            for (int i = 0; i < size; i++) numbers[i] = (float) ((double) (origin + codes[i] * stride) / scale);
        } else {
            for (int i = 0; i < size; i++) numbers[i] = field.decode(docValue(codes[i]));
        }
    }
}
