package io.sluice.index.amendment;

import java.io.IOException;
import org.apache.lucene.index.PointValues.IntersectVisitor;
import org.apache.lucene.index.PointValues.PointTree;
import org.apache.lucene.index.PointValues.Relation;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.NumericUtils;

/** Shows a visitor one node of an {@link AmendedPointTree}: its points that are not replaced, and its slice. */
final class AmendedPointVisits {
    private final AmendedValues amended;
    private final IntsRef kept = new IntsRef();

    AmendedPointVisits(AmendedValues amended) {
        this.amended = amended;
    }

    void docs(PointTree node, int from, int to, IntersectVisitor visitor) throws IOException {
        node.visitDocIDs(new Docs(visitor));
        if (from == to) return;
        OrderedValues ordered = amended.ordered();
        visitor.grow(to - from);
        for (int leaf = ordered.leafOf(from), next = from; next < to; next = ordered.starts[++leaf]) {
            int end = Math.min(to, ordered.starts[leaf + 1]);
            visitor.visit(new IntsRef(ordered.leaves[leaf].docs, next - ordered.starts[leaf], end - next));
        }
    }

    void values(PointTree node, int from, int to, IntersectVisitor visitor) throws IOException {
        visitor.grow(Math.clamp(node.size() + to - from, 0, Integer.MAX_VALUE));
        Values values = new Values(visitor, from, to);
        node.visitDocValues(values);
        values.visitSliceThrough(Long.MAX_VALUE);
    }

    private final class Docs implements IntersectVisitor {
        private final IntersectVisitor visitor;
        private final long[] replaced = amended.docs().getBits();

        Docs(IntersectVisitor visitor) {
            this.visitor = visitor;
        }

        @Override
        public void grow(int count) {
            visitor.grow(count);
        }

        /** 1 or 0. Documents come in no order, so a branch could not be predicted. */
        private int isKept(int doc) {
            return (int) (~replaced[doc >>> 6] >>> doc) & 1;
        }

        @Override
        public void visit(int doc) throws IOException {
            if (isKept(doc) == 1) visitor.visit(doc);
        }

        @Override
        public void visit(IntsRef docs) throws IOException {
            kept.ints = ArrayUtil.growNoCopy(kept.ints, docs.length);
            int[] out = kept.ints;
            int count = 0;
            for (int i = docs.offset; i < docs.offset + docs.length; i++) {
                int doc = docs.ints[i];
                out[count] = doc;
                count += isKept(doc);
            }
            visitKept(count);
        }

        @Override
        public void visit(DocIdSetIterator docs) throws IOException {
            int count = 0;
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (count == kept.ints.length) kept.ints = ArrayUtil.grow(kept.ints);
                kept.ints[count] = doc;
                count += isKept(doc);
            }
            visitKept(count);
        }

        private void visitKept(int count) throws IOException {
            kept.length = count;
            if (count > 0) visitor.visit(kept);
        }

        @Override
        public void visit(int doc, byte[] value) throws IOException {
            if (isKept(doc) == 1) visitor.visit(doc, value);
        }

        @Override
        public Relation compare(byte[] least, byte[] greatest) {
            return Relation.CELL_INSIDE_QUERY;
        }
    }

    /** Merges the slice into the node's own values, which come in order. */
    private final class Values implements IntersectVisitor {
        private final IntersectVisitor visitor;
        private final OrderedValues ordered = amended.ordered();
        private final byte[] packed = new byte[Long.BYTES];
        private final int to;
        private int next;
        private int leaf;

        Values(IntersectVisitor visitor, int from, int to) {
            this.visitor = visitor;
            this.to = to;
            this.next = from;
            this.leaf = ordered.leafOf(from);
        }

        @Override
        public void visit(int doc, byte[] value) throws IOException {
            if (amended.has(doc)) return;
            visitSliceThrough(AmendedPointTree.unpack(value));
            visitor.visit(doc, value);
        }

        void visitSliceThrough(long limit) throws IOException {
            while (next < to) {
                Pairs pairs = ordered.leaves[leaf];
                int index = next - ordered.starts[leaf];
                if (pairs.values[index] > limit) return;
                if (index == 0 && isUnwanted(pairs)) {
                    next += pairs.size;
                } else {
                    NumericUtils.longToSortableBytes(pairs.values[index], packed, 0);
                    visitor.visit(pairs.docs[index], packed);
                    next++;
                }
                if (next == ordered.starts[leaf + 1]) leaf++;
            }
        }

        /** A slice is long where many values have moved to, and most of it may be of no interest. */
        private boolean isUnwanted(Pairs pairs) {
            byte[] least = AmendedPointTree.pack(pairs.values[0]);
            byte[] greatest = AmendedPointTree.pack(pairs.values[pairs.size - 1]);
            return visitor.compare(least, greatest) == Relation.CELL_OUTSIDE_QUERY;
        }

        @Override
        public void visit(int doc) {
            throw new IllegalStateException("a point came without its value");
        }

        @Override
        public Relation compare(byte[] least, byte[] greatest) {
            return Relation.CELL_CROSSES_QUERY;
        }
    }
}
