package io.sluice.query;

import java.util.Collections;
import java.util.IdentityHashMap;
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
final class WordRuns {
    private final Set<BooleanClause> runs = Collections.newSetFromMap(new IdentityHashMap<>());

    void add(BooleanClause run) {
        if (run.occur() == BooleanClause.Occur.SHOULD) runs.add(run);
    }

    /** The query with the words of its runs as clauses of its own. */
    Query spread(Query query) {
        if (!(query instanceof BooleanQuery bool) || bool.clauses().stream().noneMatch(runs::contains)) return query;
        Query usual = spread(bool, readings -> readings.usual);
        for (BooleanClause clause : bool) {
            if (runs.contains(clause) && unboosted(clause) instanceof OrOwnWords first)
                return new OrOwnWords(usual, spread(bool, readings -> readings.own), first.ownBoost);
        }
        return usual;
    }

    private Query spread(BooleanQuery bool, Function<OrOwnWords, Query> reading) {
        var spread = new BooleanQuery.Builder();
        for (BooleanClause clause : bool) {
            Query run = unboosted(clause) instanceof OrOwnWords readings ? reading.apply(readings) : unboosted(clause);
            float boost = clause.query() instanceof BoostQuery boosted ? boosted.getBoost() : 1;
            if (!runs.contains(clause)) spread.add(clause);
            else if (run instanceof BooleanQuery words && anyOneWillDo(words))
                words.forEach(word -> spread.add(Queries.boost(word.query(), boost), word.occur()));
            else spread.add(Queries.boost(run, boost), clause.occur());
        }
        return spread.build();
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
