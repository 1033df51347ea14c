package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.ApiKey;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.Bucket;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.error.SluiceException;
import io.sluice.format.Stored;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts jobs, finds them, and passes on what users wish of them. Thread-safe. Calls block, so no fiber may make one. */
public final class JobService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobService.class);

    private static final int MAX_STARTED = 500;
    private static final long POLL_MILLIS = 2_000;

    private final JobStore store;
    private final CatalogService catalogs;
    private final ClusterView cluster;
    private final JobRegistry registry;
    private final JobRunners runners;
    private final JobSupervisor supervisor;

    /** Asking for the ending waits for it, whichever node then has the job. */
    public record Started(JobRecord.Label label, Supplier<JobRecord.Ending> ending) {}

    public JobService(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster, CatalogService catalogs) {
        this.cluster = cluster;
        this.catalogs = catalogs;
        this.runners = new JobRunners(fibers, bucket, transport, cluster, catalogs);
        this.store = runners.store();
        this.registry = new JobRegistry(catalogs, new EntryWriter(catalogs, transport, cluster));
        this.supervisor = new JobSupervisor(registry, runners);
    }

    /** Does work that blocks on a thread of its own. It is no virtual one, since a job also computes for long. */
    public static <T> CompletableFuture<T> aside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> Thread.ofPlatform().name("job").daemon().start(task));
    }

    /** Every node must know every kind. */
    public void register(String action, JobKind kind) {
        runners.kinds().put(action, kind);
    }

    /** The listener hears of a job just before it ends for a damaged object, when not even its kind may be known. */
    public void onDamaged(LongConsumer listener) {
        supervisor.onDamaged(listener);
    }

    public Set<String> actions() {
        return runners.kinds().keySet();
    }

    /**
     * Stores the job's order, its entry in the catalog and its record, in that order, and then starts its first run. It throws a 503 if the
     * job will never run, and a 500 if that is in doubt.
     *
     * @param order must differ from that of any other job
     * @param first stands in for the job's kind on this first run, and so may use what the request has found out
     */
    public Started start(
            String action,
            String description,
            JobRequest request,
            double rate,
            byte[] order,
            ObjectNode status,
            JobKind first) {
        if (runners.ids().size() >= MAX_STARTED)
            throw SluiceException.rejected("this node runs " + MAX_STARTED + " jobs already");
        request.deadline().requireTimeLeft();
        while (true) {
            long id = System.currentTimeMillis() * JobRecord.Label.IDS_PER_MILLI
                    + ThreadLocalRandom.current().nextInt(JobRecord.Label.IDS_PER_MILLI);
            if (!runners.claim(id)) continue;
            var label = new JobRecord.Label(
                    id,
                    action,
                    description,
                    cluster.localNode(),
                    request.caller(),
                    Formats.atLevel(Formats.LINEAGE_LEVEL) ? request.rights() : null);
            var job = new JobRecord(
                    0,
                    label,
                    runners.newRunner(),
                    new JobRecord.Wishes(rate, false),
                    JobRecord.Progress.none(status),
                    null,
                    false);
            Moment before = Moment.now(Clock.SYSTEM);
            Stored<JobRecord> stored = null;
            try {
                stored = create(job, order, request);
            } finally {
                if (stored == null) runners.release(id);
            }
            if (stored == null) continue;
            CompletableFuture<Optional<JobRecord.Ending>> here =
                    runners.launch(job.runner(), stored, before, order, first);
            return new Started(label, () -> here.join().orElseGet(() -> awaitEnding(label)));
        }
    }

    /** Null if its id is taken, or was {@linkplain JobRecord#neverBegun given up}. */
    private @Nullable Stored<JobRecord> create(JobRecord job, byte[] order, JobRequest request) {
        JobStore patient = store.until(request.deadline());
        try {
            if (!patient.createOrder(job.label().id(), order)) return null;
            registry.add(job.label().id(), patient);
        } catch (CancellationException _) {
            throw new SluiceException(
                    503,
                    "blob_store_exception",
                    "the blob store has not confirmed the job in time, so it was not begun");
        }
        try {
            // The client is looked at only now, since any deletion that it sends after this finds the entry.
            Stored<JobRecord> stored =
                    patient.createRecord(request.isAwaited().getAsBoolean() ? job : job.asUnawaited());
            return stored.value().label().action().equals(job.label().action()) ? stored : null;
        } catch (CancellationException _) {
            throw leftOpen(
                    "blob_store_exception", "the blob store has not confirmed the job, which may yet run", job.label());
        }
    }

    /** It is no 503, since clients repeat those by themselves, and would start a second job. */
    private static SluiceException leftOpen(String type, String what, JobRecord.Label label) {
        return new SluiceException(500, type, what + ". See GET /_tasks/" + label.taskId());
    }

    private JobRecord.Ending awaitEnding(JobRecord.Label label) {
        try {
            for (; !runners.isClosed(); sleepUnlessClosed()) {
                // The controller stores an ending in the place of a record that is lost.
                Optional<JobRecord.Ending> ending =
                        store.record(label.id()).map(job -> job.value().ending());
                if (ending.isPresent()) return ending.get();
            }
        } catch (CancellationException _) {
            // It was closed meanwhile.
        }
        throw leftOpen("node_closed_exception", "this node is stopping, and the job goes on elsewhere", label);
    }

    private void sleepUnlessClosed() {
        for (long slept = 0; slept < POLL_MILLIS && !runners.isClosed(); slept += JobRun.WAKE_MILLIS)
            JobRun.sleep(JobRun.WAKE_MILLIS);
    }

    /** Like the next three, it throws {@link CancellationException} if the store does not answer in time. */
    public Optional<JobRecord> find(long id) {
        Optional<JobRecord> found =
                store.within(JobStore.READ_PATIENCE).record(id).map(Stored::value);
        // Nothing else would find a job of an earlier release whose order is lost.
        if (found.isPresent()
                && found.get().ending() == null
                && !registry.known().contains(id)) {
            var _ = registry.startAdding(id);
        }
        return found;
    }

    /** The API key that started it, if one did and is still listed. */
    public @Nullable ApiKey keyOf(JobRecord.Label job) {
        return catalogs.current().extensions().keyring().key(job.caller().user());
    }

    /** What a job that has not ended was started with. */
    public Optional<byte[]> order(long id) {
        return store.within(JobStore.READ_PATIENCE).order(id);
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
                .gather(Gatherers.mapConcurrent(JobStore.READS_AT_ONCE, this::labelIfUnfinished))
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
        return Stream.concat(registry.latest(store.within(JobStore.READ_PATIENCE)).stream(), runners.ids().stream());
    }

    /**
     * Those that have not ended or are still {@linkplain JobKind#rememberedFor remembered}, whatever any clock says. Below feature level
     * 3, also those that started within that time.
     */
    public List<JobRecord> recent(Duration age) {
        long firstId = (System.currentTimeMillis() - age.toMillis()) * JobRecord.Label.IDS_PER_MILLI;
        // A controller of release 0.5.0 removes an entry as soon as its job has ended.
        List<Long> ended = Formats.atLevel(3)
                ? List.of()
                : store.within(JobStore.READ_PATIENCE).withRecords();
        return wholeRecords(Stream.concat(mayBeUnfinished(), ended.stream().filter(id -> id >= firstId)))
                .toList();
    }

    private Stream<JobRecord> wholeRecords(Stream<Long> ids) {
        return ids.distinct()
                .gather(Gatherers.mapConcurrent(JobStore.READS_AT_ONCE, this::findIfWhole))
                .flatMap(Optional::stream);
    }

    /** The task of some job that {@linkplain SearchJobKind#needs needs} the index. */
    public Optional<String> taskThatNeeds(String indexUuid) {
        for (JobRecord job : unfinished()) {
            JobKind kind = runners.kinds().get(job.label().action());
            try {
                if (kind != null
                        && order(job.label().id())
                                .filter(order ->
                                        kind.needs(order, job.progress().checkpoint(), indexUuid))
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
        JobStore patient = store.until(deadline);
        Optional<JobRecord> changed = patient.record(id)
                .map(stored -> patient.update(stored, _ -> true, job -> job.with(change.apply(job.wishes())))
                        .value())
                .filter(job -> job.ending() == null);
        changed.ifPresent(runners::tellOfWishes);
        return changed;
    }

    /** Runs until it is closed. */
    public void tend(BooleanSupplier isController) {
        supervisor.run(cluster, isController);
    }

    JobSupervisor supervisor() {
        return supervisor;
    }

    /** Leaves this node's jobs to the others. */
    @Override
    public void close() {
        runners.close();
    }
}
