package io.sluice.cluster;

import io.sluice.format.Roll;
import io.sluice.schema.Fixed64;

/**
 * Who a node is and where to find it.
 *
 * @param incarnation differs for each run of the node's process
 * @param searchOnly whether it takes no primaries, and only replicas beyond those that indices ask for
 */
public record Registration(
        String name,
        String zone,
        String httpUrl,
        String transportAddress,
        @Fixed64 long incarnation,
        boolean searchOnly) {
    /** A node that takes any copy. */
    public Registration(String name, String zone, String httpUrl, String transportAddress, long incarnation) {
        this(name, zone, httpUrl, transportAddress, incarnation, false);
    }

    /**
     * Whether it is that run, or shows that run to have ended. The upper half of an incarnation stands for the lock on the node's
     * folder, which one process holds at a time. A clone of the machine's memory has that lock too, so the host must also be the same.
     */
    public boolean isOrSucceeds(Roll.Entry earlier) {
        return earlier.incarnation() != 0
                && earlier.incarnation() >>> Integer.SIZE == incarnation >>> Integer.SIZE
                && hostOf(earlier.address()).equals(hostOf(transportAddress));
    }

    private static String hostOf(String address) {
        int port = address.lastIndexOf(':');
        return port < 0 ? address : address.substring(0, port);
    }
}
