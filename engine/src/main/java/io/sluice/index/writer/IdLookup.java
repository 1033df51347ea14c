package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads documents by id from one of a writer's flushes. It serves one thread at a time. */
final class IdLookup {
    private static final int FURTHEST_GUESS = 8;

    private final IdSeeker seeker;
    private final Map<String, Leaf> leaves = new HashMap<>();

    /** Of the live document after the last that was found, if that is in the same segment. */
    private @Nullable DocLocation following;

    /** Whether the last id was that of such a document. A reindex asks for them in their order, and so needs no search. */
    private boolean inOrder;

    /** @param documents costly to make for each lookup, and valid only while this very reader is open, since a source's vectors come from it */
    private record Leaf(SegmentReader segment, StoredDocuments documents, Amendments amendments) {
        /** Null if it is not near, or may be nested. */
        @Nullable
        DocLocation after(DocLocation place) {
            if (segment.getFieldInfos().fieldInfo(MetadataFields.NESTED_PATH) != null) return null;
            Bits live = segment.getLiveDocs();
            int end = Math.min(segment.maxDoc() - 1, place.doc() + FURTHEST_GUESS);
            for (int doc = place.doc() + 1; doc <= end; doc++) {
                if (live == null || live.get(doc)) return new DocLocation(place.segment(), doc);
            }
            return null;
        }
    }

    IdLookup(IdLookups.Flush flush, @Nullable IdLookup previous) throws IOException {
        this.seeker = new IdSeeker(
                flush.segments(), flush.filters(), flush.sharedFilters(), previous == null ? null : previous.seeker);
        for (SegmentReader segment : flush.segments()) {
            String name = segment.getSegmentName();
            Leaf known = previous == null ? null : previous.leaves.get(name);
            StoredDocuments documents =
                    known != null && known.segment.equals(segment) ? known.documents : new StoredDocuments(segment);
            leaves.put(
                    name,
                    new Leaf(
                            segment,
                            documents,
                            Objects.requireNonNull(flush.amendments().get(name))));
        }
    }

    ShardWriter.@Nullable Found find(String id, boolean withSource, List<String> fields) throws IOException {
        if (inOrder && following != null) {
            StoredDocument guessed = leafOf(following).documents.read(following.doc(), withSource);
            if (guessed.id().equals(id)) return found(guessed, following, withSource, fields);
        }
        BytesRef term = new BytesRef(id);
        DocLocation place = seeker.find(term);
        inOrder = place != null && place.equals(following);
        if (place == null) return null;
        StoredDocument written = leafOf(place).documents.read(place.doc(), withSource);
        if (!written.id().equals(id) && !new BytesRef(written.id()).equals(term))
            throw new CorruptIndexException("an id leads to another document", place.segment());
        return found(written, place, withSource, fields);
    }

    private Leaf leafOf(DocLocation place) {
        return Objects.requireNonNull(leaves.get(place.segment()));
    }

    private ShardWriter.Found found(StoredDocument written, DocLocation place, boolean withSource, List<String> fields)
            throws IOException {
        Leaf leaf = leafOf(place);
        following = leaf.after(place);
        Amendment amendment = withSource ? leaf.amendments.find(place.doc()) : leaf.amendments.findOwn(place.doc());
        List<Long> values = new ArrayList<>(fields.size());
        for (String field : fields) {
            SortedNumericDocValues column = leaf.segment.getSortedNumericDocValues(field);
            if (column == null || !column.advanceExact(place.doc()) || column.docValueCount() > 1) break;
            values.add(amendment == null ? column.nextValue() : amendment.valueOf(field, column.nextValue()));
        }
        return new ShardWriter.Found(amendment == null ? written : amendment.applyTo(written), place, values);
    }
}
