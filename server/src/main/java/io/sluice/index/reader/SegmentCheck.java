package io.sluice.index.reader;

import java.io.IOException;
import org.apache.lucene.index.SegmentReader;

/** For work that makes what it has read of a segment permanent. Damage that it met is still there when it has finished. */
public final class SegmentCheck {
    private SegmentCheck() {}

    /** Reads all but the stored fields, which are checked as they are used. Throws if a checksum fails. */
    public static void afterReading(SegmentReader segment) throws IOException {
        if (segment.getPostingsReader() != null) segment.getPostingsReader().checkIntegrity();
        if (segment.getNormsReader() != null) segment.getNormsReader().checkIntegrity();
        if (segment.getDocValuesReader() != null) segment.getDocValuesReader().checkIntegrity();
        if (segment.getPointsReader() != null) segment.getPointsReader().checkIntegrity();
    }
}
