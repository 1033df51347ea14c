package io.sluice.job;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.UnknownFieldException;
import io.sluice.cluster.ClusterView;
import io.sluice.format.Stored;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Expiry;
import io.sluice.runtime.Moment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the controller's node, resumes the jobs that have lost their runner, and clears away those that have ended. Not for fibers. */
final class JobSupervisor {
    /** For how long a result is kept, at least. */
    static final Duration KEEP_RESULTS = Duration.ofDays(7);

    private static final Logger LOG = LoggerFactory.getLogger(JobService.class);
    private static final long ROUND_MILLIS = 2_000;
    private static final long IDLE_LISTING_MILLIS = 20_000;
    private static final Duration SWEEP = Duration.ofHours(1);
    private static final Duration CLOCK_TRIAL = Duration.ofMinutes(10);

    private final JobRegistry registry;
    private final JobRunners runners;
    private final JobStore store;
    private final RepeatedFailures damagedReads = new RepeatedFailures();

    /** For each job that has ended and is still {@linkplain JobKind#rememberedFor remembered}, until when. No wall clock counts, since its node's may differ. */
    private final Map<Long, Deadline> remembered = new ConcurrentHashMap<>();

    private volatile LongConsumer onDamaged = _ -> {};

    JobSupervisor(JobRegistry registry, JobRunners runners) {
        this.registry = registry;
        this.runners = runners;
        this.store = runners.store();
    }

    void onDamaged(LongConsumer listener) {
        onDamaged = listener;
    }

    /** Runs until the node closes. The catalog names the jobs, and listings only find what is left over, so those are seldom made. */
    void run(ClusterView cluster, BooleanSupplier isController) {
        AtomicBoolean listingDue = new AtomicBoolean(true);
        cluster.onChange(_ -> listingDue.set(true));
        Moment listed = Moment.now(Clock.SYSTEM);
        long sweptAt = listed.millis();
        Expiry<Long> ages = new Expiry<>(Clock.SYSTEM, CLOCK_TRIAL.toMillis());
        for (; !runners.isClosed(); JobRun.sleep(ROUND_MILLIS)) {
            ages.readClock();
            try {
                boolean supervises = isController.getAsBoolean();
                if (supervises) supervise(registry.known());
                if (!listingDue.getAndSet(false) && listed.ageMillis() < IDLE_LISTING_MILLIS) continue;
                listed = Moment.now(Clock.SYSTEM);
                if (!supervises) {
                    if (registry.awaitsListing()) registry.listed(store.within(JobStore.READ_PATIENCE));
                } else if (superviseUnregistered()) listingDue.set(true);
                else sweepParts();
                if (!supervises || listed.millis() - sweptAt < SWEEP.toMillis()) continue;
                sweptAt = listed.millis();
                sweepParts();
                sweepResults(ages);
            } catch (RuntimeException e) {
                LOG.warn("the jobs cannot be tended: {}", e.toString());
                listingDue.set(true);
            }
        }
    }

    /** One round over all jobs, with or without an entry. */
    void resumeOrphans() {
        supervise(registry.known());
        var _ = superviseUnregistered();
    }

    /** Says whether the bucket has orders with no entry: those of an earlier release, or of a node that died before it stored one. */
    private boolean superviseUnregistered() {
        List<Long> ids = new ArrayList<>(registry.listed(store.within(JobStore.READ_PATIENCE)));
        ids.removeAll(Set.copyOf(registry.known()));
        supervise(ids);
        return !ids.isEmpty();
    }

    /** Taking a live runner for dead only costs time. */
    private void supervise(List<Long> jobs) {
        remembered.keySet().retainAll(Set.copyOf(registry.known()));
        List<Long> ids = new ArrayList<>(jobs);
        ids.removeIf(id -> runners.ids().contains(id) || isRemembered(id));
        if (!ids.isEmpty()) ids.removeAll(runners.claimedAnywhere());
        List<Long> over = new ArrayList<>(each(ids, this::resumeOrClear));
        over.retainAll(Set.copyOf(registry.known()));
        registry.remove(over);
    }

