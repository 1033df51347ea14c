package io.sluice.index.codec;

import java.io.IOException;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.compressing.CompressionMode;
import org.apache.lucene.codecs.compressing.Compressor;
import org.apache.lucene.codecs.compressing.Decompressor;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene90.compressing.Lucene90CompressingStoredFieldsFormat;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Lucene's codec, with each document's stored fields in a block of their own, so that a fetch unpacks no others. Only
 * large documents are compressed: a small one shrinks little, and costs three times as much to fetch if it is.
 */
public final class SluiceCodec extends FilterCodec {
    public static final SluiceCodec INSTANCE = new SluiceCodec();

    /** Part of the format: a block's length says whether it is compressed. */
    private static final int COMPRESSED_FROM_BYTES = 4096;

    private static final int SLICE_BYTES = 64 << 10;

    private final StoredFieldsFormat storedFields =
            new Lucene90CompressingStoredFieldsFormat("SluiceStoredFields", new LargeBlocksOnly(), SLICE_BYTES, 1, 10);

    private final PostingsFormat postings = new HeapNormsPostings(delegate.postingsFormat());

    /** For Lucene's service loader. */
    public SluiceCodec() {
        super("Sluice1", new Lucene104Codec());
    }

    @Override
    public SegmentInfoFormat segmentInfoFormat() {
        return NamedSegmentInfos.INSTANCE;
    }

    @Override
    public StoredFieldsFormat storedFieldsFormat() {
        return storedFields;
    }

    @Override
    public PostingsFormat postingsFormat() {
        return postings;
    }

    private static final class LargeBlocksOnly extends CompressionMode {
        @Override
        public Compressor newCompressor() {
            return new Compressor() {
                private final Compressor lz4 = FAST.newCompressor();

                @Override
                public void compress(ByteBuffersDataInput block, DataOutput out) throws IOException {
                    if (block.length() < COMPRESSED_FROM_BYTES) out.copyBytes(block, block.length());
                    else lz4.compress(block, out);
                }

                @Override
                public void close() throws IOException {
                    lz4.close();
                }
            };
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
