package io.sluice.catalog;

import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Tag;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lines up the nodes that contend for the catalog, oldest change first. In a free race the node with the longest batch or the fewest cores
 * is always last, and its batch only grows. The conditional write still decides, so a claim that is lost or stale costs only time. For
 * fibers only.
 */
final class CatalogTurns {
    /** Nobody waits longer for a node that has died or stalled with a claim. */
    private static final long CLAIM_MILLIS = 4_000;

    /** Tells the other nodes that a change has waited so long, or that it is over. */
    record Claim(@Tag(1) long waitedMillis, @Tag(2) boolean over) {}

    private record Claimed(long since, long until) {}

    private final Fibers fibers;
    private final Changes changes;
    private final Map<String, Claimed> others = new HashMap<>();
    private Consumer<Claim> tellOthers = _ -> {};
    private boolean claimed;

    CatalogTurns(Fibers fibers) {
        this.fibers = fibers;
        this.changes = new Changes(fibers);
    }

    void tellOthersBy(Consumer<Claim> teller) {
        tellOthers = teller;
    }

    void onClaim(String node, Claim claim) {
        long now = fibers.millis();
        if (claim.over()) others.remove(node);
        else others.put(node, new Claimed(now - claim.waitedMillis(), now + CLAIM_MILLIS));
        changes.announce();
    }

    /**
     * Waits for the claims that are older than a change of that time, and says whether there were any. Nothing is sent while nobody contends.
     *
     * @param keepsLosing whether it needs a turn even if no other node has asked for one
     */
    boolean await(long since, boolean keepsLosing) {
        long until = lastOlderThan(since);
        boolean waits = until > fibers.millis();
        if (waits || keepsLosing) claim(since);
        if (!waits) return false;
        changes.await(() -> lastOlderThan(since) <= fibers.millis(), until - fibers.millis());
        claim(since);
        return true;
    }

    void end() {
        if (claimed) tellOthers.accept(new Claim(0, true));
        claimed = false;
    }

    private void claim(long since) {
        claimed = true;
        tellOthers.accept(new Claim(fibers.millis() - since, false));
    }

    /** A claim's time on the way makes it seem younger, so no two nodes wait for each other. */
    private long lastOlderThan(long since) {
        others.values().removeIf(other -> other.until() <= fibers.millis());
        return others.values().stream()
                .filter(other -> other.since() < since)
                .mapToLong(Claimed::until)
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
