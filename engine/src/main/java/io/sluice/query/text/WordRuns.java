package io.sluice.query.text;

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
        Query all = spread(bool.clauses(), OrOwnWords::allWords);
        Query needed = spread(bool.clauses(), WordRuns::neededWords);
        Query words = MinimumShouldMatch.apply(needed.equals(all) ? all : new OrOwnWords(all, needed), rule);
        return orOwnPhrases(words, bool, rule);
    }

    private static Query neededWords(OrOwnWords readings) {
        if (!readings.ownIsPhrase()) return readings.own;
        return readings.usual instanceof OrOwnWords inner ? inner.own : readings.usual;
    }

    /** A run that is found as it was indexed counts for all its words. As one clause it would lower a minimum such as 75%. */
    private Query orOwnPhrases(Query words, BooleanQuery bool, String rule) {
        List<Query> phrases = new ArrayList<>();
        List<BooleanClause> others = new ArrayList<>();
        int worth = 0;
        float ownBoost = 1;
        for (BooleanClause clause : bool) {
            if (runs.contains(clause) && unboosted(clause) instanceof OrOwnWords run && run.ownIsPhrase()) {
                phrases.add(Queries.boost(run.own, boostOf(clause)));
                worth += run.phraseWorth();
                ownBoost = Math.min(ownBoost, run.ownBoost);
            } else {
                others.add(clause);
            }
        }
        if (phrases.isEmpty()) return words;
        BooleanQuery rest = spread(others, OrOwnWords::allWords);
        int required = MinimumShouldMatch.required(
                worth + rest.getClauses(BooleanClause.Occur.SHOULD).size(), rule);
        var own = new BooleanQuery.Builder()
                .add(rest.clauses())
                .setMinimumNumberShouldMatch(Math.max(0, required - worth));
        for (Query phrase : required <= 1 ? List.of(Queries.any(phrases)) : phrases)
            own.add(phrase, BooleanClause.Occur.MUST);
        return new OrOwnWords(words, own.build(), ownBoost, 0);
    }

    private BooleanQuery spread(List<BooleanClause> clauses, Function<OrOwnWords, Query> reading) {
        var spread = new BooleanQuery.Builder();
        for (BooleanClause clause : clauses) {
            Query run = unboosted(clause) instanceof OrOwnWords readings ? reading.apply(readings) : unboosted(clause);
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
