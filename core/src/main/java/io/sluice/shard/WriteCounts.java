package io.sluice.shard;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** How many documents some log records have indexed whole, changed in place, and deleted. */
public record WriteCounts(long indexed, long amended, long deleted) {
    public static final WriteCounts NONE = new WriteCounts(0, 0, 0);

    public WriteCounts plus(WriteCounts other) {
        return new WriteCounts(indexed + other.indexed, amended + other.amended, deleted + other.deleted);
    }

    public long total() {
        return indexed + amended + deleted;
    }

    public static WriteCounts readFrom(Decoder in) {
        return new WriteCounts(in.number(), in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.number(indexed).number(amended).number(deleted);
    }
}
