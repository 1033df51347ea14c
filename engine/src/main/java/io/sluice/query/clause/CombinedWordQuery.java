package io.sluice.query.clause;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CombinedFieldQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** One word in several fields, scored by BM25F as if they were one field. Unlike Lucene's query, it tells its terms and their weights. */
public final class CombinedWordQuery extends Query {
    private static final int MAX_WEIGHT = 1_000_000;

    private final List<CrossFieldsQuery.Member> members;
    private final CombinedFieldQuery lucene;

    /** They all have the same text. */
    public CombinedWordQuery(List<CrossFieldsQuery.Member> members) {
        this.members = members.stream()
                .sorted(Comparator.comparing(CrossFieldsQuery.Member::term))
                .toList();
        var builder = new CombinedFieldQuery.Builder(members.getFirst().term().bytes());
        for (CrossFieldsQuery.Member member : members) {
            if (!(member.boost() >= 1 && member.boost() <= MAX_WEIGHT))
                throw new IllegalArgumentException(
                        "a field's weight in [combined_fields] must be from 1 to " + MAX_WEIGHT);
            builder.addField(member.term().field(), member.boost());
        }
        this.lucene = builder.build();
    }

    /** In the order of their fields' names. */
    public List<CrossFieldsQuery.Member> members() {
        return members;
    }

    /** It matches the documents that have any of them. */
    public List<Term> terms() {
        return members.stream().map(CrossFieldsQuery.Member::term).toList();
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        return lucene.createWeight(searcher, mode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        lucene.visit(visitor);
    }

    @Override
    public String toString(String field) {
        return lucene.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CombinedWordQuery that && members.equals(that.members);
    }

    @Override
    public int hashCode() {
        return members.hashCode();
    }
}
