package io.sluice.mapping.field;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The documents that have an input of a {@link MappedCompletion} with exactly this analyzed form. Each scores as a term would that is
 * as rare, in a field of average length.
 */
final class CompletionQuery extends Query {
    private final Inputs inputs;

    CompletionQuery(String field, BytesRef form) {
        this.inputs = new Inputs(field, form);
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        long matches = 0;
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            TermsEnum found = inputs.getTermsEnum(Terms.getTerms(segment.reader(), inputs.getField()));
            while (found.next() != null) matches += found.docFreq();
        }
        if (matches == 0) return MatchNoDocsQuery.INSTANCE;
        CollectionStatistics field = searcher.collectionStatistics(inputs.getField());
        long docs = field.docCount();
        // A document counts once for each of its inputs that differ only in spelling or weight.
        long docFreq = Math.min(matches, docs);
        float score = searcher.getSimilarity()
                .scorer(
                        1,
                        new CollectionStatistics(field.field(), field.maxDoc(), docs, docs, docs),
                        new TermStatistics(inputs.form, docFreq, docFreq))
                .score(1, 1);
        return new BoostQuery(new ConstantScoreQuery(inputs), score);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        inputs.visit(visitor);
    }

    @Override
    public String toString(String field) {
        return inputs.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CompletionQuery that && inputs.equals(that.inputs);
    }

    @Override
    public int hashCode() {
        return inputs.hashCode();
    }

    /** The form's terms lie in one run for each grade of weight. */
    private static final class Inputs extends MultiTermQuery {
        private final BytesRef form;

        Inputs(String field, BytesRef form) {
            super(field, CONSTANT_SCORE_BLENDED_REWRITE);
            this.form = form;
        }

        @Override
        protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
            // The grade, the form, and the zero that ends it.
            var start = new BytesRef(new byte[form.length + 2]);
            System.arraycopy(form.bytes, form.offset, start.bytes, 1, form.length);
            return new FilteredTermsEnum(terms.iterator()) {
                @Override
                protected AcceptStatus accept(BytesRef term) {
                    start.bytes[0] = term.bytes[term.offset];
                    return StringHelper.startsWith(term, start) ? AcceptStatus.YES : AcceptStatus.NO_AND_SEEK;
                }

                @Override
                protected @Nullable BytesRef nextSeekTerm(@Nullable BytesRef refused) {
                    boolean isPastTheRun = refused != null && refused.compareTo(start) > 0;
                    if (isPastTheRun && ++start.bytes[0] == 0) return null;
                    return new BytesRef(ArrayUtil.copyArray(start.bytes));
                }
            };
        }

        @Override
        public void visit(QueryVisitor visitor) {
            if (visitor.acceptField(field)) visitor.visitLeaf(this);
        }

        @Override
        public String toString(String defaultField) {
            return field + ":" + form.utf8ToString();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Inputs that && field.equals(that.field) && form.equals(that.form);
        }

        @Override
        public int hashCode() {
            return Objects.hash(field, form);
        }
    }
}
