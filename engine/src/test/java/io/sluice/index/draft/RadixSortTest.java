package io.sluice.index.draft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RadixSortTest {
    @Test
    void itOrdersARangeAsAStableSortOfTheUpperBitsDoes() {
        Random random = new Random(1);
        RadixSort sort = new RadixSort();
        for (int round = 0; round < 2_000; round++) {
            long varying = random.nextLong() | (random.nextBoolean() ? 0 : -1L >>> random.nextInt(Long.SIZE));
            long[] values = random.longs(2 + random.nextInt(1 << random.nextInt(12)))
                    .map(value -> value & varying)
                    .toArray();
            int lowest = random.nextInt(Long.SIZE);
            long[] expected = values.clone();
            long[] inOrder = Arrays.stream(values, 1, values.length - 1)
                    .boxed()
                    .sorted(Comparator.comparing(value -> value >>> lowest, Long::compareUnsigned))
                    .mapToLong(Long::longValue)
                    .toArray();
            System.arraycopy(inOrder, 0, expected, 1, inOrder.length);

            sort.sort(values, 1, values.length - 1, lowest);
            assertThat(values).isEqualTo(expected);
        }
    }
}
