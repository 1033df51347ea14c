package io.sluice.shard;

import io.sluice.id.CheckpointId;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a followed shard's checkpoint stands for: one of the leader's checkpoints, and the <i>tail</i> of the leader's log after it. Searches
 * see only the first. The tail is in files of its own, which the first primary replays when the index is promoted.
 *
 * @param origin the leader's checkpoint, or {@link CheckpointId#NONE} if the content is not from this era's leader
 * @param lastRecord the number of the last log record in the two together
 * @param lastSeqNo and that of the last write
 * @param completeAtMillis they hold every write that the leader had acknowledged by then, by the follower's wall clock. 0 if unknown
 * @param blank whether the shard has never had any content
 * @param originAuthor as in the {@link io.sluice.id.Ancestry} of the leader's shard
 */
public record Imported(
        @Tag(1) long era,
        @Tag(2) CheckpointId origin,
        @Tag(3) List<TailFile> tail,
        @Tag(4) long lastRecord,
        @Tag(5) @PlusOne long lastSeqNo,
        @Tag(6) long completeAtMillis,
        @Tag(7) boolean blank,
        @Tag(8) long originAuthor) {
    /** Its records go on from those of the file before it, up to that number. */
    public record TailFile(@Tag(1) IndexFile file, @Tag(2) long lastRecord) {}

    public Imported withCompleteAt(long millis) {
        return new Imported(era, origin, tail, lastRecord, lastSeqNo, millis, blank, originAuthor);
    }

    public boolean hasOrigin() {
        return !origin.equals(CheckpointId.NONE);
    }

    /** Whether this holds all that the earlier checkpoint did. If not, that one may have writes which a forced promotion has left behind. */
    public boolean continues(@Nullable Imported earlier) {
        return !hasOrigin() || (earlier != null && earlier.hasOrigin() && earlier.era == era);
    }
}
