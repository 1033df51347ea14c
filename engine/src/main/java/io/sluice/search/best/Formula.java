package io.sluice.search.best;

import io.sluice.query.clause.Spellings;
import io.sluice.search.term.ShardTerm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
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
 * rises, or when one more word is present, and is never more than their sum.
 */
record Formula(List<Word> words, Node root) {
    /** Stands for the score of what does not match. */
    static final float ABSENT = -1;

    /** A term, or a part of the query that Lucene scores as a whole, such as a phrase. */
    record Word(Query query, float boost) {
        /**
         * Whether a document's score for it moves only with the shard's statistics. A fuzzy word's terms bring statistics of their
         * own, and an amendment can give a document a boolean's term.
         */
        boolean isSteady() {
            return query instanceof TermQuery term
                    && term.getTermStates() == null
                    && ShardTerm.isNeverAmended(term.getTerm());
        }

        /** Equal words score alike, which equal queries need not: Lucene overlooks the statistics that a term brings. */
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(@Nullable Object other) {
            return other instanceof Word that
                    && boost == that.boost
                    && (query == that.query || (isSteady() && that.isSteady() && query.equals(that.query)));
        }

        @Override
        public int hashCode() {
            return query.hashCode();
        }
    }

    /** The query is rewritten. */
    static Formula of(Query query, float boost) {
        List<Word> words = new ArrayList<>();
        return new Formula(words, parse(query, boost, words));
    }

    /** The query's score is the highest of theirs. One that would have more than so many words is taken as a single one. */
    static List<Formula> alternatives(Query query, int maxWords) {
        List<Formula> all = new ArrayList<>();
        addAlternatives(query, 1, maxWords, all);
        return all;
    }

    private static void addAlternatives(Query query, float boost, int maxWords, List<Formula> all) {
        if (query instanceof BoostQuery boosted) {
            addAlternatives(boosted.getQuery(), boosted.getBoost() * boost, maxWords, all);
        } else if (query instanceof DisjunctionMaxQuery best && best.getTieBreakerMultiplier() == 0) {
            for (Query one : best) addAlternatives(one, boost, maxWords, all);
        } else if (!(query instanceof BooleanQuery bool && addAlternativesOfClause(bool, boost, maxWords, all))) {
            Formula formula = of(query, boost);
            all.add(
                    formula.words.size() <= maxWords
                            ? formula
                            : new Formula(List.of(new Word(query, boost)), new One(0)));
        }
    }

    /** A sum that requires the best of some clauses is the best of the sums with each of them. Returns whether it was one. */
    private static boolean addAlternativesOfClause(BooleanQuery bool, float boost, int maxWords, List<Formula> all) {
        List<BooleanClause> others = new ArrayList<>(bool.clauses());
        for (BooleanClause clause : bool) {
            if (clause.occur() != Occur.MUST
                    || !(clause.query() instanceof DisjunctionMaxQuery best)
                    || best.getTieBreakerMultiplier() != 0
                    || !isSum(bool)) continue;
            others.remove(clause);
            List<Formula> each = new ArrayList<>();
            for (Query one : best) {
                each.add(of(
                        new BooleanQuery.Builder()
                                .add(one, Occur.MUST)
                                .add(others)
                                .build(),
                        boost));
                if (each.getLast().words.size() > maxWords) return false;
            }
            return all.addAll(each);
        }
        return false;
    }

    /** Whether it is one word, or a sum of words. */
    boolean isFlat() {
        return !(root instanceof Best) && root.parts().stream().allMatch(One.class::isInstance);
    }

    boolean hasOnlyTerms() {
        for (Word word : words) {
            if (!(word.query instanceof TermQuery)) return false;
        }
        return true;
    }

    /** For so many documents at once. Each word has an array of their scores, and the result may be one of those. */
    float[] score(float[][] scoresOfWords, int size) {
        return root.score(scoresOfWords, size, new Sheet());
    }

    private static Node parse(Query query, float boost, List<Word> words) {
        if (query instanceof BoostQuery boosted) return parse(boosted.getQuery(), boosted.getBoost() * boost, words);
        if (query instanceof DisjunctionMaxQuery best)
            return new Best(parseAll(best.getDisjuncts(), boost, words), best.getTieBreakerMultiplier());
        if (query instanceof Spellings word) return new Sum(parseAll(word.terms(), boost, words), 1);
        if (query instanceof BooleanQuery bool && isSum(bool)) return parseSum(bool, boost, words);
        words.add(new Word(query, boost));
        return new One(words.size() - 1);
    }

    /** False if it filters or excludes, or if Lucene would round it in more than one way. */
    private static boolean isSum(BooleanQuery bool) {
        int must = bool.getClauses(Occur.MUST).size();
        return must + bool.getClauses(Occur.SHOULD).size() == bool.clauses().size()
                && (must == 0 || bool.getMinimumNumberShouldMatch() == 0);
    }

