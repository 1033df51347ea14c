package io.sluice.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ReachabilityFenceUsage")
class ExtentsTest {
    private static final long LIMIT = 16 << 20;

    private record Taken(long start, long bytes, long mark) {
        long last() {
            return start + bytes - Long.BYTES;
        }
    }

    /** A page that was given back too soon would lose its marks, as would an extent that was dealt out twice. */
    @Test
    void extentsStayApartAndTakeJustThePagesThatTheyTouch() {
        Extents extents = new Extents(LIMIT);
        Random random = new Random(1);
        List<Taken> all = new ArrayList<>();
        int refused = 0;
        for (int step = 0; step < 4_000; step++) {
            long bytes = 64L * (1 + random.nextInt(1 << random.nextInt(18)));
            long start = extents.take(bytes);
            if (start == Extents.NONE) {
                refused++;
                for (int i = random.nextInt(all.size()); i >= 0; i--)
                    release(extents, all.remove(random.nextInt(all.size())));
            } else {
                assertThat(all).noneMatch(other -> other.start < start + bytes && start <= other.last());
                all.add(new Taken(start, bytes, random.nextLong()));
                Block.MEMORY.set(Block.LONG, start, all.getLast().mark);
                Block.MEMORY.set(Block.LONG, all.getLast().last(), all.getLast().mark);
            }
            long pages = all.stream()
                    .flatMapToLong(one ->
                            LongStream.rangeClosed(one.start / Extents.PAGE_BYTES, one.last() / Extents.PAGE_BYTES))
                    .distinct()
                    .count();
            assertThat(extents.pageBytes())
                    .isEqualTo(pages * Extents.PAGE_BYTES)
                    .isLessThanOrEqualTo(LIMIT);
        }
        assertThat(refused).isPositive();
        for (Taken one : all) release(extents, one);
        assertThat(extents.takenBytes()).isZero();
        assertThat(extents.take(LIMIT)).isNotEqualTo(Extents.NONE);
        Reference.reachabilityFence(extents);
    }

    private static void release(Extents extents, Taken one) {
        assertThat(Block.MEMORY.get(Block.LONG, one.start)).isEqualTo(one.mark);
        assertThat(Block.MEMORY.get(Block.LONG, one.last())).isEqualTo(one.mark);
        extents.release(one.start, one.bytes);
    }
}
