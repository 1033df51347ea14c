package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.Bucket;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.CreatedIndices;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.format.Stored;
import io.sluice.load.Caller;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Expiry;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts jobs, and on the controller's node resumes those that have lost their runner. Thread-safe. Calls block, so no fiber may make one. */
public final class JobService implements AutoCloseable {
    /** For how long a result is kept, at least. */
    static final Duration KEEP_RESULTS = Duration.ofDays(7);

    private static final Logger LOG = LoggerFactory.getLogger(JobService.class);

    /** The reply lists the node's jobs. */
    private static final Transport.Action RUNNING = new Transport.Action("jobs.running", Transport.Lane.CONTROL);

    /** Tells a runner that a job's wishes have changed. */
    private static final Transport.Action LOOK = new Transport.Action("jobs.look", Transport.Lane.CONTROL);

    private static final int MAX_STARTED = 500;
    private static final int READS_AT_ONCE = 16;
    private static final long TEND_MILLIS = 2_000;
    private static final long IDLE_TEND_MILLIS = 20_000;
    private static final Duration SWEEP = Duration.ofHours(1);
    private static final Duration CLOCK_TRIAL = Duration.ofMinutes(10);
    private static final Duration READ_PATIENCE = Duration.ofSeconds(5);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(30);

    private final JobStore store;
    private final Transport transport;
    private final ClusterView cluster;
    private final CatalogService catalogs;
    private final Map<String, JobKind> kinds = new ConcurrentHashMap<>();

    /** A job is here before the bucket names this node, and has its run once it does. */
    private final Map<Long, Optional<JobRun>> running = new ConcurrentHashMap<>();

    /** One for each run here. It is empty unless that run ends its job. */
    private final Map<JobRun, CompletableFuture<Optional<JobRecord.Ending>>> awaited = new ConcurrentHashMap<>();

    /** Unfinished jobs that this node was asked about. Nothing else would tell of one whose order is lost. */
    private final Set<Long> askedAbout = ConcurrentHashMap.newKeySet();

    private final RepeatedFailures failedRuns = new RepeatedFailures();
    private final RepeatedFailures damagedReads = new RepeatedFailures();
    private volatile boolean closed;
    private volatile LongConsumer onDamaged = _ -> {};

    /** Asking for the ending waits for it, whichever node then has the job. */
    public record Started(JobRecord.Label label, Supplier<JobRecord.Ending> ending) {}

    public JobService(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster, CatalogService catalogs) {
        this.catalogs = catalogs;
        this.store = new JobStore(fibers, bucket, () -> !closed);
        this.transport = transport;
        this.cluster = cluster;
        transport.register(
                RUNNING,
                (_, _) -> CompletableFuture.completedFuture(new Encoder()
                        .list(List.copyOf(running.keySet()), (id, out) -> out.number(id))
                        .toBytes()));
        transport.register(
                LOOK,
                (_, request) -> aside(() -> {
                    running.getOrDefault(new Decoder(request).number(), Optional.empty())
                            .ifPresent(JobRun::look);
                    return new byte[0];
                }));
    }

