package io.sluice.job;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Stores jobs' entries in the catalog. The controller's node does that for all, in batches, since nodes that each replaced the catalog for
 * their own jobs would make one another, and every change of a mapping, try again and again. Any thread may call it, and no call blocks.
 */
final class EntryWriter {
    /** The reply comes once the job's entry is stored. */
    private static final Transport.Action ENTER = new Transport.Action("jobs.enter", Transport.Lane.CONTROL);

    private static final Duration CONTROLLER_PATIENCE = Duration.ofSeconds(2);
    private static final long LONGEST_REST_MILLIS = 500;

    private final CatalogService catalogs;
    private final Transport transport;
    private final ClusterView cluster;
    private Batch waiting = new Batch();
    private boolean isWriting;

    private static final class Batch {
        final Set<Long> ids = new HashSet<>();
        final CompletableFuture<byte[]> stored = new CompletableFuture<>();

        Catalog addTo(Catalog catalog) {
            Catalog next = catalog;
            for (long id : ids) next = next.with(next.job(id));
            return next;
        }
    }

    EntryWriter(CatalogService catalogs, Transport transport, ClusterView cluster) {
        this.catalogs = catalogs;
        this.transport = transport;
        this.cluster = cluster;
        transport.register(ENTER, (_, request) -> addHere(new Decoder(request).number()));
    }

    /** Completes once the entry is stored. This node stores it if the controller does not. After a failure it may still be stored. */
    CompletableFuture<byte[]> add(long id) {
        String controller = cluster.layout().controller();
        if (controller.equals(cluster.localNode())) return addHere(id);
        return transport
                .call(controller, ENTER, new Encoder().number(id).toBytes(), CONTROLLER_PATIENCE)
                .exceptionallyCompose(_ -> addHere(id));
    }

    private synchronized CompletableFuture<byte[]> addHere(long id) {
        waiting.ids.add(id);
        if (!isWriting) Thread.startVirtualThread(this::writeBatches);
        isWriting = true;
        return waiting.stored.copy();
    }

    private synchronized Batch take() {
        Batch taken = waiting;
        waiting = new Batch();
        isWriting = !taken.ids.isEmpty();
        return taken;
    }

    private void writeBatches() {
        for (Batch batch = take(); !batch.ids.isEmpty(); batch = take()) {
            Moment began = Moment.now(Clock.SYSTEM);
            write(batch);
            // Another node's change gets in only if the catalog stays as it is from that node's read to its write.
            JobRun.sleep(Math.min(2 * began.ageMillis(), LONGEST_REST_MILLIS));
        }
    }

    /** It does not wait until the other nodes have been told, which a silent one would hold up. */
    private void write(Batch batch) {
        try {
            CompletableFuture<?> told = catalogs.update(batch::addTo);
            while (!told.isDone() && !catalogs.current().jobIds().containsAll(batch.ids))
                JobRun.sleep(JobRegistry.POLL_MILLIS);
            if (told.isDone()) told.join();
            batch.stored.complete(new byte[0]);
        } catch (RuntimeException e) {
            batch.stored.completeExceptionally(e);
        }
    }
}
