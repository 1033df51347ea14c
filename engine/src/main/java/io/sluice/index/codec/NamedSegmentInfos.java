package io.sluice.index.codec;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.codecs.lucene99.Lucene99SegmentInfoFormat;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.StringHelper;

/**
 * A segment's description, with its codec's name in it. Lucene keeps that name in a commit, which a checkpoint does not
 * have. Every codec uses this format, since it is read before the codec is known.
 */
public final class NamedSegmentInfos extends SegmentInfoFormat {
    public static final NamedSegmentInfos INSTANCE = new NamedSegmentInfos();

    private static final String ATTRIBUTE = "Sluice.codec";
    /** Release 0.1.0 had one codec, and did not store its name. */
    private static final String UNNAMED = "Sluice1";

    private static final SegmentInfoFormat PLAIN = new Lucene99SegmentInfoFormat();

    private NamedSegmentInfos() {}

    /** The codec that wrote a segment which this format has read. */
    public static Codec codecOf(SegmentInfo info) throws IOException {
        String name = Objects.requireNonNullElse(info.getAttribute(ATTRIBUTE), UNNAMED);
        if (Codec.availableCodecs().contains(name)) return Codec.forName(name);
        throw new IOException("segment " + info.name + " has the codec " + name
                + ", which this release lacks. If a newer release wrote it, upgrade this node.");
    }

    static String fileOf(String segment) {
        return IndexFileNames.segmentFileName(segment, "", "si");
    }

    @Override
    public SegmentInfo read(Directory directory, String segment, byte[] id, IOContext context) throws IOException {
        SegmentInfo info = read(directory, segment);
        if (!Arrays.equals(info.getId(), id)) throw new CorruptIndexException("it has another id", segment);
        return info;
    }

    /** For a caller that knows no id, and has the checksums of the files to vouch for them. */
    public static SegmentInfo read(Directory directory, String segment) throws IOException {
        try (Directory parts = OneFile.openIfAny(directory, segment, IOContext.READONCE)) {
            return parts == null
                    ? inTodaysOrder(readFile(directory, segment))
                    : asOneFile(readFile(parts, segment), directory);
        }
    }

    private static SegmentInfo readFile(Directory directory, String segment) throws IOException {
        byte[] id = new byte[StringHelper.ID_LENGTH];
        try (IndexInput in = directory.openInput(fileOf(segment), IOContext.READONCE)) {
            byte[] header = CodecUtil.readIndexHeader(in);
            // The header ends with the id and the length of an empty suffix.
            System.arraycopy(header, header.length - 1 - id.length, id, 0, id.length);
        }
        return PLAIN.read(directory, segment, id, IOContext.READONCE);
    }

    /** A compound segment has its description inside already. */
    @Override
    public void write(Directory directory, SegmentInfo info, IOContext context) throws IOException {
        info.putAttribute(ATTRIBUTE, info.getCodec().getName());
        if (!info.files().equals(Set.of(OneFileFormat.fileOf(info.name)))) PLAIN.write(directory, info, context);
    }

    /** The description that a segment will have once its parts are in one file. */
    static byte[] describeAsOneFile(SegmentInfo info) throws IOException {
        try (Directory memory = new ByteBuffersDirectory()) {
            SegmentInfo joined = asOneFile(info, memory);
            joined.putAttribute(ATTRIBUTE, info.getCodec().getName());
            PLAIN.write(memory, joined, IOContext.DEFAULT);
            try (IndexInput in = memory.openInput(fileOf(info.name), IOContext.READONCE)) {
                byte[] bytes = new byte[Math.toIntExact(in.length())];
                in.readBytes(bytes, 0, bytes.length);
                return bytes;
            }
        }
    }

    private static SegmentInfo inTodaysOrder(SegmentInfo info) {
        return copy(info, info.dir, info.getUseCompoundFile(), info.getDiagnostics(), info.files());
    }

    private static SegmentInfo asOneFile(SegmentInfo info, Directory directory) {
        return copy(info, directory, true, Map.of(), List.of(OneFileFormat.fileOf(info.name)));
    }

    private static SegmentInfo copy(
            SegmentInfo info,
            Directory directory,
            boolean compound,
            Map<String, String> diagnostics,
            Collection<String> files) {
        SegmentInfo copy = new SegmentInfo(
                directory,
                info.getVersion(),
                info.getMinVersion(),
                info.name,
                info.maxDoc(),
                compound,
                info.getHasBlocks(),
                null,
                diagnostics,
                info.getId(),
                info.getAttributes(),
                EarlierSegments.orderOf(info));
        copy.setFiles(files);
        return copy;
    }
}
