package io.sluice.region;

import io.sluice.id.ShardId;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import io.sluice.shard.Imported;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard is, as the node of its importer or primary says. The first five are of a published checkpoint, so they stay true.
 *
 * @param imported null if a primary of this region made it
 * @param completeAtMillis as in {@link Imported}, or later if the importer has seen since that nothing was missing
 * @param keepsUp whether the importer has lately had the leader's newest checkpoint
 * @param leaderSeqNo the leader's last write that it knows of
 * @param lagMillis since when it may lack a write that is due there, or -1 if that is unknown
 * @param trouble what holds it up, or empty
 * @param wallMillis what the clock showed by which {@code completeAtMillis} is given, or 0
 */
public record Position(
        @Tag(1) ShardId shard,
        @Tag(2) long term,
        @Tag(3) @PlusOne long maxSeqNo,
        @Tag(4) @Nullable Imported imported,
        @Tag(5) long completeAtMillis,
        @Tag(6) boolean keepsUp,
        @Tag(7) @PlusOne long leaderSeqNo,
        @Tag(8) @PlusOne long lagMillis,
        @Tag(9) long bytesBehind,
        @Tag(10) String trouble,
        @Tag(11) long wallMillis) {
    /** With its instant moved back by as much as its node's clock is ahead of that one. */
    Position byEarlierClock(long otherWallMillis) {
        long completeAt = Math.max(0, completeAtMillis - Math.max(0, wallMillis - otherWallMillis));
        return new Position(
                shard, term, maxSeqNo, imported, completeAt, keepsUp, leaderSeqNo, lagMillis, bytesBehind, trouble, 0);
    }

    /** Whether it has a checkpoint of that era's leader. */
    public boolean hasOriginIn(long era) {
        return imported != null && imported.era() == era && imported.hasOrigin();
    }

    /** That of an index with so many shards, or -1 if that of any is unknown. */
    public static long worstLagMillis(List<Position> positions, int shards) {
        LongSummaryStatistics lags =
                positions.stream().mapToLong(Position::lagMillis).summaryStatistics();
        return lags.getCount() < shards || lags.getMin() < 0 ? -1 : lags.getMax();
    }

    /** The last write that a promotion would keep. */
    public long lastSeqNo() {
        return imported == null ? maxSeqNo : imported.lastSeqNo();
    }
}
