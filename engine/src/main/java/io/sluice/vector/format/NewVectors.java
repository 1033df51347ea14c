package io.sluice.vector.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.KnnVectorsWriter;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.KnnVectorValues;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Sorter;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one field of a segment that is being written. A vector's <i>rank</i> is its place in the order of their documents.
 *
 * @param docs those that have one
 * @param byRank gives a vector, which its next call may overwrite
 */
record NewVectors(FixedBitSet docs, int count, Reading byRank) {
    interface Reading {
        float[] get(int rank) throws IOException;
    }

    /** @param order null if the documents keep theirs */
    static NewVectors flushed(IntArrayList docs, List<float[]> vectors, int maxDoc, Sorter.@Nullable DocMap order) {
        int[] places = new int[maxDoc];
        FixedBitSet having = new FixedBitSet(maxDoc);
        for (int i = 0; i < docs.size(); i++) {
            int doc = order == null ? docs.get(i) : order.oldToNew(docs.get(i));
            having.set(doc);
            places[doc] = i;
        }
        return new NewVectors(having, closeUp(places, having), rank -> vectors.get(places[rank]));
    }

    static NewVectors merged(String field, MergeState merge) throws IOException {
        int[] places = new int[merge.segmentInfo.maxDoc()];
        FixedBitSet having = new FixedBitSet(places.length);
        List<FloatVectorValues> sources = new ArrayList<>();
        IntArrayList firstPlaces = new IntArrayList();
        int first = 0;
        for (int i = 0; i < merge.knnVectorsReaders.length; i++) {
            if (!KnnVectorsWriter.MergedVectorValues.hasVectorValues(merge.fieldInfos[i], field)) continue;
            FloatVectorValues source = merge.knnVectorsReaders[i].getFloatVectorValues(field);
            KnnVectorValues.DocIndexIterator old = source.iterator();
            while (old.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                int doc = merge.docMaps[i].get(old.docID());
                if (doc < 0) continue;
                having.set(doc);
                places[doc] = first + old.index();
            }
            sources.add(source);
            firstPlaces.add(first);
            first += source.size();
        }
        int[] starts = firstPlaces.toArray();
        return new NewVectors(having, closeUp(places, having), rank -> {
            merge.checkAborted();
            int source = ReaderUtil.subIndex(places[rank], starts);
            return sources.get(source).vectorValue(places[rank] - starts[source]);
        });
    }

    /** Turns places by document into places by rank, and returns how many there are. */
    private static int closeUp(int[] places, FixedBitSet having) {
        int count = 0;
        for (int doc = 0; doc < places.length; doc++) {
            if (having.get(doc)) places[count++] = places[doc];
        }
        return count;
    }
}
