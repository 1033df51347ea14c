package io.sluice;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Waits for what other threads and processes do in their own time. */
public final class Waiting {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration PAUSE = Duration.ofMillis(100);

    public interface Assertions {
        void run() throws Exception;
    }

    private Waiting() {}

    /** Repeats the assertions until they hold, and fails with their last failure if they never do. */
    public static void eventually(Assertions assertions) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            try {
                assertions.run();
                return;
            } catch (AssertionError | Exception notYet) {
                if (Instant.now().isAfter(deadline))
                    throw new AssertionError("still failing after " + PATIENCE, notYet);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
