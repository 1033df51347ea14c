package io.sluice.capacity;

import io.sluice.os.Libc;
import java.util.function.LongSupplier;

/**
 * Keeps the network threads from interrupting searches while the processors are full. Linux lets a thread that wakes take the processor
 * at once, so each request, and each refusal, costs two switches and both threads' caches. Under {@code SCHED_BATCH} a network thread
 * keeps its share, but waits for the end of the running thread's slice, and then finds several requests. That adds milliseconds, so it
 * is only for times when searches queue anyway. See journal/using-every-copy.md. For one thread.
 */
public final class NetworkBatching {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;

    /** Each change visits every thread. */
    private static final long LEAST_NANOS = 2_000_000_000;

    private final String threadNames;
    private final LongSupplier nanos;
    private boolean batching;
    private long fullAtNanos;

    /** @param threadNames how the names of the network threads begin, in at most 15 characters */
    public NetworkBatching(String threadNames, LongSupplier nanos) {
        this.threadNames = threadNames;
        this.nanos = nanos;
    }

    /** Call it a few times a second. It leaves alone a process whose operator has chosen another policy. */
    public void observe(boolean full) {
        long now = nanos.getAsLong();
        if (full) fullAtNanos = now;
        boolean wanted = full || (batching && now - fullAtNanos < LEAST_NANOS);
        if (wanted == batching) return;
        batching = wanted;
        if (!LowPriority.LINUX
                || Libc.schedulingPolicy((int) ProcessHandle.current().pid()) != SCHED_OTHER) return;
        // A thread that a network thread has started meanwhile has its policy too.
        for (int thread : LowPriority.threadsNamed(wanted ? threadNames : ""))
            Libc.setSchedulingPolicy(thread, wanted ? SCHED_BATCH : SCHED_OTHER);
    }
}
