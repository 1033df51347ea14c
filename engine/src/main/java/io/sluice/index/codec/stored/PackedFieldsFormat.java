package io.sluice.index.codec.stored;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.StoredFieldsWriter;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.MergeInfo;

/**
 * Binary stored fields in one file, which docs/internals/index-files.md describes. An instance serves one shard's writer, so that
 * its segments share a dictionary and a merge copies their values without unpacking them.
 */
public final class PackedFieldsFormat extends StoredFieldsFormat {
    static final String NAME = "SluicePackedFields";
    /** Of release 0.2.0, with no checksum but that of the whole file. */
    static final int UNCHECKED_VERSION = 0;

    /** Version 1 differs only in having no {@link SplitSource}. */
    static final int VERSION = 2;

    /** Room for thousands of values in a document, which has two. It bounds what a damaged length can ask for. */
    static final int MAX_HEADS_BYTES = 1 << 16;

    /** A larger merged segment holds its dictionary, so that a shard's old ones do not each keep a file. */
    private static final long LARGEST_SHARING_BYTES = 4 << 20;

    private final PackingPolicy policy;

    /** @param shardDocs how many documents the shard has now */
    public PackedFieldsFormat(LongSupplier shardDocs) {
        this.policy = new PackingPolicy(shardDocs);
    }

    static String fileOf(SegmentInfo segment) {
        return IndexFileNames.segmentFileName(segment.name, "", "fdt");
    }

    @Override
    public StoredFieldsReader fieldsReader(
            Directory directory, SegmentInfo segment, FieldInfos fields, IOContext context) throws IOException {
        return PackedFieldsReader.open(directory, segment, fields, context);
    }

    @Override
    public StoredFieldsWriter fieldsWriter(Directory directory, SegmentInfo segment, IOContext context)
            throws IOException {
        MergeInfo merge = context.mergeInfo();
        boolean standsAlone = merge != null && merge.estimatedMergeBytes() > LARGEST_SHARING_BYTES;
        Dictionary shared = standsAlone ? null : policy.shareDictionary(segment);
        return new PackedFieldsWriter(directory.createOutput(fileOf(segment), context), segment, policy, shared);
    }
}
