package io.sluice.index.amendment;

import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterCodecReader;
import org.jspecify.annotations.Nullable;

/**
 * A segment with its amendments laid over its doc values, points, boolean terms and stored fields. Searches read it, and
 * so do merges, which is how amendments are folded in. Fields that have none are read straight from the segment.
 */
public class AmendedReader extends FilterCodecReader {
    private final Amendments amendments;
    private final @Nullable FieldsProducer postings;

    public AmendedReader(CodecReader segment, Amendments amendments) {
        super(segment);
        this.amendments = amendments;
        this.postings = amendments.isEmpty() ? null : new AmendedPostings(segment.getPostingsReader(), amendments);
    }

    @Override
    public final DocValuesProducer getDocValuesReader() {
        DocValuesProducer original = in.getDocValuesReader();
        return amendments.isEmpty() ? original : new AmendedDocValues(original, amendments);
    }

    @Override
    public final @Nullable PointsReader getPointsReader() {
        PointsReader original = in.getPointsReader();
        return amendments.isEmpty() || original == null
                ? original
                : new AmendedPoints(original, amendments, hasDeletions());
    }

    @Override
    public final FieldsProducer getPostingsReader() {
        return postings != null ? postings : in.getPostingsReader();
    }

    @Override
    public final StoredFieldsReader getFieldsReader() {
        StoredFieldsReader original = in.getFieldsReader();
        return amendments.isEmpty() ? original : new AmendedStoredFields(original, amendments);
    }

    /** None once anything is amended, since whatever was cached under the segment's key may no longer be true. */
    @Override
    public final @Nullable CacheHelper getCoreCacheHelper() {
        return amendments.isEmpty() ? in.getCoreCacheHelper() : null;
    }

    /** None, since the segment's key would stand for other live docs and other values too. */
    @Override
    public final @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }
}
