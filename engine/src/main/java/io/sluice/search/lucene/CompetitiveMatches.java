package io.sluice.search.lucene;

import io.sluice.search.column.Thresholds;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * Spares a collector the matches that cannot be on its page. It would read each one's sort values from the file, and the text of every
 * one that led for a while. This compares the first key alone, in memory, and shows it only what is left at the end.
 */
final class CompetitiveMatches implements MatchSink {
    /** With so many that tie, the collector is shown those so far. */
    private static final int MOST_WAITING = 16_384;
    /** It works a computed key out again. So with about so many ties it is shown all that follow, and no key is worked out here. */
    private static final int MOST_COMPUTED_TWICE = 1_024;

    private final int mostWaiting;
    private final ShardGroup group;
    private final Collector collector;
    private final @Nullable FirstKey firstKey;
    private final int wanted;
    /** Whether the earlier of two documents with the same first key wins. */
    private final boolean tiesByDoc;
    /** The key at which the last page ended. Documents that have it may or may not have been shown. */
    private final @Nullable Long shown;
    /** The complements of the best keys, so that the worst is on top. */
    private final LongHeap best;
    /** How many of them set the bar. It is more than are wanted while it keeps finalists. */
    private int depth;

    private int mostFinalists;
    /** No higher key can be on the page, or be that of a finalist. */
    private long bar = Long.MAX_VALUE;

    private long barWhenAsked = Long.MAX_VALUE;
    private int base;
    private long[] batchKeys = {};
    private long[] keys = {};
    private int[] docs = {};
    private float[] scores = {};
    private int waiting;
    private long seen;
    private boolean hasShownSome;
    private boolean passesAllOn;
    private @Nullable MatchFeeder passingOn;

    /** @param after the first sort value of the last page's last hit, if there was one */
    CompetitiveMatches(ShardGroup group, Sort sort, @Nullable Object after, int wanted, Collector collector) {
        this.group = group;
        this.collector = collector;
        this.firstKey = FirstKey.of(sort.getSort()[0], group);
        this.mostWaiting = Thresholds.size(
                isComputed() ? MOST_COMPUTED_TWICE + 2 * Math.min(wanted, MOST_WAITING) : MOST_WAITING, 32);
        this.wanted = wanted;
        this.depth = wanted;
        this.tiesByDoc = sort.getSort().length == 1;
        this.shown = firstKey == null || after == null ? null : firstKey.of(after);
        this.best = new LongHeap(Math.min(wanted, MOST_WAITING));
    }

    /** Has it find so many of the first matches too, and all that tie or nearly tie with those. Call it before it is given any. */
    void keepFinalists(int wantedFinalists) {
        depth = Math.max(wanted, wantedFinalists);
        mostFinalists = Finalists.most();
    }

    private boolean keepsFinalists() {
        return depth > wanted;
    }

    /** Ascending, every match from the {@link #shownKey} to the {@link #bar}. Null if too many tie. Call it before {@link #finish}. */
    int @Nullable [] finalists() {
        shedFinalists();
        return keepsFinalists() ? Arrays.copyOf(docs, waiting) : null;
    }

    /** Gives up the worst keys until few enough documents are left, or no finalist is. */
    private void shedFinalists() {
        dropTheBeaten();
        while (keepsFinalists() && waiting > mostFinalists) {
            long worst = best.size() == 0 ? 0 : best.top();
            while (best.size() > wanted && best.top() == worst) best.pop();
            shrinkTo(best.size());
            dropTheBeaten();
        }
    }

    private void shrinkTo(int fewer) {
        depth = Math.max(wanted, fewer);
        while (best.size() > depth) best.pop();
        raiseBar();
    }

    private void raiseBar() {
        if (best.size() < depth) return;
        long last = ~best.top();
        bar = Math.min(bar, keepsFinalists() && firstKey != null ? firstKey.withMargin(last) : last);
    }

    long bar() {
        return bar;
    }

    /** The key at which the last page ended, or the lowest. */
    long shownKey() {
        return shown == null ? Long.MIN_VALUE : shown;
    }

    private boolean isComputed() {
        return firstKey != null && firstKey.isComputed();
    }

    @Override
    public void open(LeafReaderContext segment, int firstDoc) throws IOException {
        base = firstDoc;
        if (passesAllOn) finish();
        else if (firstKey != null) firstKey.open(segment);
    }

