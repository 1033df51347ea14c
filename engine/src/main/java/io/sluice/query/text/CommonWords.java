package io.sluice.query.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A text with a {@code cutoff_frequency}. Its words that are common in a shard only add to the score, unless it has no others. Lucene's
 * {@code CommonTermsQuery} takes no {@link MinimumShouldMatch} rule, and ties its terms to one reader.
 */
public final class CommonWords extends Query {
    private final BooleanQuery words;
    private final float cutoff;
    private final @Nullable String minimum;

    private CommonWords(BooleanQuery words, float cutoff, @Nullable String minimum) {
        this.words = words;
        this.cutoff = cutoff;
        this.minimum = minimum;
    }

    /**
     * As in OpenSearch, it does nothing to a text that has synonyms or fuzzy words.
     *
     * @param cutoff a number of documents, or below 1 a share of them
     * @param minimum applies to the rare words
     */
    public static Query apply(Query text, float cutoff, @Nullable String minimum) {
        if (text instanceof Readings readings)
            return readings.withEach(
                    reading -> apply(reading, cutoff, minimum),
                    minimum == null || MinimumShouldMatch.canBeMet(readings.usual, minimum));
        Query plain = MinimumShouldMatch.apply(text, minimum);
        return text instanceof BooleanQuery words
                        && words.clauses().size() > 1
                        && words.clauses().stream().allMatch(word -> word.query() instanceof TermQuery)
                ? new CommonWords(words, cutoff, minimum)
                : plain;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        IndexReader shard = searcher.getIndexReader();
        double most = cutoff >= 1 ? cutoff : Math.ceil(cutoff * shard.maxDoc());
        List<BooleanClause> rare = new ArrayList<>();
        List<BooleanClause> common = new ArrayList<>();
        for (BooleanClause word : words)
            (shard.docFreq(((TermQuery) word.query()).getTerm()) > most ? common : rare).add(word);
        var all = new BooleanQuery.Builder();
        if (rare.isEmpty()) {
            for (BooleanClause word : common) all.add(word.query(), Occur.MUST);
        } else {
            all.add(
                    MinimumShouldMatch.apply(
                            new BooleanQuery.Builder().add(rare).build(), minimum),
                    Occur.MUST);
            if (!common.isEmpty())
                all.add(new BooleanQuery.Builder().add(common).build(), Occur.SHOULD);
        }
        return all.build();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        QueryVisitor any = visitor.getSubVisitor(Occur.SHOULD, this);
        for (BooleanClause word : words) word.query().visit(any);
    }

    @Override
    public String toString(String field) {
        return "common(" + words.toString(field) + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CommonWords that
                && words.equals(that.words)
                && cutoff == that.cutoff
                && Objects.equals(minimum, that.minimum);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), words, cutoff, minimum);
    }
}
