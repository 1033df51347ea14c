package io.sluice.index.amendment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A field's amended values in ascending order, and equal ones in their documents' order. They lie in <i>leaves</i>, which
 * the order of another checkpoint shares unless a value in them differs. Immutable, and any thread may read it.
 */
public final class OrderedValues {
    private static final int LEAF_VALUES = 512;

    private final AmendedValues source;
    /** None is empty. */
    final Pairs[] leaves;
    /** The index of each leaf's first value, and then the size. */
    final int[] starts;

    private OrderedValues(AmendedValues source, Pairs[] leaves) {
        this.source = source;
        this.leaves = leaves;
        this.starts = new int[leaves.length + 1];
        for (int leaf = 0; leaf < leaves.length; leaf++) starts[leaf + 1] = starts[leaf] + leaves[leaf].size;
    }

    static OrderedValues empty(AmendedValues none) {
        return new OrderedValues(none, new Pairs[0]);
    }

    public int size() {
        return starts[leaves.length];
    }

    public long value(int index) {
        int leaf = leafOf(index);
        return leaves[leaf].values[index - starts[leaf]];
    }

    public int doc(int index) {
        int leaf = leafOf(index);
        return leaves[leaf].docs[index - starts[leaf]];
    }

    int leafOf(int index) {
        int found = Arrays.binarySearch(starts, index);
        return found < 0 ? -found - 2 : found;
    }

    /** The index of the first value that is not below this one, or the size. */
    public int firstAtLeast(long value) {
        int low = 0;
        for (int high = leaves.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (leaves[middle].values[leaves[middle].size - 1] < value) low = middle + 1;
            else high = middle;
        }
        if (low == leaves.length) return size();
        long[] values = leaves[low].values;
        int index = 0;
        for (int high = values.length; index < high; ) {
            int middle = (index + high) >>> 1;
            if (values[middle] < value) index = middle + 1;
            else high = middle;
        }
        return starts[low] + index;
    }

    /** The order of the same field at another checkpoint, earlier or later. */
    OrderedValues changedTo(AmendedValues target) {
        Pairs removed = new Pairs(16);
        Pairs added = new Pairs(16);
        target.forEachDifference(source, doc -> {
            if (source.has(doc)) removed.add(source.get(doc, 0), doc);
            if (target.has(doc)) added.add(target.get(doc, 0), doc);
        });
        removed.sort();
        added.sort();
        Rewrite rewrite = new Rewrite(removed, added);
        for (Pairs leaf : leaves) rewrite.pass(leaf);
        return new OrderedValues(target, rewrite.finish());
    }

    /** One pass over the leaves in order. */
    private static final class Rewrite {
        private final Pairs removed;
        private final Pairs added;
        private final List<Pairs> leaves = new ArrayList<>();
        private final Pairs open = new Pairs(LEAF_VALUES);
        private int nextRemoved;
        private int nextAdded;

        Rewrite(Pairs removed, Pairs added) {
            this.removed = removed;
            this.added = added;
        }

        void pass(Pairs leaf) {
            int last = leaf.size - 1;
            boolean touched = (nextRemoved < removed.size && removed.compare(nextRemoved, leaf, last) <= 0)
                    || (nextAdded < added.size && added.compare(nextAdded, leaf, last) < 0);
            if (!touched && open.size == 0) {
                leaves.add(leaf);
                return;
            }
            for (int i = 0; i <= last; i++) {
                while (nextAdded < added.size && added.compare(nextAdded, leaf, i) < 0) open.add(added, nextAdded++);
                if (nextRemoved < removed.size && removed.compare(nextRemoved, leaf, i) == 0) nextRemoved++;
                else open.add(leaf, i);
            }
            // A leaf that has shrunk joins the next.
            if (open.size >= LEAF_VALUES / 4) cut();
        }

        Pairs[] finish() {
            while (nextAdded < added.size) open.add(added, nextAdded++);
            cut();
            return leaves.toArray(Pairs[]::new);
        }

        private void cut() {
            long count = Math.ceilDiv(open.size, LEAF_VALUES);
            for (long i = 0; i < count; i++)
                leaves.add(open.copy((int) (open.size * i / count), (int) (open.size * (i + 1) / count)));
            open.size = 0;
        }
    }
}
