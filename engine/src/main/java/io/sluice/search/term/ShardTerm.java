package io.sluice.search.term;

import io.sluice.index.amendment.TermBits;
import io.sluice.index.document.BooleanTerms;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.OffHeapMemory;
import io.sluice.query.pattern.LiveTerms;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** A term in one checkpoint of a shard. It looks in a segment only when asked about it. Any thread may call it. */
public final class ShardTerm {
    /** Opening postings costs about as much as decoding this many. */
    private static final int POSTINGS_AN_OPENING = 512;

    /** A search that a term leads goes through at least so many of its postings, if it has them. */
    private static final int POSTINGS_A_LEAD_READS = 16_384;

    /** Looking a term up costs about as much as reading this many in order. */
    private static final int TERMS_A_LOOK_UP = 64;

    private static final int MAX_DOCS_OF_A_SMALL_SEGMENT = 1 << 16;

    private static final List<BytesRef> BOOLEANS =
            List.of(new BytesRef(BooleanTerms.of(false)), new BytesRef(BooleanTerms.of(true)));

    private final Term term;
    private final ShardField field;
    /** As the segments were written, which holds at every checkpoint. */
    private final TermLocations written;
    /** As this checkpoint has it, by each segment's place in it. All its searches share a boolean's. */
    private final @Nullable SegmentTerm[] current;

    private final boolean neverAmended;

    private final SegmentSlot[] segmentSlots;
    private final long hash;
    private final ShardPlan plan;

    private final @Nullable TermCache kept;
    private final TermCache.@Nullable Entry entry;

    // Whether a TermFetch has brought each into the processor's cache. A race only repeats that.
    private boolean fetchedDocs;

    private boolean fetchedNotes;

    ShardTerm(IndexTermStates.Headword word, ShardField field, @Nullable TermCache kept, ShardPlan plan) {
        this.plan = plan;
        this.term = word.term();
        this.field = field;
        this.written = word.places();
        this.neverAmended = word.neverAmended();
        this.current =
                neverAmended ? new SegmentTerm[field.all.segmentSlots.length] : field.placesOfBoolean(term.bytes());
        this.segmentSlots = field.all.segmentSlots;
        this.hash = word.hash();
        this.kept = kept;
        this.entry = written instanceof TermCache.Entry own ? own : null;
        // Each is a trip to memory, and those of one loop overlap.
        if (neverAmended) for (int i = 0; i < current.length; i++) current[i] = written.at(segmentSlots[i]);
    }

    public Term term() {
        return term;
    }

    /** A boolean's documents can differ from one checkpoint of a segment to the next. No other term's can. */
    public boolean isNeverAmended() {
        return neverAmended;
    }

    public static boolean isNeverAmended(Term term) {
        return !BOOLEANS.contains(term.bytes());
    }

    private SegmentTerm in(LeafReaderContext segment) throws IOException {
        SegmentTerm known = current[segment.ord];
        return known != null ? known : lookUp(segment);
    }

    private SegmentTerm lookUp(LeafReaderContext segment) throws IOException {
        boolean amended = isAmended(segment);
        SegmentTerm known = amended ? null : written.at(segmentSlots[segment.ord]);
        if (known == null) known = findAnew(segment, !amended);
        current[segment.ord] = known;
        return known;
    }

    /**
     * A small segment lacks most terms, which its vocabulary tells from one read. That is not noted: each refresh would then write to
     * every term that is searched, and the collector's next pause would have to go through them all.
     */
    private SegmentTerm findAnew(LeafReaderContext segment, boolean lasts) throws IOException {
        boolean small = segment.reader().maxDoc() <= MAX_DOCS_OF_A_SMALL_SEGMENT && plan.allows(Cache.VOCABULARIES);
        Vocabularies.Slot slot = small ? field.vocabulary(segment) : null;
        Vocabulary vocabulary = slot == null ? null : slot.held;
        if (vocabulary != null && !vocabulary.mayHave(hash)) return segmentSlots[segment.ord].absent;
        SegmentTerm known = find(segment);
        if (slot != null && vocabulary == null && known.docFreq == 0) slot.after(TERMS_A_LOOK_UP, segment.reader());
        if (lasts) written.note(known);
        return known;
    }