    /** Does work that blocks on a thread of its own. It is no virtual one, since a job also computes for long. */
    public static <T> CompletableFuture<T> aside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> Thread.ofPlatform().name("job").daemon().start(task));
    }

    /** Every node must know every kind. */
    public void register(String action, JobKind kind) {
        kinds.put(action, kind);
    }

    /** The listener hears of a job just before it ends for a damaged object, when not even its kind may be known. */
    public void onDamaged(LongConsumer listener) {
        onDamaged = listener;
    }

    public Set<String> actions() {
        return kinds.keySet();
    }

    /**
     * Returns once the job is in the bucket.
     *
     * @param deadline of the request. A job that is stored in time may take any time
     * @param isWanted is asked once the job can be listed. If not, it is marked as {@linkplain JobRecord#unawaited unawaited}
     * @param order must differ from that of any other job
     * @param first stands in for the job's kind on this first run, and so may use what the request has found out
     */
    public Started start(
            String action,
            String description,
            Caller caller,
            Deadline deadline,
            BooleanSupplier isWanted,
            double rate,
            byte[] order,
            ObjectNode status,
            JobKind first) {
        if (running.size() >= MAX_STARTED)
            throw SluiceException.rejected("this node runs " + MAX_STARTED + " jobs already");
        deadline.requireTimeLeft();
        JobStore patient = until(deadline);
        while (true) {
            long id = System.currentTimeMillis() * JobRecord.Label.IDS_PER_MILLI
                    + ThreadLocalRandom.current().nextInt(JobRecord.Label.IDS_PER_MILLI);
            if (running.putIfAbsent(id, Optional.empty()) != null) continue;
            var label = new JobRecord.Label(id, action, description, cluster.localNode(), caller);
            var job = new JobRecord(
                    0,
                    label,
                    newRunner(),
                    new JobRecord.Wishes(rate, false),
                    new JobRecord.Progress(new byte[0], status, 0),
                    null,
                    false);
            Moment before = Moment.now(Clock.SYSTEM);
            Stored<JobRecord> stored = null;
            try {
                stored = patient.create(job, order, isWanted);
            } catch (CancellationException _) {
                throw leftOpen(
                        "blob_store_exception", "the blob store has not confirmed the job, which may yet run", label);
            } finally {
                if (stored == null) running.remove(id);
            }
            if (stored == null) continue;
            CompletableFuture<Optional<JobRecord.Ending>> here = launch(job.runner(), stored, before, order, first);
            return new Started(label, () -> here.join().orElseGet(() -> awaitEnding(label)));
        }
    }

    /** It is no 503, since clients repeat those by themselves, and would start a second job. */
    private static SluiceException leftOpen(String type, String what, JobRecord.Label label) {
        return new SluiceException(500, type, what + ". See GET /_tasks/" + label.taskId());
    }

    private JobRecord.Ending awaitEnding(JobRecord.Label label) {
        try {
            for (; !closed; sleepUnlessClosed()) {
                JobRecord.Ending ending =
                        store.record(label.id()).orElseThrow().value().ending();
                if (ending != null) return ending;
            }
        } catch (CancellationException _) {
            // It was closed meanwhile.
        }
        throw leftOpen("node_closed_exception", "this node is stopping, and the job goes on elsewhere", label);
    }

    private void sleepUnlessClosed() {
        for (long slept = 0; slept < TEND_MILLIS && !closed; slept += JobRun.WAKE_MILLIS)
            JobRun.sleep(JobRun.WAKE_MILLIS);
    }

    private JobRecord.Runner newRunner() {
        return new JobRecord.Runner(
                cluster.localNode(), ThreadLocalRandom.current().nextLong());
    }

    private CompletableFuture<Optional<JobRecord.Ending>> launch(
            JobRecord.Runner runner, Stored<JobRecord> stored, Moment before, byte[] order, JobKind kind) {
        JobRun run = new JobRun(store, catalogs, stored, before);
        CompletableFuture<Optional<JobRecord.Ending>> ended = new CompletableFuture<>();
        awaited.put(run, ended);
        running.put(run.id(), Optional.of(run));
        var _ = aside(() -> {
            try {
                if (!stored.value().runner().equals(runner)) return false;
                Thread.startVirtualThread(run::keepRecord);
                ended.complete(
                        Optional.ofNullable(run.write(endingOf(stored.value().label(), kind, order, run))
                                .ending()));
                store.deleteWork(run.id(), run.storedParts());
            } catch (RuntimeException | Error e) {
                if (Failures.unwrap(e) instanceof CancellationException)
                    LOG.info("job {} is left to another node", run.id());
                else LOG.error("job {} failed unexpectedly, and will be resumed", run.id(), e);
            } finally {
                run.stop();
                running.remove(run.id());
                awaited.remove(run);
                ended.complete(Optional.empty());
            }
            return true;
        });
        return ended;
    }

    private JobRecord.Ending endingOf(JobRecord.Label label, JobKind kind, byte[] order, JobRun run) {
        try {
            ObjectNode result = kind.run(order, run);
            return new JobRecord.Ending(System.currentTimeMillis(), result);
        } catch (RuntimeException | Error e) {
            Throwable cause = Failures.unwrap(e);
            boolean mayPass = closed || cause instanceof CancellationException || cause instanceof SluiceException;
            if (mayPass || !failedRuns.isLast(run.id(), run.state())) throw e;
            LOG.error("job {} keeps failing, and is given up", run.id(), e);
            try {
                kinds.getOrDefault(label.action(), kind).abandon(run);
            } catch (RuntimeException again) {
                LOG.warn("job {} ends without shutting out its earlier runners: {}", run.id(), again.toString());
            }
            return JobRecord.Ending.givenUp("it failed " + RepeatedFailures.MOST + " times in a row with " + cause);
        }
    }

    private JobStore within(Duration patience) {
        return until(Deadline.after(Moment.now(Clock.SYSTEM), patience));
    }

    private JobStore until(Deadline deadline) {
        return store.onlyWhile(() -> !deadline.hasPassed());
    }

    /** Like the next three, it throws {@link CancellationException} if the store does not answer in time. */
    public Optional<JobRecord> find(long id) {
        Optional<JobRecord> found = within(READ_PATIENCE).record(id).map(Stored::value);
        if (found.isPresent() && found.get().ending() == null && !running.containsKey(id)) askedAbout.add(id);
        return found;
    }

    /** What a job that has not ended was started with. */
    public Optional<byte[]> order(long id) {
        return within(READ_PATIENCE).order(id);
    }

    /** Those that have not ended, and whose records can be read. */
    public List<JobRecord> unfinished() {
        return wholeRecords(mayBeUnfinished())
                .filter(job -> job.ending() == null)
                .toList();
    }

    /** As {@link #unfinished}, by id. A label is empty if its record is still on its way to the store, or does not come back whole and in time. */
    public Map<Long, Optional<JobRecord.Label>> unfinishedLabels() {
        return mayBeUnfinished()
                .distinct()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::labelIfUnfinished))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private Optional<Map.Entry<Long, Optional<JobRecord.Label>>> labelIfUnfinished(long id) {
        try {
            Optional<JobRecord> job = findIfWhole(id);
            if (job.isPresent() && job.get().ending() != null) return Optional.empty();
            return Optional.of(Map.entry(id, job.map(JobRecord::label)));
        } catch (CancellationException _) {
            return Optional.of(Map.entry(id, Optional.empty()));
        }
    }

    private Stream<Long> mayBeUnfinished() {
        return Stream.concat(within(READ_PATIENCE).withOrders().stream(), running.keySet().stream());
    }

    /** Ended or not, by this node's clock. */
    public List<JobRecord> startedWithin(Duration age) {
        long firstId = (System.currentTimeMillis() - age.toMillis()) * JobRecord.Label.IDS_PER_MILLI;
        return wholeRecords(within(READ_PATIENCE).withRecords().stream().filter(id -> id >= firstId))
                .toList();
    }

    private Stream<JobRecord> wholeRecords(Stream<Long> ids) {
        return ids.distinct()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::findIfWhole))
                .flatMap(Optional::stream);
    }

    /** The task of some job that {@linkplain SearchJobKind#needs needs} the index. */
    public Optional<String> taskThatNeeds(String indexUuid) {
        for (JobRecord job : unfinished()) {
            JobKind kind = kinds.get(job.label().action());
            try {
                if (kind != null
                        && order(job.label().id())
                                .filter(order ->
                                        kind.needs(order, job.progress().state(), indexUuid))
                                .isPresent()) return Optional.of(job.label().taskId());
            } catch (CorruptDataException e) {
                LOG.warn("job {} cannot be read: {}", job.label().id(), e.getMessage());
            }
        }
        return Optional.empty();
    }

    private Optional<JobRecord> findIfWhole(long id) {
        try {
            return find(id);
        } catch (CorruptDataException e) {
            LOG.warn("job {} cannot be listed: {}", id, e.getMessage());
            return Optional.empty();
        }
    }

    /** Gives the changed job, unless it has ended. Throws {@link CancellationException} if the store has not confirmed it by the deadline. */
    public Optional<JobRecord> wish(long id, Deadline deadline, UnaryOperator<JobRecord.Wishes> change) {
        deadline.requireTimeLeft();
        JobStore patient = until(deadline);
        Optional<JobRecord> changed = patient.record(id)
                .map(stored -> patient.update(stored, _ -> true, job -> job.with(change.apply(job.wishes())))
                        .value())
                .filter(job -> job.ending() == null);
        changed.ifPresent(job -> {
            var _ = transport.call(
                    job.runner().node(), LOOK, new Encoder().number(id).toBytes(), READ_PATIENCE);
        });
        return changed;
    }

    /** Runs until it is closed. A node's death changes the layout, so a cluster with no jobs need seldom look. */
    public void tend(BooleanSupplier isController) {
        AtomicBoolean due = new AtomicBoolean(true);
        cluster.onChange(_ -> due.set(true));
        Moment looked = Moment.now(Clock.SYSTEM);
        long sweptAt = looked.millis();
        Expiry<Long> ages = new Expiry<>(Clock.SYSTEM, CLOCK_TRIAL.toMillis());
        for (; !closed; JobRun.sleep(TEND_MILLIS)) {
            ages.readClock();
            endThoseWithoutOrders();
            if (!isController.getAsBoolean() || (!due.getAndSet(false) && looked.ageMillis() < IDLE_TEND_MILLIS))
                continue;
            looked = Moment.now(Clock.SYSTEM);
            try {
                if (resumeOrphans()) due.set(true);
                else sweepParts();
                clearCatalog();
                if (looked.millis() - sweptAt < SWEEP.toMillis()) continue;
                sweptAt = looked.millis();
                sweepParts();
                sweepResults(ages);
            } catch (RuntimeException e) {
                LOG.warn("the jobs cannot be listed: {}", e.toString());
                due.set(true);
            }
        }
    }

    /** Says whether there are any jobs. Taking a live runner for dead only costs time. */
    boolean resumeOrphans() {
        List<Long> ids = within(WRITE_PATIENCE).withOrders();
        if (running.keySet().containsAll(ids)) return !ids.isEmpty();
        Set<Long> claimed = claimed();
        each(ids.stream().filter(id -> !claimed.contains(id)).toList(), endingIfDamaged(this::resume));
        return true;
    }

    void endThoseWithoutOrders() {
        if (askedAbout.isEmpty()) return;
        List<Long> ids = new ArrayList<>(askedAbout);
        ids.forEach(askedAbout::remove);
        try {
            ids.removeAll(within(READ_PATIENCE).withOrders());
            // A runner has the order in its memory.
            if (!ids.isEmpty()) ids.removeAll(claimed());
            each(ids, endingIfDamaged(JobStore::requireOrder));
        } catch (RuntimeException e) {
            LOG.warn("the jobs' orders cannot be listed: {}", e.toString());
        }
    }

    /** A job whose record or order stays damaged or lost ends with the key's name, since no runner could go on with it. */
    private BiConsumer<JobStore, Long> endingIfDamaged(BiConsumer<JobStore, Long> chore) {
        return (patient, id) -> {
            try {
                chore.accept(patient, id);
                damagedReads.forget(id);
            } catch (CorruptDataException e) {
                if (!damagedReads.isLast(id, new byte[0])) throw e;
                LOG.error("job {} is given up: {}", id, e.getMessage());
                onDamaged.accept(id);
                patient.end(id, JobRecord.Ending.givenUp(String.valueOf(e.getMessage())));
            }
        };
    }

    /** The jobs that live nodes say they run. */
    private Set<Long> claimed() {
        Layout layout = cluster.layout();
        List<String> nodes =
                layout.nodes().keySet().stream().filter(layout::isAlive).toList();
        return Broadcast.call(transport, nodes, RUNNING, new byte[0]).join().values().stream()
                .flatMap(reply -> new Decoder(reply).list(Decoder::number).stream())
                .collect(Collectors.toSet());
    }

    private void resume(JobStore patient, long id) {
        // Its node may be only cut off, and a record that it stored after the order had gone would never end.
        Stored<JobRecord> found = patient.requireRecord(id)
                .orElseGet(() -> patient.createRecord(JobRecord.neverBegun(id, System.currentTimeMillis())));
        if (found.value().ending() != null) {
            patient.deleteWork(id, List.of());
            return;
        }
        JobKind kind = kinds.get(found.value().label().action());
        byte[] order = patient.requireOrder(id).orElse(null);
        if (kind == null || order == null || running.putIfAbsent(id, Optional.empty()) != null) return;
        try {
            LOG.info(
                    "resuming job {}, which [{}] had",
                    id,
                    found.value().runner().node());
            JobRecord.Runner runner = newRunner();
            Moment before = Moment.now(Clock.SYSTEM);
            var _ = launch(
                    runner,
                    patient.update(
                            found, job -> job.runner().equals(found.value().runner()), job -> job.with(runner)),
                    before,
                    order,
                    kind);
        } catch (RuntimeException e) {
            running.remove(id);
            throw e;
        }
    }

    /** Takes out of the catalog what it has of jobs that have ended, however they did. */
    void clearCatalog() {
        List<Long> ids = new ArrayList<>(CreatedIndices.jobsIn(catalogs.current()));
        ids.removeAll(running.keySet());
        if (!ids.isEmpty()) ids.removeAll(within(READ_PATIENCE).withOrders());
        each(ids, (patient, id) -> {
            boolean isOver = patient.record(id)
                    .map(job -> job.value().ending() != null)
                    .orElseGet(() -> patient.order(id).isEmpty());
            if (isOver) Failures.await(catalogs.update(catalog -> CreatedIndices.forget(catalog, id)));
        });
    }

    /** Deletes parts that a replaced runner stored late or that a listing had missed. */
    void sweepParts() {
        each(within(WRITE_PATIENCE).withParts(), (patient, id) -> {
            if (patient.record(id).filter(job -> job.value().ending() == null).isEmpty())
                patient.deleteWork(id, List.of());
        });
    }

    void sweepResults(Expiry<Long> ages) {
        List<Long> ids = within(WRITE_PATIENCE).withRecords();
        ages.watch(ids);
        long nowMillis = ages.earliestNow();
        List<Long> old = ids.stream()
                .filter(id -> ages.isOlder(id, id / JobRecord.Label.IDS_PER_MILLI, KEEP_RESULTS.toMillis()))
                .toList();
        each(
                old,
                (patient, id) -> patient.record(id)
                        .map(job -> job.value().ending())
                        .filter(ending -> nowMillis - ending.atMillis() > KEEP_RESULTS.toMillis())
                        .ifPresent(_ -> patient.deleteRecord(id)));
    }

    /** A job whose objects cannot be read holds up no other. */
    private void each(List<Long> ids, BiConsumer<JobStore, Long> chore) {
        for (long id : ids) {
            try {
                chore.accept(within(WRITE_PATIENCE), id);
            } catch (RuntimeException e) {
                LOG.warn("job {} cannot be tended: {}", id, e.toString());
            }
        }
    }

    /** Leaves this node's jobs to the others. */
    @Override
    public void close() {
        closed = true;
        awaited.values().forEach(ended -> ended.complete(Optional.empty()));
    }
}
