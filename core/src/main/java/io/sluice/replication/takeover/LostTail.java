package io.sluice.replication.takeover;

import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Marks the slots that {@link Witnesses} know of and the bucket lacks, in little time however many they are. For fibers only. */
final class LostTail {
    /**
     * More than a log ever has unpublished. Beyond it the head has gone back too, so putting slots back would mend nothing,
     * and one marker says all.
     */
    static final int MOST_MARKERS = 2_048;

    private static final int AT_ONCE = 64;

    private final Fibers fibers;
    private final CompletableFuture<Long> witnessed;
    private boolean marked;

    LostTail(Fibers fibers, CompletableFuture<Long> witnessed) {
        this.fibers = fibers;
        this.witnessed = witnessed;
    }

    /** Whether a slot that was found free begins it. */
    boolean beginsAt(long slot) {
        return !marked && slot < fibers.await(witnessed);
    }

    /** @param mark puts the marker into a slot unless that is taken */
    void markFrom(long first, LongConsumer mark) {
        marked = true;
        long known = fibers.await(witnessed);
        List<Long> slots = LongStream.range(first, known - first > MOST_MARKERS ? first + 1 : known)
                .boxed()
                .toList();
        fibers.map(slots, AT_ONCE, slot -> {
            mark.accept(slot);
            return slot;
        });
    }
}
