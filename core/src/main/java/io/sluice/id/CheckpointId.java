package io.sluice.id;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** A checkpoint's place in its shard's history. No number outranks a later term. */
public record CheckpointId(long term, long number) implements Comparable<CheckpointId> {
    /** Before every real checkpoint. */
    public static final CheckpointId NONE = new CheckpointId(0, 0);

    public static CheckpointId readFrom(Decoder in) {
        return new CheckpointId(in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.number(term).number(number);
    }

    public boolean isAfter(CheckpointId other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(CheckpointId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(number, other.number);
    }

    @Override
    public String toString() {
        return term + "/" + number;
    }
}
