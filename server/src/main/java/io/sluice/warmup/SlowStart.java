package io.sluice.warmup;

import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Knows whether this node and each of its copies is warm, and which copies are due to be warmed. {@link WarmUp} does that, and says
 * when it is done. The limit holds whatever becomes of that thread. It has no clock. Any thread may call it.
 */
public final class SlowStart {
    /** A warm node builds all that searches keep of a smaller copy within moments. */
    static final long LEAST_BYTES_TO_WARM = 64 << 20;

    /** What the layout has a copy do. */
    public enum Service {
        /** Other copies get its searches. */
        WAITING,
        REPLICA,
        PRIMARY
    }

    /** One of this node's copies. */
    public record OwnCopy(ShardId shard, boolean keepsUp, Service service, long sizeBytes) {}

    private final Duration limit;
    private final Set<ShardId> warmed = new HashSet<>();
    private final Map<ShardId, Long> caughtUpAtMillis = new HashMap<>();
    private volatile List<OwnCopy> copies = List.of();
    private volatile boolean warm;
    private Set<ShardId> due = Set.of();

    /** @param limit the longest time from when a copy keeps up until it counts as warm */
    public SlowStart(Duration limit) {
        this.limit = limit;
        this.warm = limit.isZero();
    }

    /** Whether the process is. It stays so. */
    public boolean isWarm() {
        return warm;
    }

    /** Returns the copies that are not warm. */
    public synchronized Set<ShardId> observe(List<OwnCopy> now, long nowMillis) {
        copies = now;
        Set<ShardId> held = now.stream().map(OwnCopy::shard).collect(Collectors.toSet());
        warmed.retainAll(held);
        caughtUpAtMillis.keySet().retainAll(held);
        long longestMillis = 0;
        for (OwnCopy copy : now) {
            if (warmed.contains(copy.shard())) continue;
            if (copy.keepsUp()) caughtUpAtMillis.putIfAbsent(copy.shard(), nowMillis);
            Long since = caughtUpAtMillis.get(copy.shard());
            if (since == null) continue;
            boolean needless = warm && (copy.service() != Service.WAITING || copy.sizeBytes() < LEAST_BYTES_TO_WARM);
            if (needless || nowMillis - since >= limit.toMillis()) onWarmed(Set.of(copy.shard()));
            else longestMillis = Math.max(longestMillis, nowMillis - since);
        }
        // Catching up comes first, but one large copy must not use up the others' time.
        boolean begins = now.stream().allMatch(OwnCopy::keepsUp) || longestMillis >= limit.toMillis() / 6;
        due = shards(copy -> begins && copy.keepsUp() && !warmed.contains(copy.shard()));
        if (!due.isEmpty()) notifyAll();
        return shards(copy -> !warmed.contains(copy.shard()));
    }

    private Set<ShardId> shards(Predicate<OwnCopy> which) {
        return copies.stream().filter(which).map(OwnCopy::shard).collect(Collectors.toCollection(TreeSet::new));
    }

    /** The copies to warm now. It waits at most so long for there to be any. */
    @SuppressWarnings("WaitNotInLoop")
    synchronized Set<ShardId> awaitDue(long millis) throws InterruptedException {
        if (due.isEmpty() && millis > 0) wait(millis);
        return due;
    }

    synchronized void onWarmed(Set<ShardId> shards) {
        warmed.addAll(shards);
        due = Set.of();
        warm = true;
    }

    /** Whether any of them is still here and not yet warm. */
    synchronized boolean isCold(Set<ShardId> shards) {
        return copies.stream().anyMatch(copy -> shards.contains(copy.shard()) && !warmed.contains(copy.shard()));
    }

    /** Whether the process is cold, and a warm node has the searches of a copy that could take them. The limit ends that. */
    boolean isCarried() {
        return !warm && copies.stream().anyMatch(copy -> copy.keepsUp() && copy.service() == Service.WAITING);
    }

    /** Whether the process is cold, and none of its copies has searches or writes yet. So it is before it knows of any. */
    boolean isOnlyCatchingUp() {
        return !warm && copies.stream().allMatch(copy -> copy.service() == Service.WAITING);
    }

    boolean has(Service service) {
        return copies.stream().anyMatch(copy -> copy.service() == service);
    }

    Duration limit() {
        return limit;
    }
}
