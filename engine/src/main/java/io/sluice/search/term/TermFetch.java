package io.sluice.search.term;

import io.sluice.search.column.DocLanes;
import org.jspecify.annotations.Nullable;

/**
 * Brings what is held of a term into the processor's cache, for all of a shard's segments at once. In each segment that is a chain of
 * trips to memory, of which every one waits for the last. A search would go down the chains in turn, and here they overlap.
 * journal/where-a-search-goes.md has the figures.
 */
final class TermFetch {
    private TermFetch() {}

    static void docs(@Nullable SegmentTerm[] segments) {
        long seen = 0;
        for (SegmentTerm here : segments) {
            HeldDocs docs = here == null ? null : here.docs;
            if (docs != null) seen += docs.touch();
        }
        for (SegmentTerm here : segments) {
            HeldDocs docs = here == null ? null : here.docs;
            PostingList list = docs == null ? null : docs.list();
            if (list != null) seen += list.touchBeginning();
        }
        DocLanes.use(seen);
    }

    static void notes(@Nullable SegmentTerm[] segments) {
        long seen = 0;
        for (SegmentTerm here : segments) {
            PostingNotes notes = here == null ? null : here.notes;
            if (notes != null) seen += notes.touch();
        }
        for (SegmentTerm here : segments) {
            PostingNotes notes = here == null ? null : here.notes;
            if (notes != null) seen += notes.touchFirstNotes() + notes.docs().touchBeginning();
        }
        DocLanes.use(seen);
    }
}
