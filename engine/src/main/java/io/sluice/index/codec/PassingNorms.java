package io.sluice.index.codec;

import java.io.IOException;
import org.apache.lucene.codecs.NormsConsumer;
import org.apache.lucene.codecs.NormsFormat;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * Lucene's norms, which a merge reads as a search does. Lucene's own reader for merges keeps the inputs of every field of every
 * segment until the merge ends, and each of those keeps a checked block.
 */
final class PassingNorms extends NormsFormat {
    private final NormsFormat plain;

    PassingNorms(NormsFormat plain) {
        this.plain = plain;
    }

    @Override
    public NormsConsumer normsConsumer(SegmentWriteState state) throws IOException {
        return plain.normsConsumer(state);
    }

    @Override
    public NormsProducer normsProducer(SegmentReadState state) throws IOException {
        NormsProducer norms = plain.normsProducer(state);
        return new NormsProducer() {
            @Override
            public NumericDocValues getNorms(FieldInfo field) throws IOException {
                return norms.getNorms(field);
            }

            @Override
            public void checkIntegrity() throws IOException {
                norms.checkIntegrity();
            }

            @Override
            public void close() throws IOException {
                norms.close();
            }
        };
    }
}
