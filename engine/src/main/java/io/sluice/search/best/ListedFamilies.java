package io.sluice.search.best;

import io.sluice.query.nested.NestedQuery;
import io.sluice.search.match.Children;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.OpeningCost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Scores listed parents for a {@code nested} query. Their matching children are a list too, which the ordinary scorers take. */
final class ListedFamilies implements ListScorer {
    final Condition.HasChild matching;
    private final NestedQuery.Fold fold;
    /** Null if their scores are not wanted. */
    private final @Nullable ListScorer inner;

    ListedFamilies(NestedQuery query, @Nullable ListScorer inner, Conditions shard) throws IOException {
        this.matching = new Condition.HasChild(query.level(), query.path(), shard.of(query.children()));
        this.fold = query.fold();
        this.inner = inner;
    }

    private static ListScorer of(NestedQuery query, float boost, Conditions shard) throws IOException {
        boolean scored = query.fold() != NestedQuery.Fold.NONE;
        return new ListedFamilies(
                query, scored ? ListScorer.of(scoringPart(query.children()), boost, shard) : null, shard);
    }

    /** Without its filters, which the children have passed. A match that it lacks scores zero. */
    static Query scoringPart(Query query) {
        if (!(query instanceof BooleanQuery bool)) return query;
        return new BooleanQuery.Builder()
                .add(bool.clauses().stream().filter(BooleanClause::isScoring).toList())
                .setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch())
                .build();
    }

    /** Whether a word of it is a {@code nested} query. */
    static boolean takes(Formula formula) {
        return formula.words().stream().anyMatch(word -> word.query() instanceof NestedQuery)
                && formula.words().stream().allMatch(word -> answersForAnyDocument(word.query()));
    }

    /** Each word is asked about every match. A script or a function may fail on one that the clauses beside it would have ruled out. */
    private static boolean answersForAnyDocument(Query query) {
        return switch (query) {
            case NestedQuery nested -> answersForAnyDocument(nested.children());
            case BooleanQuery bool -> bool.clauses().stream().allMatch(clause -> answersForAnyDocument(clause.query()));
            default -> OpeningCost.isLow(query);
        };
    }

    static ListScorer of(Formula formula, Conditions shard) throws IOException {
        if (NestedWord.takes(formula, shard)) return new FormulaScorer(formula, shard);
        List<ListScorer> words = new ArrayList<>();
        for (Formula.Word word : formula.words())
            words.add(
                    word.query() instanceof NestedQuery nested
                            ? of(nested, word.boost(), shard)
                            : ListScorer.of(word.query(), word.boost(), shard));
        Formula.Sheet sheet = new Formula.Sheet();
        float[][] scores = new float[words.size()][];
        return segment -> {
            List<Cursor> cursors = new ArrayList<>(words.size());
            for (ListScorer word : words) cursors.add(word.open(segment));
            return (docs, size) -> {
                for (int i = 0; i < scores.length; i++)
                    scores[i] = cursors.get(i).score(docs, size);
                return formula.root().score(scores, size, sheet);
            };
        };
    }

    @Override
    public Cursor open(LeafReaderContext segment) throws IOException {
        Children children = Children.of(matching, segment);
        Cursor ofChildren = children == null || inner == null ? (_, size) -> new float[size] : inner.open(segment);
        return new Cursor() {
            private float[] scores = {};

            @Override
            public float[] score(int[] docs, int size) throws IOException {
                scores = ArrayUtil.grow(scores, size);
                Arrays.fill(scores, 0, size, Formula.ABSENT);
                for (int from = 0, to; children != null && from < size; from = to) {
                    to = children.find(docs, from, size);
                    int count = children.size();
                    if (count > 0)
                        fold(ofChildren.score(children.docs(), count), children.owners(docs, from), count, scores);
                }
                return scores;
            }
        };
    }

    private void fold(float[] ofChildren, int[] owners, int count, float[] scores) {
        for (int first = 0, next; first < count; first = next) {
            double folded = Math.max(0, ofChildren[first]);
            for (next = first + 1; next < count && owners[next] == owners[first]; next++)
                folded = fold.add(folded, Math.max(0, ofChildren[next]));
            scores[owners[first]] = fold.finish(folded, next - first);
        }
    }
}
