package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a search.
 *
 * @param minSeqNo the operation that a token demands, or -1
 * @param pin the view that an earlier call left open, or null for a copy's current one
 */
public record ShardRef(
        IndexRef index,
        int number,
        int rank,
        long minSeqNo,
        @Nullable Pin pin) {
    public record Pin(String node, CheckpointId checkpoint) {}

    public static ShardRef readFrom(Decoder in) {
        return new ShardRef(
                IndexRef.readFrom(in),
                in.count(),
                in.count(),
                in.number(),
                in.optional(_ -> new Pin(in.string(), CheckpointId.readFrom(in))));
    }

    public void writeTo(Encoder out) {
        index.writeTo(out);
        out.number(number)
                .number(rank)
                .number(minSeqNo)
                .optional(pin, (at, _) -> at.checkpoint().writeTo(out.string(at.node())));
    }

    public ShardId id() {
        return new ShardId(index.uuid(), number);
    }

    public ShardRef pinnedTo(String node, CheckpointId checkpoint) {
        return new ShardRef(index, number, rank, -1, new Pin(node, checkpoint));
    }

    @Override
    public String toString() {
        return index.name() + "[" + number + "]";
    }
}
