package io.sluice.search.best;

import io.sluice.query.DistanceQuery;
import io.sluice.query.score.FunctionLimits;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.ScoreBound;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchHint;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Applies the functions of a {@code function_score} to another scorer's scores, unless they could not lift one to the minimum competitive score. */
final class ListRescorer implements ListScorer {
    /** Bounding the functions in a segment costs about as much as applying them to so many documents. */
    private static final int DOCS_A_BOUND = 16;

    /** Few documents get more than this share of the most that their words can score: those that repeat one in a short text. */
    private static final float USUAL_SHARE = 0.6f;

    private static final float RISE_FOR_A_NEW_FLOOR = 1.02f;
    /** Words that together give less than this share of the most are light, as a description is beside a boosted title. */
    private static final float LIGHT_SHARE = 0.4f;

    private static final int LEAST_DOCS_TO_SPLIT = 128;

    private final ListScorer words;
    private final FunctionScoreQuery query;
    private final Conditions shard;
    private final ListedFunctions functions;
    private @Nullable FunctionLimits limits;
    private long docsBeforeBounding;
    private float least;

    /** The minimum competitive score, even if the functions have no bound. */
    private float bar;

    private float leastOfWords = Float.NEGATIVE_INFINITY;

    /** What a document's field must give, however well its words score. It may be that of a lower minimum competitive score. */
    private FunctionLimits.@Nullable Floor floor;

    private float barOfFloor;
    private boolean soughtSplit;
    private EssentialWords.@Nullable Split split;
    private float[] mostOfWords = {};
    private float[] scores = {};
    private float[] ofHopeful = {};
    private int[] aboveFloor = {};
    private int[] hopeful = {};
    private int[] places = {};

    ListRescorer(ListScorer words, FunctionScoreQuery query, Conditions shard) throws IOException {
        this.words = words;
        this.query = query;
        this.shard = shard;
        this.functions = new ListedFunctions(query, shard);
        this.docsBeforeBounding = Thresholds.size(
                DOCS_A_BOUND * shard.searcher().getLeafContexts().size(), 0);
    }

    /** One that may be asked about documents which the words do not match. */
    static ListRescorer probing(ListScorer words, FunctionScoreQuery query, Conditions shard) throws IOException {
        ListRescorer scorer = new ListRescorer(words, query, shard);
        scorer.leastOfWords = 0;
        return scorer;
    }

    private FunctionLimits limits() throws IOException {
        if (limits == null) limits = query.limits(shard.searcher().getIndexReader());
        return limits;
    }

    @Override
    public void raiseBar(float raised) throws IOException {
        bar = raised;
        ScoreBound bound = limits == null && docsBeforeBounding > 0 ? null : limits().bound();
        if (bound == null) return;
        float most = mostOfQuery();
        // If it may overflow, every match is scored, so that the search fails as Lucene's would.
        if (!(bound.most(most) < Float.MAX_VALUE)) return;
        least = bar;
        leastOfWords = bound.leastFor(bar);
        words.raiseBar(leastOfWords);
        if (bar < barOfFloor * RISE_FOR_A_NEW_FLOOR) return;
        floor = limits().floorFor(bar, most);
        barOfFloor = bar;
    }

    /** Infinite if it is not known. A {@code distance_feature} by itself has a constant query. */
    private float mostOfQuery() throws IOException {
        if (words instanceof FormulaScorer terms) return terms.most();
        return query.query() instanceof ConstantScoreQuery && limits().risesWithNearness()
                ? 1
                : Float.POSITIVE_INFINITY;
    }

    @Override
    public @Nullable Condition contenders() throws IOException {
        if (least == 0) return null;
        if (!(words instanceof FormulaScorer terms)) return nearEnough();
        float most = terms.most();
        float usual = USUAL_SHARE * most;

        boolean twoTiers = usual > leastOfWords && limits().risesWithAField();
        Condition lower = twoTiers ? scoringBetween(terms, leastOfWords, usual) : null;
        Condition upper = twoTiers ? scoringBetween(terms, usual, most) : null;
        return lower == null || upper == null
                ? scoringBetween(terms, leastOfWords, most)
                : new Condition.Any(List.of(upper, lower));
    }

    /** With no words to lead, the field's points do. Null unless a contender needs a place near the origin. */
    private @Nullable Condition nearEnough() throws IOException {
        FunctionLimits.Circle circle = floor == null ? null : floor.circle();
        if (circle == null) return null;
        var near =
                new DistanceQuery(circle.field().name(), circle.field().sortField(), circle.centre(), circle.metres());
        return new Condition.All(List.of(shard.of(near), shard.of(query.query())), List.of());
    }

