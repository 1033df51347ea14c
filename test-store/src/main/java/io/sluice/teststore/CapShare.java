package io.sluice.teststore;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.teststore.fault.FaultInjector;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Gives this member the part of the group's cap that matches its part of the group's recent requests. */
final class CapShare {
    private static final Duration PERIOD = Duration.ofMillis(250);
    /** Spread evenly whatever the demand, so that a quiet member can answer the first requests of a burst. */
    private static final double EVEN_FRACTION = 0.1;
    /** The weight of the newest period in the moving average. */
    private static final double SMOOTHING = 0.3;

    private final StorePeers peers;
    private final LongSupplier requests;
    private final FaultInjector faults;
    private volatile double demand;

    CapShare(StorePeers peers, LongSupplier requests, FaultInjector faults) {
        this.peers = peers;
        this.requests = requests;
        this.faults = faults;
        faults.setShare(fraction(0, 0, peers.count() + 1));
    }

    /** The members' fractions add up to one. */
    static double fraction(double ownDemand, double totalDemand, int members) {
        return totalDemand == 0
                ? 1.0 / members
                : EVEN_FRACTION / members + (1 - EVEN_FRACTION) * ownDemand / totalDemand;
    }

    /** Recent requests a second, refused ones included. */
    double demand() {
        return demand;
    }

    void rebalanceUntilInterrupted() {
        try {
            while (true) rebalance();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void rebalance() throws InterruptedException {
        long before = requests.getAsLong();
        long startNanos = System.nanoTime();
        Thread.sleep(PERIOD);
        double rate = (requests.getAsLong() - before) * 1e9 / (System.nanoTime() - startNanos);
        double own = SMOOTHING * rate + (1 - SMOOTHING) * demand;
        demand = own;
        double total = own;
        for (CompletableFuture<JsonNode> theirs : peers.send("GET", AdminHandler.MEMBER_DEMAND, new byte[0])) {
            // A member that cannot be reached may still be serving, so it is taken to be as busy as this one.
            total +=
                    theirs.thenApply(JsonNode::asDouble).exceptionally(_ -> own).join();
        }
        faults.setShare(fraction(own, total, peers.count() + 1));
    }
}
