package io.sluice.load;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Congestion} of one event loop. What it has no time to read waits in its sockets, where no queue shows it, but it makes each
 * round of the loop long. One long round is a burst or a pause, so only a second one counts. Only that loop's thread uses it.
 */
public final class LoopBacklog {
    /** A round of level 1. A search takes five rounds or more, on two nodes. */
    private static final long LONG_ROUND_NANOS = 20_000_000;

    /** A round with fewer searches is long only because the thread is cold or was kept waiting. */
    private static final int CROWD = 48;

    /** Its own clients are refused from this level on, so that a burst can queue, and those who call it hear of the backlog first. */
    private static final double FIRST_LEVEL_FOR_CLIENTS = 5;

    /** Once some have been, it keeps to this one. */
    private static final double LATER_LEVEL_FOR_CLIENTS = 1.5;

    private static final double LEAST_OPEN_LEVEL = 0.05;
    private static final long PRESSED_FOR_NANOS = 1_000_000_000;

    private static final ThreadLocal<@Nullable LoopBacklog> OF_THREAD = new ThreadLocal<>();

    /**
     * What a node that calls this one is told.
     *
     * @param level counts only as far as calls fill the loop. If its clients do, it refuses those, and other copies have room
     */
    public record Standing(long waitNanos, double level) {
        public static final Standing NONE = new Standing(0, 0);
    }

    private final Executor afterThisRound;
    private final LongSupplier nanos;
    private long roundStarted;
    private long roundEnded;
    private long pressedUntil;
    private int searches;
    private int calls;
    private double lastRoundsLevel;

    /** How far into a round it takes clients. What they bring about in later rounds may cost many times as much as reading them. */
    private double openLevel = FIRST_LEVEL_FOR_CLIENTS;

    private Standing standing = Standing.NONE;

    public LoopBacklog(Executor afterThisRound, LongSupplier nanos) {
        this.afterThisRound = afterThisRound;
        this.nanos = nanos;
        this.pressedUntil = nanos.getAsLong();
    }

    public static LoopBacklog watchThisThread(Executor afterThisRound) {
        LoopBacklog backlog = new LoopBacklog(afterThisRound, System::nanoTime);
        OF_THREAD.set(backlog);
        return backlog;
    }

    public static Standing onCallOnThisThread() {
        LoopBacklog backlog = OF_THREAD.get();
        return backlog == null ? Standing.NONE : backlog.onCall();
    }

    /** Counts a call from another node. */
    public Standing onCall() {
        count();
        calls++;
        return standing;
    }

    /** Counts a client's search. A round takes those that it reads early, and so stays short. */
    public double levelForClient() {
        count();
        long now = nanos.getAsLong();
        double level = Math.min(lastRoundsLevel, byLength(now)) / openLevel;
        if (level > 1) pressedUntil = now + PRESSED_FOR_NANOS;
        return level;
    }

    private void count() {
        if (searches++ > 0) return;
        roundStarted = nanos.getAsLong();
        if (roundStarted - roundEnded > LONG_ROUND_NANOS) {
            lastRoundsLevel = 0;
            standing = Standing.NONE;
            openLevel = FIRST_LEVEL_FOR_CLIENTS;
        }
        afterThisRound.execute(this::endRound);
    }

    private double byLength(long now) {
        return (double) (now - roundStarted) / LONG_ROUND_NANOS;
    }

    private void endRound() {
        roundEnded = nanos.getAsLong();
        double level = Math.min(byLength(roundEnded), (double) searches / CROWD);
        double lasting = Math.min(level, lastRoundsLevel);
        double shareOfCalls = (double) calls / searches;
        standing = lasting < Congestion.FULL
                ? Standing.NONE
                : new Standing((long) (lasting * LONG_ROUND_NANOS), lasting * shareOfCalls * shareOfCalls);
        openLevel = roundEnded - pressedUntil >= 0
                ? FIRST_LEVEL_FOR_CLIENTS
                : Math.clamp(
                        openLevel * Math.sqrt(LATER_LEVEL_FOR_CLIENTS / Math.max(level, 1)),
                        LEAST_OPEN_LEVEL,
                        FIRST_LEVEL_FOR_CLIENTS);
        lastRoundsLevel = level;
        searches = 0;
        calls = 0;
    }
}
