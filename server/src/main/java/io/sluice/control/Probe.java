package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;

/**
 * The controller's call to a node.
 *
 * @param epoch the caller's, which it may not have published a layout in yet
 * @param inOffice whether the caller is at work as the controller, and not campaigning or cut off
 * @param unrivalled whether no other controller can be at work: this one has the coordinator's backing, and those that it does not
 *     hear are no majority
 * @param holdsRoll whether the caller has found its roll in the bucket so lately that no other cluster can have started there
 * @param displaced whether the node's process has just taken its name from another, which may only be cut off
 * @param knownReport the number of the node's last report that the controller has, or 0
 * @param requestShare the store requests a second that the node may use, or 0 until that is decided
 * @param deltas encoded {@link io.sluice.cluster.LayoutDelta}s, oldest first, so that each is encoded once for all nodes
 */
record Probe(
        long epoch,
        boolean inOffice,
        boolean unrivalled,
        boolean holdsRoll,
        boolean displaced,
        long knownReport,
        double requestShare,
        List<byte[]> deltas) {
    static Probe fromBytes(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Probe(
                in.number(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.number(),
                Double.longBitsToDouble(in.fixedLong()),
                in.list(Decoder::bytes));
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        return out.number(epoch)
                .flag(inOffice)
                .flag(unrivalled)
                .flag(holdsRoll)
                .flag(displaced)
                .number(knownReport)
                .fixedLong(Double.doubleToLongBits(requestShare))
                .list(deltas, (delta, _) -> out.bytes(delta))
                .toBytes();
    }
}