    /** Says whether its entry may go. A job whose record or order stays damaged or lost ends with that key's name, since no runner could go on with it. */
    private boolean resumeOrClear(JobStore patient, long id) {
        try {
            // Its node may be only cut off, and must not store the record once the order and the entry have gone.
            Stored<JobRecord> found = patient.requireRecord(id).orElseGet(() -> endWithoutRecord(patient, id));
            boolean hasEnded = found.value().ending() != null;
            if (!hasEnded) resume(patient, found);
            damagedReads.forget(id);
            return hasEnded && clear(patient, found.value().label());
        } catch (CorruptDataException e) {
            if (e instanceof UnknownFieldException || !damagedReads.isLast(id, new byte[0])) throw e;
            LOG.error("job {} is given up: {}", id, e.getMessage());
            onDamaged.accept(id);
            patient.end(id, JobRecord.Ending.givenUp(String.valueOf(e.getMessage())));
            return false;
        }
    }

    private Stored<JobRecord> endWithoutRecord(JobStore patient, long id) {
        if (!registry.known().contains(id)) return patient.createRecord(JobRecord.neverBegun(id));
        Stored<JobRecord> stored = patient.createRecord(JobStore.withoutRecord(id));
        if (stored.value().reportsLoss()) onDamaged.accept(id);
        return stored;
    }

    private boolean clear(JobStore patient, JobRecord.Label job) {
        if (patient.hasOrder(job.id())) patient.deleteWork(job.id(), List.of());
        JobKind kind = runners.kinds().get(job.action());
        if (kind == null || kind.rememberedFor().isZero()) return true;
        remembered.putIfAbsent(job.id(), Deadline.after(Moment.now(Clock.SYSTEM), kind.rememberedFor()));
        return !isRemembered(job.id());
    }

    private boolean isRemembered(long id) {
        Deadline until = remembered.get(id);
        return until != null && !until.hasPassed();
    }

    private void resume(JobStore patient, Stored<JobRecord> found) {
        long id = found.value().label().id();
        JobRecord.Runner lost = found.value().runner();
        JobKind kind = runners.kinds().get(found.value().label().action());
        byte[] order = patient.requireOrder(id).orElse(null);
        if (kind == null || order == null || !runners.claim(id)) return;
        try {
            LOG.info("resuming job {}, which [{}] had", id, lost.node());
            registry.add(id, patient);
            JobRecord.Runner runner = runners.newRunner();
            Moment before = Moment.now(Clock.SYSTEM);
            var _ = runners.launch(
                    runner,
                    patient.update(found, job -> job.runner().equals(lost), job -> job.with(runner)),
                    before,
                    order,
                    kind);
        } catch (RuntimeException e) {
            runners.release(id);
            throw e;
        }
    }

    /** Deletes parts that a replaced runner stored late or that a listing had missed. */
    void sweepParts() {
        each(store.within(JobStore.WRITE_PATIENCE).withParts(), (patient, id) -> {
            // A job whose record is lost still has its order, and its parts show that it had begun.
            boolean isOver = patient.record(id)
                    .map(job -> job.value().ending() != null)
                    .orElseGet(() -> !registry.known().contains(id) && !patient.hasOrder(id));
            if (isOver) patient.deleteWork(id, List.of());
            return isOver;
        });
    }

    void sweepResults(Expiry<Long> ages) {
        List<Long> ids = store.within(JobStore.WRITE_PATIENCE).withRecords();
        ages.watch(ids);
        long nowMillis = ages.earliestNow();
        List<Long> old = ids.stream()
                .filter(id -> ages.isOlder(id, id / JobRecord.Label.IDS_PER_MILLI, KEEP_RESULTS.toMillis()))
                .toList();
        each(old, (patient, id) -> {
            boolean hasExpired = patient.record(id)
                    .map(job -> job.value().ending())
                    .filter(ending ->
                            nowMillis - Math.max(ending.atMillis(), ending.keptFromMillis()) > KEEP_RESULTS.toMillis())
                    .isPresent();
            if (hasExpired) patient.deleteRecord(id);
            return hasExpired;
        });
    }

    /** Gives the jobs for which the step says true. One whose objects cannot be read holds up no other. */
    private List<Long> each(List<Long> ids, BiPredicate<JobStore, Long> step) {
        return ids.stream()
                .gather(Gatherers.mapConcurrent(JobStore.READS_AT_ONCE, id -> {
                    try {
                        return Optional.of(id).filter(_ -> step.test(store.within(JobStore.WRITE_PATIENCE), id));
                    } catch (RuntimeException e) {
                        LOG.warn("job {} cannot be tended: {}", id, e.toString());
                        return Optional.<Long>empty();
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
    }
}
