package io.sluice.index.codec;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.perfield.PerFieldDocValuesFormat;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/**
 * Shows a segment of formats 1 to 3 as one of today's, since Lucene lets no index change its order or gain a parent field. Both
 * claims are true of it: none of its documents has an order key, and none is nested in another.
 */
final class EarlierSegments {
    private static final Sort THEIR_ORDER = new Sort(new SortField(MetadataFields.ROUTING, SortField.Type.INT));

    private EarlierSegments() {}

    static @Nullable Sort orderOf(SegmentInfo segment) {
        return THEIR_ORDER.equals(segment.getIndexSort()) ? MetadataFields.ORDER : segment.getIndexSort();
    }

    /** The fields, and the parent field if the segment is of an earlier format. */
    static FieldInfo[] withParents(SegmentInfo segment, FieldInfo[] fields) {
        if (!MetadataFields.ORDER.equals(segment.getIndexSort())
                || Arrays.stream(fields).anyMatch(FieldInfo::isParentField)) return fields;
        FieldInfo[] all = Arrays.copyOf(fields, fields.length + 1);
        all[fields.length] = new FieldInfo(
                MetadataFields.PARENT,
                Arrays.stream(fields).mapToInt(field -> field.number + 1).max().orElse(0),
                false,
                false,
                false,
                IndexOptions.NONE,
                DocValuesType.NUMERIC,
                DocValuesSkipIndexType.NONE,
                -1,
                Map.of(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                true);
        return all;
    }

    private static boolean hasUnstoredParents(FieldInfos fields) {
        FieldInfo parent = fields.fieldInfo(MetadataFields.PARENT);
        return parent != null && parent.getAttribute(PerFieldDocValuesFormat.PER_FIELD_FORMAT_KEY) == null;
    }

    /** The format, with values for a parent field that {@link #withParents} has added. */
    static DocValuesFormat withParents(DocValuesFormat plain) {
        return new DocValuesFormat(plain.getName()) {
            @Override
            public DocValuesConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
                return plain.fieldsConsumer(state);
            }

            @Override
            public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
                DocValuesProducer stored = plain.fieldsProducer(state);
                return hasUnstoredParents(state.fieldInfos)
                        ? new AllParents(stored, state.segmentInfo.maxDoc())
                        : stored;
            }
        };
    }

    private static final class AllParents extends DocValuesProducer {
        private final DocValuesProducer stored;
        private final int maxDoc;

        AllParents(DocValuesProducer stored, int maxDoc) {
            this.stored = stored;
            this.maxDoc = maxDoc;
        }

        @Override
        public NumericDocValues getNumeric(FieldInfo field) throws IOException {
            return field.isParentField() ? new EveryDocument(maxDoc) : stored.getNumeric(field);
        }

        @Override
        public BinaryDocValues getBinary(FieldInfo field) throws IOException {
            return stored.getBinary(field);
        }

        @Override
        public SortedDocValues getSorted(FieldInfo field) throws IOException {
            return stored.getSorted(field);
        }

        @Override
        public SortedNumericDocValues getSortedNumeric(FieldInfo field) throws IOException {
            return stored.getSortedNumeric(field);
        }

        @Override
        public SortedSetDocValues getSortedSet(FieldInfo field) throws IOException {
            return stored.getSortedSet(field);
        }

        @Override
        public DocValuesSkipper getSkipper(FieldInfo field) throws IOException {
            return stored.getSkipper(field);
        }

        @Override
        public DocValuesProducer getMergeInstance() {
            return new AllParents(stored.getMergeInstance(), maxDoc);
        }

        @Override
        public void checkIntegrity() throws IOException {
            stored.checkIntegrity();
        }

        @Override
        public void close() throws IOException {
            stored.close();
        }
    }

    private static final class EveryDocument extends NumericDocValues {
        private final int maxDoc;
        private int doc = -1;

        EveryDocument(int maxDoc) {
            this.maxDoc = maxDoc;
        }

        /** As Lucene's writer gives it, so that a merged column is constant and takes no bytes. */
        @Override
        public long longValue() {
            return -1;
        }

        @Override
        public boolean advanceExact(int target) {
            doc = target;
            return true;
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int nextDoc() {
            return advance(doc + 1);
        }

        @Override
        public int advance(int target) {
            doc = target < maxDoc ? target : NO_MORE_DOCS;
            return doc;
        }

        @Override
        public long cost() {
            return maxDoc;
        }
    }
}
