package io.sluice.index.codec;

import io.sluice.index.codec.postings.SizedPostingsFormat;
import io.sluice.index.codec.stored.PackedFieldsFormat;
import io.sluice.vector.format.VectorFormat;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.lucene.codecs.CompoundFormat;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.FieldInfosFormat;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.NormsFormat;
import org.apache.lucene.codecs.PointsFormat;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.SegmentInfoFormat;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;

/**
 * Lucene's codec, with small segments that are cheap to make and to ship, and stored fields that are read one document at a time.
 * Each shard's writer has its own.
 */
public final class SluiceCodec extends FilterCodec {
    private final StoredFieldsFormat storedFields;
    private final KnnVectorsFormat vectors;
    private final FieldInfosFormat fields = new SharedFieldInfos(delegate.fieldInfosFormat());
    private final CompoundFormat compound = new OneFileFormat();
    private final DocValuesFormat docValues =
            PresortedFormats.of(EarlierSegments.withParents(delegate.docValuesFormat()));
    private final PointsFormat points = PresortedFormats.of(delegate.pointsFormat());
    private final NormsFormat norms = new PassingNorms(delegate.normsFormat());
    private final PostingsFormat postings = new SizedPostingsFormat(delegate.postingsFormat());

    /** For Lucene's service loader. It reads any segment, and writes as for a small shard. */
    public SluiceCodec() {
        this(() -> 0);
    }

    /** @param shardDocs how many documents the shard has now */
    public SluiceCodec(LongSupplier shardDocs) {
        this(shardDocs, _ -> {});
    }

    /** @param heap as in {@link VectorFormat} */
    public SluiceCodec(LongSupplier shardDocs, LongConsumer heap) {
        super("Sluice2", new Lucene104Codec());
        this.storedFields = new PackedFieldsFormat(shardDocs);
        this.vectors = new VectorFormat(heap);
    }

    @Override
    public KnnVectorsFormat knnVectorsFormat() {
        return vectors;
    }

    @Override
    public StoredFieldsFormat storedFieldsFormat() {
        return storedFields;
    }

    @Override
    public FieldInfosFormat fieldInfosFormat() {
        return fields;
    }

    @Override
    public CompoundFormat compoundFormat() {
        return compound;
    }

    @Override
    public DocValuesFormat docValuesFormat() {
        return docValues;
    }

    @Override
    public PointsFormat pointsFormat() {
        return points;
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
    public SegmentInfoFormat segmentInfoFormat() {
        return NamedSegmentInfos.INSTANCE;
    }
}
