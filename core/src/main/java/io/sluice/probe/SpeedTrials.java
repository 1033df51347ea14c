package io.sluice.probe;

import io.sluice.blob.Bucket;
import io.sluice.blob.StoreHealth;
import io.sluice.blob.StoreRequest;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a slow store is slow for this node alone, by timing a small write here and on other nodes. If so, the node reports
 * it, and hands its primaries over. See journal/slow-store.md.
 */
final class SpeedTrials {
    /** Writes that usually take this long cannot be acknowledged within their target. */
    private static final long SLOW_MILLIS = 200;

    private static final int FAR_SLOWER = 3;

    /** A store that is slow for all is uneven too, and a few rounds could go one way by chance. */
    private static final int ROUNDS_BEYOND_CHANCE = 5;

    private static final long LOOK_EVERY_MILLIS = 250;
    private static final long REST_MILLIS = 8_000;

    private final Fibers fibers;
    private final Bucket bucket;
    private final StoreHealth health;
    private final WriteTrials trials;
    private final StoreRequest likeASlot;
    private final Set<String> asked = new HashSet<>();

    SpeedTrials(Fibers fibers, Bucket bucket, WriteTrials trials, String node) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.health = bucket.health();
        this.trials = trials;
        this.likeASlot = new StoreRequest(StoreRequest.Verb.PUT, Keys.log(node, 0), 1);
    }

    void run() {
        while (true) {
            fibers.sleep(LOOK_EVERY_MILLIS);
            // Under a cap, a trial would time the wait for a turn.
            if (health.usualMillis() < SLOW_MILLIS || bucket.budget().underPressure()) continue;
            holdTrial();
            fibers.sleep(REST_MILLIS);
        }
    }

    /** It goes on for as long as this node loses, since one that has given up its primaries writes nothing, and would look well. */
    private void holdTrial() {
        long earlier = Fibers.FOREVER;
        for (int round = 1; ; round++) {
            long latest = millisOnAPeer();
            // One peer's slow write may be chance too.
            long elsewhere = Math.min(earlier, latest);
            earlier = latest;
            long usual = health.usualMillis();
            if (round == 1) continue;
            if (elsewhere > usual / FAR_SLOWER || !takesOver(Math.max(SLOW_MILLIS, FAR_SLOWER * elsewhere))) break;
            if (round <= ROUNDS_BEYOND_CHANCE) continue;
            health.setSlowness(
                    "the blob store takes " + usual + " ms for this node, and " + elsewhere + " ms for another");
            fibers.sleep(REST_MILLIS);
        }
        health.setSlowness(null);
    }

    private long millisOnAPeer() {
        String peer = trials.nextPeer(asked);
        long start = fibers.millis();
        return peer != null && trials.worksOn(peer, likeASlot) ? fibers.millis() - start : Fibers.FOREVER;
    }

    private boolean takesOver(long millis) {
        CompletableFuture<Boolean> write = fibers.supply(() -> trials.worksAtOnce(likeASlot));
        return !fibers.waitFor(write, millis);
    }
}
