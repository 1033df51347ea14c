package io.sluice.query.text;

import io.sluice.query.clause.Queries;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * A {@code match} of a {@link WordGraph}: a clause for each stretch, as Lucene makes of a whole graph.
 *
 * @param rowOf makes the query of a stretch that is one word with its forms
 * @param wayOf makes that of one among a stretch's wordings, of which any will do
 * @param finish is given the wordings of such a stretch, and the query for any of them
 */
record GraphWords(
        Occur operator,
        Function<Wording, Query> rowOf,
        Function<Wording, Query> wayOf,
        BiFunction<List<Wording>, Query, Query> finish) {
    /** Of the combinations of the forms of a synonym's words, which n-grams multiply. */
    private static final int MOST_SPELLED_OUT = 16;

    /** Null if it has no words. */
    @Nullable
    Query build(WordGraph graph) {
        List<Query> all = graph.clauses().stream().map(this::anyOf).toList();
        return all.isEmpty() ? null : joined(all);
    }

    private Query joined(List<Query> stretches) {
        if (stretches.size() == 1 && !(stretches.getFirst() instanceof BooleanQuery)) return stretches.getFirst();
        var joined = new BooleanQuery.Builder();
        for (Query stretch : stretches) joined.add(stretch, operator);
        return joined.build();
    }

    /** Only a form that is spelled out can be fuzzy, and scores by its own rarity. */
    private Query anyOf(List<Wording> ways) {
        Wording word = GraphPhrase.asRow(List.of(ways));
        if (word != null) return rowOf.apply(word);
        List<Query> any = ways.stream()
                .flatMap(way -> way.words() > 1 && way.combinations() > MOST_SPELLED_OUT
                        ? Stream.of(way)
                        : way.spelledOut().stream())
                .map(wayOf)
                .toList();
        return finish.apply(ways, any.size() == 1 ? any.getFirst() : Queries.any(any));
    }
}