    private static Node parseSum(BooleanQuery bool, float boost, List<Word> words) {
        Collection<Query> must = bool.getClauses(Occur.MUST);
        Collection<Query> should = bool.getClauses(Occur.SHOULD);
        if (must.isEmpty())
            return new Sum(parseAll(should, boost, words), Math.max(1, bool.getMinimumNumberShouldMatch()));
        Node required = new Sum(parseAll(must, boost, words), must.size());
        return should.isEmpty() ? required : new Bonus(required, new Sum(parseAll(should, boost, words), 1));
    }

    private static List<Node> parseAll(Collection<Query> queries, float boost, List<Word> words) {
        List<Node> parts = new ArrayList<>(queries.size());
        for (Query query : queries) parts.add(parse(query, boost, words));
        return parts;
    }

    /** Room for one node's arithmetic, and inside it for that of its parts. */
    static final class Sheet {
        private double[] sums = {};
        private float[] result = {};
        private @Nullable Sheet inner;

        /** If not null, this very array stands for a word or a part that no document has, and is passed over. */
        float @Nullable [] nothing;

        @SuppressWarnings("ReferenceEquality")
        boolean isNothing(float[] scores) {
            return scores == nothing;
        }

        private float[] allAbsent(int size) {
            if (nothing != null) return nothing;
            Arrays.fill(result, 0, size, ABSENT);
            return result;
        }

        /** Returns the sheet for the parts. */
        private Sheet reserve(int size) {
            if (result.length < size) {
                int room = Math.max(size, 4 * result.length);
                sums = new double[room];
                result = new float[room];
            }
            if (inner == null) inner = new Sheet();
            inner.nothing = nothing;
            return inner;
        }
    }

    sealed interface Node {
        /** The result is good until the sheet is used again. */
        float[] score(float[][] words, int size, Sheet sheet);

        List<Node> parts();

        /** Whether some part adds to the score of a document that would match without it. */
        default boolean hasSpareParts() {
            boolean own = switch (this) {
                case One _ -> false;
                case Sum sum -> sum.least < sum.parts.size();
                case Best best -> best.shareOfOthers != 0;
                case Bonus _ -> true;
            };
            for (Node part : parts()) own = own || part.hasSpareParts();
            return own;
        }

        default void addWordsTo(BitSet words) {
            for (Node part : parts()) part.addWordsTo(words);
        }
    }

    record One(int word) implements Node {
        @Override
        public float[] score(float[][] words, int size, Sheet sheet) {
            return words[word];
        }

        @Override
        public List<Node> parts() {
            return List.of();
        }

        @Override
        public void addWordsTo(BitSet words) {
            words.set(word);
        }
    }

    record Sum(List<Node> parts, int least) implements Node {
        @Override
        public float[] score(float[][] words, int size, Sheet sheet) {
            if (parts.size() == 1 && least == 1) return parts.getFirst().score(words, size, sheet);
            Sheet inner = sheet.reserve(size);
            float[] result = sheet.result;
            int present = 0;
            for (Node part : parts) {
                float[] scores = part.score(words, size, inner);
                if (!sheet.isNothing(scores)) ScoreLanes.add(scores, size, present++ == 0, sheet.sums, result);
                else if (least == parts.size()) return scores;
            }
            if (present < least) return sheet.allAbsent(size);
            ScoreLanes.round(sheet.sums, size, least, result);
            return result;
        }
    }

    record Best(List<Node> parts, float shareOfOthers) implements Node {
        @Override
        public float[] score(float[][] words, int size, Sheet sheet) {
            Sheet inner = sheet.reserve(size);
            float[] best = sheet.result;
            int present = 0;
            for (Node part : parts) {
                float[] scores = part.score(words, size, inner);
                if (sheet.isNothing(scores)) continue;
                if (++present == 1) System.arraycopy(scores, 0, best, 0, size);
                else ScoreLanes.compete(scores, size, present == 2, best, sheet.sums);
            }
            if (present == 0) return sheet.allAbsent(size);
            if (present > 1) ScoreLanes.addShare(sheet.sums, size, shareOfOthers, best);
            return best;
        }
    }

    record Bonus(Node required, Node optional) implements Node {
        @Override
        public float[] score(float[][] words, int size, Sheet sheet) {
            Sheet inner = sheet.reserve(size);
            float[] result = sheet.result;
            System.arraycopy(required.score(words, size, inner), 0, result, 0, size);
            float[] extra = optional.score(words, size, inner);
            if (!sheet.isNothing(extra)) ScoreLanes.addBonus(extra, size, result);
            return result;
        }

        @Override
        public List<Node> parts() {
            return List.of(required, optional);
        }
    }
}
