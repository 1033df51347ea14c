package io.sluice.blob;

import io.sluice.error.Failures;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one request again and again, within the budget, until the store gives a definite answer. */
record Sender(
        Fibers fibers,
        BlobStore store,
        RequestBudget budget,
        StoreHealth health,
        Priority priority,
        long job,
        BooleanSupplier wanted) {
    private static final Logger LOG = LoggerFactory.getLogger(Sender.class);
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 1_000;
    private static final long URGENT_PATIENCE_MILLIS = 1_000;
    private static final long SLOW_BYTES_PER_MILLI = 10_000;
    private static final long WANTED_CHECK_MILLIS = 500;

    /** Throws a {@link BlobException} of kind NOT_FOUND, CONDITION_FAILED or LOCAL. */
    <T> T send(long bytes, @Nullable Hedging hedging, Function<BlobStore, CompletableFuture<T>> request) {
        return send(bytes, hedging, request, () -> {});
    }

    /** As {@link #send}. An urgent read that runs out of time counts against this node's health until it ends. */
    <T> T read(long bytes, @Nullable Hedging hedging, Function<BlobStore, CompletableFuture<T>> request) {
        Object read = new Object();
        try {
            return send(bytes, hedging, request, () -> health.onReadOverdue(read));
        } finally {
            health.onReadEnded(read);
        }
    }

    private <T> T send(
            long bytes,
            @Nullable Hedging hedging,
            Function<BlobStore, CompletableFuture<T>> request,
            Runnable onOverdue) {
        // Bulk transfers may take any time; the client ends those that stall.
        long patience =
                priority == Priority.URGENT ? URGENT_PATIENCE_MILLIS + bytes / SLOW_BYTES_PER_MILLI : Fibers.FOREVER;
        long pause = FIRST_PAUSE_MILLIS;
        for (int attempt = 1; ; attempt++) {
            try {
                CompletableFuture<T> answer = attempt(bytes, attempt == 1 ? hedging : null, patience, request);
                if (answer != null) return fibers.await(answer);
                onOverdue.run();
                // A store that is merely slow must get the time to finish.
                patience *= 2;
            } catch (BlobException e) {
                if (isDefinite(e)) throw e;
                if (e.kind() == BlobException.Kind.THROTTLED) pause = Math.max(pause, 4 * FIRST_PAUSE_MILLIS);
                if (attempt >= 8 && Integer.bitCount(attempt) == 1)
                    LOG.warn("{} tries so far: {}", attempt, e.getMessage());
            }
            fibers.sleep(fibers.random().nextLong(pause / 2, pause));
            pause = Math.min(MAX_PAUSE_MILLIS, pause * 2);
        }
    }

    /** The finished request, or null if it ran out of time. */
    private <T> @Nullable CompletableFuture<T> attempt(
            long bytes, @Nullable Hedging hedging, long patience, Function<BlobStore, CompletableFuture<T>> request) {
        checkWanted();
        budget.acquire(priority, job, this::checkWanted);
        List<CompletableFuture<T>> out = new ArrayList<>();
        try {
            long start = fibers.millis();
            out.add(issue(request));
            if (hedging != null) {
                boolean slow = !fibers.waitFor(out.getFirst(), hedging.delayMillis(bytes));
                hedging.observe(slow);
                if (slow && !budget.underPressure() && hedging.spendCredit()) {
                    budget.acquire(priority, job, this::checkWanted);
                    out.add(issue(request));
                }
            }
            for (long left; (left = patience - (fibers.millis() - start)) > 0; ) {
                fibers.waitFor(
                        CompletableFuture.anyOf(out.toArray(CompletableFuture<?>[]::new)),
                        Math.min(left, WANTED_CHECK_MILLIS));
                for (Iterator<CompletableFuture<T>> each = out.iterator(); each.hasNext(); ) {
                    CompletableFuture<T> sent = each.next();
                    if (!sent.isDone()) continue;
                    each.remove();
                    if (note(sent) || out.isEmpty()) {
                        // The other of two is left to finish: cancelling it would close a good connection.
                        out.clear();
                        return sent;
                    }
                }
                checkWanted();
            }
            return null;
        } finally {
            out.forEach(sent -> sent.cancel(true));
            budget.release(priority);
        }
    }

    private <T> CompletableFuture<T> issue(Function<BlobStore, CompletableFuture<T>> request) {
        health.onSent(priority);
        return request.apply(store);
    }

    /** Learns from a finished request, and says whether its answer was definite. */
    private boolean note(CompletableFuture<?> finished) {
        BlobException failure = finished.isCompletedExceptionally()
                        && Failures.unwrap(finished.exceptionNow()) instanceof BlobException e
                ? e
                : null;
        boolean definite = failure == null || isDefinite(failure);
        boolean throttled = failure != null && failure.kind() == BlobException.Kind.THROTTLED;
        if (throttled) budget.onThrottled();
        if (definite || throttled) health.onAnswered(priority);
        return definite;
    }

    private static boolean isDefinite(BlobException failure) {
        return switch (failure.kind()) {
            case NOT_FOUND, CONDITION_FAILED, LOCAL -> true;
            case THROTTLED, REFUSED, UNKNOWN -> false;
        };
    }

    private void checkWanted() {
        if (!wanted.getAsBoolean()) throw new CancellationException("the store request is no longer wanted");
    }
}
