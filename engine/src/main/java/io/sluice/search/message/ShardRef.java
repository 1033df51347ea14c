package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a search.
 *
 * @param minSeqNo the operation that a token demands, or -1
 * @param pin the view that an earlier call left open, or null for a copy's current one
 * @param ids the documents to read in place of searching, which every shard of a call has or none. From feature level 3
 */
public record ShardRef(
        IndexRef index,
        int number,
        int rank,
        long minSeqNo,
        @Nullable Pin pin,
        List<String> ids) {
    public record Pin(String node, CheckpointId checkpoint) {}

    public ShardRef(IndexRef index, int number, int rank, long minSeqNo, @Nullable Pin pin) {
        this(index, number, rank, minSeqNo, pin, List.of());
    }

    ShardRef reading(List<String> wanted) {
        return new ShardRef(index, number, rank, minSeqNo, pin, wanted);
    }

    /** In place of a filter, for an index that an earlier shard of the list has given. */
    private static final String AS_BEFORE = "";

    public static List<ShardRef> readAll(Decoder in) {
        Map<String, IndexRef> filtered = new HashMap<>();
        IndexRef[] last = new IndexRef[1];
        return in.list(_ -> {
            if (last[0] != null && in.skipIfZero()) return readFrom(last[0], in);
            IndexRef index = IndexRef.readFrom(in);
            if (AS_BEFORE.equals(index.filter())) index = Objects.requireNonNull(filtered.get(index.uuid()));
            else if (index.filter() != null) filtered.put(index.uuid(), index);
            last[0] = index;
            return readFrom(index, in);
        });
    }

    /** From feature level 3, a zero stands for the index of the shard before. No index starts with one, since none has an empty name. */
    public static Encoder writeAll(List<ShardRef> shards, Encoder out) {
        Map<String, IndexRef> filtered = new HashMap<>();
        boolean mayAbbreviate = out.version() >= Formats.FIRST_TAGGED;
        IndexRef last = null;
        out.number(shards.size());
        for (ShardRef shard : shards) {
            IndexRef index = shard.index();
            if (mayAbbreviate && index.equals(last)) {
                out.number(0);
            } else {
                boolean repeats = index.filter() != null && index.equals(filtered.put(index.uuid(), index));
                (repeats ? index.withFilter(AS_BEFORE) : index).writeTo(out);
            }
            shard.writeTo(out);
            last = index;
        }
        return out;
    }

    private static ShardRef readFrom(IndexRef index, Decoder in) {
        return new ShardRef(
                index,
                in.count(),
                in.count(),
                in.number(),
                in.optional(_ -> new Pin(in.string(), CheckpointId.readFrom(in))));
    }

    private void writeTo(Encoder out) {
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
