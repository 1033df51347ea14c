package io.sluice.shard;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writing side of one shard for one term. It refuses requests until {@link #startWrites} or {@link #start}. */
public interface Primary {
    /**
     * Applies the next records of the log that the term starts from. The first ones may already be in its base. All calls come
     * before the first capture. A gap in the records must be a {@link io.sluice.binary.CorruptDataException}.
     */
    void replay(List<byte[]> records) throws IOException;

    /** Comes before the first {@link #replay} if the records are a rewind's. No client waits for those, so they leave room for live shards. */
    default void beginRewind() throws IOException {}

    /** Comes between two calls of {@link #replay} if an operator has given up records there, so that a gap is no error. */
    default void allowGap() {}

    /**
     * May be called between the first capture and {@link #start}. Writes may then be applied, since the link holds back every answer
     * until that capture is published. It does not block.
     */
    default void startWrites() {}

    /** Called once the term's first checkpoint is published. It does not block. */
    void start();

    /**
     * Whether a capture would differ from the last one, through writes or merges. It is true from before an operation
     * is appended to the log, and true before the first capture. It does not block.
     */
    boolean changed();

    /** Whether it takes so many writes that it should give way to the writer's other shards. Any thread may call it. */
    boolean isBusy();

    /** Flushes, and returns a snapshot with every record appended before the call. Only one runs at a time. */
    Capture capture() throws IOException;

    /** Called before a head that names the last capture is sent, so before any copy can have it. It does not block. */
    default void onPublishing() {}

    /** Null unless it imports its checkpoints from another region, and has lately read that one's bucket. For fibers only. */
    default @Nullable LeaderProof leaderProof() {
        return null;
    }

    /**
     * Waits until the next capture would have every write that another region has acknowledged so far, if that leads the shard. It throws a 409
     * if those cannot be had. For fibers only.
     */
    default void awaitLeadersWrites() {}

    /** Waits for requests being applied, and refuses all later ones, reads too. */
    void stop();

    /** Stops, abandons merges and drops whatever was not published. */
    void close() throws IOException;

    /** A snapshot whose files stay readable until it is released. */
    record Capture(CommitPoint commitPoint, Runnable release) {}
}
