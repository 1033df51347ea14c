package io.sluice.index.reader;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a copy needs beside a snapshot's files: the segments in order, and the deletes of each. */
public record ReaderState(List<Segment> segments) {
    /** The Lucene major version that indexes of this format are created with. */
    public static final int LUCENE_MAJOR = 10;

    private static final int VERSION = 1;

    public static ReaderState decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        in.requireFormat(VERSION, "reader state");
        return new ReaderState(in.list(Segment::readFrom));
    }

    public byte[] encode() {
        return new Encoder().number(VERSION).list(segments, Segment::writeTo).toBytes();
    }

    /**
     * One segment and its deletes.
     *
     * @param deletedCount how many documents the bitmap and the delta delete together
     * @param delta every delete that is not in the bitmap, as {@link DocIdGaps}
     */
    public record Segment(
            String name, int deletedCount, @Nullable String bitmap, byte[] delta) {
        public static Segment withoutDeletes(String name) {
            return new Segment(name, 0, null, new byte[0]);
        }

        private static Segment readFrom(Decoder in) {
            return new Segment(in.string(), in.count(), in.optionalString(), in.bytes());
        }

        private void writeTo(Encoder out) {
            out.string(name).number(deletedCount).optionalString(bitmap).bytes(delta);
        }

        boolean sameDeletes(Segment other) {
            return Objects.equals(bitmap, other.bitmap) && Arrays.equals(delta, other.delta);
        }
    }
}
