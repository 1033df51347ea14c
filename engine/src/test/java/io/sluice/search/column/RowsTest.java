package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsTest {
    private static final int DOCS = 40;

    @Test
    void eachFieldReadsAsItWasWrittenWhereverItLies() {
        Random random = new Random(1);
        for (int bits = 1; bits <= Rows.MOST_BITS; bits++) {
            for (int most : new int[] {3, 20, Long.SIZE})
                fillAndRead(Rows.zeros(new MemoryLedger(1 << 30).offHeap(), DOCS, bits), 0, bits, most, random);
        }
    }

    /** It reads each field once all are written. */
    private static MatchBatch fillAndRead(Rows rows, int shift, int bits, int most, Random random) {
        if (shift == bits) {
            MatchBatch batch = new MatchBatch();
            for (int doc = 1; doc < DOCS; doc += 2) batch.add(doc);
            return batch;
        }
        int width = Math.min(bits - shift, random.nextBoolean() ? most : 1 + random.nextInt(most));
        long mask = -1L >>> -width;
        long[] values = random.longs(DOCS).map(value -> value & mask).toArray();
        for (int doc = 0; doc < DOCS; doc++) rows.add(doc, shift, values[doc]);
        MatchBatch batch = fillAndRead(rows, shift + width, bits, most, random);

        long[] words = rows.gather(batch, shift, width);
        assertThat(IntStream.range(0, DOCS)
                        .mapToLong(doc -> rows.get(doc, shift) & mask)
                        .toArray())
                .isEqualTo(values);
        assertThat(IntStream.range(0, batch.size())
                        .mapToLong(i -> words[i] >>> rows.offsetOf(shift, width) & mask)
                        .toArray())
                .isEqualTo(IntStream.range(0, batch.size())
                        .mapToLong(i -> values[batch.docs()[i]])
                        .toArray());
        return batch;
    }
}
