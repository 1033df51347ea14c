package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Scores a formula of {@link ListedWord}s, a word at a time. The costly ones come last, and only for the documents that they could lift far enough. */
final class FormulaScorer implements ListScorer {
    /** Essential words lead only if they have so many times fewer postings, since the clauses may also skip by impacts. */
    private static final int GAIN_OF_ESSENTIALS = 3;

    private final List<ListedWord> words = new ArrayList<>();
    private final PostingsBatch postingsBatch = new PostingsBatch();
    private final Formula.Sheet sheet = new Formula.Sheet();
    private final CompetitiveCondition competitive;

    /** The formula, less the alternatives that cannot reach the minimum competitive score. */
    private Formula.Node root;

    private final BitSet wordsInUse = new BitSet();
    private float least;

    private final Conditions shard;
    private @Nullable EssentialWords essentials;
    private boolean soughtEssentials;

    /** Each word's, for the batch in hand. */
    private final float[][] scores;

    private float[] absent = {};

    // The documents for which a costly word is scored, their places in the batch, and its scores.
    private int[] hopeful = {};
    private int[] places = {};
    private float[] exact = {};

    FormulaScorer(Formula formula, Conditions shard) throws IOException {
        for (Formula.Word word : formula.words()) words.add(ListedWord.of(word, shard));
        this.shard = shard;
        this.root = formula.root();
        this.competitive = new CompetitiveCondition(words);
        this.scores = new float[words.size()][];
        Arrays.fill(scores, absent);
        wordsInUse.set(0, words.size());
    }

    @Override
    public void raiseBar(float bar) throws IOException {
        least = bar;
        root = competitive.withoutHopelessAlternatives(root, bar);
        wordsInUse.clear();
        root.addWordsTo(wordsInUse);
    }

    @Override
    public @Nullable Condition contenders() throws IOException {
        return reaching(least);
    }

    /** The same for a score that is no lower than the minimum competitive score. */
    @Nullable
    Condition reaching(float score) throws IOException {
        Condition byClauses = competitive.of(root, score);
        if (byClauses == null || !(score > 0) || !root.hasSpareParts()) return byClauses;
        EssentialWords.Split split = splitBelow(score);
        return split != null
                        && split.postings() * GAIN_OF_ESSENTIALS
                                < MatchList.bound(byClauses, shard.termStates().largest())
                ? new Condition.All(List.of(split.having(), byClauses), List.of())
                : byClauses;
    }

    /** Null if its words cannot be told apart so. */
    EssentialWords.@Nullable Split splitBelow(float score) throws IOException {
        if (!soughtEssentials)
            essentials = EssentialWords.of(words, shard.termStates().largest());
        soughtEssentials = true;
        return essentials == null ? null : essentials.below(root, score);
    }

    @Override
    public boolean hasFewContenders() {
        return CompetitiveCondition.oneWordSuffices(root);
    }

    /** No document scores more. */
    float most() throws IOException {
        return (float) competitive.most(root) * ScorePasses.SLACK;
    }

    @Override
    public Cursor open(LeafReaderContext segment) {
        return new InSegment(segment);
    }

    private final class InSegment implements Cursor {
        private final LeafReaderContext segment;

        /** For a costly word, that of its bounds. */
        private final ShardWord.@Nullable Cursor[] first = new ShardWord.Cursor[words.size()];

        private final ShardWord.@Nullable Cursor[] second = new ShardWord.Cursor[words.size()];
        private final BitSet costly = new BitSet();
        private final float[][] each = new float[words.size()][];

        InSegment(LeafReaderContext segment) {
            this.segment = segment;
        }

        @Override
        public float[] score(int[] docs, int size) throws IOException {
            if (absent.length < size) {
                absent = new float[Math.max(size, 4 * absent.length)];
                Arrays.fill(absent, Formula.ABSENT);
                sheet.nothing = absent;
            }
            Arrays.fill(each, absent);
            for (int i = wordsInUse.nextSetBit(0); i >= 0; i = wordsInUse.nextSetBit(i + 1)) {
                ShardWord.Cursor cursor = first[i] != null ? first[i] : open(i);
                if (cursor == null || (size > 0 && words.get(i).surelyLacks(segment, docs, size))) continue;
                if (scores[i].length < size) scores[i] = new float[absent.length];
                each[i] = scores[i];
                cursor.score(docs, size, each[i]);
            }
            float[] result = root.score(each, size, sheet);
            for (int i = costly.nextSetBit(0); i >= 0; i = costly.nextSetBit(i + 1)) {
                if (!sheet.isNothing(each[i]) && settle(i, docs, size, result)) result = root.score(each, size, sheet);
            }
            return result;
        }

        private ShardWord.@Nullable Cursor open(int word) throws IOException {
            if (!words.get(word).isIn(segment)) return null;
            ShardWord.Cursor bounds = words.get(word).openBounds(segment, postingsBatch);
            costly.set(word, bounds != null);
            first[word] = bounds != null ? bounds : words.get(word).open(segment, postingsBatch);
            return first[word];
        }

        /** Replaces a costly word's bounds with its scores, or with none for a hopeless document. Returns whether it had any. */
        private boolean settle(int word, int[] docs, int size, float[] mostOfAll) throws IOException {
            float[] own = each[word];
            hopeful = ArrayUtil.growNoCopy(hopeful, size);
            places = ArrayUtil.growNoCopy(places, size);
            exact = ArrayUtil.grow(exact, size);
            boolean any = false;
            int count = 0;
            for (int i = 0; i < size; i++) {
                if (own[i] == Formula.ABSENT) continue;
                any = true;
                boolean hopeless = mostOfAll[i] == Formula.ABSENT || mostOfAll[i] * ScorePasses.SLACK < least;
                own[i] = Formula.ABSENT;
                if (hopeless) continue;
                hopeful[count] = docs[i];
                places[count++] = i;
            }
            if (count == 0) return any;
            ShardWord.Cursor cursor = second[word];
            if (cursor == null) second[word] = cursor = words.get(word).open(segment, postingsBatch);
            cursor.score(hopeful, count, exact);
            for (int i = 0; i < count; i++) own[places[i]] = exact[i];
            return true;
        }
    }
}
