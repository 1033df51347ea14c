package io.sluice.query.text;

import io.sluice.query.clause.Queries;
import java.util.ArrayList;
import java.util.List;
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
 * @param waysOf makes those of a stretch's wordings, of which any will do
 */
record GraphWords(Occur operator, Function<Wording, Query> rowOf, Function<List<Wording>, List<Query>> waysOf) {
    /** Of the combinations of the forms of a synonym's words, which n-grams multiply. */
    private static final int MOST_SPELLED_OUT = 16;

    /** Null if it has no words. A stretch that can be a gap is not needed. */
    @Nullable
    Query build(WordGraph graph) {
        List<Query> all = new ArrayList<>();
        List<Query> needed = new ArrayList<>();
        for (List<Wording> stretch : graph.clauses()) {
            List<Wording> worded = stretch.stream().filter(way -> !way.isGap()).toList();
            if (worded.isEmpty()) continue;
            all.add(anyOf(worded));
            if (worded.size() == stretch.size()) needed.add(all.getLast());
        }
        if (all.isEmpty()) return null;
        return needed.isEmpty() || needed.size() == all.size()
                ? joined(all)
                : new OrOwnWords(joined(all), joined(needed));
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
        List<Query> any = waysOf.apply(ways.stream()
                .flatMap(way -> way.words() > 1 && way.combinations() > MOST_SPELLED_OUT
                        ? Stream.of(way)
                        : way.spelledOut().stream())
                .toList());
        return any.size() == 1 ? any.getFirst() : Queries.any(any);
    }
}
