package io.sluice.query.phrase;

import io.sluice.query.limit.PhraseWork;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanWeight;
import org.apache.lucene.queries.spans.Spans;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One way through each stretch, each right after the last. It matches what a phrase with this slop would for any choice of ways, and
 * scores as Lucene's ordered spans do. Those never go back, and so miss a match when the ways differ in length.
 */
public final class SpanChainQuery extends SpanQuery {
    /** A row of positions, each of which must have one of its terms or prefixes. Any word or none will do for one that lists none. */
    public record Way(List<List<SpanQuery>> positions) {
        <T> List<List<T>> map(Function<SpanQuery, List<T>> change) {
            return positions.stream()
                    .map(forms -> forms.stream()
                            .flatMap(form -> change.apply(form).stream())
                            .toList())
                    .toList();
        }
    }

    private final String field;
    private final List<List<Way>> stretches;
    private final int slop;

    public SpanChainQuery(String field, List<List<Way>> stretches, int slop) {
        this.field = field;
        this.stretches = stretches;
        this.slop = slop;
    }

    public static Set<SpanQuery> forms(List<List<Way>> stretches) {
        Set<SpanQuery> forms = new LinkedHashSet<>();
        for (List<Way> stretch : stretches) {
            for (Way way : stretch) way.positions().forEach(forms::addAll);
        }
        return forms;
    }

    @Override
    public String getField() {
        return field;
    }

    /** Each prefix becomes its terms, so that a word that is also among them is not found twice at one position. */
    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Map<SpanQuery, List<SpanQuery>> expanded = new HashMap<>();
        for (SpanQuery form : forms(stretches)) {
            // One without terms stays, or it would be taken for a gap.
            var terms = (SpanQuery) form.rewrite(searcher);
            if (terms instanceof SpanOrQuery any && any.getClauses().length > 0)
                expanded.put(form, List.of(any.getClauses()));
            else if (!terms.equals(form)) expanded.put(form, List.of(terms));
        }
        if (expanded.isEmpty()) return this;
        return new SpanChainQuery(
                field,
                stretches.stream()
                        .map(ways -> ways.stream()
                                .map(way -> new Way(way.map(form -> expanded.getOrDefault(form, List.of(form)))))
                                .toList())
                        .toList(),
                slop);
    }

    @Override
    public SpanWeight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        Map<SpanQuery, SpanWeight> weights = new LinkedHashMap<>();
        for (SpanQuery form : forms(stretches)) weights.put(form, form.createWeight(searcher, mode, boost));
        var work = new PhraseWork(RequestWork.listener());
        return new SpanWeight(this, searcher, mode.needsScores() ? getTermStates(weights.values()) : null, boost) {
            @Override
            public void extractTermStates(Map<Term, TermStates> states) {
                for (SpanWeight weight : weights.values()) weight.extractTermStates(states);
            }

            @Override
            public @Nullable Spans getSpans(LeafReaderContext leaf, Postings postings) throws IOException {
                PhraseWork.Share share = work.share();
                Map<SpanQuery, List<TermPositions>> readers = new HashMap<>();
                for (var form : weights.entrySet()) {
                    IOSupplier<@Nullable Spans> opener = () -> form.getValue().getSpans(leaf, postings);
                    Spans spans = opener.get();
                    if (spans != null) readers.put(form.getKey(), List.of(new TermPositions(spans, opener, share)));
                }
                List<List<ChainMatcher.Way>> found = new ArrayList<>();
                for (List<Way> stretch : stretches) {
                    found.add(stretch.stream()
                            .filter(way -> way.positions().stream()
                                    .allMatch(forms ->
                                            forms.isEmpty() || forms.stream().anyMatch(readers::containsKey)))
                            .map(way -> new ChainMatcher.Way(way.map(form -> readers.getOrDefault(form, List.of()))))
                            .toList());
                    if (found.getLast().isEmpty()) return null;
                }
                return new ChainSpans(found, slop, share);
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return weights.values().stream().allMatch(weight -> weight.isCacheable(leaf));
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (!visitor.acceptField(field)) return;
        QueryVisitor any = visitor.getSubVisitor(Occur.SHOULD, this);
        for (SpanQuery form : forms(stretches)) form.visit(any);
    }

    @Override
    public String toString(String defaultField) {
        return "spanChain(" + stretches + ")~" + slop;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SpanChainQuery chain && slop == chain.slop && stretches.equals(chain.stretches);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), stretches, slop);
    }
}
