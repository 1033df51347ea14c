package io.sluice.query.text;

import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a {@code match} reads its text, of which any will do. They have different clauses, so {@link MinimumShouldMatch}
 * counts those of each by themselves.
 */
final class Readings extends Query {
    final Query usual;
    private final List<Query> mended;
    private final float mendedBoost;
    private final @Nullable PhraseQuery indexed;

    /**
     * @param usual as Lucene reads it
     * @param mended by its {@link WordGraph}, or by each of its {@link io.sluice.mapping.analysis.SpelledForms}
     * @param mendedBoost below 1 if those should only add hits, and leave the scores of the others
     * @param indexed as an {@link IndexedText}
     */
    private Readings(Query usual, List<Query> mended, float mendedBoost, @Nullable PhraseQuery indexed) {
        this.mendedBoost = mendedBoost;
        this.usual = usual;
        this.mended = mended;
        this.indexed = indexed;
    }

    static Query of(Query usual, @Nullable Query mended, @Nullable PhraseQuery indexed) {
        if (mended == null && indexed == null) return usual;
        return of(usual, Stream.ofNullable(mended).toList(), 1, indexed);
    }

    static Query of(Query usual, List<Query> mended, float mendedBoost, @Nullable PhraseQuery indexed) {
        List<Query> others =
                mended.stream().filter(other -> !other.equals(usual)).distinct().toList();
        return others.isEmpty() && indexed == null ? usual : new Readings(usual, others, mendedBoost, indexed);
    }

    /** It scores as one word, so that it adds hits and leaves the scores of the others. */
    static Query asFurtherReading(PhraseQuery indexed) {
        return Queries.boost(new FurtherReading(indexed), 1f / indexed.getTerms().length);
    }

    int mendedCount() {
        return mended.size();
    }

    Query mendedOrUsual(int number) {
        return number < mended.size() ? mended.get(number) : usual;
    }

    /** Changes those that are made of clauses. */
    Query withEach(UnaryOperator<Query> change, boolean keepIndexed) {
        return of(change.apply(usual), mended.stream().map(change).toList(), mendedBoost, keepIndexed ? indexed : null);
    }

    private Query plain() {
        List<Query> any = new ArrayList<>(List.of(usual));
        for (Query other : mended)
            if (!addsNothing(other)) any.add(Queries.boost(new FurtherReading(other), mendedBoost));
        if (indexed != null && !addsNothing(indexed)) any.add(asFurtherReading(indexed));
        return Queries.best(any, 0);
    }

    /** So it is if any one word will do, and each hit of the other reading has such a word. */
    private boolean addsNothing(Query other) {
        if (!(usual instanceof BooleanQuery words)
                || words.getMinimumNumberShouldMatch() > 1
                || words.clauses().stream().anyMatch(BooleanClause::isRequired)) return false;
        Collection<Query> enough = words.getClauses(BooleanClause.Occur.SHOULD);
        // Tangled or not, a list of single words has every word of every form.
        if (mendedBoost < 1
                && mended.contains(other)
                && enough.stream().allMatch(word -> word instanceof TermQuery || word instanceof SynonymQuery))
            return true;
        return switch (other) {
            case PhraseQuery phrase ->
                Stream.of(phrase.getTerms()).map(TermQuery::new).anyMatch(enough::contains);
            case BooleanQuery others -> others.clauses().stream().allMatch(clause -> enough.contains(clause.query()));
            default -> enough.contains(other);
        };
    }

    @Override
    public Query rewrite(IndexSearcher searcher) {
        return plain();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        plain().visit(visitor);
    }

    @Override
    public String toString(String field) {
        return plain().toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Readings readings && plain().equals(readings.plain());
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), plain());
    }
}
