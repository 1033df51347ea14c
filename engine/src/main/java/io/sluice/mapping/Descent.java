package io.sluice.mapping;

import io.sluice.index.document.Families;
import io.sluice.index.reader.LiveSegment;
import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Two levels of one segment, one inside the other. Deleted documents are in both. The bits must not be changed.
 *
 * @param parents the documents of the outer level
 * @param children those of the inner
 */
public record Descent(FixedBitSet parents, FixedBitSet children) {
    /** Null if the segment has no nested document. */
    public static @Nullable Descent of(LeafReader segment, String outer, String inner) throws IOException {
        Families families = familiesOf(segment);
        return families == null ? null : new Descent(families.at(outer, segment), families.at(inner, segment));
    }

    /** Null if the segment has no nested document. */
    public static @Nullable Families familiesOf(LeafReader segment) throws IOException {
        return LiveSegment.familiesOf(segment);
    }

    /** The documents of a level that are not deleted. A nested one lives as long as its root. */
    public static IntPredicate livingAt(LeafReader segment, String level) throws IOException {
        Bits live = segment.getLiveDocs();
        IntPredicate isLive = doc -> live == null || live.get(doc);
        if (level.isEmpty()) return isLive;
        Descent descent = of(segment, "", level);
        return doc -> descent != null && descent.children().get(doc) && isLive.test(descent.parentFrom(doc));
    }

    /** Whether the objects of one level lie inside those of another. The root's path is empty. */
    public static boolean isInside(String inner, String outer) {
        return outer.isEmpty() ? !inner.isEmpty() : inner.startsWith(outer + '.');
    }

    /** The first child of a parent. If it has none, some later document. */
    public int firstChildOf(int parent) {
        return childFrom(Families.startOf(parent, parents));
    }

    /** The first child of any parent at or after a document, or the end of all documents. */
    public int childFrom(int doc) {
        return doc < children.length() ? children.nextSetBit(doc) : DocIdSetIterator.NO_MORE_DOCS;
    }

    /** For a child, its parent. For any document, the first parent at or after it, or the end of all documents. */
    public int parentFrom(int doc) {
        return doc < parents.length() ? parents.nextSetBit(doc) : DocIdSetIterator.NO_MORE_DOCS;
    }
}
