package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.ApiKey;
import io.sluice.access.KeySecret;
import io.sluice.access.Rights;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.error.SluiceException;
import io.sluice.format.Stored;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's turn at a job. Thread-safe, and not for fibers. Once another node has the job, or this one stops, its methods throw {@link
 * CancellationException}.
 */
public final class JobRun {
    private static final long SAVE_MILLIS = 1_000;

    /** A runner is told when the wishes change, and looks this often in case it was not. */
    private static final long LOOK_MILLIS = 5_000;

    /** For how long a look may hold up the node's changes to the catalog. */
    private static final long HURRIED_LOOK_MILLIS = 5_000;

    static final long WAKE_MILLIS = 50;

    private final JobStore store;
    private final CatalogService catalogs;
    private final JobRecord.Runner self;
    private final boolean resumed;
    private final JobFence fence;
    private final ReentrantLock writing = new ReentrantLock();
    private final Set<String> storedParts = ConcurrentHashMap.newKeySet();
    private volatile Stored<JobRecord> known;
    private volatile JobRecord.Progress progress;
    private volatile boolean unsaved;
    private volatile Moment confirmed;
    private volatile boolean over;

    /** The record was written after that moment. */
    JobRun(JobStore store, CatalogService catalogs, Stored<JobRecord> record, Moment before) {
        this.self = record.value().runner();
        this.resumed = record.value().revision() > 0;
        this.known = record;
        this.progress = record.value().progress();
        this.confirmed = before;
        this.store = store.onlyWhile(() -> !over);
        this.catalogs = catalogs;
        this.fence = new JobFence(catalogs, this, resumed);
    }

    public JobFence fence() {
        return fence;
    }

    public long id() {
        return known.value().label().id();
    }

    /** Whether the job has had another run before this one. */
    public boolean isResumed() {
        return resumed;
    }

    /** See {@link JobRecord#unawaited}. */
    public boolean wasUnawaited() {
        return known.value().unawaited();
    }

    public Rights rightsIn(Catalog catalog) {
        return known.value().label().rightsIn(catalog);
    }

    public JobRecord.Wishes wishes() {
        return known.value().wishes();
    }

    /** The last that this runner or one before it has reported. */
    public byte[] checkpoint() {
        return progress.checkpoint();
    }

    /** Reports what users are shown, with the checkpoint and the state as they are. */
    public void reportStatus(ObjectNode status) {
        report(new JobRecord.Progress(progress.checkpoint(), status, 0, progress.state()));
    }

    /** It reaches the bucket within about a second. */
    public void report(JobRecord.Progress next) {
        progress.state().requireStepTo(next.state());
        progress = next;
        unsaved = true;
    }

    /** Returns once every later runner will start from it. */
    public void save(JobRecord.Progress next) {
        report(next);
        write(null);
    }

    /** Stores something that never changes, under a name that no other run uses. It goes when the job ends. */
    public void putPart(String name, byte[] content) {
        requireLease();
        storedParts.add(name);
        store.putPart(id(), name, content);
    }

    public byte[] part(String name) {
        return store.part(id(), name)
                .orElseThrow(() -> new CorruptDataException("the job's part " + name + " is missing from the bucket"));
    }

    /** Returns only if this was the job's runner within the last minute. */
    public void requireLease() {
        while (!over && confirmed.ageMillis() > SafetyTimes.RUNNER_LEASE) look();
        if (!store.wanted().getAsBoolean()) throw new CancellationException("the job is no longer this node's");
    }

    /** Throws a 503 unless the bucket says, in time, that the job is still this runner's. */
    void requireStillRunner() {
        Moment began = Moment.now(Clock.SYSTEM);
        try {
            if (store.onlyWhile(() -> began.ageMillis() < HURRIED_LOOK_MILLIS)
                    .record(id())
                    .filter(job ->
                            job.value().runner().equals(self) && job.value().ending() == null)
                    .isPresent()) return;
        } catch (CancellationException _) {
            // Its next try waits for the store.
        }
        throw new SluiceException(
                503, "blob_store_exception", "the blob store did not confirm that the job is still this node's");
    }

    /** Waits while the test holds, unless the job is cancelled. */
    public void pauseWhile(BooleanSupplier test) {
        while (!wishes().cancelled() && test.getAsBoolean()) {
            requireLease();
            sleep(WAKE_MILLIS);
        }
    }

    public static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException _) {
            throw new CancellationException("interrupted");
        }
    }

    /** Reads the wishes, and whether the job is still this node's. */
    void look() {
        exchange(() -> store.record(id()).orElse(null));
    }

    JobRecord write(JobRecord.@Nullable Ending ending) {
        requireLease();
        exchange(() -> {
            unsaved = false;
            JobRecord.Progress latest = progress;
            return store.update(known, job -> job.runner().equals(self), job -> job.with(latest, ending));
        });
        return known.value();
    }

    private void exchange(Supplier<@Nullable Stored<JobRecord>> request) {
        writing.lock();
        try {
            Moment before = Moment.now(Clock.SYSTEM);
            Stored<JobRecord> found = request.get();
            if (found == null || !found.value().runner().equals(self)) {
                over = true;
                throw new CancellationException("another node has taken the job over");
            }
            known = found;
            confirmed = before;
        } finally {
            writing.unlock();
        }
    }

    /** Runs until {@link #stop}. */
    void keepRecord() {
        try {
            for (sleep(SAVE_MILLIS); !over; sleep(SAVE_MILLIS)) {
                if (hasLostItsKey()) cancel();
                if (unsaved) write(null);
                else if (confirmed.ageMillis() > LOOK_MILLIS) look();
            }
        } catch (CancellationException | CorruptDataException _) {
            stop();
        }
    }

    /** The runner looks, and not whoever revokes, since a job may be stored or resumed just after that. */
    private boolean hasLostItsKey() {
        JobRecord.Label label = known.value().label();
        String id = label.caller().user();
        if (!KeySecret.isId(id) || wishes().cancelled()) return false;
        Catalog catalog = catalogs.current();
        ApiKey key = catalog.extensions().keyring().key(id);
        if (key != null) return key.cancelsJobs();
        // A key whose jobs go on stays listed, so one that has made way was revoked. But release 0.6.0 keeps none for
        // its jobs, and a catalog from before the job may be from before its key.
        return Formats.atLevel(Formats.LINEAGE_LEVEL)
                && (!resumed || label.rights() != null)
                && catalog.jobIds().contains(label.id());
    }

    private void cancel() {
        requireLease();
        exchange(() -> store.update(
                known,
                job -> job.runner().equals(self),
                job -> job.with(new JobRecord.Wishes(job.wishes().rate(), true))));
    }

    Set<String> storedParts() {
        return storedParts;
    }

    void stop() {
        over = true;
    }
}
