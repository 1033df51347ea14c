package io.sluice.blob;

import io.sluice.runtime.Fibers;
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
    private static final long LEAST_PATIENCE_MILLIS = 1_000;

    /** On S3 the slowest request in a hundred takes five times the median. */
    private static final int PATIENCE_IN_MEDIANS = 5;

    static final long SLOW_BYTES_PER_MILLI = 10_000;

    /** Under a cap that all keys share, the pace lets two in three through, so this many in a row point to the key itself. */
    private static final int REFUSALS_OF_A_HOT_KEY = 6;

    static final long WANTED_CHECK_MILLIS = 500;

    Sender givingUp(GiveUp when) {
        return new Sender(fibers, store, budget, health, priority, job, wanted, when);
    }

    Sender onlyWhile(BooleanSupplier also) {
        BooleanSupplier both = () -> wanted.getAsBoolean() && also.getAsBoolean();
        return new Sender(fibers, store, budget, health, priority, job, both, giveUp);
    }

    <T> T send(Errand errand, Function<BlobStore, CompletableFuture<T>> request) {
        return send(errand, null, request);
    }

    <T> T send(Errand errand, @Nullable Hedge<T> hedge, Function<BlobStore, CompletableFuture<T>> request) {
        return send(errand, hedge, () -> {}, request);
    }

    /**
     * Throws a {@link BlobException} of kind NOT_FOUND, CONDITION_FAILED or LOCAL, or the one at which it gave up.
     *
     * @param whileStuck runs before each try of a request that keeps failing, and may end it by throwing
     */
    <T> T send(
            Errand errand,
            @Nullable Hedge<T> hedge,
            Runnable whileStuck,
            Function<BlobStore, CompletableFuture<T>> request) {
        // Bulk transfers may take any time; the client ends those that stall.
        long patience = priority == Priority.URGENT
                ? Math.max(
                                LEAST_PATIENCE_MILLIS,
                                PATIENCE_IN_MEDIANS * health.latencyOf(errand).usualMillis())
                        + errand.bytes() / SLOW_BYTES_PER_MILLI
                : Fibers.FOREVER;
        long pause = FIRST_PAUSE_MILLIS;
        long since = fibers.millis();
        int refusals = 0;
        try (Trouble trouble = watch(errand);
                Overdue<T> overdue = new Overdue<>()) {
            for (int attempt = 1; ; attempt++) {
                if (trouble.keepsFailing()) whileStuck.run();
                BlobException failure;
                boolean hot = refusals >= REFUSALS_OF_A_HOT_KEY;
                try {
                    CompletableFuture<T> answer = new Attempt<>(this, errand, request, attempt == 1 ? hedge : null, hot)
                            .run(patience, since, overdue);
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
                    if (errand.verb().canEndIn(e.kind())) throw e;
                    failure = e.isDefinite() ? e.asOdd() : e;
                }
                if (failure.kind() == BlobException.Kind.THROTTLED) {
                    // A few tries that are seconds apart do not show that it starves.
                    if (!hot && budget.isGivingWay()) trouble.forgetRefusals();
                    trouble.onThrottled(String.valueOf(failure.getMessage()), fibers.millis());
                    refusals++;
                    if (trouble.failures() > 0) giveUpIfDue(trouble, failure);
                    if (!hot) {
                        fibers.sleep(fibers.random().nextLong(FIRST_PAUSE_MILLIS, 3 * FIRST_PAUSE_MILLIS));
                        continue;
                    }
                } else {
                    onFailure(trouble, failure);
                }
                fibers.sleep(fibers.random().nextLong(pause / 2, pause));
                pause = Math.min(MAX_PAUSE_MILLIS, pause * 2);
            }
        }
    }

    /** Exactly one request, whose failure is thrown. */
    <T> T sendOnce(Errand errand, Function<BlobStore, CompletableFuture<T>> request) {
        return fibers.await(Objects.requireNonNull(
                new Attempt<>(this, errand, request, null, false).run(Fibers.FOREVER, null, new Overdue<>())));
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
        giveUpIfDue(trouble, failure);
    }

    private void giveUpIfDue(Trouble trouble, BlobException failure) {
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

    void checkWanted() {
        if (!wanted.getAsBoolean()) throw new CancellationException("the store request is no longer wanted");
    }
}
