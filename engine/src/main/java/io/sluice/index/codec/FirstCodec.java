package io.sluice.index.codec;

import io.sluice.index.codec.checked.NotedCompoundFormat;
import io.sluice.index.codec.postings.SizedPostingsFormat;
import java.io.IOException;
import org.apache.lucene.codecs.CompoundFormat;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.FieldInfosFormat;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.NormsFormat;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.compressing.CompressionMode;
import org.apache.lucene.codecs.compressing.Compressor;
import org.apache.lucene.codecs.compressing.Decompressor;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene90.compressing.Lucene90CompressingStoredFieldsFormat;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Reads the segments of release 0.1.0, until merges have rewritten them. Each document's stored fields are one block. */
public final class FirstCodec extends FilterCodec {
    /** Part of the format: a block's length says whether it is compressed. */
    private static final int COMPRESSED_FROM_BYTES = 4096;

    private static final int SLICE_BYTES = 64 << 10;

    private final StoredFieldsFormat storedFields =
            new Lucene90CompressingStoredFieldsFormat("SluiceStoredFields", new LargeBlocksOnly(), SLICE_BYTES, 1, 10);

    private final FieldInfosFormat fields = new SharedFieldInfos(delegate.fieldInfosFormat());
    private final DocValuesFormat docValues = EarlierSegments.withParents(delegate.docValuesFormat());
    private final NormsFormat norms = new PassingNorms(delegate.normsFormat());
    private final PostingsFormat postings = new SizedPostingsFormat(delegate.postingsFormat());

    private final CompoundFormat compound = new NotedCompoundFormat(delegate.compoundFormat());

    /** For Lucene's service loader. */
    public FirstCodec() {
        super("Sluice1", new Lucene104Codec());
    }

    @Override
    public DocValuesFormat docValuesFormat() {
        return docValues;
    }

    @Override
    public FieldInfosFormat fieldInfosFormat() {
        return fields;
    }

    @Override
    public NormsFormat normsFormat() {
        return norms;
    }

    @Override
    public PostingsFormat postingsFormat() {
        return postings;
    }

    @Override
    public CompoundFormat compoundFormat() {
        return compound;
    }

    @Override
    public SegmentInfoFormat segmentInfoFormat() {
        return NamedSegmentInfos.INSTANCE;
    }

    @Override
    public StoredFieldsFormat storedFieldsFormat() {
        return storedFields;
    }

    private static final class LargeBlocksOnly extends CompressionMode {
        @Override
        public Compressor newCompressor() {
            throw new UnsupportedOperationException("no segment is written in this codec");
        }

        @Override
        public Decompressor newDecompressor() {
            return new Decompressor() {
                private final Decompressor lz4 = FAST.newDecompressor();

                @Override
                public void decompress(DataInput in, int blockLength, int offset, int length, BytesRef into)
                        throws IOException {
                    if (blockLength >= COMPRESSED_FROM_BYTES) {
                        lz4.decompress(in, blockLength, offset, length, into);
                        return;
                    }
                    into.bytes = ArrayUtil.growNoCopy(into.bytes, blockLength);
                    in.readBytes(into.bytes, 0, blockLength);
                    into.offset = offset;
                    into.length = length;
                }

                @Override
                public Decompressor clone() {
                    return newDecompressor();
                }
            };
        }
    }
}
