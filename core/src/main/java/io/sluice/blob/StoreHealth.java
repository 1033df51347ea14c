package io.sluice.blob;

import io.sluice.runtime.Clock;
import io.sluice.runtime.SafetyTimes;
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
 * What this node has seen of the store lately. Each request is judged by itself, so that those which succeed cannot hide
 * one that never does. For fibers only.
 */
public final class StoreHealth {
    private static final double RATE_WINDOW_MILLIS = 5_000;
    private static final long LASTING_MILLIS = 3_000;
    /** One try of a bulk transfer may take minutes, so its age says nothing. */
    private static final int LASTING_FAILURES = 3;

    private static final long VERY_SLOW_MILLIS = SafetyTimes.PROOF_LEASE * 2 / 5;

    /** Too little to blame a node, and too much to take it for a witness that the store is well. */
    private static final long VERY_SLOW_COUNTS_AS_MILLIS = 1_000;

    private final Clock clock;
    /** Oldest first. */
    private final Set<FailureStreak> streaks = new LinkedHashSet<>();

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

    /** Whether two requests in a row would use up most of a proof's life. */
    public boolean isVerySlow() {
        return slowMillis() >= VERY_SLOW_MILLIS;
    }

    private long slowMillis() {
        return Math.max(usualMillis(), Math.max(reads.latestMillis(), writes.latestMillis()));
    }

    /** How much slower the store is for this node than for others, in words, or null. */
    public @Nullable String slowness() {
        return slowness;
    }

    public void setSlowness(@Nullable String finding) {
        slowness = finding;
    }

    Latency latencyOf(StoreRequest storeRequest) {
        return storeRequest.stores() ? writes : reads;
    }

    /**
     * For how long this node has been unfit to hold primaries: urgent requests were sent with no answer to any, or one of
     * them kept failing. A 503 SlowDown is an answer. A write counts only once it is known to work elsewhere, since nodes that
     * only read would otherwise look better than every writer. The time that a very slow store takes over any answer does not count.
     */
    public long failingMillis() {
        long now = clock.millis();
        long longest = streaks.stream()
                .filter(streak -> streak.isUrgent()
                        && (streak.storeRequest().stores() ? streak.isOnlyHere() : !streak.isThrottled()))
                .mapToLong(streak -> now - streak.sinceMillis())
                .reduce(unansweredSince < 0 ? 0 : now - unansweredSince, Math::max);
        return isVerySlow() ? Math.max(VERY_SLOW_COUNTS_AS_MILLIS, longest - slowMillis()) : longest;
    }

    /** The urgent write that has been failing longest, if that is at least so long. */
    public @Nullable FailureStreak stuckWrite(long millis) {
        return stuckWrites(millis).findFirst().orElse(null);
    }

    /** All such writes, oldest first, but for those whose like has worked here. */
    public List<FailureStreak> suspectWrites(long millis) {
        return stuckWrites(millis).filter(streak -> !streak.hasLikeWorked()).toList();
    }

    public boolean hasStuckWriteUnder(String prefix, long millis) {
        return stuckWrites(millis)
                .anyMatch(streak -> streak.storeRequest().key().startsWith(prefix));
    }

    private Stream<FailureStreak> stuckWrites(long millis) {
        return streaks.stream()
                .filter(streak -> streak.isUrgent() && streak.storeRequest().stores())
                .filter(streak -> clock.millis() - streak.sinceMillis() >= millis);
    }

    /** For each kind of request that keeps failing, the oldest case and its cause. */
    public Map<StoreRequest.Verb, String> lastingTroubles() {
        Map<StoreRequest.Verb, String> byVerb = new EnumMap<>(StoreRequest.Verb.class);
        for (FailureStreak streak : streaks) {
            long millis = clock.millis() - streak.sinceMillis();
            if (millis < LASTING_MILLIS || (!streak.isUrgent() && !isFailingNow(streak))) continue;
            byVerb.computeIfAbsent(
                    streak.storeRequest().verb(),
                    verb -> "the blob store has failed " + verb + " for " + millis / 1_000 + " s: " + streak.cause());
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
        return streaks.stream().anyMatch(streak -> streak.storeRequest().key().equals(key) && isFailingNow(streak));
    }

    /** The same for any key. */
    public boolean hasFailedRepeatedly() {
        return streaks.stream().anyMatch(this::isFailingNow);
    }

    private boolean isFailingNow(FailureStreak streak) {
        return streak.failures() >= LASTING_FAILURES && streak.isPresent(clock.millis());
    }

    /** Whether a write of that key keeps failing, though this node can write the like. */
    public boolean failsAlone(String key) {
        return streaks.stream().anyMatch(streak -> streak.storeRequest().key().equals(key) && streak.isOnlyThisKey());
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

    long nowMillis() {
        return clock.millis();
    }

    void onConditionalWrite() {
        conditionalWrites++;
    }

    void add(FailureStreak streak) {
        streaks.add(streak);
    }

    void remove(FailureStreak streak) {
        streaks.remove(streak);
    }

    private void decay() {
        long now = clock.millis();
        recentRequests *= Math.exp((countedAt - now) / RATE_WINDOW_MILLIS);
        countedAt = now;
    }
}
