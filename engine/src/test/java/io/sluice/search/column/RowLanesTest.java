package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each loop against a plain one, at sizes around the ends of its vectors and of what a byte counts. */
class RowLanesTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 128, 1_021, 2_040, 2_041, 4_099})
    void fewTermsAreCountedByTheirBits(int size) {
        for (int bits = 1; bits <= 6; bits++) {
            int slots = random.nextInt(1, 5);
            int shift = random.nextInt(Long.SIZE - slots * bits + 1);
            // With 6 bits, every row has the highest id.
            int skew = bits == 6 ? 0 : 1 << bits;
            long[] rows = random.longs(size).toArray();
            int[] expected = new int[1 << bits];
            for (int i = 0; i < size; i++) {
                rows[i] &= ~((-1L >>> -(slots * bits)) << shift);
                int id = expected.length - 1 - random.nextInt(skew + 1);
                if (id <= 0) expected[TermIds.NONE]++;
                for (int slot = 0; slot < slots && id > 0; slot++, id -= random.nextInt(1, 30)) {
                    rows[i] |= (long) id << (shift + slot * bits);
                    expected[id]++;
                }
            }
            int[] counts = new int[expected.length];
            RowLanes.countFew(rows, size, shift, bits, slots, random.longs(size).toArray(), counts);
            assertThat(counts).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 128, 1_021})
    void codesAreKeptInOrder(int size) {
        int[] codes = random.ints(size, 0, 12).toArray();
        int[] expected =
                IntStream.of(codes).filter(code -> code > 0 && code < 8).toArray();
        assertThat(Arrays.copyOf(codes, RowLanes.keepBelow(codes, size, 8))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 128, 1_021})
    void runsAndTheRestAddUp(int size) {
        int[] ids = new int[size];
        int[] expected = new int[5];
        for (int i = 0; i < size; i++) {
            ids[i] = i > 0 && random.nextInt(20) > 0 ? ids[i - 1] : random.nextInt(expected.length);
            expected[ids[i]]++;
        }
        int[] counts = new int[expected.length];
        for (int i = RowLanes.countRuns(ids, size, counts) - 1; i >= 0; i--) counts[ids[i]]++;
        assertThat(counts).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 128, 4_099})
    void theNextIsNeverPassedOver(int size) {
        int[] counts = random.ints(size, 0, 50).toArray();
        long[] rows = IntStream.of(counts)
                .mapToLong(count -> count >= 49 ? -1 : -1L >>> 1)
                .toArray();
        for (int from = size, expected = size; from >= 0; from--) {
            if (from < size && counts[from] >= 49) expected = from;
            assertThat(RowLanes.nextReaching(counts, from, 49)).isEqualTo(expected);
            assertThat(RowLanes.nextWith(rows, from, size, 63)).isEqualTo(expected);
        }
    }
}
