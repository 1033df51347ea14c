package io.sluice.blob;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Spends a node's share of the store's request cap. Urgent requests use the share up without waiting for it; the others queue
 * by priority for what is left. For fibers only.
 */
public final class RequestBudget {
    private static final double BURST_SECONDS = 2;
    private static final double MIN_BURST = 8;

    /** Background work gets a request this often even with no share left, so that it always ends. */
    private static final long STARVATION_MILLIS = 1_000;
    /** After a 503, merges and cleanup leave the cap to the urgent requests that were refused too. */
    private static final long QUIET_MILLIS = 1_000;

    /** A load keeps merges queued for hours, and makes garbage that would fill the store if cleanup waited for them. */
    private static final long LONGEST_WAIT_MILLIS = 5_000;

    /** Streams share the link equally, and another copy's searched parts come before this one's sources. */
    private static final int BACKFILL_STREAMS_BESIDE_A_LOAD = 2;

    /** The oldest job goes first, so that several large transfers end one after another and not all at the end. */
    private record Waiter(long job, long arrival, Signal turn) {
        static final Comparator<Waiter> ORDER =
                Comparator.comparingLong(Waiter::job).thenComparingLong(Waiter::arrival);
    }

    private final Fibers fibers;
    private final GivingWay givingWay;
    private final Pace reads;
    private final Pace writes;
    private final Pace hotReads;
    private final Pace hotWrites;
    private final UrgentLines urgentLines;
    private final Pressure pressure = new Pressure();
    private final Map<Priority, NavigableSet<Waiter>> queues = new EnumMap<>(Priority.class);

    private final Map<Priority, Integer> streams = new EnumMap<>(Priority.class);
    /** When each priority last sent a request, or began to queue. */
    private final Map<Priority, Long> waitingSince = new EnumMap<>(Priority.class);

    private double sharePerSecond = 10;
    private double tokens = MIN_BURST;
    private long refilledAt;
    private long grantedAt;
    private long largeMergeGrantedAt;
    private long quietUntil;
    private long arrivals;

    RequestBudget(Fibers fibers) {
        this.fibers = fibers;
        this.givingWay = new GivingWay(fibers);
        this.reads = new Pace(fibers, () -> 0);
        this.writes = new Pace(fibers, givingWay::gapMillis);
        this.hotReads = new Pace(fibers, () -> 0);
        // These do not give way, or a key that is throttled for all nodes would take long to be found out.
        this.hotWrites = new Pace(fibers, () -> 0);
        this.urgentLines = new UrgentLines(fibers);
    }

    public double share() {
        return sharePerSecond;
    }

    public void setShare(double requestsPerSecond) {
        refill();
        sharePerSecond = requestsPerSecond;
    }

    /** By how much the log's interval should be stretched, from 1 up. */
    public double logStretch() {
        return pressure.logStretch(fibers.millis());
    }

    /** Whether the store has refused a request lately. */
    public boolean underPressure() {
        return pressure.level(fibers.millis()) > 0;
    }

    /** Whether it has refused three bursts of requests in quick succession. S3 refuses a request of any client now and then. */
    public boolean isThrottled() {
        return pressure.level(fibers.millis()) > 2;
    }

    /** Unlike {@link #underPressure}, it counts keys that seem to be throttled by themselves, as all do under a very low cap. */
    public boolean wasRefusedLately() {
        return givingWay.wasRefusedLately();
    }

    /** A copy that follows this node is being refused by the store, and will soon have no proof. */
    public void onFollowerStarved() {
        givingWay.onFollowerStarved();
        if (givingWay.isOn()) pressure.onFollowerStarved(fibers.millis());
    }

    boolean isGivingWay() {
        return givingWay.isOn();
    }

    /** Refused deletes say nothing of the room that writes have, and on a quiet node their retries are most of its requests. */
    void onAnswer(Priority priority, boolean refused) {
        if (priority != Priority.CLEANUP) givingWay.onAnswer(refused);
    }

    void onRefused(boolean hotKey) {
        if (hotKey) return;
        pressure.onThrottled(fibers.millis());
        tokens = 0;
        quietUntil = fibers.millis() + QUIET_MILLIS * Math.min(2, pressure.level(fibers.millis()));
    }

