package io.sluice.vector.format;

import io.sluice.vector.code.SignBlock;
import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/** Reads the lists of one field of one segment, one at a time. One thread uses it. */
public final class SignLists {
    private final IndexInput in;
    private final RandomAccessInput tables;
    private final VectorLayout layout;
    private int unread;

    SignLists(IndexInput part, VectorLayout layout) throws IOException {
        this.in = part.clone();
        this.tables = part.randomAccessSlice(0, part.length());
        this.layout = layout;
    }

    public int count() {
        return layout.lists();
    }

    /** The list that has the vector of that rank. There must be several. */
    public int homeOf(int rank) throws IOException {
        return Short.toUnsignedInt(tables.readShort(layout.homesStart() + (long) rank * Short.BYTES));
    }

    /** Turns to a list, whose members' ids are their documents, and reads its centroid. Returns its size. */
    public int open(int list, float[] centroid) throws IOException {
        return openAt(tables.readLong(layout.tableStart() + (long) list * Long.BYTES), centroid);
    }

    /** Likewise for the list whose members are the centroids of the others, in order. There must be several. */
    public void openIndex(float[] centroid) throws IOException {
        openAt(layout.indexStart(), centroid);
    }

    private int openAt(long start, float[] centroid) throws IOException {
        in.seek(start);
        in.readFloats(centroid, 0, centroid.length);
        unread = in.readInt();
        return unread;
    }

    /** Reads the open list's next members. Returns false if it has no more. */
    public boolean next(SignBlock block) throws IOException {
        if (unread == 0) return false;
        block.readFrom(in, Math.min(unread, SignBlock.MOST_MEMBERS));
        unread -= block.size();
        return true;
    }
}
