package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds documents by id in one of a writer's readers. It serves one thread at a time. */
final class IdLookup {
    /** Newest first, since the items that change most are in the newest segments. */
    private final List<Leaf> leaves = new ArrayList<>();

    private final Map<String, Cursors> cursorsBySegment = new HashMap<>();

    private record Leaf(Cursors cursors, @Nullable Bits live) {}

    /** What is costly to make for each lookup. It is valid for as long as any reader of the segment is open. */
    private static final class Cursors {
        private final TermsEnum ids;
        private final StoredDocuments documents;
        private @Nullable PostingsEnum postings;

        Cursors(SegmentReader segment) throws IOException {
            this.ids = Terms.getTerms(segment, MetadataFields.ID).iterator();
            this.documents = new StoredDocuments(segment);
        }
    }

    IdLookup(List<SegmentReader> segments, @Nullable IdLookup previous) throws IOException {
        for (SegmentReader segment : segments.reversed()) {
            Cursors cursors = previous == null ? null : previous.cursorsBySegment.get(segment.getSegmentName());
            if (cursors == null) cursors = new Cursors(segment);
            cursorsBySegment.put(segment.getSegmentName(), cursors);
            leaves.add(new Leaf(cursors, segment.getLiveDocs()));
        }
    }

    @Nullable
    StoredDocument find(String id, boolean withSource) throws IOException {
        BytesRef term = new BytesRef(id);
        for (Leaf leaf : leaves) {
            Cursors cursors = leaf.cursors();
            if (!cursors.ids.seekExact(term)) continue;
            PostingsEnum docs = cursors.ids.postings(cursors.postings, PostingsEnum.NONE);
            cursors.postings = docs;
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (leaf.live() == null || leaf.live().get(doc)) return cursors.documents.read(doc, withSource);
            }
        }
        return null;
    }
}
