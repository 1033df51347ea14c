package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.Bucket;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import io.sluice.write.StoredValues;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs of jobs on this node, and what it asks of those on the others. Thread-safe, and not for fibers. */
final class JobRunners {
    private static final Logger LOG = LoggerFactory.getLogger(JobService.class);

    /** The reply lists the node's jobs. */
    private static final Transport.Action RUNNING = new Transport.Action("jobs.running", Transport.Lane.CONTROL);

    /** Tells a runner that a job's wishes have changed. */
    private static final Transport.Action LOOK = new Transport.Action("jobs.look", Transport.Lane.CONTROL);

    private final JobStore store;
    private final Transport transport;
    private final ClusterView cluster;
    private final CatalogService catalogs;
    private final Map<String, JobKind> kinds = new ConcurrentHashMap<>();

    /** A job is here before the bucket names this node, and has its run once it does. */
    private final Map<Long, Optional<JobRun>> running = new ConcurrentHashMap<>();

    private final Map<JobRun, CompletableFuture<Optional<JobRecord.Ending>>> awaited = new ConcurrentHashMap<>();
    private final RepeatedFailures failedRuns = new RepeatedFailures();
    private volatile boolean closed;

    JobRunners(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster, CatalogService catalogs) {
        this.store = new JobStore(fibers, bucket, () -> !closed);
        this.transport = transport;
        this.cluster = cluster;
        this.catalogs = catalogs;
        transport.register(
                RUNNING,
                (_, _) -> CompletableFuture.completedFuture(new Encoder()
                        .list(List.copyOf(running.keySet()), (id, out) -> out.number(id))
                        .toBytes()));
        transport.register(
                LOOK,
                (_, request) -> JobService.aside(() -> {
                    running.getOrDefault(new Decoder(request).number(), Optional.empty())
                            .ifPresent(JobRun::look);
                    return new byte[0];
                }));
    }

    /** Its requests end when this is closed. */
    JobStore store() {
        return store;
    }

    /** By action. */
    Map<String, JobKind> kinds() {
        return kinds;
    }

    Set<Long> ids() {
        return running.keySet();
    }

    /** False if this node has the job already. Otherwise it must be launched or released. */
    boolean claim(long id) {
        return running.putIfAbsent(id, Optional.empty()) == null;
    }

    void release(long id) {
        running.remove(id);
    }

    /** The jobs that live nodes say they run. */
    Set<Long> claimedAnywhere() {
        Layout layout = cluster.layout();
        List<String> nodes =
                layout.nodes().keySet().stream().filter(layout::isAlive).toList();
        return Broadcast.call(transport, nodes, RUNNING, new byte[0]).join().values().stream()
                .flatMap(reply -> new Decoder(reply).list(Decoder::number).stream())
                .collect(Collectors.toSet());
    }

    void tellOfWishes(JobRecord job) {
        var _ = transport.call(
                job.runner().node(),
                LOOK,
                new Encoder().number(job.label().id()).toBytes(),
                JobStore.READ_PATIENCE);
    }

    JobRecord.Runner newRunner() {
        return new JobRecord.Runner(
                cluster.localNode(), ThreadLocalRandom.current().nextLong());
    }

    /** Runs a job that this node has claimed, if the record names that runner. The result is empty unless this run ends the job. */
    CompletableFuture<Optional<JobRecord.Ending>> launch(
            JobRecord.Runner runner, Stored<JobRecord> stored, Moment before, byte[] order, JobKind kind) {
        JobRun run = new JobRun(store, catalogs, stored, before);
        CompletableFuture<Optional<JobRecord.Ending>> ended = new CompletableFuture<>();
        awaited.put(run, ended);
        running.put(run.id(), Optional.of(run));
        var _ = JobService.aside(() -> {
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
            return JobRecord.Ending.now(result);
        } catch (RuntimeException | Error e) {
            Throwable cause = Failures.unwrap(e);
            boolean mayPass = closed
                    || cause instanceof CancellationException
                    || cause instanceof SluiceException
                    || cause instanceof UnknownFieldException;
            if (mayPass || !failedRuns.isLast(run.id(), run.checkpoint())) throw e;
            LOG.error("job {} keeps failing, and is given up", run.id(), e);
            try {
                kinds.getOrDefault(label.action(), kind).abandon(run);
            } catch (RuntimeException again) {
                LOG.warn("job {} ends without shutting out its earlier runners: {}", run.id(), again.toString());
            }
            return JobRecord.Ending.givenUp(
                    "it failed " + RepeatedFailures.MOST + " times in a row with " + StoredValues.describe(cause));
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        awaited.values().forEach(ended -> ended.complete(Optional.empty()));
    }
}
