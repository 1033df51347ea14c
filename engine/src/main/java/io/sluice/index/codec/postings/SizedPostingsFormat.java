package io.sluice.index.codec.postings;

import io.sluice.index.draft.Presorted;
import io.sluice.index.draft.SegmentDraft;
import java.io.IOException;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.store.FlushInfo;
import org.apache.lucene.store.MergeInfo;

/**
 * Chooses each new segment's format by its size. Nearly every term of a small segment is in a document or two, so what a
 * term costs is all that counts, and Lucene's blocks and skip data have nothing to gain. journal/small-segments.md has the
 * measurements.
 */
public final class SizedPostingsFormat extends PostingsFormat {
    private static final String LEAN_ATTRIBUTE = "Sluice.lean";
    /** Beyond these, searches would miss the skip data. */
    private static final int MOST_LEAN_DOCS = 2_048;

    /** So large a flush is part of a load, and is merged soon. */
    private static final int MOST_LEAN_DOCS_IN_A_FLUSH = 8_192;

    private static final long MOST_LEAN_BYTES = 32 << 20;

    private final PostingsFormat large;

    public SizedPostingsFormat(PostingsFormat large) {
        super(large.getName());
        this.large = large;
    }

    public static boolean isLean(SegmentInfo segment) {
        return segment.getAttribute(LEAN_ATTRIBUTE) != null;
    }

    @Override
    public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
        return isLean(state.segmentInfo) ? LeanFields.open(state) : large.fieldsProducer(state);
    }

    @Override
    public FieldsConsumer fieldsConsumer(SegmentWriteState state) {
        return new FieldsConsumer() {
            @Override
            public void write(Fields fields, NormsProducer norms) throws IOException {
                writeWith(fields, new HeapNorms(norms, state.segmentInfo.maxDoc()));
            }

            private void writeWith(Fields fields, HeapNorms norms) throws IOException {
                boolean lean = fitsLean(state);
                if (lean) state.segmentInfo.putAttribute(LEAN_ATTRIBUTE, "");
                try (FieldsConsumer consumer = lean ? new LeanWriter(state) : large.fieldsConsumer(state)) {
                    consumer.write(fields, norms);
                }
            }

            @Override
            public void merge(MergeState merge, NormsProducer norms) throws IOException {
                HeapNorms inHeap = new HeapNorms(norms, state.segmentInfo.maxDoc());
                writeWith(
                        Presorted.isAlone(merge.fieldsProducers)
                                ? merge.fieldsProducers[0]
                                : MergedFields.of(merge, inHeap),
                        inHeap);
            }

            @Override
            public void close() {}
        };
    }

    private static boolean fitsLean(SegmentWriteState state) {
        for (FieldInfo field : state.fieldInfos) {
            if (field.hasPayloads() || field.getIndexOptions() == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS_AND_OFFSETS)
                return false;
        }
        int docs = state.segmentInfo.maxDoc();
        MergeInfo merge = state.context.mergeInfo();
        // Lucene adds a draft by a merge of unknown size.
        if (merge != null && merge.estimatedMergeBytes() < 0) return docs <= SegmentDraft.MOST_DOCS;
        if (merge != null) return docs <= MOST_LEAN_DOCS && merge.estimatedMergeBytes() <= MOST_LEAN_BYTES;
        FlushInfo flush = state.context.flushInfo();
        return flush != null && docs <= MOST_LEAN_DOCS_IN_A_FLUSH && flush.estimatedSegmentSize() <= MOST_LEAN_BYTES;
    }
}
