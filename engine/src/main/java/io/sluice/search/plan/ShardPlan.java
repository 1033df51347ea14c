package io.sluice.search.plan;

import java.util.concurrent.atomic.AtomicLong;

/** What one search may use in one shard, and what it has used. The threads that help with the search may call it too. */
public final class ShardPlan {
    private final Techniques disabled;
    private final AtomicLong used = new AtomicLong();
    private volatile Techniques abandoned = Techniques.NONE;

    public ShardPlan(Techniques disabled) {
        this.disabled = disabled;
    }

    public boolean allows(Technique technique) {
        return !disabled.contains(technique);
    }

    /** Records that a strategy ran, or that a cache had something of use. */
    public void onUsed(Technique technique) {
        long bit = technique.bit();
        if ((used.getPlain() & bit) == 0) used.accumulateAndGet(bit, (all, one) -> all | one);
    }

    /** Records that a strategy was begun, and gave way to another. Only the search's own thread calls it. */
    public void onAbandoned(Technique strategy) {
        Techniques before = abandoned;
        abandoned = before.and(new Techniques(strategy.bit()));
    }

    public Techniques used() {
        return new Techniques(used.get());
    }

    public Techniques abandoned() {
        return abandoned;
    }
}
