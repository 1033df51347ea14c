package io.sluice.cluster;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;

/**
 * Who a node is and where to find it.
 *
 * @param incarnation differs for each run of the node's process
 * @param searchOnly whether it takes no primaries, and only replicas beyond those that indices ask for
 */
public record Registration(
        String name, String zone, String httpUrl, String transportAddress, long incarnation, boolean searchOnly) {
    /** A node that takes any copy. */
    public Registration(String name, String zone, String httpUrl, String transportAddress, long incarnation) {
        this(name, zone, httpUrl, transportAddress, incarnation, false);
    }

    /**
     * Reads a node's entry in the coordinator, which a node of any release may have written. It starts with the newest
     * format that the node reads, and a later release only adds to its end.
     */
    public static Registration fromEntry(byte[] entry) {
        Decoder in = new Decoder(entry);
        return readFrom(in.inFormat(Math.min(in.number(), Formats.CURRENT), "coordinator's entry for a node"));
    }

    /** The newest format that the entry's node can read. */
    public static int readableFormat(byte[] entry) {
        return new Decoder(entry).count();
    }

    /**
     * Whether it is that run, or shows that run to have ended. The upper half of an incarnation stands for the lock on the node's
     * folder, which one process holds at a time.
     */
    public boolean isOrSucceeds(long earlier) {
        return earlier != 0 && earlier >>> Integer.SIZE == incarnation >>> Integer.SIZE;
    }

    public byte[] toEntry() {
        Encoder out = new Encoder().format();
        writeTo(out);
        return out.toBytes();
    }

    public static Registration readFrom(Decoder in) {
        return new Registration(
                in.string(), in.string(), in.string(), in.string(), in.fixedLong(), in.format() >= 4 && in.flag());
    }

    public void writeTo(Encoder out) {
        out.string(name)
                .string(zone)
                .string(httpUrl)
                .string(transportAddress)
                .fixedLong(incarnation)
                .flag(searchOnly);
    }
}
