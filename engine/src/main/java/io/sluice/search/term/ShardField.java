package io.sluice.search.term;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.jspecify.annotations.Nullable;

/** One field's dictionaries in a checkpoint of a shard. Opening one costs about as much as finding a term, so they are lent out. */
final class ShardField {
    final ShardFields all;
    private final String name;
    private final @Nullable AtomicReferenceArray<@Nullable TermsEnum> idle;
    private volatile @Nullable CollectionStatistics statistics;

    /** @param keepsDictionaries false to open one for each use. Nothing counts those that are kept. */
    ShardField(String name, ShardFields all, boolean keepsDictionaries) {
        this.name = name;
        this.all = all;
        this.idle = keepsDictionaries ? new AtomicReferenceArray<>(all.segments.size()) : null;
    }

    TermsEnum borrow(LeafReaderContext segment) throws IOException {
        TermsEnum known = idle == null ? null : idle.getAndSet(segment.ord, null);
        return known != null ? known : Terms.getTerms(segment.reader(), name).iterator();
    }

    void giveBack(LeafReaderContext segment, TermsEnum dictionary) {
        if (idle != null) idle.setRelease(segment.ord, dictionary);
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
}
