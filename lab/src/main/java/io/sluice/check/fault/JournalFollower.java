package io.sluice.check.fault;

import io.sluice.check.history.Event;
import io.sluice.check.history.StoreJournal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reads the store's journal as it grows, and so deletes the bodies that would otherwise add up to every byte written. A
 * crash of the store can take back its last lines, so they are read only once it has outlived them.
 */
final class JournalFollower implements AutoCloseable {
    private static final long SETTLING_SECONDS = 2;

    private final Path journal;
    private final LongSupplier runningStore;
    private final List<Event> events = new ArrayList<>();
    private final StoreJournal reader = new StoreJournal(events::add, true);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final CompletableFuture<Void> following;
    private long position;

    /** @param runningStore gives the store's pid while it answers, and otherwise 0 */
    JournalFollower(Path journal, LongSupplier runningStore) {
        this.journal = journal;
        this.runningStore = runningStore;
        following = CompletableFuture.runAsync(this::follow, Thread.ofPlatform().daemon()::start);
    }

    /** Everything so far. Call it only once the store will not be killed again. */
    synchronized List<Event> events() throws IOException {
        if (following.isDone()) following.join();
        readTo(Files.size(journal));
        return List.copyOf(events);
    }

    private void follow() {
        try {
            while (true) {
                long store = runningStore.getAsLong();
                long length = Files.size(journal);
                if (closed.await(SETTLING_SECONDS, TimeUnit.SECONDS)) return;
                if (store != 0 && store == runningStore.getAsLong()) readTo(length);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot follow the store's journal", e);
        }
    }

    private synchronized void readTo(long length) throws IOException {
        if (length <= position) return;
        try (InputStream in = Files.newInputStream(journal)) {
            in.skipNBytes(position);
            reader.readOn(new ByteArrayInputStream(in.readNBytes(Math.toIntExact(length - position))));
        }
        position = length;
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
