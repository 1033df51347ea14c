package io.sluice.blob;

import io.sluice.runtime.Fibers;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** One node's way into the bucket. Urgent requests have a client of their own, so they share no connections with transfers. */
public final class Bucket {
    /** Parts are large because requests are scarce, and S3 takes no more than 10,000 of them. */
    public static final long PART_BYTES = 64L << 20;

    private final Fibers fibers;
    private final long partBytes;
    private final Function<Priority, BlobStore> clients;
    private final RequestBudget budget;
    private final StoreHealth health;
    private final AtomicLong jobs = new AtomicLong();
    private volatile LogAllowance logAllowance;
    private volatile Runnable conditionTest = () -> {};

    private Consumer<String> onFlaw = flaw -> health().condemn(flaw);

    public Bucket(Fibers fibers, Function<Priority, BlobStore> clients, long partBytes) {
        this.partBytes = partBytes;
        this.fibers = fibers;
        this.clients = clients;
        this.budget = new RequestBudget(fibers);
        this.health = new StoreHealth(fibers);
        this.logAllowance = new LogAllowance(fibers, LogAllowance.DEFAULT_PER_SECOND);
    }

    /** Requests that are retried for as long as {@code wanted} holds, and then throw {@link CancellationException}. */
    public Requests requests(Priority priority, BooleanSupplier wanted) {
        BlobStore store = clients.apply(priority);
        return new Requests(
                fibers,
                new Sender(
                        fibers,
                        store,
                        budget,
                        health,
                        priority,
                        new Transfer(jobs.incrementAndGet()),
                        wanted,
                        RetryLimit.NEVER),
                partBytes,
                null);
    }

    /** Into how many ranges to divide a download, since the store limits the speed of each request. */
    public int stripes(long bytes) {
        return Math.clamp(bytes / partBytes, 1, Priority.RECOVERY.streams);
    }

    /** Whether moving it takes long enough to be worth a few more requests. */
    public boolean isLarge(long bytes) {
        return bytes > partBytes;
    }

    /** For the upload or download of a merged segment. */
    public Priority mergePriority(long bytes) {
        return isLarge(bytes) ? Priority.LARGE_MERGE : Priority.MERGE;
    }

    /**
     * Comes before a conditional write that another node may contest. If the store has stopped keeping conditions, that write
     * is then never sent. For fibers only.
     */
    public void testConditions() {
        conditionTest.run();
    }

    public void testConditionsBy(Runnable test) {
        conditionTest = test;
    }

    public RequestBudget budget() {
        return budget;
    }

    public LogAllowance logAllowance() {
        return logAllowance;
    }

    public void allowLog(double slotsPerSecond) {
        logAllowance = new LogAllowance(fibers, slotsPerSecond);
    }

    public void onFlaw(Consumer<String> listener) {
        onFlaw = listener;
    }

    /** The caller has proof that the store has broken a condition. For fibers only. */
    public void reportFlaw(String flaw) {
        if (health().unsafe() == null) onFlaw.accept(flaw);
    }

    public StoreHealth health() {
        return health;
    }
}
