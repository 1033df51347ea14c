package io.sluice.query.clause;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One word in several fields, scored as if it were as common in each as in the field that has it most, so that a rare
 * place for a word does not win. Unlike in Lucene's blended query, that field keeps a slight lead, as in OpenSearch.
 */
public final class CrossFieldsQuery extends Query {
    public record Member(Term term, float boost) {}

    private record Found(Member member, TermStates states) {}

    private final List<Member> members;
    private final float tieBreaker;

    public CrossFieldsQuery(List<Member> members, float tieBreaker) {
        if (tieBreaker > 1) throw new IllegalArgumentException("[tie_breaker] must be from 0 to 1");
        this.members = List.copyOf(members);
        this.tieBreaker = tieBreaker;
    }

    /** It matches the documents that have any of them. */
    public List<Term> terms() {
        return members.stream().map(Member::term).toList();
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        IndexReader reader = searcher.getIndexReader();
        List<Found> found = new ArrayList<>();
        long ceiling = reader.maxDoc();
        for (Member member : members) {
            TermStates states = KnownTerms.statesOf(member.term(), searcher);
            if (states.docFreq() == 0) continue;
            found.add(new Found(member, states));
            ceiling = Math.min(ceiling, reader.getSumTotalTermFreq(member.term().field()));
        }
        found.sort(Comparator.comparingInt(one -> -one.states().docFreq()));
        List<Query> queries = new ArrayList<>();
        int previous = found.isEmpty() ? 0 : found.getFirst().states().docFreq();
        long blended = previous;
        for (Found one : found) {
            if (one.states().docFreq() < previous) blended++;
            previous = one.states().docFreq();
            Term term = one.member().term();
            int docFreq = (int) Math.min(Math.min(blended, ceiling), reader.getDocCount(term.field()));
            queries.add(Queries.boost(
                    new BlendedTerm(term, withDocFreq(searcher, one.states(), docFreq)),
                    one.member().boost()));
        }
        return Queries.best(queries, tieBreaker);
    }

    private static TermStates withDocFreq(IndexSearcher searcher, TermStates real, int docFreq) throws IOException {
        var states = new TermStates(searcher.getTopReaderContext());
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            IOSupplier<TermState> supplier = real.get(leaf);
            TermState state = supplier == null ? null : supplier.get();
            if (state != null) states.register(state, leaf.ord);
        }
        states.accumulateStatistics(docFreq, docFreq);
        return states;
    }

    @Override
    public void visit(QueryVisitor visitor) {
        QueryVisitor any = visitor.getSubVisitor(BooleanClause.Occur.SHOULD, this);
        for (Member member : members) {
            if (any.acceptField(member.term().field())) any.consumeTerms(this, member.term());
        }
    }

    @Override
    public String toString(String field) {
        return "cross_fields" + members;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CrossFieldsQuery query
                && members.equals(query.members)
                && tieBreaker == query.tieBreaker;
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), members, tieBreaker);
    }
}