    private SegmentTerm find(LeafReaderContext segment) throws IOException {
        TermsEnum dictionary = field.borrow(segment);
        SegmentSlot segmentSlot = segmentSlots[segment.ord];
        SegmentTerm known = segmentSlot.absent;
        if (dictionary.seekExact(term.bytes())) {
            known = new SegmentTerm(
                    segmentSlot, dictionary.termState(), dictionary.docFreq(), dictionary.totalTermFreq());
            if (dictionary instanceof TermBits own) known.hold(HeldDocs.of(own.bits()), Footprint.NONE);
        }
        field.giveBack(segment, dictionary);
        return known;
    }

    /** Spares it looking in the others. */
    void isOnlyIn(BitSet segments) {
        for (int i = segments.nextClearBit(0); i < segmentSlots.length; i = segments.nextClearBit(i + 1)) {
            current[i] = segmentSlots[i].absent;
            boolean large = field.all.segments.get(i).reader().maxDoc() > MAX_DOCS_OF_A_SMALL_SEGMENT;
            if (large && neverAmended && written.at(segmentSlots[i]) == null) written.note(segmentSlots[i].absent);
        }
    }

    private boolean isAmended(LeafReaderContext segment) {
        return !isNeverAmended() && LiveSegment.of(segment.reader()).position().amends(term.field());
    }

    /** Deleted documents count. */
    public int docFreq(LeafReaderContext segment) throws IOException {
        return in(segment).docFreq;
    }

    /** As {@link LiveTerms#has}. It reads postings only if the counts of no segment tell. */
    boolean isLive() throws IOException {
        for (LeafReaderContext segment : field.all.segments) {
            int docFreq = in(segment).docFreq;
            if (docFreq > 0 && docFreq > segment.reader().numDeletedDocs()) return true;
        }
        for (LeafReaderContext segment : field.all.segments) {
            if (in(segment).docFreq == 0) continue;
            Bits live = Objects.requireNonNull(segment.reader().getLiveDocs());
            if (LiveTerms.hasLiveDoc(postings(segment, PostingsEnum.NONE), live)) return true;
        }
        return false;
    }

    /** Null if no document has it. */
    public @Nullable TermStatistics statistics() throws IOException {
        long docs = 0;
        long occurrences = 0;
        for (LeafReaderContext segment : field.all.segments) {
            SegmentTerm here = in(segment);
            docs += here.docFreq;
            occurrences += here.totalTermFreq;
        }
        return docs == 0 ? null : new TermStatistics(term.bytes(), docs, occurrences);
    }

    /** Some document must have it. */
    public CollectionStatistics fieldStatistics() throws IOException {
        return field.statistics();
    }

    /** The segment must have it, as for all that follow. */
    public PostingsEnum postings(LeafReaderContext segment, int flags) throws IOException {
        TermsEnum dictionary = seek(segment);
        PostingsEnum postings = dictionary.postings(null, flags);
        field.giveBack(segment, dictionary);
        return postings;
    }

    public ImpactsEnum impacts(LeafReaderContext segment) throws IOException {
        TermsEnum dictionary = seek(segment);
        ImpactsEnum impacts = dictionary.impacts(PostingsEnum.FREQS);
        field.giveBack(segment, dictionary);
        return impacts;
    }

    private TermsEnum seek(LeafReaderContext segment) throws IOException {
        SegmentTerm here = in(segment);
        TermsEnum dictionary = field.borrow(segment);
        dictionary.seekExact(term.bytes(), here.state);
        return dictionary;
    }

    /** No document of the segment has it more often. */
    public long mostFreq(LeafReaderContext segment) throws IOException {
        SegmentTerm here = in(segment);
        return here.totalTermFreq - here.docFreq + 1;
    }

    /** No document of the segment that has it has a lower norm. */
    public int leastNorm(LeafReaderContext segment) throws IOException {
        if (kept == null || !isNeverAmended()) return 1;
        SegmentTerm here = in(segment);
        if (here.leastNorm == 0)
            here.leastNorm = kept.leastNorm(field.all.keys[segment.ord], segment.reader(), term.field());
        return here.leastNorm;
    }

