package io.sluice.sim;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Virtual time, and the one thread on which every event runs in seeded order. */
public final class World {
    private record Event(long time, int shuffle, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            if (time != other.time) return Long.compare(time, other.time);
            return shuffle != other.shuffle
                    ? Integer.compare(shuffle, other.shuffle)
                    : Long.compare(order, other.order);
        }
    }

    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private Runnable afterStep = () -> {};
    private long now;
    private long scheduled;
    private volatile boolean ended;

    public World(long seed) {
        random = new SplittableRandom(seed);
    }

    public long now() {
        return now;
    }

    public RandomGenerator random() {
        return random;
    }

    /** Differs between runs that differ in anything. */
    long steps() {
        return scheduled;
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Log-normal. */
    public long latency(double median, double p99) {
        return Math.round(median * Math.exp(random.nextGaussian() * Math.log(p99 / median) / 2.326));
    }

    public void after(long millis, Runnable action) {
        if (!ended) events.add(new Event(now + millis, random.nextInt(), scheduled++, action));
    }

    public void every(long millis, Runnable action) {
        after(millis, () -> {
            action.run();
            every(millis, action);
        });
    }

    /** Runs something now, and fails the run from its own loop if that throws, since a future would swallow the error. */
    void requireNoFailure(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | AssertionError e) {
            after(0, () -> {
                throw e;
            });
        }
    }

    /** Nothing more is scheduled, so any thread may then call {@link #after}. */
    void end() {
        ended = true;
        events.clear();
    }

    void afterEachStep(Runnable check) {
        afterStep = check;
    }

    /** Says whether the condition came true within that much virtual time. It is tested as time moves on. */
    public boolean runUntil(BooleanSupplier condition, long millis) {
        long end = now + millis;
        while (!events.isEmpty() && events.peek().time() <= end) {
            if (events.peek().time() > now && condition.getAsBoolean()) return true;
            Event event = events.remove();
            now = event.time();
            event.action().run();
            afterStep.run();
        }
        if (condition.getAsBoolean()) return true;
        now = end;
        return false;
    }

    public void runFor(long millis) {
        runUntil(() -> false, millis);
    }
}
