package io.sluice.mapping.field;

import io.sluice.error.SluiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A field of strings, which also answers prefix, wildcard and fuzzy queries. */
public abstract class MappedTerms extends MappedField {
    /** Lucene builds an automaton for a range's bounds, and refuses to run a longer one. */
    private static final int MAX_BOUND_BYTES = 1000;

    final Similarity similarity;

    MappedTerms(FieldSpec spec) {
        super(spec);
        similarity = spec.rules()
                .similarities()
                .require(
                        spec.options().text("similarity", isMatchOnly(spec) ? "boolean" : Similarities.DEFAULT),
                        spec.name());
        spec.options().flag("eager_global_ordinals", false);
    }

    /** Each term or phrase that such a field matches scores 1. */
    static boolean isMatchOnly(FieldSpec spec) {
        return spec.type().equals("match_only_text");
    }

    /** The analyzer for a query's text, or null if the whole text is one term. */
    public abstract @Nullable Analyzer searchAnalyzer(boolean phrase);

    public abstract boolean hasPositions();

    /** The term that a term-level query looks for. */
    public BytesRef term(String value) {
        return new BytesRef(value);
    }

    /** What even a term-level query puts its text through, if anything. */
    public @Nullable Analyzer normalizer() {
        return null;
    }

    /** How a query over many terms must run here: on the index, or on doc values if there is none. */
    public final MultiTermQuery.RewriteMethod rewriteMethod() {
        requireSearchable();
        return indexed ? MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE : MultiTermQuery.DOC_VALUES_REWRITE;
    }

    @Override
    public final Query termsQuery(List<String> values, LongSupplier nowMillis) {
        MultiTermQuery.RewriteMethod method = rewriteMethod();
        List<BytesRef> terms = new ArrayList<>(values.size());
        for (String value : values) terms.add(term(value));
        return new TermInSetQuery(method, name(), terms);
    }

    @Override
    public final Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        return new TermRangeQuery(
                name(),
                bound(bounds.from()),
                bound(bounds.to()),
                bounds.includeFrom(),
                bounds.includeTo(),
                rewriteMethod());
    }

    private @Nullable BytesRef bound(@Nullable String value) {
        BytesRef term = value == null ? null : term(value);
        if (term != null && term.length >= MAX_BOUND_BYTES) {
            throw new IllegalArgumentException("a bound must be shorter than " + MAX_BOUND_BYTES + " bytes");
        }
        return term;
    }

    final void requireIndexable(BytesRef term) {
        if (term.length > IndexWriter.MAX_TERM_LENGTH) {
            throw SluiceException.illegalArgument("Document contains at least one immense term in field=\"" + name()
                    + "\": " + term.length + " bytes, and the limit is " + IndexWriter.MAX_TERM_LENGTH);
        }
    }
}
