package io.sluice.search.term;

import io.sluice.search.plan.ShardPlan;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** The terms of one search of one index. Each is found among the {@link TermCache} once, for all shards. Any thread may call it. */
public final class IndexTermStates {
    /** @param hash the term's {@link Vocabulary#hash} */
    record Headword(Term term, TermLocations places, long hash, boolean neverAmended) {}

    final @Nullable TermCache kept;
    private final @Nullable SegmentSlots segmentSlots;
    private final Map<Term, Headword> words = new ConcurrentHashMap<>();

    IndexTermStates(@Nullable TermCache kept, @Nullable SegmentSlots segmentSlots) {
        this.kept = kept;
        this.segmentSlots = segmentSlots;
    }

    /** For a search that looks every term up in the files. */
    public static IndexTermStates uncached() {
        return new IndexTermStates(null, null);
    }

    /** The identity is the same at each checkpoint of a shard. Two shards that share one only push out each other's dictionaries. */
    public ShardTermStates termStates(IndexReader shard, int identity, ShardPlan plan) {
        return new ShardTermStates(
                kept == null || segmentSlots == null
                        ? new ShardFields(shard, null, null)
                        : kept.fieldsOf(shard, identity, segmentSlots),
                identity,
                this,
                plan);
    }

    Headword find(Term term) {
        Headword known = words.get(term);
        return known != null ? known : words.computeIfAbsent(term, this::open);
    }

    private Headword open(Term term) {
        TermCache.Entry entry = kept == null || segmentSlots == null ? null : kept.of(segmentSlots, term);
        // Notes are named by the entry's own object, so finding one compares no text.
        return new Headword(
                entry == null ? term : entry.term(),
                entry == null ? new TermLocations() : entry,
                Vocabulary.hash(term.bytes()),
                ShardTerm.isNeverAmended(term));
    }
}
