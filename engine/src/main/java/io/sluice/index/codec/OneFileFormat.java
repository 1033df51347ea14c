package io.sluice.index.codec;

import io.sluice.binary.Crc32c;
import io.sluice.index.codec.checked.SealedBlocks;
import java.io.IOException;
import java.util.TreeSet;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.codecs.CompoundFormat;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.ChecksumIndexInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;

/**
 * Puts all of a segment in one file, where Lucene makes three. Each costs every copy a creation, a mapping and a deletion,
 * and there is a new segment every second.
 */
final class OneFileFormat extends CompoundFormat {
    static final String NAME = "SluiceOneFile";
    /** Of release 0.2.0, whose parts have no checksums for their blocks. */
    static final int UNSEALED_VERSION = 0;

    static final int VERSION = 1;

    /** Stored fields have a checksum for each value, and need no others. */
    static boolean checksItself(String part) {
        return part.endsWith(".fdt");
    }

    /** Differs from segment to segment and from part to part. */
    static int saltOf(byte[] segmentId, long partStart) {
        return Crc32c.of(segmentId) + (int) partStart;
    }

    static String fileOf(String segment) {
        return IndexFileNames.segmentFileName(segment, "", "cfs");
    }

    @Override
    public CompoundDirectory getCompoundReader(Directory directory, SegmentInfo segment) throws IOException {
        OneFile one = OneFile.open(directory, segment.name, IOContext.DEFAULT);
        if (one == null) throw new CorruptIndexException("it is in another format", fileOf(segment.name));
        return one;
    }

    @Override
    public void write(Directory directory, SegmentInfo segment, IOContext context) throws IOException {
        Contents.Builder contents = new Contents.Builder();
        try (BodyChecksum.Output out = new BodyChecksum.Output(directory.createOutput(fileOf(segment.name), context))) {
            CodecUtil.writeIndexHeader(out, NAME, VERSION, segment.getId(), "");
            for (String part : new TreeSet<>(segment.files())) {
                try (ChecksumIndexInput in = directory.openChecksumInput(part)) {
                    DataOutput place = contents.placeFor(part, in.length(), out);
                    if (Contents.isDescription(part) || checksItself(part)) {
                        copy(in, place, segment);
                    } else {
                        SealedBlocks.Writer sealing =
                                new SealedBlocks.Writer(place, saltOf(segment.getId(), out.getFilePointer()));
                        copy(in, sealing, segment);
                        sealing.finish();
                    }
                }
            }
            byte[] description = NamedSegmentInfos.describeAsOneFile(segment);
            contents.placeFor(NamedSegmentInfos.fileOf(segment.name), description.length, out)
                    .writeBytes(description, description.length);
            out.endBody();
            contents.writeTo(out);
            CodecUtil.writeFooter(out);
        }
    }

    /** A part that has gone bad on the disk must not get a checksum that vouches for it. */
    private static void copy(ChecksumIndexInput in, DataOutput out, SegmentInfo segment) throws IOException {
        CodecUtil.verifyAndCopyIndexHeader(in, out, segment.getId());
        out.copyBytes(in, in.length() - CodecUtil.footerLength() - in.getFilePointer());
        long checksum = CodecUtil.checkFooter(in);
        CodecUtil.writeBEInt(out, CodecUtil.FOOTER_MAGIC);
        CodecUtil.writeBEInt(out, 0);
        CodecUtil.writeBELong(out, checksum);
    }
}
