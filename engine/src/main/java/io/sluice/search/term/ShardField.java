package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field's dictionaries in a checkpoint of a shard. Opening one costs about as much as finding a term, so they are lent out. */
final class ShardField {
    final ShardFields all;
    final String name;
    private final @Nullable AtomicReferenceArray<@Nullable TermsEnum> idle;
    private final Map<BytesRef, @Nullable SegmentTerm[]> booleans = new ConcurrentHashMap<>(2);
    private final Vocabularies.@Nullable Slot[] slots;
    private final Map<TermStructure<?>, Vocabularies.@Nullable Holder<?>[]> holders = new ConcurrentHashMap<>(2);
    private volatile @Nullable CollectionStatistics statistics;

    /** @param keepsDictionaries false to open one for each use. Nothing counts those that are kept. */
    ShardField(String name, ShardFields all, boolean keepsDictionaries) {
        this.name = name;
        this.all = all;
        this.slots = new Vocabularies.Slot[all.keys.length];
        this.idle = keepsDictionaries ? new AtomicReferenceArray<>(all.segments.size()) : null;
    }

    TermsEnum borrow(LeafReaderContext segment) throws IOException {
        TermsEnum known = idle == null ? null : idle.getAndSet(segment.ord, null);
        return known != null ? known : Terms.getTerms(segment.reader(), name).iterator();
    }

    void giveBack(LeafReaderContext segment, TermsEnum dictionary) {
        if (idle != null) idle.setRelease(segment.ord, dictionary);
    }

    /** In the segments with these places, and keeping nothing. Null if none has the term. */
    @Nullable
    TermStatistics count(BytesRef term, BitSet segments) throws IOException {
        long docs = 0;
        long occurrences = 0;
        for (int i = segments.nextSetBit(0); i >= 0; i = segments.nextSetBit(i + 1)) {
            TermsEnum dictionary = borrow(all.segments.get(i));
            if (dictionary.seekExact(term)) {
                docs += dictionary.docFreq();
                occurrences += dictionary.totalTermFreq();
            }
            giveBack(all.segments.get(i), dictionary);
        }
        return docs == 0 ? null : new TermStatistics(term, docs, occurrences);
    }

    /** Some document must have the field. */
    CollectionStatistics statistics() throws IOException {
        CollectionStatistics known = statistics;
        if (known != null) return known;
        long docs = 0;
        long occurrences = 0;
        long postings = 0;
        for (LeafReaderContext segment : all.segments) {
            Terms terms = Terms.getTerms(segment.reader(), name);
            docs += terms.getDocCount();
            occurrences += terms.getSumTotalTermFreq();
            postings += terms.getSumDocFreq();
        }
        known = new CollectionStatistics(name, all.shard.maxDoc(), docs, occurrences, postings);
        statistics = known;
        return known;
    }

    /** The places of a boolean's term in this checkpoint alone. */
    @Nullable
    SegmentTerm[] placesOfBoolean(BytesRef term) {
        return booleans.computeIfAbsent(term, _ -> new SegmentTerm[all.keys.length]);
    }

    /** Null if none is kept. So it is where amendments may have changed the terms. */
    Vocabularies.@Nullable Slot vocabulary(LeafReaderContext segment) {
        Vocabularies.Slot known = slots[segment.ord];
        if (known != null || all.vocabularies == null) return known;
        if (isAmended(segment)) return null;
        known = (Vocabularies.Slot) all.vocabularies.of(LiveSegment.of(segment.reader()), name, Vocabulary.Part.WORDS);
        slots[segment.ord] = known;
        return known;
    }

    /** Likewise. Once the largest segment holds it, merged segments arrive with it. */
    @SuppressWarnings("unchecked") // The structure is the key.
    <T extends Accountable> Vocabularies.@Nullable Holder<T> holder(
            TermStructure<T> structure, LeafReaderContext segment) {
        if (all.vocabularies == null) return null;
        Vocabularies.@Nullable Holder<?>[] each = holders.get(structure);
        if (each == null) each = holders.computeIfAbsent(structure, _ -> new Vocabularies.Holder<?>[slots.length]);
        Vocabularies.Holder<?> known = each[segment.ord];
        if (known == null && !isAmended(segment)) {
            each[segment.ord] = known = all.vocabularies.of(LiveSegment.of(segment.reader()), name, structure);
            if (segment.ord == all.largest && known.held != null) known.keepReady(segment.reader());
        }
        return (Vocabularies.Holder<T>) known;
    }

    boolean isAmended(LeafReaderContext segment) {
        return LiveSegment.of(segment.reader()).position().amends(name);
    }
}
