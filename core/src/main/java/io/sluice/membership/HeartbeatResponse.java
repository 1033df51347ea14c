package io.sluice.membership;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.Registration;
import io.sluice.cluster.StatusDelta;
import io.sluice.format.Roll;
import io.sluice.schema.Records;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a {@link Heartbeat}. On the wire it leaves out what an earlier one has said.
 *
 * @param number never repeats, even after a restart
 * @param highestLevel the newest feature level at which it can work
 * @param follows the epoch of the controller that it has just obeyed, or 0 if it has only answered
 * @param highestEpoch of any controller that it knows of
 * @param led whether a controller has lately heard from it
 * @param backs whether the caller is the best candidate that it hears
 * @param outside whether it knows that the roll does not name it, or has never known otherwise
 * @param unreachable the nodes that it cannot reach
 * @param hasReadRoll whether this process has, and so knows of every epoch that its predecessors obeyed
 */
record HeartbeatResponse(
        long number,
        Registration process,
        int highestLevel,
        LayoutVersion layout,
        long follows,
        long highestEpoch,
        boolean led,
        boolean backs,
        boolean outside,
        boolean leaving,
        List<String> unreachable,
        NodeStatus status,
        boolean hasReadRoll) {

    /** As it is sent: with its status as a difference from the last response that the caller has. */
    private record Sent(
            Opening opening,
            int highestLevel,
            LayoutVersion layout,
            long follows,
            long highestEpoch,
            boolean led,
            boolean backs,
            boolean outside,
            boolean leaving,
            List<String> unreachable,
            StatusDelta status,
            boolean hasReadRoll) {}

    /** It names the process only if the caller has no earlier response. The flag for that comes before the number. */
    record Opening(long number, @Nullable Registration process) {
        static Opening readFrom(Decoder in) {
            boolean hasBase = in.flag();
            return new Opening(in.number(), hasBase ? null : Records.read(in, Registration.class));
        }

        void writeTo(Encoder out) {
            out.flag(process == null).number(number);
            if (process != null) Records.write(process, out);
        }
    }

    static HeartbeatResponse fromBytes(byte[] bytes, @Nullable HeartbeatResponse known) {
        Sent sent = Records.fromBytes(bytes, Sent.class);
        Registration process = sent.opening.process;
        NodeStatus base = process == null ? Objects.requireNonNull(known).status : StatusDelta.NOTHING;
        return new HeartbeatResponse(
                sent.opening.number,
                process == null ? Objects.requireNonNull(known).process : process,
                sent.highestLevel,
                sent.layout,
                sent.follows,
                sent.highestEpoch,
                sent.led,
                sent.backs,
                sent.outside,
                sent.leaving,
                sent.unreachable,
                sent.status.applyTo(base),
                sent.hasReadRoll);
    }

    byte[] toBytes(@Nullable HeartbeatResponse base) {
        return Records.toBytes(new Sent(
                new Opening(number, base == null ? process : null),
                highestLevel,
                layout,
                follows,
                highestEpoch,
                led,
                backs,
                outside,
                leaving,
                unreachable,
                StatusDelta.between(base == null ? StatusDelta.NOTHING : base.status, status),
                hasReadRoll));
    }

    /** Whether it comes from that entry's process, or from a restart of it that has forgotten no controller. */
    boolean speaksFor(Roll.Entry entry) {
        return process.incarnation() == entry.incarnation() || (hasReadRoll && process.isOrSucceeds(entry));
    }

    /** Whether the controller should act on it now, and not at its next tick. */
    boolean isNewsAfter(@Nullable HeartbeatResponse before) {
        return before == null
                || leaving != before.leaving
                || !status.primaries().equals(before.status.primaries())
                || !status.copies().equals(before.status.copies());
    }
}
