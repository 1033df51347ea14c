package io.sluice.index.codec;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.codecs.FieldInfosFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;

/** Reads a segment's fields so that equal names and attributes are held once. Their copies would be a third of its heap. */
final class SharedFieldInfos extends FieldInfosFormat {
    private final FieldInfosFormat plain;

    SharedFieldInfos(FieldInfosFormat plain) {
        this.plain = plain;
    }

    @Override
    public FieldInfos read(Directory directory, SegmentInfo segment, String suffix, IOContext context)
            throws IOException {
        FieldInfos read = plain.read(directory, segment, suffix, context);
        Map<Map<String, String>, Map<String, String>> attributes = new HashMap<>();
        FieldInfo[] shared = new FieldInfo[read.size()];
        int next = 0;
        for (FieldInfo field : read) {
            shared[next++] = new FieldInfo(
                    field.name.intern(),
                    field.number,
                    field.hasTermVectors(),
                    field.omitsNorms(),
                    field.hasPayloads(),
                    field.getIndexOptions(),
                    field.getDocValuesType(),
                    field.docValuesSkipIndexType(),
                    field.getDocValuesGen(),
                    attributes.computeIfAbsent(field.attributes(), same -> same),
                    field.getPointDimensionCount(),
                    field.getPointIndexDimensionCount(),
                    field.getPointNumBytes(),
                    field.getVectorDimension(),
                    field.getVectorEncoding(),
                    field.getVectorSimilarityFunction(),
                    field.isSoftDeletesField(),
                    field.isParentField());
        }
        return new FieldInfos(EarlierSegments.withParents(segment, shared));
    }

    @Override
    public void write(Directory directory, SegmentInfo segment, String suffix, FieldInfos fields, IOContext context)
            throws IOException {
        plain.write(directory, segment, suffix, fields, context);
    }
}
