package io.sluice.search.term;

import io.sluice.query.clause.KnownTerms;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.jspecify.annotations.Nullable;

/** The terms of one search of one shard. Its hits, its total and its facets all find them here. Any thread may call it. */
public final class ShardTermStates {
    /** Each may take 3 KB while it reads the file. */
    private static final int MOST_UNCLAIMED_TERMS = 96;

    private final AtomicLong unclaimed = new AtomicLong();
    private final ShardFields fields;
    private final int identity;
    private final ShardPlan plan;
    private final IndexTermStates indexTerms;

    /** For a reader that nothing is cached of. */
    public ShardTermStates(IndexReader shard) {
        this(new ShardFields(shard, null, null), 0, IndexTermStates.uncached(), new ShardPlan(Techniques.NONE));
    }

    ShardTermStates(ShardFields fields, int identity, IndexTermStates indexTerms, ShardPlan plan) {
        this.plan = plan;
        this.fields = fields;
        this.identity = identity;
        this.indexTerms = indexTerms;
    }

    /** For the same search, on a reader that no cache may learn from. */
    public ShardTermStates uncachedOn(IndexReader other) {
        return IndexTermStates.uncached().termStates(other, 0, plan);
    }

    public ShardPlan plan() {
        return plan;
    }

    public ShardTerm find(Term term) {
        if (indexTerms.kept != null) plan.onUsed(Cache.TERMS);
        return new ShardTerm(indexTerms.find(term), fields.get(term.field()), indexTerms.kept, plan);
    }

    /** Stands for the shard, where a wrong guess only costs time. */
    public int identity() {
        return identity;
    }

    /** Names the segment as it was written. */
    public IndexReader.CacheKey keyOf(LeafReaderContext segment) {
        return fields.keys[segment.ord];
    }

    /** The segment to judge the shard by, which must have one. */
    public LeafReaderContext largest() {
        return fields.segments.get(fields.largest);
    }

    /** In the terms' order. Null if Lucene must find them. */
    public @Nullable List<KnownTerms.Neighbour> neighbours(FuzzyQuery word, int most) throws IOException {
        if (!plan.allows(Cache.VOCABULARIES)) return null;
        List<KnownTerms.Neighbour> near = FuzzyTerms.of(word, most, fields.get(word.getField()), this);
        if (near != null) plan.onUsed(Cache.VOCABULARIES);
        return near;
    }

    /** Whether the search may open so many more terms of a set without claiming their memory, as Lucene's clauses do. */
    public boolean mayOpen(long count) {
        return unclaimed.addAndGet(count) <= MOST_UNCLAIMED_TERMS;
    }
}
