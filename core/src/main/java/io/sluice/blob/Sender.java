package io.sluice.blob;

import io.sluice.error.Failures;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
        BooleanSupplier wanted,
        GiveUp giveUp) {
    private static final Logger LOG = LoggerFactory.getLogger(Sender.class);
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 1_000;
    private static final long URGENT_PATIENCE_MILLIS = 1_000;
    private static final long SLOW_BYTES_PER_MILLI = 10_000;
    private static final long WANTED_CHECK_MILLIS = 500;

    Sender givingUp(GiveUp when) {
        return new Sender(fibers, store, budget, health, priority, job, wanted, when);
    }

    <T> T send(Errand errand, Function<BlobStore, CompletableFuture<T>> request) {
        return send(errand, null, request);
    }

    /** Throws a {@link BlobException} of kind NOT_FOUND, CONDITION_FAILED or LOCAL, or the one at which it gave up. */
    <T> T send(Errand errand, @Nullable Hedging hedging, Function<BlobStore, CompletableFuture<T>> request) {
        // Bulk transfers may take any time; the client ends those that stall.
        long patience = priority == Priority.URGENT
                ? URGENT_PATIENCE_MILLIS + errand.bytes() / SLOW_BYTES_PER_MILLI
                : Fibers.FOREVER;
        long pause = FIRST_PAUSE_MILLIS;
        try (Trouble trouble = watch(errand)) {
            for (int attempt = 1; ; attempt++) {
                BlobException failure;
                try {
                    CompletableFuture<T> answer = attempt(errand, attempt == 1 ? hedging : null, patience, request);
                    if (answer != null) {
                        T result = fibers.await(answer);
                        if (errand.stores()) onMoved(errand.bytes());
                        return result;
                    }
                    failure = new BlobException(
                            BlobException.Kind.UNKNOWN, errand.key() + ": no answer in " + patience + " ms", null);
                    // A store that is merely slow must get the time to finish.
                    patience *= 2;
                } catch (BlobException e) {
                    if (isDefinite(e)) throw e;
                    failure = e;
                }
                if (failure.kind() == BlobException.Kind.THROTTLED) {
                    trouble.onThrottled(String.valueOf(failure.getMessage()), fibers.millis());
                    pause(budget.retryTurnMillis());
                    continue;
                }
                onFailure(trouble, failure);
                fibers.sleep(fibers.random().nextLong(pause / 2, pause));
                pause = Math.min(MAX_PAUSE_MILLIS, pause * 2);
            }
        }
    }

    /** Exactly one request, whose failure is thrown. */
    <T> T sendOnce(Errand errand, Function<BlobStore, CompletableFuture<T>> request) {
        return fibers.await(Objects.requireNonNull(attempt(errand, null, Fibers.FOREVER, request)));
    }

    void onMoved(long bytes) {
        health.onMoved(priority, bytes);
    }

    Trouble watch(Errand errand) {
        return new Trouble(health, errand, priority);
    }

    /** Notes a failed try, and throws if it is the last. */
    void onFailure(Trouble trouble, BlobException failure) {
        trouble.onFailure(String.valueOf(failure.getMessage()), fibers.millis());
        int failures = trouble.failures();
        if (giveUp.after(failure.kind(), failures))
            throw new BlobException(failure.kind(), trouble.errand().verb() + " failed: " + failure.getMessage(), null);
        if (failures >= 8 && Integer.bitCount(failures) == 1)
            LOG.warn("{} tries so far: {}", failures, failure.getMessage());
    }

    /** Sleeps, unless the request stops being wanted. */
    void pause(long millis) {
        for (long left = millis; left > 0; left -= WANTED_CHECK_MILLIS) {
            fibers.sleep(Math.min(left, WANTED_CHECK_MILLIS));
            checkWanted();
        }
    }

    /** The finished request, or null if it ran out of time. */
    private <T> @Nullable CompletableFuture<T> attempt(
            Errand errand,
            @Nullable Hedging hedging,
            long patience,
            Function<BlobStore, CompletableFuture<T>> request) {
        checkWanted();
        budget.acquire(priority, job, errand.requests(), this::checkWanted);
        List<CompletableFuture<T>> out = new ArrayList<>();
        try {
            long start = fibers.millis();
            out.add(issue(request));
            if (hedging != null) {
                boolean slow = !fibers.waitFor(out.getFirst(), hedging.delayMillis(errand.bytes()));
                hedging.observe(slow);
                if (slow && !budget.underPressure() && hedging.spendCredit()) {
                    budget.acquire(priority, job, errand.requests(), this::checkWanted);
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
        if (failure == null || failure.kind() != BlobException.Kind.UNKNOWN) health.onAnswered(priority);
        return definite;
    }

    private static boolean isDefinite(BlobException failure) {
        return switch (failure.kind()) {
            case NOT_FOUND, CONDITION_FAILED, LOCAL -> true;
            case THROTTLED, REFUSED, DAMAGED, UNKNOWN -> false;
        };
    }

    private void checkWanted() {
        if (!wanted.getAsBoolean()) throw new CancellationException("the store request is no longer wanted");
    }
}
