package io.sluice.sim;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.WallReadings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;

/** One process's fibers and clocks. The process can be paused, suspended with its monotonic clock, or killed. */
public final class SimFibers implements Fibers {
    private static final ContinuationScope SCOPE = new ContinuationScope("simulation");

    private final World world;
    private final List<Runnable> heldBack = new ArrayList<>();
    private final WallReadings wallReadings = new WallReadings(this);
    private long origin;
    private long wallOffset;
    private boolean paused;
    private boolean dead;
    private double slowWorkRate;
    private Executor workers = Runnable::run;

    public SimFibers(World world) {
        this.world = world;
        this.origin = world.now();
    }

    /** Runs an event inside the process: not while it is paused, and never once it is dead. */
    public void deliver(long delay, Runnable action) {
        world.after(delay, () -> {
            if (paused) heldBack.add(action);
            else if (!dead) action.run();
        });
    }

    public void pause(long millis, boolean stopClock) {
        if (paused) return;
        paused = true;
        world.after(millis, () -> {
            paused = false;
            if (stopClock) origin += millis;
            heldBack.forEach(action -> deliver(0, action));
            heldBack.clear();
        });
    }

    public void kill() {
        dead = true;
    }

    void jumpWallClock(long millis) {
        wallOffset += millis;
    }

    public void setSlowWorkRate(double rate) {
        slowWorkRate = rate;
    }

    /** For work that may block. Without it, each piece of work is one step. */
    void runWorkOn(ThreadFactory threads) {
        workers = work -> threads.newThread(work).start();
    }

    boolean responsive() {
        return !paused && !dead;
    }

    boolean dead() {
        return dead;
    }

    @Override
    public void start(Runnable body) {
        deliver(0, new Continuation(SCOPE, body)::run);
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, long millis) {
        if (future.isDone()) return true;
        Continuation fiber = Continuation.getCurrentContinuation(SCOPE);
        AtomicBoolean woken = new AtomicBoolean();
        Runnable wake = () -> {
            if (!woken.getAndSet(true)) fiber.run();
        };
        future.whenComplete((_, _) -> deliver(0, wake));
        if (millis < FOREVER / 2) wakeAt(millis() + millis, woken, wake);
        Continuation.yield(SCOPE);
        return future.isDone();
    }

    /** A timer runs on the monotonic clock, so a suspension puts it off. */
    private void wakeAt(long deadline, AtomicBoolean woken, Runnable wake) {
        deliver(Math.max(0, deadline - millis()), () -> {
            if (millis() >= deadline) wake.run();
            else if (!woken.get()) wakeAt(deadline, woken, wake);
        });
    }

    @Override
    public void offload(Runnable work) {
        deliver(
                world.chance(slowWorkRate)
                        ? world.random().nextLong(1_500)
                        : world.random().nextLong(3),
                () -> workers.execute(work));
    }

    @Override
    public RandomGenerator random() {
        return world.random();
    }

    @Override
    public long millis() {
        return world.now() - origin;
    }

    @Override
    public long wallMillis() {
        return world.now() + wallOffset;
    }

    @Override
    public WallReadings wallReadings() {
        return wallReadings;
    }
}
