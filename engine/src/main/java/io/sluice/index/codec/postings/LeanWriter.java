package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.SmallFloat;

/** Writes the one file of a small segment's terms and postings. */
final class LeanWriter extends FieldsConsumer {
    private static final int LENGTH_WITHOUT_NORMS = 32;

    private final SegmentWriteState state;
    private final IndexOutput out;

    LeanWriter(SegmentWriteState state) throws IOException {
        this.state = state;
        this.out = state.directory.createOutput(LeanFields.fileOf(state.segmentInfo), state.context);
    }

    @Override
    public void write(Fields fields, NormsProducer norms) throws IOException {
        CodecUtil.writeIndexHeader(out, LeanFields.NAME, LeanFields.VERSION, state.segmentInfo.getId(), "");
        ByteBuffersDataOutput trailer = new ByteBuffersDataOutput();
        LeanTermsWriter writer = new LeanTermsWriter(out, state.segmentInfo.maxDoc());
        for (String name : fields) {
            Terms terms = fields.terms(name);
            if (terms == null) continue;
            FieldInfo info = state.fieldInfos.fieldInfo(name);
            LeanField field = LeanField.of(info, state.segmentInfo.maxDoc(), BitReader.log2(meanLength(info, norms)));
            LeanField.Summary summary = writer.write(field, terms.iterator());
            if (summary.terms() == 0) continue;
            trailer.writeVInt(info.number);
            trailer.writeVInt(field.lengthOrder());
            summary.writeTo(trailer);
        }
        long trailerStart = out.getFilePointer();
        trailer.copyTo(out);
        out.writeLong(trailerStart);
        CodecUtil.writeFooter(out);
    }

    /** Only the size of the file depends on it. */
    private static long meanLength(FieldInfo field, NormsProducer norms) throws IOException {
        if (!field.hasNorms()) return LENGTH_WITHOUT_NORMS;
        NumericDocValues lengths = norms.getNorms(field);
        long sum = 0;
        int docs = 0;
        for (; lengths.nextDoc() != NumericDocValues.NO_MORE_DOCS; docs++)
            sum += SmallFloat.byte4ToInt((byte) lengths.longValue());
        return 1 + sum / Math.max(1, docs);
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
