package io.sluice.search.best;

import io.sluice.query.score.FunctionLimits;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Rescoring;
import io.sluice.query.score.ScoreBound;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchHint;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Applies the functions of a {@code function_score} to another scorer's scores, unless they could not lift one to the minimum competitive score. */
final class ListRescorer implements ListScorer {
    /** Bounding the functions in a segment costs about as much as applying them to so many documents. */
    private static final int DOCS_A_BOUND = 16;

    /** Few documents get more than this share of the most that their words can score: those that repeat one in a short text. */
    private static final float USUAL_SHARE = 0.6f;

    private static final float RISE_FOR_A_NEW_FLOOR = 1.02f;

    private final ListScorer words;
    private final FunctionScoreQuery query;
    private final Conditions shard;
    private final Rescoring functions;
    private @Nullable FunctionLimits limits;
    private long docsBeforeBounding;
    private float least;
    private float leastOfWords = Float.NEGATIVE_INFINITY;

    /** What a document's field must give, however well its words score. It may be that of a lower minimum competitive score. */
    private FunctionLimits.@Nullable Floor floor;

    private float barOfFloor;
    private float[] scores = {};
    private int[] aboveFloor = {};
    private int[] hopeful = {};

    ListRescorer(ListScorer words, FunctionScoreQuery query, Conditions shard) throws IOException {
        this.words = words;
        this.query = query;
        this.shard = shard;
        this.functions = query.functions(shard.searcher());
        this.docsBeforeBounding = Thresholds.size(
                DOCS_A_BOUND * shard.searcher().getLeafContexts().size(), 0);
    }

    private FunctionLimits limits() throws IOException {
        if (limits == null) limits = query.limits(shard.searcher().getIndexReader());
        return limits;
    }

    @Override
    public void raiseBar(float bar) throws IOException {
        ScoreBound bound = limits == null && docsBeforeBounding > 0 ? null : limits().bound();
        if (bound == null || mayOverflow(bound)) return;
        least = bar;
        leastOfWords = bound.leastFor(bar);
        words.raiseBar(leastOfWords);
        if (!(words instanceof FormulaScorer terms) || bar < barOfFloor * RISE_FOR_A_NEW_FLOOR) return;
        floor = limits().floorFor(bar, terms.most());
        barOfFloor = bar;
    }

    /** If so, every match is scored, so that the search fails as Lucene's would. */
    private boolean mayOverflow(ScoreBound bound) throws IOException {
        return !(words instanceof FormulaScorer terms && bound.most(terms.most()) < Float.MAX_VALUE);
    }

    @Override
    public @Nullable Condition contenders() throws IOException {
        if (!(words instanceof FormulaScorer terms)) return null;
        float most = terms.most();
        float usual = USUAL_SHARE * most;

        boolean twoTiers = least > 0 && usual > leastOfWords && limits().risesWithAField();
        Condition lower = twoTiers ? scoringBetween(terms, leastOfWords, usual) : null;
        Condition upper = twoTiers ? scoringBetween(terms, usual, most) : null;
        return lower == null || upper == null
                ? scoringBetween(terms, leastOfWords, most)
                : new Condition.Any(List.of(upper, lower));
    }

    /** At least the contenders whose words score from one amount to another. The less that is, the more their field must give. */
    private @Nullable Condition scoringBetween(FormulaScorer terms, float low, float high) throws IOException {
        Condition byWords = terms.reaching(low);
        FunctionLimits.Floor needed = byWords == null || least == 0 ? null : limits().floorFor(least, high);
        if (byWords == null || needed == null) return byWords;
        NumberRange range = new NumberRange(needed.field(), needed.docValue(), Long.MAX_VALUE);
        return new Condition.Hinted(byWords, new MatchHint.Values(range, shard.columns()));
    }

    @Override
    public boolean hasFewContenders() throws IOException {
        return words instanceof FormulaScorer && limits().bound() != null && limits().risesWithAField();
    }

    @Override
    public Cursor open(LeafReaderContext segment) throws IOException {
        Cursor all = openForAll(segment);
        return new Cursor() {
            private @Nullable ListedNumbers field;
            private float[] spread = {};

            @Override
            public float[] score(int[] docs, int size) throws IOException {
                if (floor == null) return all.score(docs, size);
                if (field == null) field = new ListedNumbers(segment.reader(), floor.field(), shard.columns());
                aboveFloor = ArrayUtil.growNoCopy(aboveFloor, size);
                int count = field.keepFrom(floor.docValue(), docs, size, aboveFloor);
                spread = ArrayUtil.grow(spread, size);
                Arrays.fill(spread, 0, size, Formula.ABSENT);
                if (count == 0) return spread;
                float[] found = all.score(aboveFloor, count);
                for (int i = 0, next = 0; next < count; i++) {
                    if (docs[i] == aboveFloor[next]) spread[i] = found[next++];
                }
                return spread;
            }
        };
    }

    private Cursor openForAll(LeafReaderContext segment) throws IOException {
        Cursor inner = words.open(segment);
        List<ListedNumbers> fields = new ArrayList<>(1);
        Rescoring.Cursor outer = functions.open(segment, field -> {
            fields.add(new ListedNumbers(segment.reader(), field, shard.columns()));
            return fields.getLast();
        });
        return (docs, size) -> {
            docsBeforeBounding -= size;
            float[] ofWords = inner.score(docs, size);
            scores = ArrayUtil.grow(scores, size);
            hopeful = ArrayUtil.growNoCopy(hopeful, size);
            int count = 0;
            for (int i = 0; i < size; i++) {
                hopeful[count] = docs[i];
                count += ofWords[i] < leastOfWords ? 0 : 1;
            }
            for (ListedNumbers field : fields) field.load(hopeful, count);
            for (int i = 0; i < size; i++)
                scores[i] = ofWords[i] < leastOfWords ? Formula.ABSENT : outer.score(docs[i], ofWords[i]);
            return scores;
        };
    }
}