    /**
     * Null if the caller must read the file. They are decoded once searches have spent as much on the file as that takes, so a cache
     * that is too small can only double the work.
     *
     * @param work what the caller would spend on the file, in postings decoded
     */
    public @Nullable HeldDocs docs(LeafReaderContext segment, long work) throws IOException {
        if (!plan.allows(Cache.POSTINGS)) return null;
        fetchDocs();
        SegmentTerm here = in(segment);
        HeldDocs known = here.docs;
        if (known != null) {
            plan.onUsed(Cache.POSTINGS);
            return known;
        }
        here.spentOnDocs += work + Thresholds.size(POSTINGS_AN_OPENING, 4);
        if (here.spentOnDocs < here.docFreq) return null;
        here.spentOnDocs = 0;
        hold(segment, here, false);
        return here.docs;
    }

    private void fetchDocs() {
        if (!fetchedDocs) TermFetch.docs(current);
        fetchedDocs = true;
    }

    private void hold(LeafReaderContext segment, SegmentTerm here, boolean withImpacts) throws IOException {
        if (entry != null && kept != null)
            new PostingsLoader(term, here, entry, withImpacts ? kept.norms : null, plan)
                    .begin(segment.reader(), flags -> postings(segment, flags));
    }

    /** Likewise, where the work is in postings that could have been given their frequencies and norms. */
    public @Nullable HeldImpacts impacts(LeafReaderContext segment, long work) throws IOException {
        if (!plan.allows(Cache.POSTINGS)) return null;
        fetchDocs();
        SegmentTerm here = in(segment);
        HeldImpacts known = here.impacts;
        if (known != null || entry == null || here.tooFrequent) return known;
        here.spentOnImpacts += work + Thresholds.size(POSTINGS_AN_OPENING, 4);
        if (here.spentOnImpacts < here.docFreq || isAmended(segment)) return null;
        here.spentOnImpacts = 0;
        hold(segment, here, true);
        return here.impacts;
    }

    /**
     * If true, none of these ascending documents has it, so its impacts need not be read for them. That is usual for the rarer
     * spellings of a fuzzy word. Once its impacts are held, it does not look.
     */
    public boolean surelyLacks(LeafReaderContext segment, int[] wanted, int size) throws IOException {
        SegmentTerm here = in(segment);
        HeldDocs docs = here.docs;
        return plan.allows(Cache.POSTINGS) && here.impacts == null && docs != null && !docs.hasAny(wanted, size);
    }

    /** Null unless its postings are in memory. */
    public @Nullable PostingNotes notes(LeafReaderContext segment) throws IOException {
        if (!plan.allows(Cache.POSTINGS) || !plan.allows(Cache.NOTES)) return null;
        if (!fetchedNotes) TermFetch.notes(current);
        fetchedNotes = true;
        SegmentTerm here = in(segment);
        PostingNotes known = here.notes;
        if (known != null) plan.onUsed(Cache.NOTES);
        if (known != null || entry == null || !isNeverAmended()) return known;
        HeldDocs docs = docs(segment, here.docFreq <= Thresholds.size(POSTINGS_A_LEAD_READS, 100) ? here.docFreq : 0);
        if (docs == null || docs.isShort()) return null;
        long bytes = docs.list() != null
                ? 0
                : PostingList.bytesFor(here.docFreq, segment.reader().maxDoc());
        PostingList list = entry.build(
                bytes,
                memory -> docs.asList(memory, here.docFreq, segment.reader().maxDoc()));
        if (list == null) return null;
        PostingNotes made = new PostingNotes(list, docs.list() == null);
        here.notes = made;
        onNoted(made.footprint());
        return made;
    }

    /** Makes a note of about so many bytes. Null if there is no room. */
    public <T> @Nullable T build(long bytes, IOFunction<OffHeapMemory, @Nullable T> maker) throws IOException {
        return entry == null ? null : entry.build(bytes, maker);
    }

    public void onNoted(Footprint more) {
        if (entry != null) entry.onGrown(more);
    }

    /** For a Lucene query of the term, which then looks in no dictionary. */
    public TermStates states() throws IOException {
        TermStates states = new TermStates(field.all.shard.getContext());
        for (LeafReaderContext segment : field.all.segments) {
            SegmentTerm here = in(segment);
            if (here.state != null) states.register(here.state, segment.ord, here.docFreq, here.totalTermFreq);
        }
        return states;
    }
}
