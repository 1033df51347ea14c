package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard has got in feeding a rebuild's target. Any of its primaries can go on from any such state, however old.
 *
 * @param cursor the target has every id whose last write is at or before this number, unless it is refused
 * @param done how many documents and deletions it has sent
 * @param left about how many it has still to send
 * @param following whether it has ever caught up
 */
public record FeedState(long cursor, long done, long left, boolean following, List<Refusal> refused) {
    public static final FeedState START = new FeedState(-1, 0, 0, false, List.of());

    /** A document that the target lacks. Only the first few have their reason.
     *
     * @param collides whether another shard's document had its id
     */
    public record Refusal(
            String id, @Nullable String routing, @Nullable String reason, boolean collides) {
        /** The type of the failure in that case. */
        public static final String COLLISION = "id_collision_exception";
    }

    /** A shard waits once it has this many, since they are all in the job's record. */
    public static int mostRefusals(int sourceShards) {
        return Math.max(100, 50_000 / sourceShards);
    }

    public boolean isFull(int sourceShards) {
        return refused.size() >= mostRefusals(sourceShards);
    }

    public static FeedState readFrom(Decoder in) {
        return new FeedState(
                in.number() - 1,
                in.number(),
                in.number(),
                in.flag(),
                in.list(_ -> new Refusal(in.string(), in.optionalString(), in.optionalString(), in.flag())));
    }

    public void writeTo(Encoder out) {
        out.number(cursor + 1).number(done).number(left).flag(following);
        out.list(
                refused,
                (one, _) -> out.string(one.id())
                        .optionalString(one.routing())
                        .optionalString(one.reason())
                        .flag(one.collides()));
    }
}
