package io.sluice.query.pattern;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells which terms of a shard some live document has. The others stay until a merge, and must not use up {@code max_expansions}. An
 * expansion that is not full keeps them, so it costs nothing and scores as in OpenSearch.
 */
public final class LiveTerms {
    /** The largest first, which is the likeliest to have a term. */
    private final List<LeafReader> segments;

    public LiveTerms(IndexReader shard) {
        segments = shard.leaves().stream()
                .map(LeafReaderContext::reader)
                .sorted(Comparator.comparingInt(segment -> -segment.maxDoc()))
                .toList();
    }

    /** What the method makes of the query, unless that is so many terms and has one that is not live. Then it gets only the live ones. */
    public static Query expand(
            MultiTermQuery query, MultiTermQuery.RewriteMethod method, int most, IndexSearcher searcher)
            throws IOException {
        Query expanded = method.rewrite(searcher, query);
        if (!searcher.getIndexReader().hasDeletions()) return expanded;
        var terms = new HashSet<Term>();
        expanded.visit(QueryVisitor.termCollector(terms));
        if (terms.size() < Math.min(most, IndexSearcher.getMaxClauseCount())) return expanded;
        var live = new LiveTerms(searcher.getIndexReader());
        return terms.stream().allMatch(live::has) ? expanded : method.rewrite(searcher, live.new Among(query, method));
    }

    /** Whether a live document is among the postings, which must be new. */
    public static boolean hasLiveDoc(PostingsEnum postings, Bits live) throws IOException {
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (live.get(postings.docID())) return true;
        }
        return false;
    }

    public boolean has(Term term) {
        return segments.stream().anyMatch(segment -> isIn(segment, term));
    }

    private static boolean isIn(LeafReader segment, Term term) {
        try {
            TermsEnum terms = Terms.getTerms(segment, term.field()).iterator();
            return terms.seekExact(term.bytes())
                    && (terms.docFreq() > segment.numDeletedDocs()
                            || hasLiveDoc(
                                    terms.postings(null, PostingsEnum.NONE),
                                    Objects.requireNonNull(segment.getLiveDocs())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A query's live terms. Each is shown in every segment that has it, so its statistics stay the shard's. */
    private final class Among extends MultiTermQuery {
        private final MultiTermQuery all;

        Among(MultiTermQuery all, RewriteMethod method) {
            super(all.getField(), method);
            this.all = all;
        }

        @Override
        protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
            return new FilterLeafReader.FilterTermsEnum(RequestWork.checkingIn(all.getTermsEnum(terms))) {
                @Override
                public @Nullable BytesRef next() throws IOException {
                    BytesRef term = in.next();
                    while (term != null && !has(new Term(field, term))) term = in.next();
                    return term;
                }
            };
        }

        @Override
        public void visit(QueryVisitor visitor) {
            all.visit(visitor);
        }

        @Override
        public String toString(String defaultField) {
            return "live(" + all.toString(defaultField) + ")";
        }
    }
}
