package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One node's load: how long searches wait, and what its shards cost. Thread-safe.
 *
 * <p>A node with a {@link Duty} quotes at least the wait that it would have if searches had only their share of its processors.
 * So it takes a burst at once, and turns away a load that would last.
 *
 * <p>What a call or a refusal asks of it takes no lock, so a race may lose a sample. See journal/lock-convoy.md.
 */
public final class LoadMeter {
    private static final double USUAL_OVER_NANOS = 1e9;

    /** However long it was over its share, it is back within this much of the load's end. */
    private static final double MOST_OWED_NANOS = 2e9;

    /** A costly search may wait about this many times as long as a cheap one, by their targets. */
    private static final int COSTLY_PATIENCE = 6;

    private static final double SEARCHED_SHARE = 0.02;
    private static final double FULL_SHARE = 0.85;

    /** A process's first searches load classes and read whole files, and may take seconds. */
    private static final long UNTRIED_NANOS = 500_000_000;

    private static final int FEWEST_TO_JUDGE_BY = 128;
    private static final int SLOWER_OVER_MEAN = 8;

    private final SearchScheduler scheduler;
    private final int processors;
    private final LongSupplier nanos;
    private final Quoted cheap;
    private final Quoted costly;
    private final ShardMeter shards;
    private final AtomicReference<Debt> debt;
    private volatile double shardsPerWideCall = 5;
    private volatile long refusingUntilNanos;
    private double givenProcessors;
    private double searchShare;
    private long sampledWorkNanos;
    private long sampledAtNanos;

    public LoadMeter(SearchScheduler scheduler, LongSupplier nanos) {
        this.scheduler = scheduler;
        this.processors = scheduler.threads();
        this.nanos = nanos;
        long now = nanos.getAsLong();
        this.debt = new AtomicReference<>(new Debt(Duty.NONE, 0, 0, now));
        this.sampledAtNanos = now;
        this.refusingUntilNanos = now;
        this.cheap = new Quoted(now);
        this.costly = new Quoted(now);
        this.shards = new ShardMeter(now);
        this.givenProcessors = processors;
    }

    /** For a search that has just come. */
    public ExpectedWait expectedWait(boolean isCostly, Caller caller) {
        long now = nanos.getAsLong();
        Debt owed = lastDebt();
        if (owed.duty() != Duty.NONE) owed = debt.updateAndGet(it -> settled(it, it.duty(), now));
        Duty duty = owed.duty();
        Quoted lane = isCostly ? costly : cheap;
        long wait = Math.max(scheduler.waitNanos(SearchJobKind.ofSearch(isCostly), caller), owed.nanos());
        long added = duty == Duty.WARMING_UP ? coldNanos() : duty.addedWaitNanos;
        return new ExpectedWait(wait + added, lane.usualAfter(wait, now) + added);
    }

    /** What one of its slower searches would take, though it had no queue. */
    private long coldNanos() {
        return scheduler.totals().completed() < FEWEST_TO_JUDGE_BY
                ? UNTRIED_NANOS
                : (long) (SLOWER_OVER_MEAN * scheduler.meanJobNanos());
    }

    /**
     * For the answer to a call of so many shards. A node that has used up its share counts as full, but as no more: the share is
     * kept only while other copies have room.
     */
    public Congestion congestion(boolean isCostly, Caller caller, int shardCount) {
        double usualCount = shardsPerWideCall;
        if (isCostly) shardsPerWideCall = usualCount + (shardCount - usualCount) / 8;
        double ofShare = SearchJobKind.ofSearch(isCostly).levelOf(lastDebt().nanos());
        return scheduler.congestionFor(caller).withCommon(Math.min(ofShare, Congestion.FULL));
    }

    /** For a search that was refused where it entered. What it would have cost other nodes counts here too. */
    public void onRefused(boolean isCostly, int shardCount) {
        refusingUntilNanos = nanos.getAsLong() + (long) USUAL_OVER_NANOS;
        scheduler.countRefusal(
                SearchJobKind.ofSearch(isCostly), isCostly ? shardCount / shardsPerWideCall : shardCount);
    }

    /** How hard searches are pressed: what a cheap one would wait now, or a part of what a costly one would, if that is more. */
    public long strainNanos() {
        return Math.max(
                scheduler.longestWaitNanos(SearchJobKind.ROUTED),
                scheduler.longestWaitNanos(SearchJobKind.WIDE) / COSTLY_PATIENCE);
    }

    /** Whether searches have been taking a part of its processors that is worth protecting. A client's polling does not. */
    public boolean isSearched() {
        return searchShare() >= SEARCHED_SHARE;
    }

    /** Whether its search threads have had no rest in the last second or so, or it has just refused a search. */
    public synchronized boolean isFull() {
        return nanos.getAsLong() - refusingUntilNanos < 0 || searchShare() >= FULL_SHARE;
    }

    /** Of its processors' time in the last second or so. */
    public synchronized double searchShare() {
        long now = nanos.getAsLong();
        double elapsed = (double) (now - sampledAtNanos);
        if (elapsed >= USUAL_OVER_NANOS) {
            long worked = scheduler.workedNanos();
            searchShare = (double) (worked - sampledWorkNanos) / (processors * elapsed);
            sampledWorkNanos = worked;
            sampledAtNanos = now;
        }
        return searchShare;
    }

    public void onSearched(ShardId shard, long cpuNanos) {
        shards.onSearched(shard, cpuNanos);
    }

    /** Of its processors' time, what its host gives to others. The planner then counts only the rest. */
    public synchronized void setWithheldShare(double share) {
        givenProcessors = processors * (1 - share);
    }

    public void setDuty(Duty next) {
        debt.updateAndGet(it -> settled(it, next, nanos.getAsLong()));
    }

    /**
     * Call it a few times a second.
     *
     * @param seqNos the newest operation of each copy that has caught up
     * @param indexing is asked only every few seconds
     */
    public synchronized NodeLoad report(
            boolean warm, List<ShardId> coldCopies, Map<ShardId, Long> seqNos, Supplier<IndexingTotals> indexing) {
        return new NodeLoad(
                warm,
                coldCopies,
                (int) Math.max(1, Math.round(givenProcessors)),
                shards.costs(seqNos, indexing, givenProcessors, nanos.getAsLong()));
    }

    private Debt lastDebt() {
        return Objects.requireNonNull(debt.get());
    }

    private Debt settled(Debt before, Duty next, long now) {
        long worked = scheduler.workedNanos();
        if (before.duty() == Duty.NONE || next == Duty.NONE) return new Debt(next, 0, worked, now);
        double added = (double) (worked - before.workedNanos()) / (before.duty().share * processors);
        double left = (double) before.nanos() + added - (double) (now - before.atNanos());
        return new Debt(next, (long) Math.clamp(left, 0, MOST_OWED_NANOS), worked, now);
    }

    /** By how long searches have overdrawn the share that a duty leaves them. */
    private record Debt(Duty duty, long nanos, long workedNanos, long atNanos) {}

    /** A queue, and the mean of its quotes. That fades when no search comes. */
    private static final class Quoted {
        private record Mean(double sumNanos, double count, long atNanos) {}

        private volatile Mean mean;

        Quoted(long now) {
            this.mean = new Mean(0, 0, now);
        }

        long usualAfter(long waitNanos, long now) {
            Mean before = mean;
            double kept = Math.exp((double) (before.atNanos() - now) / USUAL_OVER_NANOS);
            Mean after = new Mean(before.sumNanos() * kept + (double) waitNanos, before.count() * kept + 1, now);
            mean = after;
            return (long) (after.sumNanos() / after.count());
        }
    }
}
