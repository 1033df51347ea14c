package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Amendment;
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
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads documents by id from one of a writer's flushes. It serves one thread at a time. */
final class IdLookup {
    private final IdSeeker seeker;
    private final Map<String, Leaf> leaves = new HashMap<>();

    /** @param documents costly to make for each lookup, and valid only while this very reader is open, since a source's vectors come from it */
    private record Leaf(SegmentReader segment, StoredDocuments documents, Amendments amendments) {}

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
        BytesRef term = new BytesRef(id);
        DocLocation place = seeker.find(term);
        if (place == null) return null;
        Leaf leaf = Objects.requireNonNull(leaves.get(place.segment()));
        StoredDocument written = leaf.documents.read(place.doc(), withSource);
        if (!new BytesRef(written.id()).equals(term))
            throw new CorruptIndexException("an id leads to another document", place.segment());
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
