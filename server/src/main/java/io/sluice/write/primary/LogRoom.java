package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.shard.Admission;
import io.sluice.shard.PrimaryLink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one batch has reserved of the log: its request's size, and its <em>growth</em>, by which the documents that its updates log
 * are larger than those updates. For one thread.
 */
final class LogRoom implements AutoCloseable {
    /** All shards share the log's lock. */
    private static final long LEAST_STEP_BYTES = 64 << 10;

    private final PrimaryLink link;
    private final long requestBytes;
    private final boolean mayWait;
    private final int inseparable;
    private final List<Admission.Granted> grants = new ArrayList<>(1);
    private long reservedGrowth;

    /** @param inseparable so many of the first writes cannot be left for a later turn */
    LogRoom(PrimaryLink link, long requestBytes, boolean mayWait, int inseparable) {
        this.link = link;
        this.requestBytes = requestBytes;
        this.mayWait = mayWait;
        this.inseparable = Math.max(1, inseparable);
    }

    int inseparable() {
        return inseparable;
    }

    /**
     * Gives back what it has, since a batch that waits holds nothing, and asks for the whole. Throws a 429 if it may not wait.
     *
     * @return null if it has the room, or else when to ask again
     */
    @Nullable
    CompletableFuture<Void> reserveAnew(long growth) {
        close();
        return reserve(requestBytes + growth, growth, mayWait);
    }

    /** Whether it has room for that much growth in all, or can have it now. */
    boolean tryCover(long growth) {
        if (growth <= reservedGrowth) return true;
        long more = Math.max(LEAST_STEP_BYTES, growth - reservedGrowth);
        try {
            return reserve(more, reservedGrowth + more, false) == null;
        } catch (SluiceException _) {
            return false;
        }
    }

    private @Nullable CompletableFuture<Void> reserve(long bytes, long growthThen, boolean patient) {
        return switch (link.admit(bytes, patient)) {
            case Admission.Later later -> later.room();
            case Admission.Granted granted -> {
                grants.add(granted);
                reservedGrowth = growthThen;
                yield null;
            }
        };
    }

    @Override
    public void close() {
        grants.forEach(Admission.Granted::close);
        grants.clear();
        reservedGrowth = 0;
    }
}
