package io.sluice.query.phrase;

import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.pattern.LiveTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A phrase whose last word is unfinished. That word stands for the first terms that start with it, in the order of
 * terms, so the answer does not depend on how the shard is split into segments. Only {@link LiveTerms} use them up.
 */
public final class PhrasePrefixQuery extends Query {
    private final MultiPhraseQuery phrase;
    private final int maxExpansions;

    private PhrasePrefixQuery(MultiPhraseQuery phrase, int maxExpansions) {
        this.phrase = phrase;
        this.maxExpansions = Math.min(maxExpansions, IndexSearcher.getMaxClauseCount());
    }

    /** From any of the shapes that Lucene's query builder gives a phrase. */
    public static Query from(Query query, int maxExpansions) {
        var phrase = new MultiPhraseQuery.Builder();
        switch (query) {
            case MultiPhraseQuery multi -> phrase = new MultiPhraseQuery.Builder(multi);
            case TermQuery term -> phrase.add(term.getTerm());
            // The word that is being typed is a prefix, and never fuzzy.
            case FuzzyQuery fuzzy -> phrase.add(fuzzy.getTerm());
            case SynonymQuery synonyms -> phrase.add(synonyms.getTerms().toArray(Term[]::new));
            case PhraseQuery plain -> {
                Term[] terms = plain.getTerms();
                int[] positions = plain.getPositions();
                phrase.setSlop(plain.getSlop());
                for (int i = 0; i < terms.length; i++) phrase.add(new Term[] {terms[i]}, positions[i]);
            }
            case BooleanQuery paths -> {
                return Queries.any(paths.clauses().stream()
                        .map(path -> from(path.query(), maxExpansions))
                        .toList());
            }
            case DisjunctionMaxQuery paths -> {
                return Queries.best(
                        paths.getDisjuncts().stream()
                                .map(path -> from(path, maxExpansions))
                                .toList(),
                        0);
            }
            case BoostQuery boosted -> {
                return Queries.boost(from(boosted.getQuery(), maxExpansions), boosted.getBoost());
            }
            case FurtherReading further -> {
                return new FurtherReading(from(further.query(), maxExpansions));
            }
            default -> {
                return query;
            }
        }
        return new PhrasePrefixQuery(phrase.build(), maxExpansions);
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Term[][] words = phrase.getTermArrays();
        int[] positions = phrase.getPositions();
        int last = words.length - 1;
        NavigableSet<Term> expansions = expand(words[last], searcher, _ -> true);
        if (expansions.size() == maxExpansions && searcher.getIndexReader().hasDeletions()) {
            var live = new LiveTerms(searcher.getIndexReader());
            if (!expansions.stream().allMatch(live::has)) expansions = expand(words[last], searcher, live::has);
        }
        if (expansions.isEmpty()) return MatchNoDocsQuery.INSTANCE;
        var expanded = new MultiPhraseQuery.Builder().setSlop(phrase.getSlop());
        for (int i = 0; i < last; i++) expanded.add(words[i], positions[i]);
        return Queries.scoringEveryMatch(
                expanded.add(expansions.toArray(Term[]::new), positions[last]).build());
    }

    private NavigableSet<Term> expand(Term[] prefixes, IndexSearcher searcher, Predicate<Term> counts)
            throws IOException {
        TreeSet<Term> expansions = new TreeSet<>();
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            for (Term prefix : prefixes) {
                TermsEnum terms = RequestWork.checkingIn(
                        Terms.getTerms(leaf.reader(), prefix.field()).iterator());
                if (terms.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END) continue;
                for (BytesRef bytes = terms.term();
                        bytes != null && StringHelper.startsWith(bytes, prefix.bytes());
                        bytes = terms.next()) {
                    if (expansions.size() == maxExpansions
                            && bytes.compareTo(expansions.last().bytes()) >= 0) break;
                    var term = new Term(prefix.field(), bytes);
                    if (!expansions.contains(term) && counts.test(term)) expansions.add(term);
                    if (expansions.size() > maxExpansions) expansions.pollLast();
                }
            }
        }
        return expansions;
    }

    /**
     * The same phrase for one text, which needs no index to build. Its last word stands for as many terms as a query may have.
     * They are the text's first, and so include those by which it matched.
     */
    public Query unexpanded() {
        Term[][] words = phrase.getTermArrays();
        if (words.length == 1)
            return Queries.any(
                    Arrays.stream(words[0]).<Query>map(PrefixQuery::new).toList());
        int endings = Math.max(1, IndexSearcher.getMaxClauseCount() / words[words.length - 1].length);
        List<SpanQuery> spans = new ArrayList<>();
        for (Term[] forms : words) {
            boolean last = spans.size() == words.length - 1;
            spans.add(new SpanOrQuery(Arrays.stream(forms)
                    .map(term -> last ? firstEndings(term, endings) : new SpanTermQuery(term))
                    .toArray(SpanQuery[]::new)));
        }
        return PhraseSpans.of(spans, phrase.getPositions(), phrase.getSlop());
    }

    /** Stands for the first terms, in their order, that start with the prefix. */
    public static SpanQuery firstEndings(Term prefix, int count) {
        var endings = new SpanMultiTermQueryWrapper<>(new PrefixQuery(prefix));
        endings.setRewriteMethod(new FirstTerms(count));
        return endings;
    }

    private static final class FirstTerms extends SpanMultiTermQueryWrapper.SpanRewriteMethod {
        private final int count;

        FirstTerms(int count) {
            this.count = count;
        }

        @Override
        public SpanQuery rewrite(IndexSearcher searcher, MultiTermQuery prefix) throws IOException {
            var first = new SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite(count);
            return (SpanQuery) LiveTerms.expand(prefix, first, count, searcher);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof FirstTerms terms && count == terms.count;
        }

        @Override
        public int hashCode() {
            return count;
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(phrase.getTermArrays()[0][0].field())) visitor.visitLeaf(this);
    }

    @Override
    public String toString(String field) {
        return phrase.toString(field) + "*";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PhrasePrefixQuery query
                && phrase.equals(query.phrase)
                && maxExpansions == query.maxExpansions;
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), phrase, maxExpansions);
    }
}
