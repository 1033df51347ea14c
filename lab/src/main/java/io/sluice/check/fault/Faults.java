package io.sluice.check.fault;

import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.launch.ClusterProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Runs faults in lanes side by side, so that they overlap. Kinds are dealt from a shuffled deck, so that a run of a few
 * minutes meets them all. The seed fixes the draws; which node a draw hits depends on the cluster.
 */
public final class Faults implements AutoCloseable {
    private static final int LANES = 2;
    private static final int LONGEST_GAP_MILLIS = 6000;

    private final ReadWriteLock cluster = new ReentrantReadWriteLock(true);
    private final Rig rig;
    private final Consumer<String> progress;
    private final CountDownLatch over = new CountDownLatch(1);
    private final List<CompletableFuture<Void>> lanes = new ArrayList<>();

    /** Starts at once. */
    public Faults(Rig rig, List<FaultKind> kinds, long seed, Consumer<String> progress) throws IOException {
        this.rig = rig;
        this.progress = progress;
        for (ClusterProcess member : rig.cluster.members()) {
            if (member.role() != ClusterProcess.Role.STORE) Disks.keepAsOld(rig.disk(member.name()));
        }
        SplittableRandom random = new SplittableRandom(seed);
        List<FaultKind> deck = new ArrayList<>(kinds);
        Collections.shuffle(deck, random);
        // Early, so that a short run judges healthy copies too, and not first, when the nodes are still compiling.
        if (deck.remove(FaultKind.CALM)) deck.add(Math.min(1, deck.size()), FaultKind.CALM);
        for (int lane = 0; lane < LANES && !deck.isEmpty(); lane++) {
            boolean first = lane == 0;
            List<FaultKind> order =
                    deck.stream().filter(kind -> first || !kind.runsAlone()).toList();
            if (order.isEmpty()) continue;
            SplittableRandom own = random.split();
            lanes.add(CompletableFuture.runAsync(
                    () -> runLane(order, own), Thread.ofPlatform().daemon()::start));
            Collections.rotate(deck, deck.size() / LANES);
        }
    }

    private void runLane(List<FaultKind> deck, SplittableRandom random) {
        try {
            for (int dealt = 0; !over.await(random.nextInt(LONGEST_GAP_MILLIS), TimeUnit.MILLISECONDS); dealt++) {
                rig.reviveCrashed();
                FaultKind kind = deck.get(dealt % deck.size());
                Lock turn = kind.runsAlone() ? cluster.writeLock() : cluster.readLock();
                turn.lock();
                try {
                    if (over.getCount() > 0) inject(kind, random.split());
                } finally {
                    turn.unlock();
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot inject a fault", e);
        }
    }

    private void inject(FaultKind kind, SplittableRandom random) throws IOException, InterruptedException {
        long start = HistoryFile.now();
        String detail = kind.runsAlone()
                ? new IsolatedFault(rig, random, over).inject(kind)
                : new Fault(rig, random, over).inject(kind);
        if (detail.isEmpty()) return;
        long end = HistoryFile.now();
        rig.history.add(new Event.Fault(start, end, kind.name().toLowerCase(Locale.ROOT), detail));
        progress.accept("%s for the last %.1f s: %s".formatted(kind, (end - start) / 1e6, detail));
    }

    /** Cuts short the faults under way, and returns once everything is healed and started. */
    @Override
    public void close() {
        over.countDown();
        CompletableFuture.allOf(lanes.toArray(CompletableFuture[]::new)).join();
        rig.changeStoreRules(List::clear);
    }
}
