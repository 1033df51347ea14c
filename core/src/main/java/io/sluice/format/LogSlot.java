package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.id.ShardId;
import java.util.List;

/** One object of a writer's log: records of any of its shards, possibly none, or the seal that ends the log. */
public record LogSlot(boolean seal, List<Item> items) {
    public static final LogSlot SEAL = new LogSlot(true, List.of());

    /** One record. Only the shard's primary can read its payload. */
    public record Item(ShardId shard, long term, byte[] payload) {}

    public byte[] encode() {
        return Envelope.LOG.wrap(out -> out.flag(seal).list(items, (item, _) -> {
            item.shard.writeTo(out);
            out.number(item.term).bytes(item.payload);
        }));
    }

    public static LogSlot decode(byte[] bytes) {
        Decoder in = Envelope.LOG.unwrap(bytes);
        return new LogSlot(in.flag(), in.list(_ -> new Item(ShardId.readFrom(in), in.number(), in.bytes())));
    }
}
