package io.sluice.search.best;

import io.sluice.index.amendment.AmendedValues;
import io.sluice.index.amendment.OrderedValues;
import io.sluice.index.reader.LiveSegment;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PointValues.IntersectVisitor;
import org.apache.lucene.index.PointValues.PointTree;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one segment's values in a sort's order: first its points, then those amended since it was written. Their
 * documents are checked a batch at a time, since Lucene's filters only move forward.
 */
final class ValueWalk implements IntersectVisitor {
    private static final int FIRST_BATCH = 128;
    private static final int LARGEST_BATCH = 4_096;

    /** A walk that needs more has filters that a kept start does little for. */
    private static final int MAX_KEPT_DOCS = 1_024;

    private final BestValues best;
    private final ValueOrder order;
    private final RandomAccessFilter accessFilter;
    private final LeafReaderContext segment;
    private final int base;
    private final boolean keeps;
    private final @Nullable PointValues points;
    private final AmendedValues amended;

    private final KeyedDocs pending = new KeyedDocs();

    /** What the points have given that passes the narrowing term. Null while amended values are walked. */
    private @Nullable KeyedDocs found;

    private SortWalkCache.@Nullable Start start;
    private int batch = FIRST_BATCH;
    private int valuesRead;
    private boolean affordable = true;

    private ValueWalk(BestValues best, CompetingShard shard, LeafReaderContext segment) throws IOException {
        LiveSegment live = LiveSegment.of(segment.reader());
        this.best = best;
        this.keeps = shard.termStates().plan().allows(Cache.WALKS);
        this.order = best.order;
        this.accessFilter = shard.accessFilter();
        this.segment = segment;
        this.base = shard.firstDoc() + segment.docBase;
        this.points = live.core().getPointValues(order.field());
        this.amended = live.position().values(order.field());
    }

    /** Null if the segment has the field without points, or has a document with several values. */
    static @Nullable ValueWalk of(BestValues best, CompetingShard shard, LeafReaderContext segment) throws IOException {
        ValueWalk walk = new ValueWalk(best, shard, segment);
        PointValues points = walk.points;
        boolean walkable = points == null
                ? segment.reader().getFieldInfos().fieldInfo(best.order.field()) == null
                : points.size() == points.getDocCount() && points.getBytesPerDimension() == Long.BYTES;
        return walkable ? walk : null;
    }

    boolean coversEveryDoc() {
        return points != null && points.getDocCount() == segment.reader().maxDoc();
    }

    CacheKey key() {
        return LiveSegment.of(segment.reader()).coreKey().getKey();
    }

    /** What it recalled or has found since, if that is worth keeping. */
    SortWalkCache.@Nullable Start start() {
        return start;
    }

    /** Offers what an earlier walk found. */
    void recall(SortWalkCache.@Nullable Start known) throws IOException {
        start = known;
        if (known == null) return;
        for (int i = 0; i < known.docs().length; i++) {
            if (best.admits(known.keys()[i], base + known.docs()[i])) pending.add(known.docs()[i], known.keys()[i]);
        }
        offer(true);
    }

    /** Returns false if it was given up. */
    boolean run() throws IOException {
        if (points == null) return true;
        if (amended.count() < points.size() && !startSuffices()) walkPoints(points);
        if (amended.count() > 0) {
            walk(amended.ordered());
            check();
        }
        return affordable;
    }

    private boolean startSuffices() {
        if (start == null) return false;
        if (start.lastDoc() < segment.reader().maxDoc() - 1)
            return best.isPast(start.lastKey(), base + start.lastDoc() + 1);
        return start.lastKey() == Long.MAX_VALUE || best.isPast(start.lastKey() + 1, base);
    }

