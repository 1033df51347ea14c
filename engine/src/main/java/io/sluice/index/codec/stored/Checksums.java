package io.sluice.index.codec.stored;

import io.sluice.binary.Crc32c;
import org.apache.lucene.index.SegmentInfo;

/** Those of one segment's stored fields. Each fits only its own place in its own segment, since a disk may return another page whole. */
record Checksums(int salt) {
    static Checksums of(SegmentInfo segment) {
        return new Checksums(Crc32c.of(segment.getId()));
    }

    /** It covers the doc id, so that a damaged offset cannot lead to another document. */
    int ofHeads(int doc, byte[] heads) {
        return Crc32c.of(heads) ^ (salt + doc);
    }

    int ofValue(long start, byte[] value) {
        return Crc32c.of(value) ^ (salt + Long.hashCode(start));
    }
}
