package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Clients that write new items and search without a break, and remember every answer that was not a full success. */
final class SteadyClients implements AutoCloseable {
    private static final int WRITERS = 4;

    private final TestCluster cluster;
    private final String index;
    private final String run = UUID.randomUUID().toString();
    private final List<Thread> threads = new ArrayList<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicInteger acknowledged = new AtomicInteger();
    private final AtomicLong longestWriteMillis = new AtomicLong();
    private final ReentrantReadWriteLock entrance = new ReentrantReadWriteLock(true);
    private final AtomicInteger staleRefusals = new AtomicInteger();
    private volatile boolean allowsStaleRefusals;
    private String node;
    private volatile boolean stopped;

    SteadyClients(TestCluster cluster, String index, String node) {
        this.cluster = cluster;
        this.index = index;
        this.node = node;
        for (int i = 0; i < WRITERS; i++) repeat(this::write);
        repeat(this::search);
        awaitProgress();
    }

    /** As a load balancer would. Returns once no request is left on the old node. */
    void switchTo(String next) {
        entrance.writeLock().lock();
        try {
            node = next;
        } finally {
            entrance.writeLock().unlock();
        }
    }

    /**
     * From now on a search may be refused as stale, as it must be if a shard with unpublished writes has no primary for over 10 s. It
     * must then be answered with {@code max_staleness}, and writes must turn out to have waited about that long.
     */
    void allowStaleRefusalsWithoutAPrimary() {
        allowsStaleRefusals = true;
    }

    void awaitProgress() {
        int target = acknowledged.get() + 10 * WRITERS;
        eventually(() -> assertThat(acknowledged.get())
                .as("writes; failures: %s", failures)
                .isGreaterThan(target));
    }

    /** Prints the longest that a write has waited since the last call. */
    void reportWait(String event) {
        awaitProgress();
        System.out.printf("longest write, %s: %d ms%n", event, longestWriteMillis.getAndSet(0));
    }

    /** Stops, and checks that no request failed and that every acknowledged write can be found. */
    @Override
    public void close() throws InterruptedException {
        stopped = true;
        for (Thread thread : threads) thread.join();
        assertThat(failures).isEmpty();
        // The oldest write that a copy lacks may have been due a little before its writer died.
        if (staleRefusals.get() > 0)
            assertThat(longestWriteMillis.get())
                    .as("the longest write, beside %s refused searches", staleRefusals)
                    .isGreaterThan(Freshness.LIMIT_MILLIS - 2_000);
        cluster.callOn(node, "POST", "/" + index + "/_refresh", "").ok();
        String query = "{\"query\":{\"term\":{\"run\":\"" + run + "\"}}}";
        assertThat(cluster.callOn(node, "POST", "/" + index + "/_count", query)
                        .ok()
                        .path("count")
                        .asInt())
                .isEqualTo(acknowledged.get());
    }

    private void repeat(Runnable request) {
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            while (!stopped) {
                entrance.readLock().lock();
                try {
                    request.run();
                } catch (RuntimeException | AssertionError e) {
                    failures.add(e.toString());
                } finally {
                    entrance.readLock().unlock();
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            }
        }));
    }

    private void write() {
        long start = System.nanoTime();
        Response answer =
                cluster.callOn(node, "PUT", "/" + index + "/_create/" + UUID.randomUUID(), "{\"run\":\"" + run + "\"}");
        longestWriteMillis.accumulateAndGet(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start), Math::max);
        answer.ok();
        acknowledged.incrementAndGet();
    }

    private void search() {
        Response answer = cluster.callOn(node, "GET", "/" + index + "/_search", "");
        if (allowsStaleRefusals && answer.status() == 503 && answer.body().contains("behind its primary")) {
            staleRefusals.incrementAndGet();
            answer = cluster.callOn(node, "GET", "/" + index + "/_search?max_staleness=40s", "");
        }
        JsonNode shards = answer.ok().path("_shards");
        assertThat(shards.path("successful")).isEqualTo(shards.path("total"));
    }
}
