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

    static HeartbeatResponse fromBytes(byte[] bytes, @Nullable HeartbeatResponse known) {
        Decoder in = Decoder.message(bytes);
        HeartbeatResponse base = in.flag() ? Objects.requireNonNull(known) : null;
        return new HeartbeatResponse(
                in.number(),
                base == null ? Records.read(in, Registration.class) : base.process,
                in.count(),
                Records.read(in, LayoutVersion.class),
                in.number(),
                in.number(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.strings(),
                StatusDelta.read(base == null ? StatusDelta.NOTHING : base.status, in),
                in.flag());
    }

    byte[] toBytes(@Nullable HeartbeatResponse base) {
        Encoder out = Encoder.message().flag(base != null).number(number);
        if (base == null) Records.write(process, out);
        Records.write(layout, out.number(highestLevel));
        out.number(follows)
                .number(highestEpoch)
                .flag(led)
                .flag(backs)
                .flag(outside)
                .flag(leaving)
                .strings(unreachable);
        StatusDelta.write(base == null ? StatusDelta.NOTHING : base.status, status, out);
        return out.flag(hasReadRoll).toBytes();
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
