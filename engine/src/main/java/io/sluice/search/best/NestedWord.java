package io.sluice.search.best;

import io.sluice.query.nested.NestedQuery;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/** A {@code nested} query under which no parent scores more than its best child. So only a child that reaches a score can take its parent there. */
final class NestedWord implements ListedWord {
    private final ListedFamilies families;
    private final FormulaScorer children;

    NestedWord(NestedQuery query, float boost, Conditions shard) throws IOException {
        this.children = new FormulaScorer(formulaOf(query, boost), shard);
        this.families = new ListedFamilies(query, children, shard);
    }

    private static Formula formulaOf(NestedQuery query, float boost) {
        return Formula.of(ListedFamilies.scoringPart(query.children()), boost);
    }

    /** Whether each word is one, or another {@link ListedWord}. A sum has no bound short of the largest family. */
    static boolean takes(Formula formula, Conditions shard) throws IOException {
        List<Formula.Word> others = new ArrayList<>();
        for (Formula.Word word : formula.words()) {
            if (!(word.query() instanceof NestedQuery nested)) others.add(word);
            else if (nested.fold() == NestedQuery.Fold.SUM
                    || nested.fold() == NestedQuery.Fold.NONE
                    || !ListedWord.takes(formulaOf(nested, word.boost()), shard)) return false;
        }
        return ListedWord.takes(new Formula(others, formula.root()), shard);
    }

    @Override
    public float most() throws IOException {
        return children.most();
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        return !families.matching.rulesOut(segment);
    }

    @Override
    public ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        ListScorer.Cursor folded = families.open(segment);
        return (docs, size, scores) -> System.arraycopy(folded.score(docs, size), 0, scores, 0, size);
    }

    @Override
    public Condition reaching(float least) throws IOException {
        Condition.HasChild all = families.matching;
        Condition enough = least > 0 ? children.reaching(least) : null;
        if (enough == null) return all;
        Condition.All child = all.child() instanceof Condition.All clauses
                ? clauses
                : new Condition.All(List.of(all.child()), List.of());
        return new Condition.HasChild(all.level(), all.path(), child.and(enough));
    }
}
