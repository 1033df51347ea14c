package io.sluice.node;

import io.sluice.runtime.Fibers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Notices a disk that gives no error and no answer, by making a small change to it again and again. For fibers only. */
final class DiskWatchdog {
    private static final long BEAT_MILLIS = 1_000;
    private static final int MOST_MISSED_BEATS = 10;

    /** Counted and not timed, so that a pause of the whole process is only one. */
    private int missedBeats;

    /** @param change one that fails has been answered too */
    void watch(Fibers fibers, Runnable change) {
        while (true) {
            fibers.sleep(BEAT_MILLIS);
            CompletableFuture<Void> made = CompletableFuture.runAsync(change, fibers::offload);
            while (!fibers.waitFor(made, BEAT_MILLIS)) missedBeats++;
            missedBeats = 0;
        }
    }

    @Nullable
    String problem() {
        return missedBeats < MOST_MISSED_BEATS
                ? null
                : "its disk has not answered for over " + MOST_MISSED_BEATS * BEAT_MILLIS / 1_000 + " s";
    }
}
