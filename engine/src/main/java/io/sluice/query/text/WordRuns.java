package io.sluice.query.text;

import io.sluice.mapping.analysis.SpelledForms;
import io.sluice.query.clause.Queries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;

/**
 * The clauses of a query string that stand for several plain words in a row. Those are analyzed together, for synonyms, but
 * {@code minimum_should_match} must count each of them.
 */
public final class WordRuns {
    private final Set<BooleanClause> runs = Collections.newSetFromMap(new IdentityHashMap<>());

    public void add(BooleanClause run) {
        if (run.occur() == BooleanClause.Occur.SHOULD) runs.add(run);
    }

    /** The query with the words of its runs as clauses of its own, of which it asks for so many. */
    public Query withMinimum(Query query, String rule) {
        if (!(query instanceof BooleanQuery bool) || bool.clauses().stream().noneMatch(runs::contains))
            return MinimumShouldMatch.apply(query, rule);
        // A run as it is indexed is left out: as one clause it would lower a minimum such as 75%.
        Query usual = spread(bool.clauses(), readings -> readings.usual);
        List<Query> mended = choicesAmong(bool.clauses()).stream()
                .<Query>map(choice ->
                        spread(bool.clauses(), readings -> readings.mendedOrUsual(choice.getOrDefault(readings, 0))))
                .toList();
        return MinimumShouldMatch.apply(Readings.of(usual, mended, 1, null), rule);
    }

    /** Each way to take one mended reading of every run that has several, by their numbers. */
    private List<IdentityHashMap<Readings, Integer>> choicesAmong(List<BooleanClause> clauses) {
        List<IdentityHashMap<Readings, Integer>> choices = List.of(new IdentityHashMap<>());
        for (BooleanClause clause : clauses) {
            if (!runs.contains(clause) || !(unboosted(clause) instanceof Readings run) || run.mendedCount() < 2)
                continue;
            // Its usual reading comes last, and may be the only one that has its own words.
            int count = run.mendedCount() + 1;
            SpelledForms.requireFew((long) choices.size() * run.mendedCount());
            List<IdentityHashMap<Readings, Integer>> longer = new ArrayList<>();
            for (IdentityHashMap<Readings, Integer> choice : choices) {
                for (int number = 0; number < count; number++) {
                    IdentityHashMap<Readings, Integer> next = new IdentityHashMap<>(choice);
                    next.put(run, number);
                    longer.add(next);
                }
            }
            choices = longer;
        }
        return choices;
    }

    private BooleanQuery spread(List<BooleanClause> clauses, Function<Readings, Query> reading) {
        var spread = new BooleanQuery.Builder();
        for (BooleanClause clause : clauses) {
            Query run = unboosted(clause) instanceof Readings readings ? reading.apply(readings) : unboosted(clause);
            float boost = boostOf(clause);
            if (!runs.contains(clause)) spread.add(clause);
            else if (run instanceof BooleanQuery words && anyOneWillDo(words))
                words.forEach(word -> spread.add(Queries.boost(word.query(), boost), word.occur()));
            else spread.add(Queries.boost(run, boost), clause.occur());
        }
        return spread.build();
    }

    private static float boostOf(BooleanClause run) {
        return run.query() instanceof BoostQuery boosted ? boosted.getBoost() : 1;
    }

    /** A lone field's boost lies around its words. */
    private static Query unboosted(BooleanClause run) {
        return run.query() instanceof BoostQuery boosted ? boosted.getQuery() : run.query();
    }

    private static boolean anyOneWillDo(BooleanQuery words) {
        return words.getMinimumNumberShouldMatch() == 0
                && words.clauses().stream().allMatch(word -> word.occur() == BooleanClause.Occur.SHOULD);
    }
}
