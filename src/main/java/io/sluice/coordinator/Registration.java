package io.sluice.coordinator;

import io.sluice.common.Decoder;
import io.sluice.common.Encoder;

/**
 * Who a node is and where to find it.
 *
 * @param incarnation differs for each run of the node's process
 */
public record Registration(String name, String zone, String httpUrl, String transportAddress, long incarnation) {
    public static Registration readFrom(Decoder in) {
        return new Registration(in.string(), in.string(), in.string(), in.string(), in.fixedLong());
    }

    public void writeTo(Encoder out) {
        out.string(name).string(zone).string(httpUrl).string(transportAddress).fixedLong(incarnation);
    }
}
