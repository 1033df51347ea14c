package io.sluice.runtime;

import io.sluice.error.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cooperative threads. One fiber of a node runs at a time, and gives way only inside {@link #waitFor} and the methods
 * built on it. So fibers share state without locks, and must look at it again after each wait. A fiber never blocks in
 * any other way: disk and CPU work goes through {@link #call}.
 */
public interface Fibers extends Clock {
    long FOREVER = Long.MAX_VALUE;

    /** Starts a fiber, from any thread. An exception that escapes it is a bug, and ends the process. */
    void start(Runnable body);

    /** Gives way until the future is done or the time is up, and says whether it is done. */
    boolean waitFor(CompletableFuture<?> future, long millis);

    /** Runs blocking work on a worker thread. */
    void offload(Runnable work);

    /** For fibers only. */
    RandomGenerator random();

    /** Starts a fiber, from any thread, and hands its result or exception to the future. */
    default <T> CompletableFuture<T> supply(Supplier<T> body) {
        return CompletableFuture.supplyAsync(body, this::start);
    }

    default CompletableFuture<Void> run(Runnable body) {
        return CompletableFuture.runAsync(body, this::start);
    }

    /** Returns the future's value, or throws its exception unwrapped. */
    default <T> T await(CompletableFuture<T> future) {
        waitFor(future, FOREVER);
        try {
            return future.join();
        } catch (CompletionException e) {
            if (Failures.unwrap(e) instanceof RuntimeException cause) throw cause;
            throw e;
        }
    }

    /** Waits for all of them, also when some fail, and then throws the first failure. */
    default <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
        futures.forEach(future -> waitFor(future, FOREVER));
        return futures.stream().map(this::await).toList();
    }

    /** Applies the function to each item, on at most that many fibers. After a failure it starts no more, and throws it. */
    default <T, R> List<R> map(List<T> items, int atOnce, Function<T, R> function) {
        Iterator<Integer> places = IntStream.range(0, items.size()).iterator();
        SortedMap<Integer, R> results = new TreeMap<>();
        Runnable work = () -> {
            try {
                while (places.hasNext()) {
                    int place = places.next();
                    results.put(place, function.apply(items.get(place)));
                }
            } finally {
                places.forEachRemaining(_ -> {});
            }
        };
        awaitAll(Stream.generate(() -> run(work))
                .limit(Math.min(atOnce, items.size()))
                .toList());
        return List.copyOf(results.values());
    }

    default void sleep(long millis) {
        waitFor(new CompletableFuture<Void>(), millis);
    }

    /** Runs blocking work on a worker thread and waits for it. An IOException comes back unchecked. */
    default <T> T call(Work<T> work) {
        return await(CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.get();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                this::offload));
    }

    default void perform(Task task) {
        call(() -> {
            task.run();
            return true;
        });
    }

    @FunctionalInterface
    interface Work<T> {
        T get() throws IOException;
    }

    @FunctionalInterface
    interface Task {
        void run() throws IOException;
    }
}
