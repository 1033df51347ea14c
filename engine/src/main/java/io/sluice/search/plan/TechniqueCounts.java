package io.sluice.search.plan;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** How many searches of a shard have each technique in some set, such as those that they used. Thread-safe. */
public final class TechniqueCounts {
    private final LongAdder[] byBit =
            Stream.generate(LongAdder::new).limit(Long.SIZE).toArray(LongAdder[]::new);

    public void add(Techniques techniques) {
        for (long rest = techniques.bits(); rest != 0; rest &= rest - 1)
            byBit[Long.numberOfTrailingZeros(rest)].increment();
    }

    public long of(Technique technique) {
        return byBit[Long.numberOfTrailingZeros(technique.bit())].sum();
    }
}
