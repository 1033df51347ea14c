package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapMemory;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every width, over several pages, read as a list and as a window. */
class PackedTest {
    private static final int WINDOW = 1 << 15;
    private static final int SIZE = 2 * WINDOW + 777;

    private final OffHeapMemory memory = new MemoryLedger(1 << 30).offHeap();

    static IntStream widths() {
        return IntStream.rangeClosed(1, Long.SIZE);
    }

    @ParameterizedTest
    @MethodSource("widths")
    void readsWhatWasWritten(int bits) {
        Random random = new Random(bits);
        long[] codes = random.longs(SIZE).map(code -> code >>> -bits).toArray();
        Packed original = Packed.zeros(memory, SIZE, -1L >>> -bits);
        for (int i = 0; i < SIZE; i++) original.set(i, codes[i]);
        int[] changed = {0, WINDOW - 1, SIZE - 1};
        Packed packed = original.copyToChange(memory, changed);
        for (int i : changed) {
            packed.set(i, codes[i] ^ 1);
            assertThat(original.get(i)).isEqualTo(codes[i]);
            codes[i] ^= 1;
        }
        long least = codes[1] >>> 1;
        long span = codes[2] >>> 1;

        MatchBatch list = new MatchBatch();
        for (int first = 0; first < SIZE; first += WINDOW) {
            int[] docs = IntStream.range(first, Math.min(SIZE, first + WINDOW))
                    .filter(doc -> doc == SIZE - 1 || random.nextInt(20) == 0)
                    .toArray();
            FixedBitSet window = new FixedBitSet(WINDOW);
            for (int doc : docs) window.set(doc - first);
            list.add(window, first);
            MatchBatch whole = new MatchBatch();
            whole.set(window, first);
            checkReads(packed, whole, docs, codes, bits);
            if (!packed.keep(window, first, least, span)) continue;
            whole.set(window, first);
            assertThat(Arrays.copyOf(whole.docs(), whole.size())).isEqualTo(within(docs, codes, least, span));
        }
        int[] docs = Arrays.copyOf(list.docs(), list.size());
        checkReads(packed, list, docs, codes, bits);
        int[] scattered = IntStream.iterate(0, doc -> doc < SIZE, doc -> doc + 2_500 / bits)
                .toArray();
        int[] inside = within(scattered, codes, least, span);
        assertThat(Arrays.copyOf(scattered, packed.keep(scattered, scattered.length, least, span)))
                .isEqualTo(inside);
        assertThat(Arrays.copyOf(list.docs(), packed.keep(list.docs(), docs.length, least, span)))
                .isEqualTo(within(docs, codes, least, span));
    }

    private static void checkReads(Packed packed, MatchBatch batch, int[] docs, long[] codes, int bits) {
        assertThat(Arrays.copyOf(packed.gather(batch), batch.size()))
                .isEqualTo(Arrays.stream(docs).mapToLong(doc -> codes[doc]).toArray());
        if (bits > 16) return;
        int[] expected = new int[1 << bits];
        for (int doc : docs) expected[(int) codes[doc]]++;
        int[] counts = new int[1 << bits];
        packed.count(batch, counts);
        assertThat(counts).isEqualTo(expected);
    }

    private static int[] within(int[] docs, long[] codes, long least, long span) {
        return Arrays.stream(docs)
                .filter(doc -> Long.compareUnsigned(codes[doc] - least, span) <= 0)
                .toArray();
    }
}
