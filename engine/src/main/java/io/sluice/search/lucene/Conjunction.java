package io.sluice.search.lucene;

import io.sluice.query.clause.FilterClause;
import io.sluice.query.clause.Queries;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.ScriptQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A query taken apart into what every match must satisfy, and what scores it. Immutable. */
final class Conjunction {
    private static final Query SCORE_OF_ZERO = new BoostQuery(MatchAllDocsQuery.INSTANCE, 0);

    /** How a query comes from another by a post filter. */
    record Narrowing(Conjunction wider, Query filter) {}

    final Query whole;

    /** Whether any collector will ask for scores. */
    final boolean scoring;

    final @Nullable Narrowing narrowing;

    final List<Query> filters = new ArrayList<>();
    final List<Query> exclusions = new ArrayList<>();

    /** What is left, which alone decides the score. Null means a score of zero. */
    final @Nullable Query scored;

    Conjunction(Query whole, boolean scoring, @Nullable Narrowing narrowing) {
        this.narrowing = narrowing;
        this.whole = whole;
        this.scoring = scoring;
        this.scored = FunctionScoreQuery.hasMinimum(whole) || ScriptQuery.isIn(whole) ? whole : peel(whole);
    }

    /** Whether every match has the same score. */
    boolean scoresAlike() {
        return scored == null || scored instanceof MatchAllDocsQuery || scored instanceof ConstantScoreQuery;
    }

    /** Scores of several clauses are left together, since another order of adding could round differently. */
    private @Nullable Query peel(Query query) {
        if (query instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return rescored.on(Objects.requireNonNullElse(peel(rescored.query()), SCORE_OF_ZERO));
        if (!(query instanceof BooleanQuery bool) || !comesApart(bool)) return query;
        BooleanQuery.Builder scoring = new BooleanQuery.Builder();
        for (BooleanClause clause : bool.clauses()) {
            if (clause.isScoring()) scoring.add(clause);
            else (clause.isProhibited() ? exclusions : filters).add(unwrapped(clause.query()));
        }
        BooleanQuery rest = scoring.setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch())
                .build();
        if (rest.getMinimumNumberShouldMatch() > 0 || rest.clauses().size() > 1) return rest;
        return rest.clauses().isEmpty() ? null : peel(rest.clauses().getFirst().query());
    }

    /** Whether it matches and scores as its scoring clauses would by themselves, among the documents that pass the others. */
    private static boolean comesApart(BooleanQuery bool) {
        Collection<Query> optional = bool.getClauses(Occur.SHOULD);
        Collection<Query> filters = bool.getClauses(Occur.FILTER);
        // One with only exclusions matches nothing.
        if (optional.isEmpty()) return !Queries.onlyExcludes(bool);
        if (filters.isEmpty()) return true;
        if (!filters.stream().allMatch(FilterClause.class::isInstance)) return false;
        return bool.getMinimumNumberShouldMatch() > 0
                || !bool.getClauses(Occur.MUST).isEmpty();
    }

    private static Query unwrapped(Query query) {
        return switch (query) {
            case ConstantScoreQuery constant -> unwrapped(constant.getQuery());
            case FilterClause filter -> unwrapped(filter.query());
            default -> query;
        };
    }
}
