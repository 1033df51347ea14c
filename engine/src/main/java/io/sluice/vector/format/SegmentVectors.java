package io.sluice.vector.format;

import io.sluice.vector.code.Geometry;
import io.sluice.vector.code.Sketches;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one field of one segment, deleted documents' too. A vector's <i>rank</i>, which Lucene calls its ordinal, is its place
 * in the order of their documents. One thread at a time may read them, in any order.
 */
public final class SegmentVectors extends FloatVectorValues {
    private final VectorReader reader;
    private final VectorLayout layout;
    private final VectorRanks ranks;
    private final IndexInput floats;
    private final IndexInput sketches;
    private final int dimension;
    private float[] vector = {};

    SegmentVectors(VectorReader reader, VectorLayout layout, int dimension) throws IOException {
        this.reader = reader;
        this.layout = layout;
        this.dimension = dimension;
        this.ranks = new VectorRanks(reader.lists.randomAccessSlice(0, reader.lists.length()), layout, reader.maxDoc);
        this.floats = reader.floats.clone();
        this.sketches = reader.sketches.clone();
    }

    /** Null if no document of the segment has one. */
    public static @Nullable SegmentVectors of(LeafReader segment, String field) throws IOException {
        return segment.getFloatVectorValues(field) instanceof SegmentVectors own && own.size() > 0 ? own : null;
    }

    /** Null if the document has none. The next call overwrites it. */
    public float @Nullable [] vectorOf(int doc) throws IOException {
        int rank = rankOf(doc);
        return rank < 0 ? null : vectorValue(rank);
    }

    /** Negative if the document has no vector. */
    public int rankOf(int doc) throws IOException {
        return ranks.rankOf(doc);
    }

    @Override
    public float[] vectorValue(int rank) throws IOException {
        if (vector.length == 0) vector = new float[dimension];
        floats.seek(startOf(rank));
        floats.readFloats(vector, 0, dimension);
        return vector;
    }

    /** Starts reading a vector from the disk, so that the waits for several overlap. */
    public void prefetch(int rank) throws IOException {
        floats.prefetch(startOf(rank), (long) dimension * Float.BYTES);
    }

    private long startOf(int rank) {
        return layout.floatsStart() + (long) rank * dimension * Float.BYTES;
    }

    public void readSketch(int rank, int[] into, int at) throws IOException {
        int words = Sketches.wordsFor(Geometry.widthOf(dimension));
        sketches.seek(layout.sketchesStart() + (long) rank * words * Integer.BYTES);
        sketches.readInts(into, at, words);
    }

    public SignLists lists() throws IOException {
        return new SignLists(reader.lists, layout);
    }

    @Override
    public int dimension() {
        return dimension;
    }

    @Override
    public int size() {
        return layout.count();
    }

    @Override
    public int ordToDoc(int rank) {
        try {
            return ranks.docOf(rank);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DocIndexIterator iterator() {
        return ranks.iterator();
    }

    @Override
    public SegmentVectors copy() throws IOException {
        return new SegmentVectors(reader, layout, dimension);
    }
}
