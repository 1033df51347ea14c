package io.sluice.probe;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.StoreHealth;
import io.sluice.cluster.ClusterView;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.schema.OneField;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that a store's conditions have stopped being atomic, as when a pool is added to MinIO, and then stops every
 * node's writes until it restarts. A node that writes tests for itself, so that this needs no controller. An idle cluster
 * can afford one test in all, which is the controller's.
 */
public final class ConditionWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ConditionWatch.class);
    private static final Transport.Action UNSAFE = new Transport.Action("probe.unsafe", Transport.Lane.CONTROL);
    private static final long LONGEST_PERIOD_MILLIS = 60_000;
    private static final long SHORTEST_PERIOD_MILLIS = 10_000;
    private static final long TELL_AGAIN_MILLIS = 1_000;
    /** With the rest of a test this makes a dozen requests, which twelve idle nodes can spare each minute. */
    private static final int RACERS = 8;

    private static final int REPLACERS = 3;
    private static final int POOL_TRIALS = 12;

    /** A failover or a change of the catalog waits for this test, so it is small, and a slow store does not hold them up. */
    private static final int QUICK_RACERS = 4;

    private static final long QUICK_PATIENCE_MILLIS = 500;

    private final Fibers fibers;
    private final Bucket bucket;
    private final Transport transport;
    private final ClusterView cluster;
    private final ProbeKeys keys;
    private final SecondSite secondSite;
    private final Pools pools;
    private CompletableFuture<Void> poolTest = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> quickTest = CompletableFuture.completedFuture(null);

    public ConditionWatch(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.transport = transport;
        this.cluster = cluster;
        this.keys = new ProbeKeys(fibers, bucket);
        this.pools = new Pools(fibers, bucket.requests(Priority.URGENT, () -> true));
        this.secondSite = new SecondSite(fibers, bucket, transport, cluster, this::onFlaw);
        transport.register(
                UNSAFE,
                (_, request) -> fibers.supply(() -> {
                    condemn(OneField.string(request));
                    return new byte[0];
                }));
    }

    /** Tests once in each period, which is held between 10 s and a minute. */
    public void run(long periodMillis) {
        bucket.testConditionsBy(this::testQuickly);
        bucket.onFlaw(this::onFlaw);
        fibers.start(secondSite::run);
        StoreHealth health = bucket.health();
        long writesSeen = health.conditionalWrites();
        while (true) {
            fibers.sleep(Math.clamp(periodMillis, SHORTEST_PERIOD_MILLIS, LONGEST_PERIOD_MILLIS));
            if (health.unsafe() != null) return;
            boolean isController = cluster.layout().controller().equals(cluster.localNode());
            if (isController) keys.sweepIfDue();
            if (!isController && health.conditionalWrites() == writesSeen) continue;
            writesSeen = health.conditionalWrites();
            test(RACERS, REPLACERS);
            if (isController && poolTest.isDone()) poolTest = fibers.run(this::testPools);
        }
    }

    private void testPools() {
        List<String> used = new ArrayList<>();
        String flaw = pools.test(POOL_TRIALS, () -> {
            used.add(Keys.newProbe(fibers.random()));
            return used.getLast();
        });
        keys.discard(used);
        if (flaw != null) onFlaw(flaw);
    }

    private void testQuickly() {
        if (bucket.budget().underPressure() || bucket.health().unsafe() != null) return;
        if (quickTest.isDone()) quickTest = fibers.run(() -> test(QUICK_RACERS, 0));
        fibers.waitFor(quickTest, QUICK_PATIENCE_MILLIS);
    }

    private void test(int creators, int replacers) {
        String key = Keys.newProbe(fibers.random());
        String flaw = Atomicity.test(fibers, bucket.requests(Priority.URGENT, () -> true), key, creators, replacers)
                .flaw();
        keys.discard(key);
        if (flaw != null) onFlaw(flaw);
    }

    private void onFlaw(String flaw) {
        condemn(flaw);
        fibers.start(() -> tellEveryNode(flaw));
        var _ = fibers.run(() -> Atomicity.noteFailure(bucket.requests(Priority.URGENT, () -> true)));
    }

    private void condemn(String flaw) {
        String reason = flaw + ", so no write is taken. Repair the store and restart the nodes";
        LOG.error(reason);
        bucket.health().condemn(reason);
    }

    /** Once each: a node that starts later has tested the store itself, which may be repaired by then. */
    private void tellEveryNode(String flaw) {
        Set<String> untold = new TreeSet<>(cluster.layout().nodes().keySet());
        untold.remove(cluster.localNode());
        while (!untold.isEmpty()) {
            untold.removeAll(fibers.await(Broadcast.call(transport, List.copyOf(untold), UNSAFE, OneField.of(flaw)))
                    .keySet());
            fibers.sleep(TELL_AGAIN_MILLIS);
            untold.retainAll(cluster.layout().nodes().keySet());
        }
    }
}
