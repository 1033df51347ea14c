package io.sluice.cluster;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * Who a node is and where to find it.
 *
 * @param incarnation differs for each run of the node's process
 */
public record Registration(String name, String zone, String httpUrl, String transportAddress, long incarnation) {
    private static final int ENTRY_FORMAT = 1;

    /** Reads a node's entry in ZooKeeper, which a node of another release may have written. */
    public static Registration fromEntry(byte[] entry) {
        Decoder in = new Decoder(entry);
        in.requireFormat(ENTRY_FORMAT, "coordinator's entry for a node");
        return readFrom(in);
    }

    public byte[] toEntry() {
        Encoder out = new Encoder().number(ENTRY_FORMAT);
        writeTo(out);
        return out.toBytes();
    }

    public static Registration readFrom(Decoder in) {
        return new Registration(in.string(), in.string(), in.string(), in.string(), in.fixedLong());
    }

    public void writeTo(Encoder out) {
        out.string(name).string(zone).string(httpUrl).string(transportAddress).fixedLong(incarnation);
    }
}
