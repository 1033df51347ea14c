package io.sluice.index.codec;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.codecs.lucene99.Lucene99SegmentInfoFormat;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;

/**
 * A segment's description, with its codec's name in it. Lucene keeps that name in a commit, which a checkpoint does not
 * have. Every codec uses this format, since it is read before the codec is known.
 */
public final class NamedSegmentInfos extends SegmentInfoFormat {
    public static final NamedSegmentInfos INSTANCE = new NamedSegmentInfos();

    private static final String ATTRIBUTE = "Sluice.codec";
    /** Release 0.1.0 had one codec, and did not store its name. */
    private static final String UNNAMED = "Sluice1";

    private final SegmentInfoFormat plain = new Lucene99SegmentInfoFormat();

    private NamedSegmentInfos() {}

    /** The codec that wrote a segment which this format has read. */
    public static Codec codecOf(SegmentInfo info) throws IOException {
        String name = Objects.requireNonNullElse(info.getAttribute(ATTRIBUTE), UNNAMED);
        if (Codec.availableCodecs().contains(name)) return Codec.forName(name);
        throw new IOException("segment " + info.name + " has the codec " + name
                + ", which this release lacks. If a newer release wrote it, upgrade this node.");
    }

    @Override
    public SegmentInfo read(Directory directory, String segment, byte[] id, IOContext context) throws IOException {
        return plain.read(directory, segment, id, context);
    }

    @Override
    public void write(Directory directory, SegmentInfo info, IOContext context) throws IOException {
        info.putAttribute(ATTRIBUTE, info.getCodec().getName());
        plain.write(directory, info, context);
    }
}
