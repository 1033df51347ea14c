package io.sluice.search.lucene;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.limit.OpenClauses;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Matches;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryCachingPolicy;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.UsageTrackingQueryCachingPolicy;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * The documents that frequent filters match in large segments. Lucene's own cache cannot serve a segment that has been
 * amended. This one tries the filter again on just the documents amended since. Any thread may call it.
 */
final class FilterCache {
    /** A filter is not cached by a search that it would make this many times slower. */
    private static final int MAX_SLOWDOWN = 10;
    /** No one entry may push out most others. */
    private static final int LEAST_ENTRIES = 5;

    /** A smaller segment is soon merged away, and is as quick to search as to look up. */
    private static final int LEAST_DOCS = 2_000;
    /** How many of the latest uses of filters decide which are frequent. */
    private static final int HISTORY = 4_096;

    private static final int BYTES_PER_ENTRY = 200;
    private static final int BYTES_PER_QUERY = 512;

    private record Key(IndexReader.CacheKey segment, Query filter) {}

    private final HeapCache<Key, FilterMatches> cache;
    private final Set<IndexReader.CacheKey> segments = ConcurrentHashMap.newKeySet();
    private final QueryCachingPolicy frequentFilters = new UsageTrackingQueryCachingPolicy(HISTORY);

    FilterCache(MemoryLedger memory) {
        this.cache = memory.cache(
                "filters",
                memory.heapBytes() / 64,
                (key, matches) -> BYTES_PER_ENTRY
                        + RamUsageEstimator.sizeOf(key.filter(), BYTES_PER_QUERY)
                        + matches.heapBytes());
    }

    /** Has one shard's searcher use it. The search holds the matches that it adds, even if the cache drops them at once. */
    void attachTo(IndexSearcher searcher, OpenClauses open, ShardPlan plan) {
        if (!plan.allows(Cache.FILTERS)) return;
        searcher.setQueryCache(
                (weight, policy) -> weight instanceof Cached ? weight : new Cached(weight, policy, open, plan));
        searcher.setQueryCachingPolicy(frequentFilters);
    }

    private void put(LiveSegment segment, Key key, FilterMatches matches) {
        cache.put(key, matches);
        if (segments.add(key.segment())) segment.coreKey().addClosedListener(this::forget);
    }

    private void forget(IndexReader.CacheKey segment) {
        segments.remove(segment);
        cache.asMap().keySet().removeIf(key -> key.segment().equals(segment));
    }

    private static Set<String> fieldsOf(Query filter) {
        Set<String> fields = new HashSet<>();
        filter.visit(new QueryVisitor() {
            @Override
            public boolean acceptField(String field) {
                fields.add(field);
                return false;
            }

            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                return this;
            }
        });
        return fields;
    }

    private final class Cached extends ConstantScoreWeight {
        private final Weight filter;
        private final QueryCachingPolicy policy;
        private final OpenClauses open;
        private final ShardPlan plan;
        private final int leastDocs = Thresholds.size(LEAST_DOCS, 1);
        private final AtomicBoolean used = new AtomicBoolean();
        private volatile @Nullable Set<String> fields;

        Cached(Weight filter, QueryCachingPolicy policy, OpenClauses open, ShardPlan plan) {
            super(filter.getQuery(), 1);
            this.plan = plan;
            this.filter = filter;
            this.policy = policy;
            this.open = open;
        }

        @Override
        public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
            if (!used.getAndSet(true)) policy.onUse(getQuery());
            int maxDoc = context.reader().maxDoc();
            boolean fits = maxDoc >= leastDocs && (long) maxDoc / Byte.SIZE * LEAST_ENTRIES < cache.limitBytes();
            if (!fits || !(context.reader() instanceof LiveSegment segment) || !filter.isCacheable(context))
                return filter.scorerSupplier(context);
            Key key = new Key(segment.coreKey().getKey(), getQuery());
            FilterMatches known = cache.getIfPresent(key);
            if (known == null)
                return policy.shouldCache(getQuery()) ? caching(key, segment, context) : filter.scorerSupplier(context);
            Amendments amendments = segment.position().amendments();
            // An older view cannot tell which documents were amended after it.
            if (known.firstSeqNo() > amendments.lastSeqNo()) return filter.scorerSupplier(context);
            if (known.seqNo() < amendments.lastSeqNo()) {
                known = readsAny(amendments)
                        ? known.corrected(
                                Objects.requireNonNull(segment.amendedSince(known.seqNo(), MetadataFields.SEQ_NO)),
                                amendments.lastSeqNo(),
                                filter,
                                context)
                        : known.stillRightAt(amendments.lastSeqNo());
                cache.put(key, known);
            }
            plan.onUsed(Cache.FILTERS);
            return known.isEmpty()
                    ? null
                    : ConstantScoreScorerSupplier.fromIterator(
                            known.iterator(), 0, ScoreMode.COMPLETE_NO_SCORES, maxDoc);
        }

        private boolean readsAny(Amendments amendments) {
            Set<String> read = fields;
            if (read == null) {
                read = fieldsOf(getQuery());
                fields = read;
            }
            return read.stream().anyMatch(amendments::amends);
        }

        private @Nullable ScorerSupplier caching(Key key, LiveSegment segment, LeafReaderContext context)
                throws IOException {
            long seqNo = segment.position().amendments().lastSeqNo();
            ScorerSupplier uncached = filter.scorerSupplier(context);
            if (uncached == null) {
                put(segment, key, FilterMatches.none(segment.maxDoc(), seqNo));
                return null;
            }
            long cost = uncached.cost();
            return new ConstantScoreScorerSupplier(0, ScoreMode.COMPLETE_NO_SCORES, segment.maxDoc()) {
                @Override
                public DocIdSetIterator iterator(long leadCost) throws IOException {
                    if (cost / MAX_SLOWDOWN > leadCost)
                        return uncached.get(leadCost).iterator();
                    FilterMatches matches = open.keepOnly(
                            Cached.this,
                            context,
                            () -> FilterMatches.of(uncached.bulkScorer(), segment.maxDoc(), seqNo),
                            FilterMatches::heapBytes);
                    put(segment, key, matches);
                    return matches.iterator();
                }

                @Override
                public long cost() {
                    return cost;
                }
            };
        }

        @Override
        public @Nullable Matches matches(LeafReaderContext context, int doc) throws IOException {
            return filter.matches(context, doc);
        }

        @Override
        public int count(LeafReaderContext context) throws IOException {
            return filter.count(context);
        }

        @Override
        public boolean isCacheable(LeafReaderContext context) {
            return filter.isCacheable(context);
        }
    }
}
