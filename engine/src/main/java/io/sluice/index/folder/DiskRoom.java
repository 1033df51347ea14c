package io.sluice.index.folder;

import io.sluice.load.DiskReserve;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a node's free disk among merges, its own and those that it fetches ahead. They can wait, and a flush or a
 * refresh cannot, so they leave a margin. It is thread-safe.
 */
public final class DiskRoom {

    private static final int ROUNDS_OF_A_NOTE = 3;

    /** Whoever has put off a merge, with the reason and a way to try it again. */
    private final Map<Object, Waiter> waiters = new ConcurrentHashMap<>();

    private long claimedBytes;
    private volatile @Nullable String note;
    private long roundsOfNote;

    private record Waiter(String reason, Runnable retry) {}

    /** Why that much cannot be claimed now, or null. */
    public synchronized @Nullable String shortage(ShardFolder folder, long bytes) {
        DiskSpace space = folder.space();
        long spare = space.freeBytes() - claimedBytes;
        long needed = bytes + margin(space, bytes);
        return spare >= needed
                ? null
                : "it needs %,d bytes of disk, and %,d are free".formatted(needed, Math.max(0, spare));
    }

    /** Running the result gives the room back. Null if there is not enough. */
    public synchronized @Nullable Runnable claim(ShardFolder folder, long bytes) {
        if (shortage(folder, bytes) != null) return null;
        claimedBytes += bytes;
        return () -> giveBack(bytes);
    }

    /** Whether something else has eaten so far into the margin that work with a claim of this size should stop. */
    public boolean isRunningOut(ShardFolder folder, long claimed) {
        DiskSpace space = folder.space();
        return space.freeBytes() < margin(space, claimed) / 2;
    }

    public void waiting(Object who, String reason, Runnable retry) {
        waiters.put(who, new Waiter(reason, retry));
    }

    public void notWaiting(Object who) {
        waiters.remove(who);
    }

    /** Shows a reason for the next few rounds of {@link #retryAll}, for a caller that tries again by itself. */
    public synchronized void note(String reason) {
        note = reason;
        roundsOfNote = ROUNDS_OF_A_NOTE;
    }

    public void retryAll() {
        synchronized (this) {
            if (--roundsOfNote == 0) note = null;
        }
        waiters.values().forEach(waiter -> waiter.retry().run());
    }

    /** The latest note, or else one of the reasons for which merges wait. */
    public @Nullable String problem() {
        String noted = note;
        if (noted != null) return noted;
        return waiters.values().stream()
                .map(Waiter::reason)
                .sorted()
                .findFirst()
                .orElse(null);
    }

    private synchronized void giveBack(long bytes) {
        claimedBytes -= bytes;
    }

    /** A small merge frees about what it takes within seconds, and keeps the number of files down, so it needs little. */
    private static long margin(DiskSpace space, long bytes) {
        return Math.min(bytes, DiskReserve.floorBytes(space.totalBytes()));
    }
}
