package io.sluice.runtime;

import java.util.concurrent.TimeUnit;
import jdk.jfr.Event;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;
import org.jspecify.annotations.Nullable;

/**
 * The steps of an update and of a search, timed for Java Flight Recorder (docs/testing/scale.md). Callers measure with their own
 * clock, which may be the simulator's. Until a recording has been started, a call only reads a flag.
 */
public enum Trace {
    /** From a slot's first record until it is sent. */
    LOG_WAIT,
    LOG_PUT,
    /** From then until its writes may be acknowledged: for earlier slots, and for the witnesses. */
    LOG_CONFIRM,
    FLUSH,
    /** From the first shard's commit point until its pack is sent. */
    PACK_WAIT,
    PACK_PUT,
    HEAD_PUT,
    /** It begins while the head is still being stored. */
    PACK_GET,
    /** From hearing of a checkpoint until it is searched. That includes the rest of {@link #PACK_GET}, and {@link #OPEN}. */
    APPLY,
    OPEN,
    SEARCH_QUEUE,
    SEARCH_RUN,
    /** The processor time within {@link #SEARCH_RUN}. */
    SEARCH_CPU,
    /** This and all below are of searches of several shards. A call is to one node, for its shards. */
    CALL,
    RELAY_CALL,
    /** From a search's start until every shard has answered. */
    QUERY_PHASE,
    MERGE_AND_FETCH;

    public static final String EVENT = "io.sluice.Step";

    @Name(EVENT)
    @StackTrace(false)
    static final class Step extends Event {
        String step = "";

        @Timespan
        long took;

        @Nullable
        String peer;
    }

    /** Loading an event's class starts the recorder's machinery, which a node that never records should not pay for. */
    public static boolean isOn() {
        return FlightRecorder.isInitialized();
    }

    public void tookMillis(long millis) {
        tookNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    public void tookNanos(long nanos) {
        tookNanos(nanos, null);
    }

    /** The peer is the node that was waited for. */
    public void tookNanos(long nanos, @Nullable String peer) {
        if (isOn()) commit(nanos, peer);
    }

    private void commit(long nanos, @Nullable String peer) {
        Step event = new Step();
        event.step = name();
        event.took = nanos;
        event.peer = peer;
        event.commit();
    }
}
