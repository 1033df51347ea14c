package io.sluice.index.reader;

import io.sluice.index.amendment.AmendedValues;
import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Families;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * What has happened to a segment by some checkpoint: its deletes and its amendments. Whoever derives something costly from
 * a segment keeps the position's {@link Mark}, and corrects it from the segment's {@link ChangeFeed}.
 * It is immutable, holds no file open, and shares most of its memory with the positions near it.
 *
 * <p>A nested document counts as deleted here, so that no search has to know of them. Only what starts from a root reaches them.
 */
public final class Position {
    /** The {@link #removed} documents and the nested ones. */
    private final Deletes deletes;

    private final Deletes removed;
    private final Amendments amendments;
    private final @Nullable Families families;

    private Position(Deletes deletes, Deletes removed, Amendments amendments, @Nullable Families families) {
        this.deletes = deletes;
        this.removed = removed;
        this.amendments = amendments;
        this.families = families;
    }

    static Position unamended(SegmentReader core, Deletes removed) throws IOException {
        return of(removed, Amendments.none(core), Families.of(core));
    }

    private static Position of(Deletes removed, Amendments amendments, @Nullable Families families) {
        return new Position(
                families == null ? removed : removed.hidingAllBut(families.roots(), null, null),
                removed,
                amendments,
                families);
    }

    /** Another position of the same segment. */
    @SuppressWarnings("ReferenceEquality")
    Position with(Deletes nowRemoved, Amendments nowAmended) {
        Deletes hidden = nowRemoved == removed
                ? deletes
                : families == null ? nowRemoved : nowRemoved.hidingAllBut(families.roots(), removed, deletes);
        return new Position(hidden, nowRemoved, nowAmended, families);
    }

    /** Null if the segment has no nested document. */
    public @Nullable Families families() {
        return families;
    }

    /** How many documents the writer has deleted, nested ones included. */
    public int removedCount() {
        return removed.count();
    }

    /** The writer's live documents, nested ones included. Null if that is all. */
    public @Nullable Bits unremoved() {
        return removed.count() == 0 ? null : removed.liveDocs().asReadOnlyBits();
    }

    Deletes removed() {
        return removed;
    }

    /** The same segment as it was written, with nothing deleted or amended. */
    public Position original() {
        return of(Deletes.none(deletes.maxDoc()), amendments.none(), families);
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

    public AmendedValues values(String field) {
        return amendments.values(field);
    }

    public Amendments amendments() {
        return amendments;
    }

    /** At most. Deletes are a bit for each document, in the pages that have any. */
    long heapBytes() {
        return amendments.heapBytes()
                + (removedCount() == 0 ? 0 : deletes.maxDoc() / Byte.SIZE)
                + (families == null ? 0 : families.heapBytes() + deletes.maxDoc() / Byte.SIZE);
    }

    /** The heap that keeping this position takes beside keeping the other, which is of the same segment. */
    public long bytesNotSharedWith(Position other) {
        return deletes.bytesNotSharedWith(other.deletes)
                + (families == null ? 0 : removed.bytesNotSharedWith(other.removed))
                + amendments.bytesNotSharedWith(other.amendments);
    }

    Deletes deletes() {
        return deletes;
    }

    /** The documents, ascending, that an earlier position had not removed, and that have been deleted or amended since. */
    int[] changedSince(Position earlier) {
        IntStream.Builder docs = IntStream.builder();
        deletes.forEachDifference(earlier.deletes, docs);
        IntStream.of(amendments.docsAfter(earlier.amendments.lastSeqNo())).forEach(docs);
        return docs.build()
                .filter(doc -> !earlier.removed.has(doc))
                .sorted()
                .distinct()
                .toArray();
    }
}
