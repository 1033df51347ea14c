package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The fields of a small segment, for any number of threads. */
final class LeanFields extends FieldsProducer {
    static final String NAME = "SluiceLeanPostings";
    static final int VERSION = 0;

    private final IndexInput in;
    /** In the order of their names, as they were written. */
    private final Map<String, Terms> fields = new LinkedHashMap<>();

    private LeanFields(IndexInput in) {
        this.in = in;
    }

    static String fileOf(SegmentInfo segment) {
        return IndexFileNames.segmentFileName(segment.name, "", "lean");
    }

    static LeanFields open(SegmentReadState state) throws IOException {
        LeanFields opened = new LeanFields(state.directory.openInput(fileOf(state.segmentInfo), state.context));
        try {
            opened.readTrailer(state);
            return opened;
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(opened);
            throw e;
        }
    }

    private void readTrailer(SegmentReadState state) throws IOException {
        CodecUtil.checkIndexHeader(in, NAME, VERSION, VERSION, state.segmentInfo.getId(), "");
        CodecUtil.retrieveChecksum(in);
        long end = in.length() - CodecUtil.footerLength() - Long.BYTES;
        in.seek(end);
        in.seek(in.readLong());
        while (in.getFilePointer() < end) {
            FieldInfo info = state.fieldInfos.fieldInfo(in.readVInt());
            LeanField field = LeanField.of(info, state.segmentInfo.maxDoc(), in.readVInt());
            LeanField.Summary summary = LeanField.Summary.readFrom(in);
            fields.put(info.name, new LeanTerms(field, summary));
        }
    }

    @Override
    public Iterator<String> iterator() {
        return Collections.unmodifiableSet(fields.keySet()).iterator();
    }

    @Override
    public @Nullable Terms terms(String field) {
        return fields.get(field);
    }

    @Override
    public int size() {
        return fields.size();
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(in);
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    private final class LeanTerms extends Terms {
        private final LeanField field;
        private final LeanField.Summary summary;

        LeanTerms(LeanField field, LeanField.Summary summary) {
            this.field = field;
            this.summary = summary;
        }

        @Override
        public TermsEnum iterator() throws IOException {
            return new LeanTermsEnum(in, field, summary);
        }

        @Override
        public long size() {
            return summary.terms();
        }

        @Override
        public long getSumTotalTermFreq() {
            return summary.sumTotalFreq();
        }

        @Override
        public long getSumDocFreq() {
            return summary.sumDocFreq();
        }

        @Override
        public int getDocCount() {
            return summary.docCount();
        }

        @Override
        public boolean hasFreqs() {
            return field.hasFreqs();
        }

        @Override
        public boolean hasOffsets() {
            return false;
        }

        @Override
        public boolean hasPositions() {
            return field.hasPositions();
        }

        @Override
        public boolean hasPayloads() {
            return false;
        }
    }
}
