package io.sluice.replication.publish;

import io.sluice.format.Manifest;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Those who wait for a primary term's rounds of publishing. A refresh that is asked for needs a round that began after that. */
final class PublishWaiters {
    /** A published checkpoint, whose files are held on the disk. */
    record Settled(Manifest manifest, PinnedCapture files) {}

    private final Fibers fibers;
    private final Signal tenure;
    private final Changes changes;
    private final List<CompletableFuture<Settled>> pinning = new ArrayList<>();
    private long asked;
    private long askedAtBegin;
    private int pinsAtBegin;
    private long done;
    private boolean over;

    /** @param tenure wakes the fiber that runs the rounds */
    PublishWaiters(Fibers fibers, Signal tenure) {
        this.fibers = fibers;
        this.tenure = tenure;
        this.changes = new Changes(fibers);
    }

    /** Waits for the condition, and with {@code refresh} also for a refresh. False if the primary term ends first. */
    boolean await(BooleanSupplier condition, boolean refresh) {
        long round = refresh ? ask() : 0;
        BooleanSupplier reached = () -> done >= round && condition.getAsBoolean();
        changes.await(() -> over || reached.getAsBoolean(), Fibers.FOREVER);
        return reached.getAsBoolean();
    }

    /** Refreshes. The caller releases the files. It is cancelled if the primary term ends first. */
    Settled awaitSettled() {
        CompletableFuture<Settled> round = new CompletableFuture<>();
        pinning.add(round);
        ask();
        return fibers.await(round);
    }

    private long ask() {
        tenure.raise();
        return ++asked;
    }

    /** Returns whether somebody waits for this round to refresh. */
    boolean begin() {
        askedAtBegin = asked;
        pinsAtBegin = pinning.size();
        return asked > done;
    }

    void finish(Manifest published, PinnedCapture files) {
        done = askedAtBegin;
        changes.announce();
        for (; pinsAtBegin > 0; pinsAtBegin--) pinning.removeFirst().complete(new Settled(published, files.retain()));
    }

    /** It has every write that the primary term will ever take. */
    void onFinalCheckpoint() {
        done = asked;
    }

    void end() {
        over = true;
        pinning.forEach(waiting -> waiting.cancel(false));
        changes.announce();
    }
}
