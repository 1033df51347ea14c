package io.sluice.cluster;

import io.sluice.format.Roll;
import io.sluice.schema.Fixed64;
import io.sluice.schema.Tag;
import java.util.List;

/**
 * Who a node is and where to find it.
 *
 * @param incarnation differs for each run of the node's process
 * @param searchOnly whether it takes no primaries, and only replicas beyond those that indices ask for
 * @param earlierRuns the last incarnations that its folder has had, or none if that is not known
 */
public record Registration(
        String name,
        String zone,
        String httpUrl,
        String transportAddress,
        @Fixed64 long incarnation,
        boolean searchOnly,
        @Tag(1) List<Long> earlierRuns) {
    /** A node that takes any copy. */
    public Registration(String name, String zone, String httpUrl, String transportAddress, long incarnation) {
        this(name, zone, httpUrl, transportAddress, incarnation, false, List.of());
    }

    /**
     * Whether it is that run, or shows that run to have ended. It must hold the same lock, and its folder must know of that run, which
     * a clone that was made before that run does not. {@code model/clone.pml} checks this.
     */
    public boolean isOrSucceeds(Roll.Entry earlier) {
        return hasLockOf(earlier)
                && (earlier.incarnation() == incarnation
                        || earlierRuns.isEmpty()
                        || earlierRuns.contains(earlier.incarnation()));
    }

    /**
     * The upper half of an incarnation stands for the lock on the node's folder, which one process holds at a time. A clone of the
     * machine's memory has that lock too, so the host must also be the same.
     */
    public boolean hasLockOf(Roll.Entry earlier) {
        return earlier.incarnation() != 0
                && earlier.incarnation() >>> Integer.SIZE == incarnation >>> Integer.SIZE
                && hostOf(earlier.address()).equals(hostOf(transportAddress));
    }

    private static String hostOf(String address) {
        int port = address.lastIndexOf(':');
        return port < 0 ? address : address.substring(0, port);
    }
}
