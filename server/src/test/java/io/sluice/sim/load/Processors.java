package io.sluice.sim.load;

import io.sluice.sim.World;
import java.util.ArrayList;
import java.util.List;

/** One host's cores, shared among its running threads by weight, as Linux does. No thread gets more than one core. */
final class Processors {
    static final int USUAL_WEIGHT = 1024;

    /** That of a thread whose nice value is 5. */
    static final int LOW_WEIGHT = 335;

    private static final class Running {
        final int weight;
        final Runnable then;
        double leftMicros;
        double rate;

        Running(double micros, int weight, Runnable then) {
            this.leftMicros = micros;
            this.weight = weight;
            this.then = then;
        }
    }

    final int cores;

    private final World world;
    private final List<Running> running = new ArrayList<>();
    private long countedUntil;
    private long stalledUntil;
    private long plans;
    private int rivals;
    private double usedMicros;

    Processors(World world, int cores) {
        this.world = world;
        this.cores = cores;
    }

    void run(double micros, int weight, Runnable then) {
        count();
        running.add(new Running(micros, weight, then));
        plan();
    }

    /** As in a collection, or while the host runs another guest. */
    void stall(long micros) {
        count();
        stalledUntil = Math.max(stalledUntil, world.now() + micros);
        plan();
    }

    /** Other programs' busy threads, so many for each core. */
    void starve(int rivalsEach) {
        count();
        rivals = rivalsEach * cores;
        plan();
    }

    double usedMicros() {
        return usedMicros;
    }

    private void count() {
        long elapsed = Math.max(0, world.now() - Math.max(countedUntil, stalledUntil));
        countedUntil = world.now();
        for (Running thread : running) {
            thread.leftMicros -= elapsed * thread.rate;
            usedMicros += elapsed * thread.rate;
        }
    }

    private void plan() {
        long plan = ++plans;
        if (running.isEmpty()) return;
        running.sort((a, b) -> b.weight - a.weight);
        double weights = (double) rivals * USUAL_WEIGHT;
        for (Running thread : running) weights += thread.weight;
        double free = cores;
        double soonest = Double.MAX_VALUE;
        for (Running thread : running) {
            thread.rate = Math.min(1, free * thread.weight / weights);
            free -= thread.rate;
            weights -= thread.weight;
            soonest = Math.min(soonest, thread.leftMicros / thread.rate);
        }
        world.after(Math.max(0, stalledUntil - world.now()) + (long) Math.ceil(Math.max(0, soonest)), () -> {
            if (plan == plans) finish();
        });
    }

    private void finish() {
        count();
        List<Running> done = new ArrayList<>();
        running.removeIf(thread -> thread.leftMicros < 1e-3 && done.add(thread));
        plan();
        done.forEach(thread -> thread.then.run());
    }
}
