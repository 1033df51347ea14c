package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Brings a term's postings in one segment into memory, if there is room.
 *
 * @param norms null unless its impacts are wanted too
 */
record PostingsLoader(
        Term term,
        SegmentTerm here,
        TermCache.Entry entry,
        @Nullable HeldNorms norms,
        ShardPlan plan) {
    /** A search reads so many itself, in about a millisecond. It does not wait for more. */
    private static final int MOST_POSTINGS_READ_AT_ONCE = 1 << 17;

    /** @param postings opens them for the caller's thread, given Lucene's flags */
    void begin(LeafReader segment, IOFunction<Integer, PostingsEnum> postings) throws IOException {
        if (!here.beginReading()) return;
        if (here.docFreq <= MOST_POSTINGS_READ_AT_ONCE) read(segment, postings);
        else
            LiveSegment.of(segment)
                    .buildAside(open -> read(open, flags -> open.core().postings(term, flags)));
    }

    private void read(LeafReader segment, IOFunction<Integer, PostingsEnum> postings) throws IOException {
        try {
            if (here.docs == null) readDocs(segment.maxDoc(), postings);
            HeldDocs docs = here.docs;
            if (docs != null && norms != null) readImpacts(docs, normsOf(norms, segment), postings);
        } finally {
            here.endReading();
        }
    }

    private void readDocs(int maxDoc, IOFunction<Integer, PostingsEnum> postings) throws IOException {
        HeldDocs read = entry.build(
                HeldDocs.bytesFor(here.docFreq, maxDoc),
                memory -> HeldDocs.read(memory, postings.apply((int) PostingsEnum.NONE), here.docFreq, maxDoc));
        if (read == null) return;
        here.hold(read, read.footprint());
        entry.onGrown(read.footprint());
    }

    private HeldImpacts.Norms normsOf(HeldNorms all, LeafReader segment) throws IOException {
        byte[] held = plan.allows(Cache.NORMS) ? all.of(segment, term.field(), here.docFreq) : null;
        if (held != null) plan.onUsed(Cache.NORMS);
        return held != null ? HeldImpacts.Norms.in(held) : HeldImpacts.Norms.in(segment.getNormValues(term.field()));
    }

    private void readImpacts(HeldDocs docs, HeldImpacts.Norms lengths, IOFunction<Integer, PostingsEnum> postings)
            throws IOException {
        long bytes = HeldImpacts.bytesFor(docs, here.docFreq);
        HeldImpacts read = entry.build(bytes, memory -> {
            HeldImpacts all =
                    HeldImpacts.read(memory, docs, postings.apply((int) PostingsEnum.FREQS), here.docFreq, lengths);
            here.tooFrequent = all == null;
            return all;
        });
        if (read == null) return;
        here.hold(read);
        entry.onGrown(read.footprint());
    }
}
