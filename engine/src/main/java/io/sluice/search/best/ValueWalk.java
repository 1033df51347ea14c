package io.sluice.search.best;

import io.sluice.index.amendment.AmendedValues;
import io.sluice.index.amendment.OrderedValues;
import io.sluice.index.reader.LiveSegment;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.plan.StrategyAbandoned;
import java.io.IOException;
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

    private final BestValues best;
    private final ValueOrder order;
    private final RandomAccessFilter accessFilter;
    private final LeafReaderContext segment;
    private final int base;

    private final @Nullable PointValues points;
    private final AmendedValues amended;

    private final KeyedDocs pending = new KeyedDocs();

    /** While it is, a document that has been amended is passed over, since its point is outdated. */
    private boolean inPoints;

    private int batch = FIRST_BATCH;
    private int valuesRead;

    /** Abandons the strategy if the segment has the field without points, or has a document with several values. */
    ValueWalk(BestValues best, CompetingShard shard, LeafReaderContext segment) throws IOException {
        LiveSegment live = LiveSegment.of(segment.reader());
        this.best = best;

        this.order = best.order;
        this.accessFilter = shard.accessFilter();
        this.segment = segment;
        this.base = shard.firstDoc() + segment.docBase;
        this.points = live.core().getPointValues(order.field());
        this.amended = live.position().values(order.field());
        boolean walkable = points == null
                ? segment.reader().getFieldInfos().fieldInfo(order.field()) == null
                : points.size() == points.getDocCount() && points.getBytesPerDimension() == Long.BYTES;
        if (!walkable) throw new StrategyAbandoned("the points are not the order");
    }

    boolean coversEveryDoc() {
        return points != null && points.getDocCount() == segment.reader().maxDoc();
    }

    void run() throws IOException {
        if (points == null) return;
        if (amended.count() < points.size()) {
            inPoints = true;
            walk(points.getPointTree());
            check();
            inPoints = false;
        }
        if (amended.count() > 0) {
            walk(amended.ordered());
            check();
        }
    }

    private void walk(OrderedValues values) throws IOException {
        long edge = order.keyOf(order.first());
        int step = order.descending() ? -1 : 1;
        int from = !order.descending()
                ? values.firstAtLeast(edge)
                : (edge == Long.MAX_VALUE ? values.size() : values.firstAtLeast(edge + 1)) - 1;
        for (int i = from; i >= 0 && i < values.size(); i += step) {
            long key = order.keyOf(values.value(i));
            if (best.isPast(key, base)) break;
            consider(values.doc(i), key);
            if (pending.size() >= batch || valuesRead >= LARGEST_BATCH) check();
        }
    }

    private void walk(PointTree node) throws IOException {
        long low = order.keyOf(order.descending() ? node.getMaxPackedValue() : node.getMinPackedValue());
        long high = order.keyOf(order.descending() ? node.getMinPackedValue() : node.getMaxPackedValue());
        if (high < order.first() || best.isPast(low, base)) return;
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
        RequestWork.checkIn();
        int checks = pending.size();
        int[] docs = pending.sorted();
        pending.retain(docs, accessFilter.keep(segment, docs, checks));
        for (int i = 0; i < pending.size(); i++) {
            int doc = pending.doc(i);
            if (best.admits(pending.key(i), base + doc) && !(inPoints && amended.has(doc)))
                best.offer(pending.key(i), base + doc);
        }
        pending.clear();
        best.spend(valuesRead, checks);
        if (checks >= batch) batch = Math.min(LARGEST_BATCH, 2 * batch);
        valuesRead = 0;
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
