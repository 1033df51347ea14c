package io.sluice.membership;

import io.sluice.schema.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A probe.
 *
 * @param epoch the controller's, or 0 from a candidate
 * @param rank the called node's place among the controller's successors. A candidate gives its own plus one, or 0
 *     while it bids
 * @param knownResponse the number of the node's last response that the caller has, or 0
 * @param vouch null unless the controller vouches for the process that gave that response
 * @param invites whether the controller wants the node to take over from it
 * @param requestShare the store requests a second that the node may use, or 0 until that is decided
 * @param deltas encoded {@link io.sluice.cluster.LayoutDelta}s, oldest first
 */
record Heartbeat(
        long epoch,
        int rank,
        long knownResponse,
        @Nullable Vouch vouch,
        boolean invites,
        double requestShare,
        List<byte[]> deltas) {
    /**
     * The roll names the process, and no other controller vouches for anyone.
     *
     * @param contested as in its entry
     * @param strays whether a process that the layout of that version does not list may be serving
     */
    record Vouch(boolean contested, boolean strays, long layoutVersion, int level) {}

    static Heartbeat canvass(int rank, long knownResponse) {
        return new Heartbeat(0, rank, knownResponse, null, false, 0, List.of());
    }

    byte[] toBytes() {
        return Records.toBytes(this);
    }
}
