package io.sluice.replication.message;

import io.sluice.format.Head;
import io.sluice.load.Passes;
import io.sluice.transport.Transport;
import java.time.Duration;

/** The transport actions of replication. */
public final class Messages {
    /** A stored head. The reply is a list of {@link CopyReport}s. */
    public static final Transport.Action HINT = new Transport.Action("replication.hint", Transport.Lane.CONTROL);

    /** A head that is about to be written. Its packs may be fetched, but nothing in it may be applied. */
    public static final Transport.Action PACKS_STORED =
            new Transport.Action("replication.packs", Transport.Lane.CONTROL);

    /** A shard and a published checkpoint. The reply means that the node will never serve an earlier one. */
    public static final Transport.Action AWAIT_VISIBLE =
            new Transport.Action("replication.visible", Transport.Lane.CONTROL);

    /** From a node that stops as planned to its writers' nodes. The reply says whether that writer is done with it. */
    public static final Transport.Action FAREWELL =
            new Transport.Action("replication.farewell", Transport.Lane.CONTROL);

    /** The reply says whether no process with the node's name serves, or will without a later read of a head. */
    public static final Transport.Action HAS_STOPPED =
            new Transport.Action("replication.stopped", Transport.Lane.CONTROL);

    /** The reply is the id of the node's running writer, or empty. */
    public static final Transport.Action WRITER_ID = new Transport.Action("replication.writer", Transport.Lane.CONTROL);

    /** An {@link Acknowledged.Question}. The reply is what that writer has {@link Acknowledged}. Release 0.5.0 refuses the call. */
    public static final Transport.Action ACKNOWLEDGED =
            new Transport.Action("replication.acknowledged", Transport.Lane.CONTROL);

    /** A writer, and how many slots its log has stored. */
    public static final Transport.Action SLOTS_STORED =
            new Transport.Action("replication.stored", Transport.Lane.CONTROL);

    /** A writer. The reply is how many slots the node knows it to have stored. */
    public static final Transport.Action SLOTS_WITNESSED =
            new Transport.Action("replication.witnessed", Transport.Lane.CONTROL);

    public static final Duration TIMEOUT = Duration.ofSeconds(2);
    public static final byte[] EMPTY = new byte[0];

    /** A writer repeats its hint this often, so that its followers can tell a quiet writer from a lost one. */
    private static final long HEARTBEAT_MILLIS = 500;

    /** The replies must come before a silent copy is dropped. */
    private static final long LONGEST_HEARTBEAT_MILLIS = 2_500;

    private Messages() {}

    /** A hint has an entry for each shard, so a writer of thousands repeats it less often. */
    public static long heartbeatMillis(Head head, Passes passes) {
        return Math.min(
                LONGEST_HEARTBEAT_MILLIS,
                passes.routineGapMillis(2 * head.entries().size(), HEARTBEAT_MILLIS));
    }
}
