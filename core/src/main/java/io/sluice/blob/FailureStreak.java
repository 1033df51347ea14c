package io.sluice.blob;

import java.util.function.Function;

/** A request's run of failed tries, which ends when the request does. For fibers only. */
public final class FailureStreak implements AutoCloseable {
    /** A busy store lets a request through well within this. */
    private static final long STARVED_MILLIS = 6_000;

    private static final int ERRORS_BEYOND_CHANCE = 3;

    /** A request that is not kept waiting is tried again well within this. */
    private static final long RECENT_MILLIS = 3_000;

    private final StoreHealth health;
    private final StoreRequest storeRequest;
    private final Priority priority;
    private final Transfer transfer;
    private long sinceMillis;
    private long lastMillis;
    private long sentMillis;
    private boolean lastWasSlow;
    private Retry retry = Retry.NONE;
    private long transferMovedThen;
    private long priorityMovedThen;
    private int failures;
    private long throttledSinceMillis = -1;
    private boolean lastWasRefusal;
    private int errorsAmidRefusals;
    private String cause = "";
    private int blamedFromFailure = Integer.MAX_VALUE;
    private int keyBlamedFromFailure = Integer.MAX_VALUE;

    /** Where the try after the last failure is. */
    private enum Retry {
        NONE,
        WAITING,
        SENT
    }

    FailureStreak(StoreHealth health, StoreRequest storeRequest, Priority priority, Transfer transfer) {
        this.transfer = transfer;
        this.health = health;
        this.storeRequest = storeRequest;
        this.priority = priority;
    }

    public StoreRequest storeRequest() {
        return storeRequest;
    }

    /**
     * Another node has just done the like. The store may simply have recovered, so that counts against this node only once a
     * later try of its own has failed.
     */
    public void onWorkedElsewhere(boolean failedHereSince) {
        blamedFromFailure = Math.min(blamedFromFailure, failedHereSince ? failures : failures + 2);
    }

    /** The like has just worked here too. Unless the store has simply recovered, it fails this very key. */
    public void onLikeWorked() {
        if (failures > 0) keyBlamedFromFailure = Math.min(keyBlamedFromFailure, failures + 2);
    }

    boolean hasLikeWorked() {
        return keyBlamedFromFailure != Integer.MAX_VALUE;
    }

    boolean isOnlyThisKey() {
        return failures >= keyBlamedFromFailure;
    }

    public boolean isOnlyHere() {
        return failures >= blamedFromFailure;
    }

    void onFailure(String why, long nowMillis) {
        lastWasRefusal = false;
        errorsAmidRefusals++;
        count(why, nowMillis);
    }

    /** A 503 SlowDown ends the run, since the store is busy and not broken, unless the request has not got through for long. */
    void onThrottled(String why, long nowMillis) {
        lastWasRefusal = true;
        if (throttledSinceMillis < 0) {
            throttledSinceMillis = nowMillis;
            errorsAmidRefusals = 0;
        }
        if (nowMillis - throttledSinceMillis >= STARVED_MILLIS) count(why, nowMillis);
        else clear();
    }

    void forgetRefusals() {
        throttledSinceMillis = -1;
    }

    /** Whether the store's being busy explains it. */
    boolean isThrottled() {
        return lastWasRefusal && errorsAmidRefusals < ERRORS_BEYOND_CHANCE;
    }

    /** Whether neither chance nor a busy store explains it. */
    boolean keepsFailing() {
        return isOnlyThisKey() || (failures >= ERRORS_BEYOND_CHANCE && !isThrottled());
    }

    private void count(String why, long nowMillis) {
        cause = why;
        lastMillis = nowMillis;
        lastWasSlow = retry == Retry.SENT && nowMillis - sentMillis >= RECENT_MILLIS;
        retry = Retry.NONE;
        transferMovedThen = transfer.moved();
        priorityMovedThen = health.moved(priority);
        if (failures++ > 0) return;
        sinceMillis = nowMillis;
        health.add(this);
    }

    /** The next try, which from now on waits for its turn. */
    <S, T> Function<S, T> watching(Function<S, T> request) {
        if (failures == 0 || isUrgent()) return request;
        retry = Retry.WAITING;
        return store -> {
            retry = Retry.SENT;
            sentMillis = health.nowMillis();
            return request.apply(store);
        };
    }

    /**
     * Whether it tells of the store as that is now. A bulk request's next try may wait for minutes, and take as long, while one that is
     * still being refused fails again at once. Only a stall takes long to recur, so that counts until its own transfer moves bytes, or
     * those that it waits behind do.
     */
    boolean isPresent(long nowMillis) {
        if (retry == Retry.NONE || nowMillis - lastMillis < RECENT_MILLIS) return true;
        if (!lastWasSlow || transfer.moved() != transferMovedThen) return false;
        return retry == Retry.SENT || health.moved(priority) == priorityMovedThen;
    }

    int failures() {
        return failures;
    }

    long sinceMillis() {
        return sinceMillis;
    }

    boolean isUrgent() {
        return priority == Priority.URGENT;
    }

    String cause() {
        return cause;
    }

    private void clear() {
        if (failures > 0) health.remove(this);
        failures = 0;
        keyBlamedFromFailure = Integer.MAX_VALUE;
        blamedFromFailure = Integer.MAX_VALUE;
    }

    @Override
    public void close() {
        clear();
    }
}
