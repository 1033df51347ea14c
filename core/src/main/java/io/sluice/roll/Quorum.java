package io.sluice.roll;

import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Waits for enough of the roll's keys to answer. For fibers only. */
final class Quorum {
    static final int MAJORITY = 2;

    /** A key that takes longer is not waited for, if the others can do without it. */
    static final long SLOW_MILLIS = 250;

    /** On a store that refuses requests, a further one would only compete with those that are under way. */
    static final long SLOW_WHEN_BUSY_MILLIS = 1_000;

    /** A repair reads a key that took no fence {@link #SLOW_MILLIS} after the loss, so it misses no step or read that took less. */
    static final long QUICK_STEP_MILLIS = SLOW_MILLIS * 96 / 100;

    private Quorum() {}

    static <T> List<T> answers(List<CompletableFuture<T>> requests) {
        return requests.stream()
                .filter(request -> request.state() == Future.State.SUCCESS)
                .map(CompletableFuture::join)
                .toList();
    }

    /** Throws once so many have failed that the rest are no majority. */
    static <T> void await(Fibers fibers, List<CompletableFuture<T>> requests) {
        while (answers(requests).size() < MAJORITY) {
            List<CompletableFuture<T>> failed = requests.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .toList();
            if (requests.size() - failed.size() < MAJORITY) fibers.await(failed.getFirst());
            CompletableFuture<?>[] pending =
                    requests.stream().filter(request -> !request.isDone()).toArray(CompletableFuture<?>[]::new);
            fibers.waitFor(CompletableFuture.anyOf(pending), Fibers.FOREVER);
        }
    }
}
