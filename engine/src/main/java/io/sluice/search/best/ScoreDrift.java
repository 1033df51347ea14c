package io.sluice.search.best;

import io.sluice.query.clause.CrossFieldsQuery;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Spellings;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Scoring;
import io.sluice.search.kept.Signature;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.internal.hppc.FloatArrayList;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;

/**
 * Bounds how far the score of a document that has not changed can rise from one checkpoint to another. Scores move with the statistics
 * of their words. No sum, maximum or multiple of such scores grows by a larger factor than the word that grows most. Nor does one with what the functions
 * of a {@code function_score} give, if that is not below zero.
 */
public final class ScoreDrift {
    private enum Kind {
        TERM,
        PHRASE,
        SYNONYMS,
        SPELLINGS,
        BOOST,
        BEST,
        BOOL,
        FUNCTIONS,
        CONSTANT
    }

    private final Signature.Builder name;
    private final boolean readClock;
    private final FloatArrayList scales = new FloatArrayList();

    /** The name is given all else that decides the scores, or is made fleeting if they have no bound. */
    public ScoreDrift(Signature.Builder name, boolean readClock) {
        this.readClock = readClock;
        this.name = name;
    }

    /** Two numbers for each word that was added. */
    public float[] scales() {
        return scales.toArray();
    }

    /** No such document scores more than this many times what it did. The scales go with equal names. */
    public static float growth(float[] earlier, float[] now) {
        float growth = 1;
        for (int i = 0; i < now.length; i += 2) {
            // No document had the word.
            if (earlier[i] == 0) continue;
            // Its synonyms may have been scored as if they were as common as it was.
            if (now[i] == 0) return Float.POSITIVE_INFINITY;
            var was = new TopHitsCache.Scale(earlier[i], earlier[i + 1]);
            growth = Math.max(growth, new TopHitsCache.Scale(now[i], now[i + 1]).growthFrom(was));
        }
        return growth * ScorePasses.SLACK;
    }

    public void add(Query query, Conditions shard) throws IOException {
        switch (query) {
            case TermQuery word -> addWord(word, shard);
            case PhraseQuery phrase -> {
                name(Kind.PHRASE).query(phrase);
                for (Term term : phrase.getTerms()) addWord(new TermQuery(term), shard);
            }
            case SynonymQuery synonyms -> {
                name(Kind.SYNONYMS).query(synonyms);
                for (Term term : synonyms.getTerms()) addWord(new TermQuery(term), shard);
            }
            case Spellings word -> addSpellings(word, shard);
            case BoostQuery boosted -> {
                name(Kind.BOOST).number(Float.floatToIntBits(boosted.getBoost()));
                add(boosted.getQuery(), shard);
            }
            case DisjunctionMaxQuery best -> {
                name(Kind.BEST).number(Float.floatToIntBits(best.getTieBreakerMultiplier()));
                name.number(best.getDisjuncts().size());
                for (Query one : best) add(one, shard);
            }
            case BooleanQuery bool -> {
                name(Kind.BOOL).number(bool.getMinimumNumberShouldMatch());
                name.number(bool.clauses().size());
                for (BooleanClause clause : bool) {
                    name.number(clause.occur().ordinal());
                    if (clause.isScoring()) add(clause.query(), shard);
                    else addConstant(clause.query(), shard);
                }
            }
            case ConstantScoreQuery _, MatchAllDocsQuery _, MatchNoDocsQuery _ -> addConstant(query, shard);
            case FunctionScoreQuery rescored when rescored.keepsEveryMatch() -> addFunctions(rescored, shard);
            case FurtherReading further -> add(further.query(), shard);
            case FuzzyQuery _, CrossFieldsQuery _ -> add(shard.searcher().rewrite(query), shard);
            default -> name.fleeting();
        }
    }

    /** All are scored by the same statistics, so the first one's scale serves for the rest. */
    private void addSpellings(Spellings word, Conditions shard) throws IOException {
        name(Kind.SPELLINGS).number(word.terms().size());
        boolean scaled = false;
        for (Query spelling : word.terms()) {
            name.number(Float.floatToIntBits(spelling instanceof BoostQuery boosted ? boosted.getBoost() : 1));
            Query plain = spelling instanceof BoostQuery boosted ? boosted.getQuery() : spelling;
            if (scaled && plain instanceof TermQuery term) nameWord(term);
            else add(plain, shard);
            scaled |= plain instanceof TermQuery;
        }
    }

    private void addFunctions(FunctionScoreQuery rescored, Conditions shard) throws IOException {
        Scoring scoring = rescored.scoring();
        if (!(scoring.maxFactor() >= 0)) name.fleeting();
        name(Kind.FUNCTIONS)
                .number(scoring.fold().ordinal())
                .number(scoring.blend().ordinal());
        name.number(Float.floatToIntBits(scoring.maxFactor())).number(rescored.boostsLast() ? 1 : 0);
        name.number(scoring.parts().size());
        for (Scoring.Part part : scoring.parts()) {
            FunctionNames.add(part.function(), readClock, name);
            name.number(Float.floatToIntBits(part.weight())).number(part.filter() == null ? 0 : 1);
            if (part.filter() != null) addConstant(part.filter(), shard);
        }
        add(rescored.query(), shard);
    }

    private void addConstant(Query query, Conditions shard) throws IOException {
        name(Kind.CONSTANT).condition(shard.of(query), shard.searcher().getLeafContexts());
    }

    private void nameWord(TermQuery query) {
        name(Kind.TERM).term(query.getTerm());
        if (!ShardTerm.isNeverAmended(query.getTerm())) name.fleeting();
    }

    private void addWord(TermQuery query, Conditions shard) throws IOException {
        nameWord(query);
        TermWord word = new TermWord(query, 1, shard.searcher().getSimilarity(), shard.termStates());
        TopHitsCache.Scale scale = word.docFreq() == 0 ? new TopHitsCache.Scale(0, 0) : word.scale();
        scales.add(scale.most(), scale.meanLength());
    }

    private Signature.Builder name(Kind kind) {
        return name.number(kind.ordinal());
    }
}
