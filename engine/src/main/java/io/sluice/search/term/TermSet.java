package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A prefix or a long list of terms, in one search of one shard. A segment's documents are united at most once, for the hits, the
 * total and the facets, and not at all while it is cheaper to check the few that are asked about. Any thread may call it, and a race only
 * repeats work.
 */
public abstract sealed class TermSet permits PrefixSet, ListedSet {
    private static final int TERMS_BETWEEN_CHECKS = 64;

    /** Opening its postings costs as much as reading it. */
    static final int WORK_A_TERM = 2;

    /** In terms read. Less is done sooner than the cache is written to. */
    private static final int LEAST_WORK_CACHED = 256;

    /** Answers for one segment without uniting its documents. Each call is about later ones than the last. */
    public interface Check {
        /** Whether so many more documents are still better checked. */
        boolean suits(int[] docs, int size) throws IOException;

        /** Keeps those that have a term of the set, or those that lack them all, and returns how many they are. */
        int sift(int[] docs, int size, boolean wanted) throws IOException;
    }

    final ShardField field;
    final ShardTermStates shard;
    private final MultiTermQuery query;
    private final LongConsumer listener;
    private final @Nullable UnitedDocs[] united;
    private final boolean[] tried;

    /** @param listener is told of further bytes, or of none, and throws to stop the work */
    TermSet(MultiTermQuery query, ShardField field, ShardTermStates shard, LongConsumer listener) {
        this.query = query;
        this.field = field;
        this.shard = shard;
        this.listener = listener;
        this.united = new UnitedDocs[field.all.keys.length];
        this.tried = new boolean[united.length];
    }

    public final MultiTermQuery query() {
        return query;
    }

    /** At least as many as have one of its terms. If that cannot be told cheaply, it is all of the segment. */
    public final long bound(LeafReaderContext segment) throws IOException {
        UnitedDocs docs = ifCheap(segment);
        return docs != null ? docs.size() : roughBound(segment);
    }

    /** Null if that would take work which a {@link #check} may spare. */
    public final @Nullable UnitedDocs ifCheap(LeafReaderContext segment) throws IOException {
        UnitedDocs found = tried[segment.ord] ? null : findCheaply(segment);
        if (found != null) united[segment.ord] = found;
        tried[segment.ord] = true;
        return united[segment.ord];
    }

    public final UnitedDocs docs(LeafReaderContext segment) throws IOException {
        UnitedDocs docs = ifCheap(segment);
        if (docs == null) united[segment.ord] = docs = unite(segment);
        return docs;
    }

    /** Null if there is no way but to unite them. */
    public abstract @Nullable Check check(LeafReaderContext segment) throws IOException;

    abstract @Nullable UnitedDocs findCheaply(LeafReaderContext segment) throws IOException;

    long roughBound(LeafReaderContext segment) throws IOException {
        return segment.reader().maxDoc();
    }

    abstract UnitedDocs unite(LeafReaderContext segment) throws IOException;

    final @Nullable UnionCache cache() {
        Vocabularies all = field.all.vocabularies;
        return all != null && shard.plan().allows(Cache.UNIONS) ? all.unions : null;
    }

    final @Nullable UnitedDocs cachedAs(Object name, LeafReaderContext segment) {
        UnionCache cache = field.isAmended(segment) ? null : cache();
        UnitedDocs cached = cache == null ? null : cache.get(shard.keyOf(segment), name);
        if (cached != null) shard.plan().onUsed(Cache.UNIONS);
        return cached;
    }

    /** @param work what uniting them took, in terms read */
    final UnitedDocs cacheAs(Object name, UnitedDocs docs, long work, LeafReaderContext segment) {
        UnionCache cache = work < Thresholds.size(LEAST_WORK_CACHED, 0) || field.isAmended(segment) ? null : cache();
        if (cache != null) cache.put(LiveSegment.of(segment.reader()), name, docs);
        return docs;
    }

    /** The search keeps them until it ends. */
    final UnitedDocs claimed(DocIdSetBuilder builder) throws IOException {
        UnitedDocs docs = UnitedDocs.of(builder);
        listener.accept(docs.bytes());
        return docs;
    }

    final void claim(long bytes) {
        listener.accept(bytes);
    }

    /** Gathers postings from the file. */
    final class Union {
        final DocIdSetBuilder docs;

        /** What all postings of its terms take, in terms read. */
        long work;

        private @Nullable PostingsEnum postings;
        int terms;

        Union(LeafReaderContext segment) {
            docs = new DocIdSetBuilder(segment.reader().maxDoc());
        }

        void add(TermsEnum term) throws IOException {
            docs.add(open(term));
        }

        /** Only the documents from one up to another. */
        void add(TermsEnum term, int from, int to) throws IOException {
            DocIdSetIterator each = open(term);
            for (int doc = each.advance(from); doc < to; doc = each.nextDoc())
                docs.grow(1).add(doc);
        }

        private PostingsEnum open(TermsEnum term) throws IOException {
            if (++terms % TERMS_BETWEEN_CHECKS == 0) listener.accept(0);
            work += WORK_A_TERM + term.docFreq() / InvertedField.POSTINGS_A_TERM_READ;
            postings = term.postings(postings, PostingsEnum.NONE);
            return postings;
        }
    }

    /** Null unless the field is a keyword whose doc values repeat its terms. */
    final @Nullable SortedSetDocValues keywords(LeafReaderContext segment) throws IOException {
        FieldInfo info = segment.reader().getFieldInfos().fieldInfo(field.name);
        boolean both = info != null
                && info.getIndexOptions() == IndexOptions.DOCS
                && info.getDocValuesType() == DocValuesType.SORTED_SET;
        return both ? segment.reader().getSortedSetDocValues(field.name) : null;
    }

    /** Reads each document's keywords. */
    abstract static class KeywordCheck implements Check {
        final SortedSetDocValues values;

        KeywordCheck(SortedSetDocValues values) {
            this.values = values;
        }

        abstract boolean has(long ordinal) throws IOException;

        @Override
        public final int sift(int[] docs, int size, boolean wanted) throws IOException {
            int kept = 0;
            for (int i = 0; i < size; i++) {
                boolean found = false;
                for (int left = values.advanceExact(docs[i]) ? values.docValueCount() : 0; left > 0 && !found; left--)
                    found = has(values.nextOrd());
                if (found == wanted) docs[kept++] = docs[i];
            }
            return kept;
        }
    }
}
