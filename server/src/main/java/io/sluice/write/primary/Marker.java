package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Revision;
import java.util.Comparator;

/**
 * A deleted document's last revision.
 *
 * @param name that of its {@link io.sluice.write.MarkerKey}
 * @param madeMillis on its shard's clock; see {@link DeleteMarkers}
 */
record Marker(String name, Revision revision, long madeMillis) {
    /** As in a {@link MarkerTable}. The hash comes first, so that a search there seldom reads a name. */
    static final Comparator<Marker> ORDER =
            Comparator.comparingInt((Marker marker) -> marker.name.hashCode()).thenComparing(Marker::name);

    static Marker parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Marker(in.string(), Revision.readFrom(in), in.number());
    }

    byte[] toBytes() {
        Encoder out = new Encoder().string(name);
        revision.writeTo(out);
        return out.number(madeMillis).toBytes();
    }
}
