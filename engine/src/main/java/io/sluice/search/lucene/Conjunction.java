package io.sluice.search.lucene;

import io.sluice.query.clause.FilterClause;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.ScriptQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/** A query taken apart into what every match must satisfy, so that a {@link Shortlist} can check one part at a time. Immutable. */
final class Conjunction {
    private static final int MAX_LEAD_TERMS = 16;

    private static final Query SCORE_OF_ZERO = new BoostQuery(MatchAllDocsQuery.INSTANCE, 0);

    /** Every match has one of these terms. The clause is where the query says so. */
    record Lead(Query clause, List<Term> terms) {}

    final Query whole;

    /** Whether any collector will ask for scores. */
    final boolean scoring;

    final List<Lead> leads = new ArrayList<>();
    final List<Query> filters = new ArrayList<>();
    final List<Query> exclusions = new ArrayList<>();

    /** What is left, which alone decides the score. Null means a score of zero. */
    final @Nullable Query scored;

    Conjunction(Query whole, boolean scoring) {
        this.whole = whole;
        this.scoring = scoring;
        this.scored = FunctionScoreQuery.hasMinimum(whole) || ScriptQuery.isIn(whole) ? whole : peel(whole);
        filters.forEach(this::findLeads);
        if (scored != null) findUnscoredLeads(scored);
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
        if (optional.isEmpty()) return !bool.clauses().stream().allMatch(BooleanClause::isProhibited);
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

    /** A rare word is no lead by itself, since its postings already tell which documents score best. */
    private void findUnscoredLeads(Query query) {
        if (query instanceof FunctionScoreQuery rescored) {
            findUnscoredLeads(rescored.query());
        } else if (query instanceof BooleanQuery bool) {
            for (BooleanClause clause : bool.clauses()) {
                if (clause.occur() == Occur.FILTER) findLeads(clause.query());
                else if (clause.occur() == Occur.MUST) findUnscoredLeads(clause.query());
            }
        } else if (!(query instanceof TermQuery)) {
            findLeads(query);
        }
    }

    private void findLeads(Query required) {
        switch (unwrapped(required)) {
            case TermQuery one -> leads.add(new Lead(one, List.of(one.getTerm())));
            case TermInSetQuery set
            when set.getTermsCount() <= MAX_LEAD_TERMS
                    && !set.getRewriteMethod().equals(MultiTermQuery.DOC_VALUES_REWRITE) ->
                leads.add(new Lead(set, termsOf(set)));
            case BooleanQuery bool -> {
                for (BooleanClause clause : bool.clauses()) {
                    if (clause.isRequired()) findLeads(clause.query());
                }
            }
            default -> {}
        }
    }

    private static List<Term> termsOf(TermInSetQuery set) {
        List<Term> terms = new ArrayList<>();
        BytesRefIterator all = set.getBytesRefIterator();
        try {
            for (BytesRef term = all.next(); term != null; term = all.next()) terms.add(new Term(set.getField(), term));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return terms;
    }
}
