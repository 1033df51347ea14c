package io.sluice.index;

import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.compressing.CompressionMode;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene90.compressing.Lucene90CompressingStoredFieldsFormat;

/** Lucene's codec, with each document's stored fields compressed alone, so that a fetch unpacks nothing else. */
public final class SluiceCodec extends FilterCodec {
    static final SluiceCodec INSTANCE = new SluiceCodec();

    private final StoredFieldsFormat storedFields =
            new Lucene90CompressingStoredFieldsFormat("SluiceStoredFields", CompressionMode.FAST, 64 << 10, 1, 10);

    /** For Lucene's service loader. */
    public SluiceCodec() {
        super("Sluice1", new Lucene104Codec());
    }

    @Override
    public StoredFieldsFormat storedFieldsFormat() {
        return storedFields;
    }
}
