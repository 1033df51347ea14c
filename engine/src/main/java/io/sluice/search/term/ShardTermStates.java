package io.sluice.search.term;

import io.sluice.query.clause.KnownTerms;
import io.sluice.query.clause.TermListQuery;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of one search of one shard. Its hits, its total and its facets all find them here. Any thread may call it. */
public final class ShardTermStates {
    /** Each may take 3 KB while it reads the file. */
    private static final int MOST_UNCLAIMED_TERMS = 96;

    /** A search keeps the documents of so many sets, and of fewer if a bit for each of the shard's would take more than this. */
    private static final int MOST_SETS = 32;

    private static final long MOST_BYTES_OF_SETS = 16 << 20;

    /** A search holds each term that it has found, and a suggester may ask for the counts of millions. */
    private static final int MOST_COUNTS_KEPT = 512;

    /** A word is asked for to match, to score and to name an answer. So many are then looked up in each segment only once. */
    private static final int MOST_TERMS_SHARED = 384;

    private final Map<Term, ShardTerm> found = new ConcurrentHashMap<>();
    private final Map<MultiTermQuery, TermSet> sets = new HashMap<>(0);
    private final AtomicLong counted = new AtomicLong();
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
        ShardTerm known = found.get(term);
        if (known != null) return known;
        known = new ShardTerm(indexTerms.find(term), fields.get(term.field()), indexTerms.kept, plan);
        if (found.size() < MOST_TERMS_SHARED) found.put(term, known);
        return known;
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

    /** Tells of every term near the word, in order, with Lucene's boost for it. False if Lucene must find them. */
    public boolean visitNeighbours(FuzzyQuery word, NeighbourVisitor visitor) throws IOException {
        boolean found = plan.allows(Cache.VOCABULARIES) && FuzzyTerms.visit(word, fields.get(word.getField()), visitor);
        if (found) plan.onUsed(Cache.VOCABULARIES);
        return found;
    }

    @FunctionalInterface
    public interface NeighbourVisitor {
        void visit(BytesRef term, float likeness) throws IOException;
    }

    /** Null if no document has it. It suits terms that most often no segment has, since it keeps nothing of those. */
    public @Nullable TermStatistics statisticsOf(Term term) throws IOException {
        ShardField field = fields.get(term.field());
        long hash = TermFilter.hash(term.bytes());
        BitSet likely = new BitSet();
        for (LeafReaderContext segment : fields.segments) {
            TermFilter filter = held(TermFilter.STRUCTURE, field, segment, Vocabularies.TERMS_A_LOOK_UP);
            if (filter == null || filter.mayHave(hash)) likely.set(segment.ord);
        }
        if (likely.isEmpty()) return null;
        if (counted.incrementAndGet() > MOST_COUNTS_KEPT) return field.count(term.bytes(), likely);
        ShardTerm own = find(term);
        own.isOnlyIn(likely);
        return own.statistics();
    }

    /**
     * Null if the caller must read the file. It is made once searches have spent as much on the file as that takes.
     *
     * @param work what the caller would spend on the file, in terms read
     */
    public <T extends Accountable> @Nullable T held(
            TermStructure<T> structure, String field, LeafReaderContext segment, long work) throws IOException {
        return held(structure, fields.get(field), segment, work);
    }

    <T extends Accountable> @Nullable T held(
            TermStructure<T> structure, ShardField field, LeafReaderContext segment, long work) throws IOException {
        Vocabularies.Holder<T> holder = plan.allows(Cache.VOCABULARIES) ? field.holder(structure, segment) : null;
        T known = holder == null ? null : work == 0 ? holder.held : holder.after(work, segment.reader());
        if (known != null) plan.onUsed(Cache.VOCABULARIES);
        return known;
    }

    /**
     * The same for equal queries. Null unless it is a prefix or a list of terms, and if the search has too many already.
     *
     * @param listener is told of further bytes, or of none, and throws to stop the work
     */
    public synchronized @Nullable TermSet setOf(MultiTermQuery query, LongConsumer listener) {
        TermSet set = sets.get(query);
        long bytes = (sets.size() + 1L) * fields.shard.maxDoc() / Byte.SIZE;
        if (set != null || sets.size() == MOST_SETS || bytes > MOST_BYTES_OF_SETS) return set;
        set = switch (query) {
            case PrefixQuery prefix -> new PrefixSet(prefix, fields.get(query.getField()), this, listener);
            case TermListQuery list -> new ListedSet(list, fields.get(query.getField()), this, listener);
            default -> null;
        };
        if (set != null) sets.put(query, set);
        return set;
    }

    /** Whether the search may open so many more terms of a set without claiming their memory, as Lucene's clauses do. */
    public boolean mayOpen(long count) {
        return unclaimed.addAndGet(count) <= MOST_UNCLAIMED_TERMS;
    }
}
