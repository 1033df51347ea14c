package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NumberCodingTest {
    private static long[] doubles(double... values) {
        return Arrays.stream(values)
                .mapToLong(NumericUtils::doubleToSortableLong)
                .toArray();
    }

    static Stream<long[]> columns() {
        return Stream.of(
                new long[] {7},
                new long[] {0, 0},
                new long[] {-3_000, 5_000, 1_000},
                new long[] {Long.MIN_VALUE, Long.MIN_VALUE + 6},
                new long[] {Long.MAX_VALUE, 1},
                new long[] {Long.MAX_VALUE, Long.MIN_VALUE + 1, 0},
                new long[] {0, Long.MIN_VALUE},
                doubles(19.99, 0.1, -5),
                doubles(19.99f, 0.1f, 3e7f),
                doubles(0.0, -0.0, 1.5),
                doubles(Math.PI, -Math.E, Double.MAX_VALUE, Double.MIN_VALUE),
                doubles(1e18, -1e18, 0x1p63));
    }

    @ParameterizedTest
    @MethodSource("columns")
    void codesKeepTheValuesAndTheirOrder(long[] values) throws IOException {
        NumberCoding coding = Objects.requireNonNull(coding(values));
        for (long value : values) {
            long code = coding.code(value);
            assertThat(coding.docValue(code)).isEqualTo(value);
            for (long bound : values) {
                assertThat(Long.compareUnsigned(code, coding.codesBelow(bound, false)) <= 0)
                        .isEqualTo(value < bound);
                assertThat(Long.compareUnsigned(code, coding.codesBelow(bound, true)) <= 0)
                        .isEqualTo(value <= bound);
            }
        }
    }

    @Test
    void pricesAreCountedInCents() throws IOException {
        assertThat(Objects.requireNonNull(coding(doubles(0.99, 1, 100.99))).highest())
                .isEqualTo(10_001);
        assertThat(Objects.requireNonNull(coding(doubles(0.99f, 1, 100.99f))).highest())
                .isEqualTo(10_001);
    }

    @Test
    void allLongsLeaveNoCodeForAMissingValue() throws IOException {
        assertThat(coding(new long[] {Long.MIN_VALUE, Long.MAX_VALUE})).isNull();
    }

    @Test
    void aNewValueGetsACodeOnlyIfThatIsExactAndFits() throws IOException {
        NumberCoding coding = Objects.requireNonNull(coding(doubles(1, 1.5)));
        assertThat(Objects.requireNonNull(coding.reaching(doubles(2)[0], 3)).highest())
                .isEqualTo(3);
        for (long value : doubles(2.5, 0.5, 1.2, 1.51, 1e300))
            assertThat(coding.reaching(value, 3)).isNull();
    }

    private static @Nullable NumberCoding coding(long[] values) throws IOException {
        return NumberCoding.of(() -> new NumericDocValues() {
            private int doc = -1;

            @Override
            public long longValue() {
                return values[doc];
            }

            @Override
            public boolean advanceExact(int target) {
                return advance(target) == target;
            }

            @Override
            public int docID() {
                return doc;
            }

            @Override
            public int nextDoc() {
                return advance(doc + 1);
            }

            @Override
            public int advance(int target) {
                doc = target < values.length ? target : NO_MORE_DOCS;
                return doc;
            }

            @Override
            public long cost() {
                return values.length;
            }
        });
    }
}