    @Override
    public void take(int[] batch, float @Nullable [] batchScores, int size) throws IOException {
        seen += size;
        if (passesAllOn) {
            if (passingOn == null) passingOn = new MatchFeeder(collector, group.segmentOf(base));
            passingOn.show(batch, batchScores, 0, size, 0);
            return;
        }
        batchKeys = ArrayUtil.growNoCopy(batchKeys, size);
        long[] found = batchKeys;
        if (firstKey != null) firstKey.read(batch, batchScores, size, found);
        long first = shownKey();
        for (int i = 0; i < size; i++) {
            long key = found[i];
            if (key <= bar && key >= first && admits(key))
                add(key, base + batch[i], batchScores == null ? 0 : batchScores[i]);
        }
        if (keepsFinalists() && waiting > 2 * mostFinalists) shedFinalists();
        if (waiting < mostWaiting) return;
        dropTheBeaten();
        if (waiting < mostWaiting / 2) return;
        finish();
        passesAllOn = isComputed();
    }

    @Override
    public boolean ranksByScore() {
        return firstKey instanceof FirstKey.Score;
    }

    @Override
    public boolean ranksByValue() {
        return firstKey instanceof FirstKey.Value;
    }

    @Override
    public boolean hasRaisedBar() {
        boolean raised = bar < barWhenAsked;
        barWhenAsked = bar;
        return raised;
    }

    /** The highest key with which a later document can get onto the page. */
    private long lastKey() {
        return tiesByDoc && !keepsFinalists() && bar > Long.MIN_VALUE ? bar - 1 : bar;
    }

    @Override
    public float leastScore() {
        float least = ranksByScore() && bar < Long.MAX_VALUE ? FirstKey.Score.scoreOf(lastKey()) : 0;
        // Where scores overflow or vanish, nothing bounds their rounding.
        return least >= Float.MIN_NORMAL && least < Float.MAX_VALUE ? least : 0;
    }

    @Override
    public @Nullable NumberRange valuesOfInterest() {
        return firstKey instanceof FirstKey.Value value && bar < Long.MAX_VALUE
                ? value.between(shownKey(), lastKey())
                : null;
    }

    private boolean admits(long key) {
        if (firstKey == null || (shown != null && key == shown)) return true;
        if (best.size() < depth) best.push(~key);
        else if (key < ~best.top()) best.updateTop(~key);
        else return !tiesByDoc || keepsFinalists();
        raiseBar();
        return true;
    }

    private void add(long key, int doc, float score) {
        if (waiting == docs.length) {
            int room = Math.max(64, 2 * waiting);
            keys = Arrays.copyOf(keys, room);
            docs = Arrays.copyOf(docs, room);
            scores = Arrays.copyOf(scores, room);
        }
        keys[waiting] = key;
        docs[waiting] = doc;
        scores[waiting++] = score;
    }

    private void dropTheBeaten() {
        int kept = 0;
        for (int i = 0; i < waiting; i++) {
            if (keys[i] > bar) continue;
            keys[kept] = keys[i];
            docs[kept] = docs[i];
            scores[kept++] = scores[i];
        }
        waiting = kept;
    }

    /** Shows the collector those that may still be on the page. */
    void finish() throws IOException {
        if (passingOn != null) passingOn.finish();
        passingOn = null;
        shrinkTo(wanted);
        dropTheBeaten();
        hasShownSome = true;
        group.replay(new TopMatches(Arrays.copyOf(docs, waiting), scores, false), collector);
        waiting = 0;
    }

    /** In place of {@link #finish}, and of the collector. Null if so many tie that the collector has some already. */
    FieldDoc @Nullable [] finishBy(KeywordTies ties) throws IOException {
        if (hasShownSome) return null;
        shrinkTo(wanted);
        dropTheBeaten();
        return ties.page(docs, keys, waiting);
    }

    /** Whether the collector has been shown every match. */
    boolean showedAll() {
        return best.size() < wanted;
    }

    /** Whether it has been shown every match that comes before the shown one with this first sort value. */
    boolean showedAllUpTo(Object value) {
        return firstKey != null && firstKey.of(value) <= bar;
    }

    /** How many matches it has been given. */
    long seen() {
        return seen;
    }
}
