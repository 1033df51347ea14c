package io.sluice.search.laggard;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.schema.OneField;
import io.sluice.search.laggard.GroupPeers.Word;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times one round trip after another while its group is searched, and decides whether this node steps aside. A trip counts from when it
 * was due and uses the searches' connections, so it meets whatever a caller meets. It goes to the mate that was quickest. After a late
 * one all mates are asked and the first answer counts, so that a slow mate makes nobody else look slow.
 *
 * <p>Any thread may call it. Its state belongs to the thread that runs {@link Vitals#after}'s tasks.
 */
public final class LagWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LagWatch.class);
    private static final Transport.Action TRIP = new Transport.Action("search/lag", Transport.Lane.SEARCH);
    private static final Transport.Action EXERCISE = new Transport.Action("search/exercise", Transport.Lane.SEARCH);
    private static final long SECOND = 1_000_000_000;
    private static final long BETWEEN_TRIPS_NANOS = 50_000_000;
    /** It is judged by then, answered or not. A starved node's trips grow tenfold each, and the third would end seconds late. */
    private static final long LONGEST_TRIP_NANOS = 250_000_000;

    private static final Duration TRIP_TIMEOUT = Duration.ofSeconds(3);
    /** A node that fills more of its processors is overloaded. Its clients would only overload the next one. */
    private static final double BUSY_SHARE = 0.75;
    /** One of a shard's last copies that fills more has no room for a burst. */
    private static final double PRESSED_SHARE = 0.6;
    /** Several of the kernel's time slices, since a thread that wakes gets its first at once. */
    private static final long EXERCISE_NANOS = 30_000_000;

    /** Each comparison costs every mate an exercise. */
    private static final int FAILED_EXERCISES_PER_COMPARISON = 5;

    private final ClusterView cluster;
    private final Transport transport;
    private final Vitals vitals;
    private final BooleanSupplier isSearched;
    private final GroupPeers groupPeers;
    private final LatenessScore lateness;
    private final LastCopies lastCopies;

    private volatile long usualNanos = GroupPeers.UNMEASURED;
    private volatile @Nullable String reason;
    private volatile boolean keepsPrimaries;
    private volatile boolean relieved;
    private volatile boolean mateIsSearched;

    private @Nullable String quickest;
    private boolean searched;
    private boolean watching;
    private long reviewedAtNanos;
    private double busyShare;
    private long busyNanosBefore;
    private long tripEndedAtNanos;
    private int failedExercises;
    private long lateTripNanos;
    private long matesTripNanos;

    /** @param isSearched whether this node has real searches, and not only a client's polling */
    public LagWatch(ClusterView cluster, Transport transport, Vitals vitals, BooleanSupplier isSearched) {
        this.cluster = cluster;
        this.transport = transport;
        this.vitals = vitals;
        this.isSearched = isSearched;
        this.groupPeers = new GroupPeers(cluster.localNode());
        this.lastCopies = new LastCopies(cluster.localNode());
        this.reviewedAtNanos = vitals.nanos();
        this.tripEndedAtNanos = reviewedAtNanos;
        this.busyNanosBefore = vitals.busyNanos();
        this.lateness = new LatenessScore(reviewedAtNanos);
    }

    public void start() {
        transport.register(TRIP, (_, request) -> {
            if (OneField.flag(request)) mateIsSearched = true;
            return CompletableFuture.completedFuture(new Word(usualNanos, isSlow()).encode());
        });
        transport.register(EXERCISE, (_, _) -> timeExercise().thenApply(nanos -> OneField.of(nanos)));
        scheduleTrip(SECOND);
    }

    /** Whether a load balancer should send its clients elsewhere. */
    public boolean isAside() {
        return isSlow() || relieved;
    }

    private boolean isSlow() {
        return reason != null;
    }

    /** Why the controller should treat it as slow, or null. A writer that is aside keeps its primaries until it has lost enough time. */
    public @Nullable String reason() {
        return keepsPrimaries ? null : reason;
    }

    private void scheduleTrip(long delayNanos) {
        long dueNanos = vitals.nanos() + delayNanos;
        vitals.after(delayNanos, () -> trip(dueNanos));
    }

    private void trip(long dueNanos) {
        if (dueNanos - reviewedAtNanos >= SECOND) review(vitals.nanos());
        List<String> all = groupPeers.in(cluster.layout());
        if (!watching || all.isEmpty()) {
            usualNanos = GroupPeers.UNMEASURED;
            reason = null;
            relieved = false;
            scheduleTrip(SECOND);
            return;
        }
        byte[] request = OneField.of(searched);
        CompletableFuture<String> first = new CompletableFuture<>();
        for (String mate : quickest != null && all.contains(quickest) ? List.of(quickest) : all) {
            transport
                    .call(mate, TRIP, request, TRIP_TIMEOUT)
                    .thenAcceptAsync(
                            reply -> {
                                groupPeers.onWord(mate, Word.decode(reply), vitals.nanos());
                                first.complete(mate);
                            },
                            this::onOwnThread);
        }
        vitals.after(LONGEST_TRIP_NANOS, () -> first.cancel(false));
        first.whenComplete((mate, _) -> {
            // A group of two can spare no node, and no time either.
            scheduleTrip(all.size() > 1 ? BETWEEN_TRIPS_NANOS : 10 * BETWEEN_TRIPS_NANOS);
            judge(mate, dueNanos, vitals.nanos());
        });
    }

    private void onOwnThread(Runnable task) {
        vitals.after(0, task);
    }

    private void review(long now) {
        searched = isSearched.getAsBoolean() || lateness.isGrave();
        watching = searched || mateIsSearched;
        mateIsSearched = false;
        reviewedAtNanos = now;
        // What the mates say must be known beforehand, since a starved node hears it too late.
        quickest = null;
        if (!lateness.isLagging() || !(lateness.isNone() || keepsPrimaries)) return;
        // Without its clients a starved node is quick. Only work shows whether it can get a processor.
        timeExercise().thenAcceptAsync(this::onExercised, this::onOwnThread);
    }

    private CompletableFuture<Long> timeExercise() {
        long start = vitals.nanos();
        return vitals.exercise(EXERCISE_NANOS).thenApply(_ -> vitals.nanos() - start);
    }

    /** Where every node is short of processors, its clients are no better off elsewhere. */
    private void onExercised(long tookNanos) {
        if (!isNear(tookNanos, EXERCISE_NANOS)) lateness.lose(SECOND - SECOND * EXERCISE_NANOS / tookNanos);
        if (!lateness.isNone()) return;
        acquitIfNear(tookNanos, EXERCISE_NANOS);
        if (!lateness.isLagging() || ++failedExercises % FAILED_EXERCISES_PER_COMPARISON != 0) return;
        long askedAtNanos = vitals.nanos();
        Broadcast.call(transport, groupPeers.in(cluster.layout()), EXERCISE, new byte[0])
                .thenApply(replies -> replies.values().stream()
                        .mapToLong(reply -> OneField.number(reply))
                        .min()
                        .orElse(vitals.nanos() - askedAtNanos))
                .thenAcceptAsync(best -> acquitIfNear(tookNanos, best), this::onOwnThread);
    }

    private void acquitIfNear(long tookNanos, long bestNanos) {
        if (lateness.isLagging() && isNear(tookNanos, bestNanos)) lateness.acquit(vitals.nanos());
    }

    private static boolean isNear(long tookNanos, long bestNanos) {
        return tookNanos < 5 * bestNanos / 2;
    }

    private boolean isWriter() {
        Layout.Member own = cluster.layout().nodes().get(cluster.localNode());
        return own != null && own.seat().writer();
    }

    /** It lasts as long as the copies are missing, since without its clients the node is no longer pressed. */
    private void relieveIfNeeded(double share) {
        boolean next = (relieved || share > PRESSED_SHARE) && lastCopies.deserveRelief(cluster.layout());
        if (next == relieved) return;
        relieved = next;
        if (next)
            LOG.warn("it leaves its clients to other nodes, since it is busy and its shards lack half their replicas");
        else LOG.info("takes clients again, since its shards can spare it");
    }

    private void judge(@Nullable String answeredFirst, long dueNanos, long now) {
        long took = Math.max(1, now - dueNanos);
        double elapsed = (double) (now - tripEndedAtNanos);
        double weight = 1 - Math.exp(-elapsed / SECOND);
        long busyNanos = vitals.busyNanos();
        double shareSinceLastTrip = (double) (busyNanos - busyNanosBefore) / elapsed;
        busyShare += weight * (shareSinceLastTrip - busyShare);
        busyNanosBefore = busyNanos;
        tripEndedAtNanos = now;
        long before = usualNanos;
        usualNanos = before == GroupPeers.UNMEASURED ? took : before + (long) (weight * (double) (took - before));

        relieveIfNeeded(shareSinceLastTrip);

        long theirs = groupPeers.usualNanos(now);
        long late = LatenessScore.lateness(took, theirs);
        // As an overload begins, the means are still those of before: its own share, and its mates' trips.
        boolean counts = theirs != GroupPeers.UNMEASURED && Math.max(busyShare, shareSinceLastTrip) < BUSY_SHARE;
        lateness.add(counts ? late : 0, now);
        // Its group may be able to spare it only later, after a trip that was quick.
        if (counts && late > 0) {
            lateTripNanos = took;
            matesTripNanos = theirs;
        }
        quickest = late == 0 && !lateness.isGrave() ? answeredFirst : null;

        boolean stepsAside = lateness.isLagging() && groupPeers.canSpareThisNode(isSlow(), now);
        keepsPrimaries = stepsAside && (keepsPrimaries || !isSlow()) && isWriter() && !lateness.isWorthAMove();
        if (stepsAside == isSlow()) return;
        if (stepsAside) {
            reason =
                    ("it has stepped aside, since it is slow though its processors are not full. A round trip took %d ms,"
                                    + " and %d ms on the other nodes of its group. Look for other work on its machine, pauses or a slow link")
                            .formatted(lateTripNanos / 1_000_000, matesTripNanos / 1_000_000);
            LOG.warn("{}", reason);
        } else {
            reason = null;
            LOG.info("takes clients again, since {}", lateness.isLagging() ? "its group needs it" : "it is quick");
        }
    }
}