    private void walkPoints(PointValues all) throws IOException {
        KeyedDocs narrowed = new KeyedDocs();
        found = narrowed;
        walk(all.getPointTree());
        check();
        found = null;
        if (!keeps) return;
        KeyedDocs admitted = new KeyedDocs();
        for (int i = 0; i < narrowed.size(); i++) {
            if (best.admits(narrowed.key(i), base + narrowed.doc(i))) admitted.add(narrowed.doc(i), narrowed.key(i));
        }
        if (admitted.size() > MAX_KEPT_DOCS) return;
        int[] docs = admitted.sorted();
        long[] keys = new long[docs.length];
        Arrays.setAll(keys, admitted::key);
        HitQueue.Place last = best.lastAdmitted();
        start = new SortWalkCache.Start(docs, keys, last.key(), Math.max(-1, last.doc() - base));
    }

    private void walk(OrderedValues values) throws IOException {
        long edge = order.keyOf(order.first());
        int step = order.descending() ? -1 : 1;
        int from = !order.descending()
                ? values.firstAtLeast(edge)
                : (edge == Long.MAX_VALUE ? values.size() : values.firstAtLeast(edge + 1)) - 1;
        for (int i = from; i >= 0 && i < values.size() && affordable; i += step) {
            long key = order.keyOf(values.value(i));
            if (best.isPast(key, base)) break;
            consider(values.doc(i), key);
            if (pending.size() >= batch || valuesRead >= LARGEST_BATCH) check();
        }
    }

    private void walk(PointTree node) throws IOException {
        long low = order.keyOf(order.descending() ? node.getMaxPackedValue() : node.getMinPackedValue());
        long high = order.keyOf(order.descending() ? node.getMinPackedValue() : node.getMaxPackedValue());
        if (!affordable || high < order.first() || best.isPast(low, base)) return;
        if (!node.moveToChild()) {
            node.visitDocValues(this);
            if (pending.size() >= batch || valuesRead >= LARGEST_BATCH) check();
            return;
        }
        // Equal values lie in their documents' order, which is also the order in which they win.
        if (order.descending() && low != high) {
            PointTree lower = node.clone();
            node.moveToSibling();
            walk(node);
            walk(lower);
        } else {
            walk(node);
            node.moveToSibling();
            walk(node);
        }
        node.moveToParent();
    }

    @Override
    public void visit(int doc, byte[] value) {
        consider(doc, order.keyOf(value));
    }

    /** Equal values come as a run, which is mostly passed over whole. */
    @Override
    public void visit(DocIdSetIterator docs, byte[] value) throws IOException {
        long key = order.keyOf(value);
        valuesRead++;
        if (!best.admits(key, base)) return;
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) consider(doc, key);
    }

    private void consider(int doc, long key) {
        if (best.admits(key, base + doc)) pending.add(doc, key);
        valuesRead++;
    }

    private void check() throws IOException {
        best.checkCancelled.run();
        int checks = pending.size();
        int[] docs = pending.sorted();
        pending.retain(docs, accessFilter.keepNarrowed(segment, docs, checks));
        for (int i = 0; keeps && found != null && i < pending.size(); i++) found.add(pending.doc(i), pending.key(i));
        offer(found != null);
        affordable &= best.spend(valuesRead, checks);
        if (checks >= batch) batch = Math.min(LARGEST_BATCH, 2 * batch);
        valuesRead = 0;
    }

    /** The pending documents pass the narrowing term. */
    private void offer(boolean fromPoints) throws IOException {
        if (pending.size() == 0) return;
        int[] docs = pending.sorted();
        pending.retain(docs, accessFilter.keepByTheRest(segment, docs, docs.length));
        for (int i = 0; i < pending.size(); i++) {
            int doc = pending.doc(i);
            if (best.admits(pending.key(i), base + doc) && !(fromPoints && amended.has(doc)))
                best.offer(pending.key(i), base + doc);
        }
        pending.clear();
    }

    @Override
    public void visit(int doc) {
        throw new IllegalStateException("every leaf is read with its values");
    }

    @Override
    public PointValues.Relation compare(byte[] min, byte[] max) {
        return PointValues.Relation.CELL_CROSSES_QUERY;
    }
}