    /**
     * Waits for the right to send one request. The caller then calls {@link #release}.
     *
     * @param job the same for all requests of one transfer, and higher for a later one
     * @param requests how many the store counts it as
     */
    void acquire(Priority priority, long job, long requests, Runnable checkWanted) {
        if (priority != Priority.URGENT) awaitTurn(priority, job, checkWanted);
        charge(requests);
    }

    /** S3 caps reads, writes and each prefix apart, and a proof must not wait behind requests that are all being refused. */
    Pace paceOf(StoreRequest storeRequest, boolean hotKey) {
        if (hotKey) return storeRequest.verb() == StoreRequest.Verb.GET ? hotReads : hotWrites;
        return storeRequest.verb() == StoreRequest.Verb.GET ? reads : writes;
    }

    UrgentLines urgentLines() {
        return urgentLines;
    }

    /** For requests that are sent without waiting. */
    void charge(long requests) {
        refill();
        tokens = Math.max(0, tokens - requests);
    }

    void release(Priority priority) {
        if (priority == Priority.URGENT) return;
        streams.merge(priority, -1, Integer::sum);
        wakeFirst();
    }

    private void awaitTurn(Priority priority, long job, Runnable checkWanted) {
        Signal turn = new Signal(fibers);
        Waiter waiter = new Waiter(job, arrivals++, turn);
        NavigableSet<Waiter> queue = queues.computeIfAbsent(priority, _ -> new TreeSet<>(Waiter.ORDER));
        if (queue.isEmpty()) waitingSince.put(priority, fibers.millis());
        queue.add(waiter);
        try {
            while (true) {
                checkWanted.run();
                long wait = turn.equals(first())
                        ? Math.max(millisUntilToken(), millisHeldBack(priority))
                        : STARVATION_MILLIS;
                if (wait <= 0 || (waiter.equals(queue.getFirst()) && isOverdue(priority))) break;
                turn.await(Math.min(wait, STARVATION_MILLIS));
            }
            streams.merge(priority, 1, Integer::sum);
            grantedAt = fibers.millis();
            waitingSince.put(priority, grantedAt);
            if (priority == Priority.LARGE_MERGE) largeMergeGrantedAt = grantedAt;
        } finally {
            queue.remove(waiter);
            wakeFirst();
        }
    }

    private boolean isOverdue(Priority priority) {
        return hasFreeStream(priority)
                && fibers.millis() - waitingSince.getOrDefault(priority, 0L) >= LONGEST_WAIT_MILLIS;
    }

    private boolean hasFreeStream(Priority priority) {
        boolean yields = priority == Priority.BACKFILL
                && streams.getOrDefault(Priority.RECOVERY, 0) + streams.getOrDefault(Priority.CATCH_UP, 0) > 0;
        return streams.getOrDefault(priority, 0) < (yields ? BACKFILL_STREAMS_BESIDE_A_LOAD : priority.streams);
    }

    private long millisUntilToken() {
        refill();
        long starving = grantedAt + STARVATION_MILLIS - fibers.millis();
        return tokens >= 1 ? 0 : Math.min(starving, (long) Math.ceil((1 - tokens) / tokensPerMilli()));
    }

    private long millisHeldBack(Priority priority) {
        long now = fibers.millis();
        if (priority.compareTo(Priority.MERGE) < 0) return 0;
        long quiet = quietUntil - now;
        return priority == Priority.LARGE_MERGE
                ? Math.max(quiet, largeMergeGrantedAt + pressure.largeMergeGapMillis(now) - now)
                : quiet;
    }

    private void refill() {
        long now = fibers.millis();
        double burst = Math.max(MIN_BURST, sharePerSecond * BURST_SECONDS);
        tokens = Math.min(burst, tokens + (now - refilledAt) * tokensPerMilli());
        refilledAt = now;
    }

    private double tokensPerMilli() {
        return sharePerSecond * pressure.shareFactor(fibers.millis()) / 1_000;
    }

    private void wakeFirst() {
        Signal first = first();
        if (first != null) first.raise();
    }

    /** The next to be given a token: the first waiter of the highest priority that has a free stream. */
    private @Nullable Signal first() {
        for (Map.Entry<Priority, NavigableSet<Waiter>> queue : queues.entrySet()) {
            Priority priority = queue.getKey();
            if (!queue.getValue().isEmpty() && hasFreeStream(priority))
                return queue.getValue().getFirst().turn();
        }
        return null;
    }
}
