package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment;
import io.sluice.shard.Admission;
import io.sluice.shard.PrimaryLink;
import io.sluice.write.Operation;
import io.sluice.write.message.JobStep;
import io.sluice.write.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * What one batch has reserved of the log: its request's size, and its <em>growth</em>, by which the documents and edits that its updates log
 * are larger than those updates. For one thread.
 */
final class LogRoom implements AutoCloseable {
    /** All shards share the log's lock. */
    private static final long LEAST_STEP_BYTES = 64 << 10;

    /** Its id and revision, those of a marker that it may leave besides, and its outcome. */
    private static final int LOGGED_FOR_ANY_WRITE = 1_280;

    /** Its value, its nested object's place, and two lengths. */
    private static final int LOGGED_FOR_ANY_EDIT = 32;

    private final PrimaryLink link;
    private final long requestBytes;
    private final boolean mayWait;
    private final Inseparable inseparable;
    private final List<Admission.Granted> grants = new ArrayList<>(1);
    private long reservedGrowth;

    /**
     * The first writes of a batch, which cannot be left for a later turn, so that the batch waits until they all have room.
     *
     * @param growth at least what they need, as the turn before found
     */
    record Inseparable(int writes, long growth) {
        /** A batch applies at least its first write. */
        static final Inseparable NONE = new Inseparable(1, 0);
    }

    LogRoom(PrimaryLink link, ShardRequest.Writes request, boolean mayWait, Inseparable inseparable) {
        this.link = link;
        this.requestBytes = request.costBytes() + (request.step() == null ? 0 : JobStep.MAX_TALLY_BYTES);
        this.mayWait = mayWait;
        this.inseparable = inseparable;
    }

    Inseparable inseparable() {
        return inseparable;
    }

    boolean mayWait() {
        return mayWait;
    }

    /**
     * By how much what a write logs may exceed its part of the request's size.
     *
     * @param previous the operation before it in the request
     */
    static long growthOf(Operation operation, @Nullable Operation previous, @Nullable Decision decision) {
        long logged = switch (decision) {
            case Decision.Write write -> write.sourceBytes() + mostBytesOf(write.routing());
            case Decision.Unsettled write -> write.sourceBytes() + mostBytesOf(write.routing());
            case Decision.Amend amend -> mostBytesOf(amend.edits());
            case Decision.Answer _ -> 0;
            case null -> 0;
        };
        return Math.max(0, logged + LOGGED_FOR_ANY_WRITE - operation.costBytesAfter(previous));
    }

    private static long mostBytesOf(List<Amendment.Edit> edits) {
        long bytes = 0;
        for (Amendment.Edit edit : edits)
            bytes += LOGGED_FOR_ANY_EDIT + mostBytesOf(edit.field()) + mostBytesOf(edit.json());
        return bytes;
    }

    private static long mostBytesOf(@Nullable String text) {
        return text == null ? 0 : UnicodeUtil.maxUTF8Length(text.length());
    }

    /**
     * Gives back what it has, since a batch that waits holds nothing, and asks for the whole. Throws a 429 if it may not wait.
     *
     * @return null if it has the room, or else when to ask again
     */
    @Nullable
    CompletableFuture<Void> reserveAnew(long growth) {
        close();
        return reserve(requestBytes + growth, growth, mayWait);
    }

    /** Whether it has room for that much growth in all, or can have it now. */
    boolean tryCover(long growth) {
        if (growth <= reservedGrowth) return true;
        long more = Math.max(LEAST_STEP_BYTES, growth - reservedGrowth);
        try {
            return reserve(more, reservedGrowth + more, false) == null;
        } catch (SluiceException _) {
            return false;
        }
    }

    private @Nullable CompletableFuture<Void> reserve(long bytes, long growthThen, boolean patient) {
        return switch (link.admit(bytes, patient)) {
            case Admission.Later later -> later.room();
            case Admission.Granted granted -> {
                grants.add(granted);
                reservedGrowth = growthThen;
                yield null;
            }
        };
    }

    @Override
    public void close() {
        grants.forEach(Admission.Granted::close);
        grants.clear();
        reservedGrowth = 0;
    }
}
