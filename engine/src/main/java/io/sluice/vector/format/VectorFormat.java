package io.sluice.vector.format;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.KnnVectorsWriter;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/** Lucene's way in to the vectors of a segment. Only vectors of floats are supported. */
public final class VectorFormat extends KnnVectorsFormat {
    public static final int MAX_DIMENSION = 16_000;

    /** The extension of the part with the floats, of which a search reads only those of its hits. */
    public static final String FLOATS = "vec";

    static final String SKETCHES = "vsk";
    static final String LISTS = "vls";
    static final String NAME = "SluiceVectors";
    static final int VERSION = 0;

    private final LongConsumer heap;

    /** @param heap is told of the bytes that writing a field takes, and afterwards of as many less */
    public VectorFormat(LongConsumer heap) {
        super(NAME);
        this.heap = heap;
    }

    @Override
    public KnnVectorsWriter fieldsWriter(SegmentWriteState state) throws IOException {
        return new VectorWriter(state, heap);
    }

    @Override
    public KnnVectorsReader fieldsReader(SegmentReadState state) throws IOException {
        return new VectorReader(state);
    }

    @Override
    public int getMaxDimensions(String field) {
        return MAX_DIMENSION;
    }
}
