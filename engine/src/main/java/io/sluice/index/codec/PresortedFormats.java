package io.sluice.index.codec;

import io.sluice.index.draft.Presorted;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.PointsFormat;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.PointsWriter;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.OrdinalMap;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** Lucene's formats, which write what is {@link Presorted} as they would a flush, and merge columns by {@link MergedColumns}. The files are the same. */
final class PresortedFormats {
    private PresortedFormats() {}

    static DocValuesFormat of(DocValuesFormat plain) {
        return new DocValuesFormat(plain.getName()) {
            @Override
            public DocValuesConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
                return new Columns(plain.fieldsConsumer(state));
            }

            @Override
            public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
                return plain.fieldsProducer(state);
            }
        };
    }

    static PointsFormat of(PointsFormat plain) {
        return new PointsFormat() {
            @Override
            public PointsWriter fieldsWriter(SegmentWriteState state) throws IOException {
                return new Trees(plain.fieldsWriter(state));
            }

            @Override
            public PointsReader fieldsReader(SegmentReadState state) throws IOException {
                return plain.fieldsReader(state);
            }
        };
    }

    private static final class Columns extends DocValuesConsumer {
        private final DocValuesConsumer plain;
        private @Nullable MergedColumns columns;

        Columns(DocValuesConsumer plain) {
            this.plain = plain;
        }

        @Override
        public void merge(MergeState merge) throws IOException {
            if (Presorted.isAlone(merge.docValuesProducers)) {
                addAll(merge.mergeFieldInfos, merge.docValuesProducers[0]);
                return;
            }
            columns = MergedColumns.of(merge);
            if (columns == null) plain.merge(merge);
            else super.merge(merge);
        }

        @Override
        public void mergeNumericField(FieldInfo field, MergeState merge) throws IOException {
            if (columns != null && columns.takes(field)) addNumericField(field, columns.numbers(field));
            else super.mergeNumericField(field, merge);
        }

        @Override
        public void mergeSortedNumericField(FieldInfo field, MergeState merge) throws IOException {
            if (columns != null && columns.takes(field)) addSortedNumericField(field, columns.numbers(field));
            else super.mergeSortedNumericField(field, merge);
        }

        @Override
        public void mergeSortedField(FieldInfo field, MergeState merge) throws IOException {
            if (columns == null || !columns.takes(field)) {
                super.mergeSortedField(field, merge);
                return;
            }
            OrdinalMap ordinals = createOrdinalMapForSortedDV(field, merge);
            SortedSetDocValues terms = DocValues.singleton(getMergedSortedSetDocValues(field, merge, ordinals));
            addSortedField(field, columns.column(field, ordinals, terms));
        }

        @Override
        public void mergeSortedSetField(FieldInfo field, MergeState merge) throws IOException {
            if (columns == null || !columns.takes(field)) {
                super.mergeSortedSetField(field, merge);
                return;
            }
            List<SortedSetDocValues> each = selectLeavesToMerge(field, merge);
            OrdinalMap ordinals = createOrdinalMapForSortedSetDV(each, merge);
            SortedSetDocValues terms = getMergedSortedSetDocValues(field, merge, ordinals, each);
            addSortedSetField(field, columns.column(field, ordinals, terms));
        }

        private void addAll(FieldInfos fields, DocValuesProducer values) throws IOException {
            for (FieldInfo field : fields) {
                switch (field.getDocValuesType()) {
                    case NONE -> {}
                    case NUMERIC -> addNumericField(field, values);
                    case BINARY -> addBinaryField(field, values);
                    case SORTED -> addSortedField(field, values);
                    case SORTED_NUMERIC -> addSortedNumericField(field, values);
                    case SORTED_SET -> addSortedSetField(field, values);
                }
            }
        }

        @Override
        public void addNumericField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addNumericField(field, values);
        }

        @Override
        public void addBinaryField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addBinaryField(field, values);
        }

        @Override
        public void addSortedField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addSortedField(field, values);
        }

        @Override
        public void addSortedNumericField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addSortedNumericField(field, values);
        }

        @Override
        public void addSortedSetField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addSortedSetField(field, values);
        }

        @Override
        public void close() throws IOException {
            plain.close();
        }
    }

    private static final class Trees extends PointsWriter {
        private final PointsWriter plain;

        Trees(PointsWriter plain) {
            this.plain = plain;
        }

        @Override
        public void merge(MergeState merge) throws IOException {
            if (!Presorted.isAlone(merge.pointsReaders)) {
                plain.merge(merge);
                return;
            }
            for (FieldInfo field : merge.mergeFieldInfos) {
                if (field.getPointDimensionCount() > 0) writeField(field, merge.pointsReaders[0]);
            }
            finish();
        }

        @Override
        public void writeField(FieldInfo field, PointsReader values) throws IOException {
            plain.writeField(field, values);
        }

        @Override
        public void finish() throws IOException {
            plain.finish();
        }

        @Override
        public void close() throws IOException {
            plain.close();
        }
    }
}
