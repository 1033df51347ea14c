package io.sluice.vector.format;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Where one field's vectors are in a segment's parts. The first two starts are in parts of their own, and the others in that of lists.
 *
 * @param count how many documents have a vector
 * @param ranksStart which documents those are, unless they are all
 * @param homesStart the list of each vector
 * @param indexStart the list whose members are the other lists' centroids
 * @param tableStart where each list starts
 */
record VectorLayout(
        int count,
        int lists,
        long floatsStart,
        long sketchesStart,
        long ranksStart,
        long homesStart,
        long indexStart,
        long tableStart) {
    static VectorLayout readFrom(DataInput in) throws IOException {
        return new VectorLayout(
                in.readVInt(),
                in.readVInt(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong(),
                in.readVLong());
    }

    void writeTo(DataOutput out) throws IOException {
        for (long number :
                new long[] {count, lists, floatsStart, sketchesStart, ranksStart, homesStart, indexStart, tableStart})
            out.writeVLong(number);
    }
}
