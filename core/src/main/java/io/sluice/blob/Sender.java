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
        Transfer transfer,
        BooleanSupplier wanted,
        RetryLimit retryLimit) {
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

    Sender givingUp(RetryLimit when) {
        return new Sender(fibers, store, budget, health, priority, transfer, wanted, when);
    }

    Sender onlyWhile(BooleanSupplier also) {
        BooleanSupplier both = () -> wanted.getAsBoolean() && also.getAsBoolean();
        return new Sender(fibers, store, budget, health, priority, transfer, both, retryLimit);
    }

    <T> T send(StoreRequest storeRequest, Function<BlobStore, CompletableFuture<T>> request) {
        return send(storeRequest, null, request);
    }

    <T> T send(StoreRequest storeRequest, @Nullable Hedge<T> hedge, Function<BlobStore, CompletableFuture<T>> request) {
        return send(storeRequest, hedge, () -> {}, request);
    }

    /**
     * Throws a {@link BlobException} of kind NOT_FOUND, CONDITION_FAILED or LOCAL, or the one at which it gave up.
     *
     * @param whileStuck runs before each try of a request that keeps failing, and may end it by throwing
     */
    <T> T send(
            StoreRequest storeRequest,
            @Nullable Hedge<T> hedge,
            Runnable whileStuck,
            Function<BlobStore, CompletableFuture<T>> request) {
        long patience = patienceFor(storeRequest);
        long pause = FIRST_PAUSE_MILLIS;
        long since = fibers.millis();
        int refusals = 0;
        try (FailureStreak streak = watch(storeRequest);
                TimedOutTry<T> overdue = new TimedOutTry<>()) {
            for (int attempt = 1; ; attempt++) {
                if (streak.keepsFailing()) whileStuck.run();
                BlobException failure;
                boolean hot = refusals >= REFUSALS_OF_A_HOT_KEY;
                try {
                    CompletableFuture<T> answer = new Attempt<>(
                                    this, storeRequest, streak.watching(request), attempt == 1 ? hedge : null, hot)
                            .run(patience, since, overdue);
                    if (answer != null) {
                        T result = fibers.await(answer);
                        if (storeRequest.stores()) onMoved(storeRequest.bytes());
                        return result;
                    }
                    failure = new BlobException(
                            BlobException.Kind.UNKNOWN,
                            storeRequest.key() + ": no answer in " + patience + " ms",
                            null);
                    // A store that is merely slow must get the time to finish.
                    patience = Math.max(2 * patience, patienceFor(storeRequest));
                } catch (BlobException e) {
                    if (storeRequest.verb().canEndIn(e.kind())) throw e;
                    failure = e.isDefinite() ? e.asOdd() : e;
                }
                if (failure.kind() == BlobException.Kind.THROTTLED) {
                    // A few tries that are seconds apart do not show that it starves.
                    if (!hot && budget.isGivingWay()) streak.forgetRefusals();
                    streak.onThrottled(String.valueOf(failure.getMessage()), fibers.millis());
                    refusals++;
                    if (streak.failures() > 0) giveUpIfDue(streak, failure);
                    if (!hot) {
                        fibers.sleep(fibers.random().nextLong(FIRST_PAUSE_MILLIS, 3 * FIRST_PAUSE_MILLIS));
                        continue;
                    }
                } else {
                    onFailure(streak, failure);
                }
                fibers.sleep(fibers.random().nextLong(pause / 2, pause));
                pause = Math.min(MAX_PAUSE_MILLIS, pause * 2);
            }
        }
    }

    /** Bulk transfers may take any time; the client ends those that stall. */
    private long patienceFor(StoreRequest storeRequest) {
        if (priority != Priority.URGENT) return Fibers.FOREVER;
        Latency latency = health.latencyOf(storeRequest);
        long learnt = Math.max(PATIENCE_IN_MEDIANS * latency.usualMillis(), latency.latestMillis() * 5 / 4);
        return Math.max(LEAST_PATIENCE_MILLIS, learnt) + storeRequest.bytes() / SLOW_BYTES_PER_MILLI;
    }

    /** Exactly one request, whose failure is thrown. */
    <T> T sendOnce(StoreRequest storeRequest, Function<BlobStore, CompletableFuture<T>> request) {
        return fibers.await(Objects.requireNonNull(new Attempt<>(this, storeRequest, request, null, false)
                .run(Fibers.FOREVER, null, new TimedOutTry<>())));
    }

    void onMoved(long bytes) {
        transfer.onMoved(bytes);
        health.onMoved(priority, bytes);
    }

    FailureStreak watch(StoreRequest storeRequest) {
        return new FailureStreak(health, storeRequest, priority, transfer);
    }

    /** Notes a failed try, and throws if it is the last. */
    void onFailure(FailureStreak streak, BlobException failure) {
        streak.onFailure(String.valueOf(failure.getMessage()), fibers.millis());
        giveUpIfDue(streak, failure);
    }

    private void giveUpIfDue(FailureStreak streak, BlobException failure) {
        int failures = streak.failures();
        if (retryLimit.after(failure.kind(), failures))
            throw new BlobException(
                    failure.kind(), streak.storeRequest().verb() + " failed: " + failure.getMessage(), null);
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
