package io.sluice.probe;

import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.StoreRequest;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Signal;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds a node that writes to another site of a replicated store. Each site keeps conditions by itself, so no node sees that alone.
 * The controller creates a key, and has each node that joins try at once to create it too. For fibers only.
 */
final class SecondSite {
    private static final Transport.Action CREATE = new Transport.Action("probe.create", Transport.Lane.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** So that a store which is failing gets few more requests. */
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 10_000;

    private enum Outcome {
        CREATED,
        REFUSED,
        UNKNOWN
    }

    private final Fibers fibers;
    private final Bucket bucket;
    private final Transport transport;
    private final ClusterView cluster;
    private final Consumer<String> onFlaw;
    private final Set<String> passed = new HashSet<>();

    SecondSite(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster, Consumer<String> onFlaw) {

        this.fibers = fibers;
        this.bucket = bucket;
        this.transport = transport;
        this.cluster = cluster;
        this.onFlaw = onFlaw;
        transport.register(
                CREATE,
                (_, request) -> fibers.supply(
                        () -> Records.toBytes(new Created(create(Keys.PROBES + OneField.string(request))))));
    }

    void run() {
        Signal changed = new Signal(fibers);
        cluster.onChange(_ -> changed.raise());
        while (bucket.health().unsafe() == null) {
            Layout layout = cluster.layout();
            // One that comes back may have other options.
            passed.removeIf(node -> !layout.isAlive(node));
            boolean failed = false;
            for (String node : layout.nodes().keySet()) {
                if (!layout.controller().equals(cluster.localNode()) || node.equals(cluster.localNode())) continue;
                if (layout.isAlive(node) && !passed.contains(node)) failed |= !test(node);
            }
            if (failed) fibers.sleep(PAUSE_AFTER_FAILURE_MILLIS);
            else changed.await(Fibers.FOREVER);
        }
    }

    /** Whether it came to a verdict. */
    private boolean test(String node) {
        if (bucket.budget().underPressure()) return false;
        Moment start = Moment.now(fibers);
        String key = Keys.newProbe(fibers.random());
        Outcome second = create(key) == Outcome.CREATED ? createOn(node, key) : Outcome.UNKNOWN;
        new ProbeKeys(fibers, bucket).discard(key);
        // After a long pause, a sweep may have deleted the key between the two.
        if (second == Outcome.UNKNOWN || start.ageMillis() > ProbeKeys.KEPT_MILLIS / 2) return false;
        if (second == Outcome.REFUSED) passed.add(node);
        else
            onFlaw.accept(
                    "the blob store's conditional writes are not atomic: [" + cluster.localNode() + "] and [" + node
                            + "] both created one key, as happens if they write to two sites. Acknowledged writes could be lost");
        return true;
    }

    private record Created(Outcome outcome) {}

    private Outcome createOn(String node, String key) {
        byte[] request = OneField.of(key.substring(Keys.PROBES.length()));
        CompletableFuture<byte[]> reply = transport.call(node, CREATE, request, TIMEOUT);
        fibers.waitFor(reply, Fibers.FOREVER);
        return reply.isCompletedExceptionally()
                ? Outcome.UNKNOWN
                : Records.fromBytes(reply.join(), Created.class).outcome();
    }

    private Outcome create(String key) {
        BlobStore.Body body = BlobStore.Body.of(
                new Encoder().fixedLong(fibers.random().nextLong()).toBytes());
        try {
            bucket.requests(Priority.URGENT, () -> true)
                    .sendOnce(
                            new StoreRequest(StoreRequest.Verb.PUT, key, body.length()),
                            store -> store.put(key, body, BlobStore.Condition.ABSENT));
            return Outcome.CREATED;
        } catch (BlobException e) {
            return e.kind() == BlobException.Kind.CONDITION_FAILED ? Outcome.REFUSED : Outcome.UNKNOWN;
        }
    }
}
