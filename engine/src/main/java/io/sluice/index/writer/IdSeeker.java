package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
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

/** Finds the live document with an id among some of a writer's segments. It serves one thread at a time. */
final class IdSeeker {
    /** Newest first, since the items that change most are in the newest segments. */
    private final List<Run> runs = new ArrayList<>();

    private final Map<String, Cursor> cursors = new HashMap<>();

    /** Neighbouring segments, and a filter that has all their ids. */
    private record Run(IdFilter filter, List<Leaf> leaves) {}

    private record Leaf(SegmentReader segment, IdFilter filter, Cursor cursor) {}

    /** Costly to make for each id. It is valid for as long as any reader of the segment is open. */
    private static final class Cursor {
        private @Nullable TermsEnum ids;
        private @Nullable PostingsEnum postings;
    }

    IdSeeker(List<SegmentReader> segments) {
        this(segments, Map.of(), Map.of(), null);
    }

    /** It takes over the cursors of {@code previous}, so the two must not be used at once. */
    IdSeeker(
            List<SegmentReader> segments,
            Map<String, IdFilter> filters,
            Map<String, IdFilter> sharedFilters,
            @Nullable IdSeeker previous) {
        for (SegmentReader segment : segments.reversed()) {
            Cursor cursor = previous == null ? null : previous.cursors.get(segment.getSegmentName());
            if (cursor == null) cursor = new Cursor();
            cursors.put(segment.getSegmentName(), cursor);
            IdFilter shared = sharedFilters.getOrDefault(segment.getSegmentName(), IdFilter.NONE);
            if (runs.isEmpty() || !runs.getLast().filter().equals(shared)) runs.add(new Run(shared, new ArrayList<>()));
            runs.getLast()
                    .leaves()
                    .add(new Leaf(segment, filters.getOrDefault(segment.getSegmentName(), IdFilter.NONE), cursor));
        }
    }

    @Nullable
    DocLocation find(BytesRef id) throws IOException {
        long hash = IdFilter.hash(id);
        for (Run run : runs) {
            DocLocation place = run.filter().mayHave(hash) ? find(id, hash, run.leaves()) : null;
            if (place != null) return place;
        }
        return null;
    }

    private static @Nullable DocLocation find(BytesRef id, long hash, List<Leaf> leaves) throws IOException {
        for (Leaf leaf : leaves) {
            if (!leaf.filter().mayHave(hash)) continue;
            Cursor cursor = leaf.cursor();
            if (cursor.ids == null)
                cursor.ids = Terms.getTerms(leaf.segment(), MetadataFields.ID).iterator();
            if (!cursor.ids.seekExact(id)) continue;
            PostingsEnum docs = cursor.ids.postings(cursor.postings, PostingsEnum.NONE);
            cursor.postings = docs;
            Bits live = leaf.segment().getLiveDocs();
            // Nested documents have the id too, and come before their root.
            int last = -1;
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (live == null || live.get(doc)) last = doc;
            }
            if (last >= 0) return new DocLocation(leaf.segment().getSegmentName(), last);
        }
        return null;
    }
}
