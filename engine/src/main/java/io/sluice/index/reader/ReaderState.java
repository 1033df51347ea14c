package io.sluice.index.reader;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a copy needs beside a commit point's files: the segments in order, and the deletes and amendments of each. */
public record ReaderState(List<Segment> segments) {
    /** The Lucene major version that indexes of this format are created with. */
    public static final int LUCENE_MAJOR = 10;

    public static ReaderState decode(byte[] bytes) {
        Decoder in = new Decoder(bytes).readFormat("reader state");
        return new ReaderState(in.list(Segment::readFrom));
    }

    public byte[] encode() {
        return new Encoder().format().list(segments, Segment::writeTo).toBytes();
    }

    /**
     * One segment, and what has happened to it.
     *
     * @param deletedCount how many documents the bitmap and the delta delete together
     * @param delta every delete that is not in the bitmap, as {@link DocIdGaps}
     */
    public record Segment(
            String name, int deletedCount, @Nullable String bitmap, byte[] delta, Amended amended) {
        public static Segment asWritten(String name) {
            return new Segment(name, 0, null, new byte[0], Amended.NONE);
        }

        private static Segment readFrom(Decoder in) {
            return new Segment(
                    in.string(),
                    in.count(),
                    in.optionalString(),
                    in.bytes(),
                    in.format() == 1 ? Amended.NONE : Amended.readFrom(in));
        }

        private void writeTo(Encoder out) {
            amended.writeTo(
                    out.string(name).number(deletedCount).optionalString(bitmap).bytes(delta));
        }

        public Segment withDeletes(int count, @Nullable String bitmap, byte[] delta) {
            return new Segment(name, count, bitmap, delta, amended);
        }

        public Segment with(Amended amended) {
            return new Segment(name, deletedCount, bitmap, delta, amended);
        }

        /** The files that it names, beside the segment's own. */
        public List<String> sideFiles() {
            List<String> names = new ArrayList<>();
            if (bitmap != null) names.add(bitmap);
            for (RowFile file : amended.files) names.add(file.name);
            return names;
        }

        boolean sameDeletes(Segment other) {
            return deletedCount == other.deletedCount
                    && Objects.equals(bitmap, other.bitmap)
                    && Arrays.equals(delta, other.delta);
        }

        /** A reader also remembers its files, for a primary that starts from it. */
        boolean samePosition(Segment other) {
            return sameDeletes(other)
                    && amended.lastSeqNo == other.amended.lastSeqNo
                    && amended.files.equals(other.amended.files);
        }
    }

    /**
     * A segment's amendments.
     *
     * @param count how many documents are amended
     * @param files oldest first, each with rows that are later than those of the one before
     * @param recent the rows that are later than all those in files
     */
    public record Amended(int count, long lastSeqNo, List<RowFile> files, byte[] recent) {
        public static final Amended NONE = new Amended(0, -1, List.of(), new byte[0]);

        private static Amended readFrom(Decoder in) {
            int count = in.count();
            if (count == 0) return NONE;
            return new Amended(
                    count, in.number(), in.list(_ -> new RowFile(in.string(), in.count(), in.number())), in.bytes());
        }

        private void writeTo(Encoder out) {
            out.number(count);
            if (count == 0) return;
            out.number(lastSeqNo)
                    .list(
                            files,
                            (file, _) -> out.string(file.name).number(file.rows).number(file.throughSeqNo))
                    .bytes(recent);
        }
    }

    /** A file of rows, none of them later than a sequence number. */
    public record RowFile(String name, int rows, long throughSeqNo) {}
}
