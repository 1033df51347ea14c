package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;

/**
 * Gives a merged segment the postings and impacts that searches keep using in an index's other segments, before any search sees it.
 * At worst that decodes the segment once, which is a small part of what merging it took.
 */
record MergedTerms(KeptTerms kept, Seating index) {
    /** A smaller segment is soon merged again, and most of the terms would not be asked for by then. */
    private static final int LEAST_DOCS = 1 << 17;

    void prepare(LiveSegment merged) throws IOException {
        if (merged.maxDoc() < Thresholds.size(LEAST_DOCS, 1)) return;
        ShardFields fields = new ShardFields(merged, null, index);
        LeafReaderContext segment = fields.segments.getFirst();
        Set<String> scored = new HashSet<>();
        for (KeptTerms.Entry entry : kept.usedAgainIn(index)) {
            SegmentTerm model = entry.mostPostings();
            if (model == null) continue;
            Term term = entry.term();
            if (model.impacts != null && scored.add(term.field())) kept.norms.readAhead(merged, term.field());
            var word =
                    new Glossary.Headword(term, entry, Vocabulary.hash(term.bytes()), ShardTerm.isNeverAmended(term));
            new ShardTerm(word, fields.get(term.field()), kept).holdLike(model, segment);
        }
    }
}
