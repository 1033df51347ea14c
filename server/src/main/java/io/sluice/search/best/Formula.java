package io.sluice.search.best;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query's score as a function of its words' scores, rounded as Lucene rounds it. It never falls when a word's score
 * rises, or when one more word is present.
 */
record Formula(List<Word> words, Node root) {
    /** Stands for the score of what does not match. */
    static final float ABSENT = -1;

    /** Words are tried in pairs, so more would cost more than Lucene's one pass. */
    static final int MAX_WORDS = 6;

    record Word(Term term, float boost) {}

    interface Node {
        float score(float[] words);
    }

    float score(float[] scoresOfWords) {
        return root.score(scoresOfWords);
    }

    /** The query's score is the highest of theirs. Null unless the query, which is rewritten, is made of words alone. */
    static @Nullable List<Formula> alternatives(Query query) {
        List<Formula> all = new ArrayList<>();
        return addAlternatives(query, 1, all) ? all : null;
    }

    private static boolean addAlternatives(Query query, float boost, List<Formula> all) {
        if (query instanceof BoostQuery boosted)
            return addAlternatives(boosted.getQuery(), boosted.getBoost() * boost, all);
        if (query instanceof DisjunctionMaxQuery best && best.getTieBreakerMultiplier() == 0)
            return best.getDisjuncts().stream().allMatch(one -> addAlternatives(one, boost, all));
        List<Word> words = new ArrayList<>();
        Node root = parse(query, boost, words);
        return root != null && all.add(new Formula(words, root));
    }

    private static @Nullable Node parse(Query query, float boost, List<Word> words) {
        return switch (query) {
            case TermQuery term -> parseWord(term, boost, words);
            case BoostQuery boosted -> parse(boosted.getQuery(), boosted.getBoost() * boost, words);
            case DisjunctionMaxQuery best -> {
                Node[] parts = parseAll(List.copyOf(best.getDisjuncts()), boost, words);
                yield parts == null ? null : scores -> best(parts, best.getTieBreakerMultiplier(), scores);
            }
            case BooleanQuery bool -> {
                int least = leastMatching(bool);
                Node[] parts = parseAll(
                        bool.clauses().stream().map(BooleanClause::query).toList(), boost, words);
                yield parts == null || least < 0 ? null : scores -> sum(parts, least, scores);
            }
            default -> null;
        };
    }

    /** A term that brings its own statistics, as a fuzzy query's do, is left to Lucene. */
    private static @Nullable Node parseWord(TermQuery term, float boost, List<Word> words) {
        int index = words.size();
        boolean plain = term.getClass() == TermQuery.class && term.getTermStates() == null;
        if (!plain || index == MAX_WORDS || !Float.isFinite(boost)) return null;
        words.add(new Word(term.getTerm(), boost));
        return scores -> scores[index];
    }

    /** Negative for a mix of kinds of clause, whose sum Lucene rounds in more than one way. */
    private static int leastMatching(BooleanQuery bool) {
        int clauses = bool.clauses().size();
        if (bool.getClauses(Occur.SHOULD).size() == clauses) return Math.max(1, bool.getMinimumNumberShouldMatch());
        return bool.getClauses(Occur.MUST).size() == clauses && bool.getMinimumNumberShouldMatch() == 0 ? clauses : -1;
    }

    private static Node @Nullable [] parseAll(List<Query> queries, float boost, List<Word> words) {
        Node[] parts = new Node[queries.size()];
        for (int i = 0; i < parts.length; i++) {
            Node part = parse(queries.get(i), boost, words);
            if (part == null) return null;
            parts[i] = part;
        }
        return parts;
    }

    private static float sum(Node[] parts, int least, float[] scores) {
        double sum = 0;
        int matching = 0;
        for (Node part : parts) {
            float score = part.score(scores);
            if (score == ABSENT) continue;
            sum += score;
            matching++;
        }
        return matching < least ? ABSENT : (float) sum;
    }

    private static float best(Node[] parts, float shareOfOthers, float[] scores) {
        float best = ABSENT;
        double others = 0;
        for (Node part : parts) {
            float score = part.score(scores);
            others += Math.max(0, Math.min(best, score));
            best = Math.max(best, score);
        }
        return best == ABSENT ? ABSENT : (float) (best + others * shareOfOthers);
    }
}
