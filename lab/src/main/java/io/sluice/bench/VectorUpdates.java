package io.sluice.bench;

import io.sluice.bench.vector.VectorCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** Sends a vector catalog's updates one bulk at a time. Any thread may ask how far they are. */
final class VectorUpdates {
    private static final int LARGEST_BULK = 1_000;
    private static final int USUAL_BULK = 20;

    private final VectorCatalog catalog;
    private final PatientBulks<VectorCatalog.State> bulks;

    /** How many a search must show from each instant on. */
    private final NavigableMap<Long, Integer> due = new ConcurrentSkipListMap<>();

    private volatile int sent;
    private volatile boolean stopped;

    VectorUpdates(VectorCatalog catalog, PatientBulks<VectorCatalog.State> bulks) {
        this.catalog = catalog;
        this.bulks = bulks;
    }

    /** Comes first. They are visible when it returns. */
    void age(int updates, ShopIndex index) throws IOException, InterruptedException {
        for (int left = updates; left > 0; left -= LARGEST_BULK) send(Math.min(left, LARGEST_BULK));
        index.refresh();
        sent = catalog.updates();
        due.put(Long.MIN_VALUE, sent);
    }

    private void send(int count) throws IOException, InterruptedException {
        sent = catalog.updates() + count;
        bulks.send(catalog.update(count), false);
    }

    /** Runs until it is stopped, and returns how many it sent a second. */
    double sendSteadily(double perSecond, Duration staleness) throws IOException, InterruptedException {
        long start = System.nanoTime();
        int before = sent;
        while (!stopped) {
            long owed = (long) ((System.nanoTime() - start) * perSecond / 1e9) - (sent - before);
            if (owed < USUAL_BULK) {
                Thread.sleep(10);
                continue;
            }
            send((int) Math.min(owed, LARGEST_BULK));
            due.put(System.nanoTime() + staleness.toNanos(), sent);
        }
        return (sent - before) * 1e9 / (System.nanoTime() - start);
    }

    void stop() {
        stopped = true;
    }

    int surelyVisible() {
        return Objects.requireNonNull(due.floorEntry(System.nanoTime())).getValue();
    }

    int possiblyVisible() {
        return sent;
    }
}
