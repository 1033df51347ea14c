package io.sluice.blob;

import io.sluice.runtime.Clock;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node has seen of the store lately. Each errand is judged by itself, so that those which succeed cannot hide
 * one that never does. For fibers only.
 */
public final class StoreHealth {
    private static final double RATE_WINDOW_MILLIS = 5_000;
    private static final long LASTING_MILLIS = 3_000;
    /** One try of a bulk transfer may take minutes, so its age says nothing. */
    private static final int LASTING_FAILURES = 3;

    private final Clock clock;
    /** Oldest first. */
    private final Set<Trouble> troubles = new LinkedHashSet<>();

    private final SortedMap<String, Long> damageUntil = new TreeMap<>();
    private final Latency reads;
    private final Latency writes;
    private @Nullable String slowness;
    private long unansweredSince = -1;
    private volatile @Nullable String unsafe;
    private double recentRequests;
    private final AtomicLongArray moved = new AtomicLongArray(Priority.values().length);
    private long countedAt;
    private long conditionalWrites;

    StoreHealth(Clock clock) {
        this.clock = clock;
        this.reads = new Latency(clock);
        this.writes = new Latency(clock);
    }

    /** How long a small urgent request has lately taken: a read or a write, whichever is slower. */
    public long usualMillis() {
        return Math.max(reads.usualMillis(), writes.usualMillis());
    }

    /** How much slower the store is for this node than for others, in words, or null. */
    public @Nullable String slowness() {
        return slowness;
    }

    public void setSlowness(@Nullable String finding) {
        slowness = finding;
    }

    Latency latencyOf(Errand errand) {
        return errand.stores() ? writes : reads;
    }

    /**
     * For how long this node has been unfit to hold primaries: urgent requests were sent with no answer to any, or one of
     * them kept failing. A 503 SlowDown is an answer. A write counts only once it is known to work elsewhere, since nodes that
     * only read would otherwise look better than every writer.
     */
    public long failingMillis() {
        long now = clock.millis();
        return troubles.stream()
                .filter(trouble -> trouble.isUrgent()
                        && (trouble.errand().stores() ? trouble.isOnlyHere() : !trouble.isThrottled()))
                .mapToLong(trouble -> now - trouble.sinceMillis())
                .reduce(unansweredSince < 0 ? 0 : now - unansweredSince, Math::max);
    }

    /** The urgent write that has been failing longest, if that is at least so long. */
    public @Nullable Trouble stuckWrite(long millis) {
        return stuckWrites(millis).findFirst().orElse(null);
    }

    /** All such writes, oldest first, but for those whose like has worked here. */
    public List<Trouble> suspectWrites(long millis) {
        return stuckWrites(millis).filter(trouble -> !trouble.hasLikeWorked()).toList();
    }

    public boolean hasStuckWriteUnder(String prefix, long millis) {
        return stuckWrites(millis).anyMatch(trouble -> trouble.errand().key().startsWith(prefix));
    }

    private Stream<Trouble> stuckWrites(long millis) {
        return troubles.stream()
                .filter(trouble -> trouble.isUrgent() && trouble.errand().stores())
                .filter(trouble -> clock.millis() - trouble.sinceMillis() >= millis);
    }

    /** For each kind of request that keeps failing, the oldest case and its cause. */
    public Map<Errand.Verb, String> lastingTroubles() {
        Map<Errand.Verb, String> byVerb = new EnumMap<>(Errand.Verb.class);
        for (Trouble trouble : troubles) {
            long millis = clock.millis() - trouble.sinceMillis();
            if (millis < LASTING_MILLIS || (!trouble.isUrgent() && trouble.failures() < LASTING_FAILURES)) continue;
            byVerb.computeIfAbsent(
                    trouble.errand().verb(),
                    verb -> "the blob store has failed " + verb + " for " + millis / 1_000 + " s: " + trouble.cause());
        }
        return byVerb;
    }

    /** The damaged objects that background work keeps meeting. */
    public List<String> damage() {
        damageUntil.values().removeIf(until -> until <= clock.millis());
        return List.copyOf(damageUntil.keySet());
    }

    void noteDamage(String cause, long forMillis) {
        damageUntil.put(cause, clock.millis() + forMillis);
    }

    void forgetDamage(String cause) {
        damageUntil.remove(cause);
    }

    /** From now on no conditional write of this process is sent or wins, so it acknowledges nothing. */
    public void condemn(String reason) {
        if (unsafe == null) unsafe = reason;
    }

    /** Why the store's conditions cannot be trusted, or null. Any thread may call it. */
    public @Nullable String unsafe() {
        return unsafe;
    }

    /**
     * A running total of the bytes of bulk transfers at that priority. They take turns, so while this grows, one that has yet
     * to move a byte is getting nearer too.
     */
    public long moved(Priority priority) {
        return moved.get(priority.ordinal());
    }

    /** Whether requests for that key keep failing. */
    public boolean isFailing(String key) {
        return troubles.stream()
                .anyMatch(trouble -> trouble.errand().key().equals(key) && trouble.failures() >= LASTING_FAILURES);
    }

    /** Whether a write of that key keeps failing, though this node can write the like. */
    public boolean failsAlone(String key) {
        return troubles.stream().anyMatch(trouble -> trouble.errand().key().equals(key) && trouble.isOnlyThisKey());
    }

    /** A running total. */
    public long conditionalWrites() {
        return conditionalWrites;
    }

    public double requestsPerSecond() {
        decay();
        return recentRequests * 1_000 / RATE_WINDOW_MILLIS;
    }

    void onSent(Priority priority) {
        decay();
        recentRequests++;
        if (priority == Priority.URGENT && unansweredSince < 0) unansweredSince = clock.millis();
    }

    void onAnswered(Priority priority) {
        if (priority == Priority.URGENT) unansweredSince = -1;
    }

    /** Any thread may call it. */
    void onMoved(Priority priority, long bytes) {
        moved.addAndGet(priority.ordinal(), bytes);
    }

    void onConditionalWrite() {
        conditionalWrites++;
    }

    void add(Trouble trouble) {
        troubles.add(trouble);
    }

    void remove(Trouble trouble) {
        troubles.remove(trouble);
    }

    private void decay() {
        long now = clock.millis();
        recentRequests *= Math.exp((countedAt - now) / RATE_WINDOW_MILLIS);
        countedAt = now;
    }
}
