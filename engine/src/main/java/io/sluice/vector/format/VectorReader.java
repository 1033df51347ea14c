package io.sluice.vector.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;

/** A segment's parts for vectors. It keeps nothing of them in the heap but where each field is. Any thread may call it. */
final class VectorReader extends KnnVectorsReader {
    /** Of a field whose documents have all been merged away. */
    private static final VectorLayout EMPTY = new VectorLayout(0, 0, 0, 0, 0, 0, 0, 0);

    final IndexInput floats;
    final IndexInput sketches;
    final IndexInput lists;
    final int maxDoc;
    private final FieldInfos fields;
    private final List<IndexInput> parts = new ArrayList<>();
    private final Map<Integer, VectorLayout> layouts = new HashMap<>();

    VectorReader(SegmentReadState segment) throws IOException {
        this.fields = segment.fieldInfos;
        this.maxDoc = segment.segmentInfo.maxDoc();
        try {
            floats = open(segment, VectorFormat.FLOATS);
            sketches = open(segment, VectorFormat.SKETCHES);
            lists = open(segment, VectorFormat.LISTS);
            lists.seek(lists.length() - CodecUtil.footerLength() - Long.BYTES);
            lists.seek(lists.readLong());
            for (int left = lists.readVInt(); left > 0; left--)
                layouts.put(lists.readVInt(), VectorLayout.readFrom(lists));
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(parts);
            throw e;
        }
    }

    private IndexInput open(SegmentReadState segment, String extension) throws IOException {
        String name = IndexFileNames.segmentFileName(segment.segmentInfo.name, segment.segmentSuffix, extension);
        parts.add(segment.directory.openInput(name, segment.context));
        CodecUtil.checkIndexHeader(
                parts.getLast(),
                VectorFormat.NAME,
                VectorFormat.VERSION,
                VectorFormat.VERSION,
                segment.segmentInfo.getId(),
                segment.segmentSuffix);
        return parts.getLast();
    }

    @Override
    public SegmentVectors getFloatVectorValues(String name) throws IOException {
        FieldInfo field = fields.fieldInfo(name);
        return new SegmentVectors(this, layouts.getOrDefault(field.number, EMPTY), field.getVectorDimension());
    }

    @Override
    public ByteVectorValues getByteVectorValues(String field) {
        throw new UnsupportedOperationException("every vector is stored as floats");
    }

    @Override
    public void search(String field, float[] target, KnnCollector collector, AcceptDocs accepted) {
        throw new UnsupportedOperationException("a shard's segments are searched together");
    }

    @Override
    public void search(String field, byte[] target, KnnCollector collector, AcceptDocs accepted) {
        throw new UnsupportedOperationException("every vector is stored as floats");
    }

    @Override
    public void checkIntegrity() throws IOException {
        for (IndexInput part : parts) CodecUtil.checksumEntireFile(part);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }
}
