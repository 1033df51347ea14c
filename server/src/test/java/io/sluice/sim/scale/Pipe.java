package io.sluice.sim.scale;

import io.sluice.sim.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** One direction of a node's link. Its transfers share it equally, and each is also held to the store's speed for a request. */
final class Pipe {
    private static final double REQUEST_BYTES_PER_MILLI = 90_000;

    private record Transfer(double endsAtBytes, long order, CompletableFuture<Void> done) {}

    private final World world;
    private final double bytesPerMilli;
    private final PriorityQueue<Transfer> transfers = new PriorityQueue<>(
            Comparator.comparingDouble(Transfer::endsAtBytes).thenComparingLong(Transfer::order));

    /** What a transfer that had always been under way would have moved. */
    private double bytesEach;

    private long advancedAt;
    private long changes;

    Pipe(World world, double gigabits) {
        this.world = world;
        this.bytesPerMilli = gigabits * 1e6 / Byte.SIZE;
    }

    CompletableFuture<Void> move(long bytes) {
        advance();
        Transfer transfer = new Transfer(bytesEach + (double) bytes, changes, new CompletableFuture<>());
        transfers.add(transfer);
        scheduleNextEnd();
        return transfer.done();
    }

    private void advance() {
        if (!transfers.isEmpty()) bytesEach += (double) (world.now() - advancedAt) * speedOfEach();
        advancedAt = world.now();
    }

    private double speedOfEach() {
        return Math.min(REQUEST_BYTES_PER_MILLI, bytesPerMilli / transfers.size());
    }

    private void scheduleNextEnd() {
        long change = ++changes;
        if (transfers.isEmpty()) return;
        long millis = (long) Math.ceil((transfers.element().endsAtBytes() - bytesEach) / speedOfEach());
        world.after(Math.max(1, millis), () -> {
            if (change == changes) endThoseDue();
        });
    }

    private void endThoseDue() {
        advance();
        List<Transfer> ended = new ArrayList<>();
        while (!transfers.isEmpty() && transfers.element().endsAtBytes() <= bytesEach) ended.add(transfers.remove());
        scheduleNextEnd();
        ended.forEach(transfer -> transfer.done().complete(null));
    }
}
