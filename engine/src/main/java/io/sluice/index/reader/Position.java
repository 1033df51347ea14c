package io.sluice.index.reader;

import io.sluice.index.amendment.AmendedValues;
import io.sluice.index.amendment.Amendments;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What has happened to a segment by some checkpoint: its deletes and its amendments. Whoever derives something costly from
 * a segment notes the position that it reflects, and corrects it for the documents {@link #changedSince changed since}.
 * It is immutable, holds no file open, and shares most of its memory with the positions near it.
 */
public final class Position {
    private final Deletes deletes;
    private final Amendments amendments;

    Position(Deletes deletes, Amendments amendments) {
        this.deletes = deletes;
        this.amendments = amendments;
    }

    /** The same segment as it was written, with nothing deleted or amended. */
    public Position original() {
        return new Position(Deletes.none(deletes.maxDoc()), amendments.none());
    }

    public boolean isLive(int doc) {
        return !deletes.has(doc);
    }

    public int deletedCount() {
        return deletes.count();
    }

    /** Whether any document's value of the field is not the one that the segment's files have. */
    public boolean amends(String field) {
        return amendments.amends(field);
    }

    public List<String> amendedFields() {
        return amendments.fields();
    }

    public AmendedValues values(String field) {
        return amendments.values(field);
    }

    public Amendments amendments() {
        return amendments;
    }

    /** At most. Deletes are a bit for each document, in the pages that have any. */
    long heapBytes() {
        return amendments.heapBytes() + (deletedCount() == 0 ? 0 : deletes.maxDoc() / Byte.SIZE);
    }

    /** The heap that keeping this position takes beside keeping the other, which is of the same segment. */
    public long bytesNotSharedWith(Position other) {
        return deletes.bytesNotSharedWith(other.deletes) + amendments.bytesNotSharedWith(other.amendments);
    }

    Deletes deletes() {
        return deletes;
    }

    /**
     * The documents, ascending, that are live at only one of the two positions, or whose value in one of these fields may
     * differ. The other position is of the same segment, and may be earlier or later.
     */
    public int[] changedSince(Position other, Collection<String> fields) {
        IntStream.Builder docs = IntStream.builder();
        deletes.forEachDifference(other.deletes, docs);
        return withAmended(docs, other, fields);
    }

    /** The same, leaving deletes out of account. */
    public int[] amendedSince(Position other, Collection<String> fields) {
        return withAmended(IntStream.builder(), other, fields);
    }

    @SuppressWarnings("ReferenceEquality")
    private int[] withAmended(IntStream.Builder docs, Position other, Collection<String> fields) {
        if (amendments == other.amendments) return docs.build().toArray();
        for (String field : fields) {
            if (amends(field) || other.amends(field)) values(field).forEachDifference(other.values(field), docs);
        }
        int[] all = docs.build().toArray();
        Arrays.sort(all);
        int count = 0;
        for (int doc : all) {
            if (count == 0 || all[count - 1] != doc) all[count++] = doc;
        }
        return Arrays.copyOf(all, count);
    }
}