    /** At least the contenders whose words score from one amount to another. The less that is, the more their field must give. */
    private @Nullable Condition scoringBetween(FormulaScorer terms, float low, float high) throws IOException {
        Condition byWords = terms.reaching(low);
        FunctionLimits.Floor needed = byWords == null ? null : limits().floorFor(least, high);
        if (byWords == null || needed == null) return byWords;
        NumberRange range = new NumberRange(needed.field(), needed.least(), needed.most());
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
                int count = field.keepWithin(floor.least(), floor.most(), docs, size, aboveFloor);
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
        ListedFunctions.Cursor outer = functions.open(segment);
        boolean needsWords = functions.needsScores() || leastOfWords >= 0;
        Cursor inner = needsWords ? words.open(segment) : null;
        Bounds bounds = new Bounds(segment);
        return (docs, size) -> {
            docsBeforeBounding -= size;
            scores = ArrayUtil.grow(scores, size);
            ofHopeful = ArrayUtil.grow(ofHopeful, size);
            hopeful = ArrayUtil.growNoCopy(hopeful, size);
            places = ArrayUtil.growNoCopy(places, size);
            if (inner == null) return withoutWords(docs, size, outer);
            // A floor has told already all that a single function could.
            int count =
                    bar > 0 && functions.boundsEach() && query.hasLooseBound() && words instanceof FormulaScorer terms
                            ? functionsFirst(docs, size, bounds.of(terms, docs, size), inner, outer)
                            : wordsFirst(docs, size, inner, outer);
            if (count > 0) outer.finish(hopeful, ofHopeful, count, leastOfWords);
            Arrays.fill(scores, 0, size, Formula.ABSENT);
            for (int i = 0; i < count; i++) scores[places[i]] = ofHopeful[i];
            return scores;
        };
    }

    /** Bounds what the words give each document of a segment. Most have only the commonest, which count least. */
    private final class Bounds {
        private final LeafReaderContext segment;
        private ShardWord.@Nullable Cursor weighty;

        Bounds(LeafReaderContext segment) {
            this.segment = segment;
        }

        float[] of(FormulaScorer terms, int[] docs, int size) throws IOException {
            if (!soughtSplit && size >= Thresholds.size(LEAST_DOCS_TO_SPLIT, 1)) {
                soughtSplit = true;
                split = terms.splitBelow(LIGHT_SHARE * terms.most());
                if (split != null && split.mostOfOthers() == 0) split = null;
            }
            mostOfWords = ArrayUtil.grow(mostOfWords, size);
            float[] most = mostOfWords;
            if (split == null) {
                Arrays.fill(most, 0, size, terms.most());
                return most;
            }
            if (weighty == null)
                weighty = new ConstantWord(split.having(), terms.most()).open(segment, new PostingsBatch());
            weighty.score(docs, size, most);
            float ofOthers = split.mostOfOthers();
            for (int i = 0; i < size; i++) most[i] = Math.max(most[i], ofOthers);
            return most;
        }
    }

    private float[] withoutWords(int[] docs, int size, ListedFunctions.Cursor outer) throws IOException {
        Arrays.fill(scores, 0, size, 0);
        outer.begin(docs, size);
        outer.finish(docs, scores, size, 0);
        return scores;
    }

    /** Lists the hopeful documents with their places and their words' scores, and returns how many they are. */
    private int wordsFirst(int[] docs, int size, Cursor inner, ListedFunctions.Cursor outer) throws IOException {
        float[] ofWords = inner.score(docs, size);
        int count = 0;
        for (int i = 0; i < size; i++) {
            places[count] = i;
            hopeful[count] = docs[i];
            ofHopeful[count] = ofWords[i];
            count += ofWords[i] < leastOfWords ? 0 : 1;
        }
        if (count > 0) outer.begin(hopeful, count);
        return count;
    }

    /** Likewise. Functions differ far more between documents than words do, so few are left whose words must be scored. */
    private int functionsFirst(int[] docs, int size, float[] most, Cursor inner, ListedFunctions.Cursor outer)
            throws IOException {
        outer.begin(docs, size);
        int count = outer.keepReaching(bar, most, size, places);
        for (int i = 0; i < count; i++) hopeful[i] = docs[places[i]];
        if (count > 0) System.arraycopy(inner.score(hopeful, count), 0, ofHopeful, 0, count);
        return count;
    }
}
