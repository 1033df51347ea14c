package io.sluice.query.text;

import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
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
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A text's words with their synonyms, or else the words that a document of that text has. The two have different clauses, so
 * {@link MinimumShouldMatch} counts those of each by themselves.
 */
final class OrOwnWords extends Query {
    final Query usual;
    final Query own;
    final float ownBoost;

    /** How many words it has if the own reading is a phrase, and otherwise 0. */
    private final int phraseWords;

    /** For own words that are clauses too. */
    OrOwnWords(Query usual, Query own) {
        this(usual, own, 1, 0);
    }

    OrOwnWords(Query usual, Query own, float ownBoost, int phraseWords) {
        this.usual = usual;
        this.own = own;
        this.ownBoost = ownBoost;
        this.phraseWords = phraseWords;
    }

    Query withEach(UnaryOperator<Query> change) {
        return new OrOwnWords(change.apply(usual), change.apply(own), ownBoost, phraseWords);
    }

    boolean ownIsPhrase() {
        return phraseWords > 0;
    }

    /** The usual reading, with no other beside it. */
    Query allWords() {
        return usual instanceof OrOwnWords inner ? inner.allWords() : usual;
    }

    /** For how many optional clauses a match of the phrase counts. */
    int phraseWorth() {
        return Math.min(
                phraseWords,
                allWords() instanceof BooleanQuery words
                        ? words.getClauses(BooleanClause.Occur.SHOULD).size()
                        : 1);
    }

    private Query plain() {
        return ownAddsNothing()
                ? usual
                : Queries.best(List.of(usual, Queries.boost(new FurtherReading(own), ownBoost)), 0);
    }

    /** So it is if any one word will do, and each hit of the own words has such a word. */
    private boolean ownAddsNothing() {
        if (!(usual instanceof BooleanQuery words)
                || words.getMinimumNumberShouldMatch() > 1
                || words.clauses().stream().anyMatch(BooleanClause::isRequired)) return false;
        Collection<Query> enough = words.getClauses(BooleanClause.Occur.SHOULD);
        return switch (own) {
            case PhraseQuery phrase ->
                Stream.of(phrase.getTerms()).map(TermQuery::new).anyMatch(enough::contains);
            case BooleanQuery owned -> owned.clauses().stream().allMatch(clause -> enough.contains(clause.query()));
            default -> enough.contains(own);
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
        return other instanceof OrOwnWords words && plain().equals(words.plain());
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), plain());
    }
}
