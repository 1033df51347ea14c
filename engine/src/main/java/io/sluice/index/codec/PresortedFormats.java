package io.sluice.index.codec;

import io.sluice.index.draft.Presorted;
import java.io.IOException;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.PointsFormat;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.PointsWriter;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/** Lucene's formats, which write what is {@link Presorted} as they would a flush, and merge each column only once. The files are the same. */
final class PresortedFormats {
    private PresortedFormats() {}

    static DocValuesFormat of(DocValuesFormat plain) {
        return new DocValuesFormat(plain.getName()) {
            @Override
            public DocValuesConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
                return new Columns(plain.fieldsConsumer(state), state.segmentInfo.maxDoc());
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
        private final int maxDoc;
        private boolean recording;

        Columns(DocValuesConsumer plain, int maxDoc) {
            this.maxDoc = maxDoc;
            this.plain = plain;
        }

        @Override
        public void merge(MergeState merge) throws IOException {
            recording = merge.needsIndexSort;
            if (Presorted.isAlone(merge.docValuesProducers)) addAll(merge.mergeFieldInfos, merge.docValuesProducers[0]);
            else if (recording) super.merge(merge);
            else plain.merge(merge);
        }

        private DocValuesProducer sourceOf(FieldInfo field, DocValuesProducer values) throws IOException {
            return recording ? RecordedColumn.of(field, values, maxDoc) : values;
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
            plain.addNumericField(field, sourceOf(field, values));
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
            plain.addSortedNumericField(field, sourceOf(field, values));
        }

        @Override
        public void addSortedSetField(FieldInfo field, DocValuesProducer values) throws IOException {
            plain.addSortedSetField(field, sourceOf(field, values));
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
