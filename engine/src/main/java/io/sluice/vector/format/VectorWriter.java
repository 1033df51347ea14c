package io.sluice.vector.format;

import io.sluice.vector.cluster.CentroidTree;
import io.sluice.vector.code.Geometry;
import io.sluice.vector.code.Sketches;
import io.sluice.vector.code.WordOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.KnnFieldVectorsWriter;
import org.apache.lucene.codecs.KnnVectorsWriter;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Sorter;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Writes a segment's three parts for vectors, a field at a time. A flush and a merge differ only in how many lists they make. */
final class VectorWriter extends KnnVectorsWriter {
    private static final int VECTORS_IN_A_LIST = 256;

    /** The signs of fewer are all read in the time that it takes to choose among lists. */
    private static final int LEAST_TO_CLUSTER = 8_192;

    /** A list's number has two bytes, and k-means may make a few more than it is asked for. */
    private static final int MOST_LISTS = 60_000;

    private final SegmentWriteState segment;
    private final LongConsumer heap;
    private final List<IndexOutput> parts = new ArrayList<>();
    private final IndexOutput floats;
    private final IndexOutput sketches;
    private final IndexOutput lists;
    private final List<Buffered> buffers = new ArrayList<>();
    private final Map<Integer, VectorLayout> layouts = new TreeMap<>();
    private long bufferedBytes;

    VectorWriter(SegmentWriteState segment, LongConsumer heap) throws IOException {
        this.segment = segment;
        this.heap = heap;
        try {
            floats = create(VectorFormat.FLOATS);
            sketches = create(VectorFormat.SKETCHES);
            lists = create(VectorFormat.LISTS);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(parts);
            throw e;
        }
    }

    private IndexOutput create(String extension) throws IOException {
        String name = IndexFileNames.segmentFileName(segment.segmentInfo.name, segment.segmentSuffix, extension);
        parts.add(segment.directory.createOutput(name, segment.context));
        CodecUtil.writeIndexHeader(
                parts.getLast(),
                VectorFormat.NAME,
                VectorFormat.VERSION,
                segment.segmentInfo.getId(),
                segment.segmentSuffix);
        return parts.getLast();
    }

    @Override
    public KnnFieldVectorsWriter<?> addField(FieldInfo field) {
        buffers.add(new Buffered(field));
        return buffers.getLast();
    }

    /** A refresh waits for it, and a merge soon replaces it, so it has one list. */
    @Override
    public void flush(int maxDoc, Sorter.@Nullable DocMap order) throws IOException {
        for (Buffered buffer : buffers)
            write(buffer.field, NewVectors.flushed(buffer.docs, buffer.vectors, maxDoc, order), 1);
    }

    @Override
    public @Nullable IORunnable mergeOneField(FieldInfo field, MergeState merge) throws IOException {
        NewVectors vectors = NewVectors.merged(field.name, merge);
        write(
                field,
                vectors,
                vectors.count() < LEAST_TO_CLUSTER ? 1 : Math.min(MOST_LISTS, vectors.count() / VECTORS_IN_A_LIST));
        return null;
    }

    private void write(FieldInfo field, NewVectors vectors, int listCount) throws IOException {
        if (vectors.count() == 0) return;
        Geometry geometry = new Geometry(field.getVectorDimension(), field.getVectorSimilarityFunction());
        long bytes = (long) Integer.BYTES * vectors.docs().length()
                + CentroidTree.heapBytes(listCount, geometry.width())
                + ListWriter.heapBytes(vectors.count(), geometry.width());
        heap.accept(bytes);
        try {
            var tree =
                    new CentroidTree(rank -> geometry.pointOf(vectors.byRank().get(rank)), vectors.count(), listCount);
            layouts.put(field.number, write(vectors, geometry, tree));
        } finally {
            heap.accept(-bytes);
        }
    }

    private VectorLayout write(NewVectors vectors, Geometry geometry, CentroidTree tree) throws IOException {
        long floatsStart = floats.getFilePointer();
        long sketchesStart = sketches.getFilePointer();
        long ranksStart = lists.getFilePointer();
        VectorRanks.write(vectors, lists);
        WordOutput toFloats = new WordOutput(floats);
        WordOutput toSketches = new WordOutput(sketches);
        int[] sketch = new int[Sketches.wordsFor(geometry.width())];
        try (ListWriter members = new ListWriter(segment, geometry, tree, vectors.count())) {
            for (int rank = 0, doc = -1; rank < vectors.count(); rank++) {
                doc = vectors.docs().nextSetBit(doc + 1);
                float[] vector = vectors.byRank().get(rank);
                float[] point = geometry.pointOf(vector);
                Sketches.encode(geometry, point, sketch);
                toFloats.write(vector);
                toSketches.write(sketch, sketch.length);
                members.add(doc, point);
            }
            ListWriter.Starts starts = members.writeTo(lists);
            return new VectorLayout(
                    vectors.count(),
                    tree.centroids().size(),
                    floatsStart,
                    sketchesStart,
                    ranksStart,
                    starts.homes(),
                    starts.index(),
                    starts.table());
        }
    }

    @Override
    public void finish() throws IOException {
        long trailer = lists.getFilePointer();
        lists.writeVInt(layouts.size());
        for (Map.Entry<Integer, VectorLayout> field : layouts.entrySet()) {
            lists.writeVInt(field.getKey());
            field.getValue().writeTo(lists);
        }
        lists.writeLong(trailer);
        for (IndexOutput part : parts) CodecUtil.writeFooter(part);
    }

    @Override
    public long ramBytesUsed() {
        return bufferedBytes;
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }

    private final class Buffered extends KnnFieldVectorsWriter<float[]> {
        private final FieldInfo field;
        private final IntArrayList docs = new IntArrayList();
        private final List<float[]> vectors = new ArrayList<>();

        Buffered(FieldInfo field) {
            this.field = field;
        }

        @Override
        public void addValue(int doc, float[] vector) {
            if (!docs.isEmpty() && docs.get(docs.size() - 1) == doc)
                throw new IllegalArgumentException("a document has two vectors in [" + field.name + "]");
            docs.add(doc);
            vectors.add(copyValue(vector));
            bufferedBytes += bytesOfOne();
        }

        @Override
        public float[] copyValue(float[] vector) {
            return vector.clone();
        }

        @Override
        public long ramBytesUsed() {
            return vectors.size() * bytesOfOne();
        }

        private long bytesOfOne() {
            return RamUsageEstimator.NUM_BYTES_ARRAY_HEADER + (field.getVectorDimension() + 3L) * Float.BYTES;
        }
    }
}
