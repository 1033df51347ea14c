package io.sluice.warmup;

import io.sluice.load.NodeLoad;
import java.time.Duration;

/**
 * Decides how much of its share of searches a node that has just started asks for. It asks for none while it rehearses, and
 * then for more each time that it has had processors to spare. It has no clock. Any thread may call it.
 */
public final class SlowStart {
    private static final int STEP = NodeLoad.WARM / 5;

    /** The next step may double the load, and the compiler needs its part. */
    private static final double CALM_SHARE_OF_PROCESSORS = 0.5;

    /** How the node's copies stand. */
    public enum Copies {
        /** It has none that keeps up. */
        BEHIND,
        SOME_KEEP_UP,
        ALL_KEEP_UP
    }

    private final long rehearsalMillis;
    private final long shortestStepMillis;
    private final long longestStepMillis;
    private final int processors;
    private volatile int warmth;
    private volatile boolean mayRehearse;
    private volatile boolean rehearsed;
    private boolean begun;
    private long stepMillis;
    private long sampleMillis;
    private long sampleCpuMillis;

    /** @param limit the longest time from the first copy that keeps up until the node counts as warm */
    public SlowStart(Duration limit, int processors) {
        this.rehearsalMillis = limit.toMillis() / 3;
        this.longestStepMillis = limit.toMillis() / 6;
        this.shortestStepMillis = limit.toMillis() / 30;
        this.processors = processors;
        this.warmth = limit.isZero() ? NodeLoad.WARM : 0;
    }

    /** See {@link NodeLoad#warmth}. It never falls. */
    public int warmth() {
        return warmth;
    }

    /** Whether the node has nothing better to do. */
    boolean mayRehearse() {
        return mayRehearse;
    }

    void onRehearsed() {
        rehearsed = true;
    }

    /**
     * Takes the next step if it is due.
     *
     * @param inService whether the layout already sends work to one of its copies, as it does if they cannot be spared
     * @param cpuMillis the process's running total
     */
    public synchronized void observe(Copies copies, boolean inService, long cpuMillis, long nowMillis) {
        if (warmth == NodeLoad.WARM || (!begun && copies == Copies.BEHIND)) return;
        if (!begun) stepMillis = nowMillis;
        begun = true;
        long waitedMillis = nowMillis - stepMillis;
        boolean due = warmth == 0
                ? inService || rehearsed || waitedMillis >= rehearsalMillis
                : waitedMillis >= longestStepMillis || (wasCalm(cpuMillis, nowMillis) && copies != Copies.BEHIND);
        // Catching up comes first, but one large copy must not use up the rehearsal's time.
        mayRehearse = warmth == 0 && !due && (copies == Copies.ALL_KEEP_UP || waitedMillis >= rehearsalMillis / 2);
        if (!due) return;
        warmth += STEP;
        stepMillis = nowMillis;
        sample(cpuMillis, nowMillis);
    }

    private boolean wasCalm(long cpuMillis, long nowMillis) {
        long elapsedMillis = nowMillis - sampleMillis;
        if (elapsedMillis < shortestStepMillis) return false;
        boolean calm = cpuMillis - sampleCpuMillis <= CALM_SHARE_OF_PROCESSORS * processors * elapsedMillis;
        sample(cpuMillis, nowMillis);
        return calm;
    }

    private void sample(long cpuMillis, long nowMillis) {
        sampleMillis = nowMillis;
        sampleCpuMillis = cpuMillis;
    }
}
