package io.sluice.index.amendment;

import java.io.IOException;
import org.apache.lucene.index.PointValues.IntersectVisitor;
import org.apache.lucene.index.PointValues.PointTree;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;

/**
 * A segment's own binary tree of points, in which each node also has the <i>slice</i> of the amended values that belongs
 * there. So a walk still meets the values in order, which Lucene's query for a set of values relies on.
 */
final class AmendedPointTree implements PointTree {
    private final PointTree original;
    private final AmendedValues amended;
    private final OrderedValues ordered;
    private final AmendedPointVisits visits;

    /** The slices of the nodes from the root to the current one, each as its start and its end. */
    private int[] slices = new int[32];

    private int top;

    AmendedPointTree(PointTree original, AmendedValues amended, int from, int to) {
        this.original = original;
        this.amended = amended;
        this.ordered = amended.ordered();
        this.visits = new AmendedPointVisits(amended);
        slices[0] = from;
        slices[1] = to;
    }

    private int from() {
        return slices[top];
    }

    private int to() {
        return slices[top + 1];
    }

    @Override
    public PointTree clone() {
        return new AmendedPointTree(original.clone(), amended, from(), to());
    }

    @Override
    public boolean moveToChild() throws IOException {
        if (!original.moveToChild()) return false;
        int from = from();
        int split = from == to()
                ? from
                : Math.clamp(ordered.firstAtLeast(unpack(original.getMaxPackedValue())), from, to());
        top += 2;
        slices = ArrayUtil.grow(slices, top + 2);
        slices[top] = from;
        slices[top + 1] = split;
        return true;
    }

    @Override
    public boolean moveToSibling() throws IOException {
        if (!original.moveToSibling()) return false;
        slices[top] = to();
        slices[top + 1] = slices[top - 1];
        return true;
    }

    @Override
    public boolean moveToParent() throws IOException {
        if (!original.moveToParent()) return false;
        top -= 2;
        return true;
    }

    @Override
    public byte[] getMinPackedValue() {
        byte[] least = original.getMinPackedValue();
        return from() == to() ? least : least(least, ordered, from());
    }

    @Override
    public byte[] getMaxPackedValue() {
        byte[] greatest = original.getMaxPackedValue();
        return from() == to() ? greatest : greatest(greatest, ordered, to() - 1);
    }

    static byte[] least(byte[] packed, OrderedValues ordered, int index) {
        long value = ordered.value(index);
        return value < unpack(packed) ? pack(value) : packed;
    }

    static byte[] greatest(byte[] packed, OrderedValues ordered, int index) {
        long value = ordered.value(index);
        return value > unpack(packed) ? pack(value) : packed;
    }

    static long unpack(byte[] packed) {
        return NumericUtils.sortableBytesToLong(packed, 0);
    }

    static byte[] pack(long value) {
        byte[] packed = new byte[Long.BYTES];
        NumericUtils.longToSortableBytes(value, packed, 0);
        return packed;
    }

    /** The replaced points count too. */
    @Override
    public long size() {
        return original.size() + to() - from();
    }

    @Override
    public void visitDocIDs(IntersectVisitor visitor) throws IOException {
        visits.docs(original, from(), to(), visitor);
    }

    @Override
    public void visitDocValues(IntersectVisitor visitor) throws IOException {
        visits.values(original, from(), to(), visitor);
    }
}
