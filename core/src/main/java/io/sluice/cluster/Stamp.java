package io.sluice.cluster;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** A layout's place in the order of all layouts. No version outranks a later epoch. */
public record Stamp(long epoch, long version) {
    public static final Stamp NONE = of(Layout.NONE);

    public static Stamp of(Layout layout) {
        return new Stamp(layout.epoch(), layout.version());
    }

    public static Stamp readFrom(Decoder in) {
        return new Stamp(in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.number(epoch).number(version);
    }

    public boolean isAfter(Stamp other) {
        return epoch != other.epoch ? epoch > other.epoch : version > other.version;
    }
}
