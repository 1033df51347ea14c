package io.sluice.query.ltr;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import org.apache.lucene.internal.hppc.FloatArrayList;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * Decision trees, whose leaves are added up.
 *
 * <p>A tree's leaves are numbered from the left, and its splits are listed from the top, each before those to its left and then its
 * right. A split sends a document right if its value reaches the threshold. Each feature has two <i>columns</i>, in which a missing
 * value is the lowest and the highest of all, so a split says where those go by the column that it reads.
 */
final class Forest implements RankingModel {
    private static final int MAX_TREES = 10_000;
    private static final int MAX_LEAVES = 1_000_000;
    private static final int MAX_DEPTH = 256;

    /** Walking down one level for one document takes about as long as sweeping so many splits for a whole block. */
    private static final int SPLITS_A_STEP = 2;

    /** How a trainer adds leaves up, and what it makes of the sum. */
    record Total(boolean inFloats, double start, boolean logistic, double slope, boolean missingAsZero) {
        float of(double sum) {
            if (!logistic) return (float) sum;
            return inFloats ? 1 / ((float) Math.exp(-sum) + 1) : (float) (1 / (1 + Math.exp(-slope * sum)));
        }
    }

    /** A node as a trainer wrote it. */
    interface Node {
        /** Tells the builder whether it is a leaf or a split. */
        void addTo(Builder forest);
    }

    static final class Builder {
        private final IntArrayList columns = new IntArrayList();
        private final FloatArrayList thresholds = new FloatArrayList();
        private final IntArrayList firstRight = new IntArrayList();
        private final IntArrayList leafCounts = new IntArrayList();
        private final DoubleStream.Builder leaves = DoubleStream.builder();
        private int leavesInTree;
        private int depth;

        void tree(Node root) {
            if (leafCounts.size() == MAX_TREES) throw ModelJson.unsupported("more than " + MAX_TREES + " trees");
            leavesInTree = 0;
            root.addTo(this);
            leafCounts.add(leavesInTree);
        }

        void leaf(double value) {
            leaves.add(value);
            leavesInTree++;
        }

        /** A value below the threshold goes left. */
        void split(int feature, float threshold, boolean missingGoesLeft, Node left, Node right) {
            if (++depth > MAX_DEPTH) throw ModelJson.unsupported("trees more than " + MAX_DEPTH + " deep");
            if (columns.size() + leafCounts.size() >= MAX_LEAVES - 1)
                throw ModelJson.unsupported("more than " + MAX_LEAVES + " leaves");
            int place = columns.size();
            columns.add(2 * feature + (missingGoesLeft ? 0 : 1));
            thresholds.add(threshold);
            firstRight.add(0);
            left.addTo(this);
            firstRight.set(place, leavesInTree);
            right.addTo(this);
            depth--;
        }

        Forest build(Total total) {
            if (leafCounts.isEmpty()) throw ModelJson.malformed("it has no tree");
            return new Forest(
                    total,
                    leafCounts.toArray(),
                    columns.toArray(),
                    thresholds.toArray(),
                    firstRight.toArray(),
                    leaves.build().toArray());
        }
    }

    private final Total total;

    /** For each tree. It has one split fewer. */
    private final int[] leafCounts;

    // For each split: what it compares, and the first leaves to its left and its right.
    private final int[] columns;
    private final float[] thresholds;
    private final int[] firstLeft;
    private final int[] firstRight;

    private final double[] leaves;

    private Forest(Total total, int[] leafCounts, int[] columns, float[] thresholds, int[] rights, double[] leaves) {
        this.total = total;
        this.leafCounts = leafCounts;
        this.columns = columns;
        this.thresholds = thresholds;
        this.firstLeft = new int[rights.length];
        this.firstRight = rights;
        this.leaves = leaves;
        for (int tree = 0, split = 0; tree < leafCounts.length; split += leafCounts[tree++] - 1)
            number(split, 0, leafCounts[tree]);
    }

    private void number(int split, int low, int high) {
        if (high - low == 1) return;
        firstLeft[split] = low;

        number(split + 1, low, firstRight[split]);
        number(split + firstRight[split] - low, firstRight[split], high);
    }

    static Forest readFrom(Decoder in) {
        Total total = new Total(
                in.flag(),
                Double.longBitsToDouble(in.fixedLong()),
                in.flag(),
                Double.longBitsToDouble(in.fixedLong()),
                in.flag());
        int[] leafCounts = new int[in.count()];
        Arrays.setAll(leafCounts, _ -> in.count());
        double[] leaves = new double[Arrays.stream(leafCounts).sum()];
        Arrays.setAll(leaves, _ -> Double.longBitsToDouble(in.fixedLong()));
        int[] columns = new int[leaves.length - leafCounts.length];
        float[] thresholds = new float[columns.length];
        int[] rights = new int[columns.length];
        for (int split = 0; split < columns.length; split++) {
            columns[split] = in.count();
            thresholds[split] = Float.intBitsToFloat(in.fixedInt());
            rights[split] = in.count();
        }
        return new Forest(total, leafCounts, columns, thresholds, rights, leaves);
    }

    @Override
    public void writeTo(Encoder out) {
        out.flag(total.inFloats).fixedLong(Double.doubleToLongBits(total.start));
        out.flag(total.logistic).fixedLong(Double.doubleToLongBits(total.slope)).flag(total.missingAsZero);
        out.number(leafCounts.length);
        for (int count : leafCounts) out.number(count);
        for (double leaf : leaves) out.fixedLong(Double.doubleToLongBits(leaf));
        for (int split = 0; split < columns.length; split++)
            out.number(columns[split])
                    .fixedInt(Float.floatToIntBits(thresholds[split]))
                    .number(firstRight[split]);
    }

    @Override
    public long heapBytes() {
        return 24L * leaves.length;
    }

    @Override
    public float[] score(float[][] features, int size, Runnable checkCancelled) {
        float[] scores = new float[size];
        float[] block = new float[2 * features.length * TreeLanes.BLOCK];
        int[] reached = new int[TreeLanes.BLOCK];
        double[] sums = new double[TreeLanes.BLOCK];
        float[] floatSums = new float[TreeLanes.BLOCK];
        for (int from = 0; from < size; from += TreeLanes.BLOCK) {
            checkCancelled.run();
            int count = Math.min(TreeLanes.BLOCK, size - from);
            for (int feature = 0; feature < features.length; feature++)
                fill(features[feature], from, count, block, 2 * feature * TreeLanes.BLOCK);
            Arrays.fill(sums, total.start);
            Arrays.fill(floatSums, (float) total.start);
            for (int tree = 0, firstLeaf = 0; tree < leafCounts.length; firstLeaf += leafCounts[tree++]) {
                findLeaves(block, count, firstLeaf - tree, leafCounts[tree], reached);
                if (total.inFloats) add(firstLeaf, reached, count, floatSums);
                else add(firstLeaf, reached, count, sums);
            }
            for (int i = 0; i < count; i++) scores[from + i] = total.of(total.inFloats ? floatSums[i] : sums[i]);
        }
        return scores;
    }

    private void fill(float[] values, int from, int count, float[] block, int at) {
        float lowest = total.missingAsZero ? 0 : Float.NEGATIVE_INFINITY;
        float highest = total.missingAsZero ? 0 : Float.POSITIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            float value = values[from + i];
            block[at + i] = Float.isNaN(value) ? lowest : value;
            block[at + TreeLanes.BLOCK + i] = Float.isNaN(value) ? highest : value;
        }
    }

    private void findLeaves(float[] block, int count, int root, int leafCount, int[] reached) {
        int levels = Integer.SIZE - Integer.numberOfLeadingZeros(leafCount);
        if (leafCount < SPLITS_A_STEP * levels * count) {
            TreeLanes.sweep(block, columns, thresholds, firstLeft, firstRight, root, root + leafCount - 1, reached);
            return;
        }
        for (int i = 0; i < count; i++) reached[i] = walk(block, i, root, leafCount);
    }

    private int walk(float[] block, int doc, int root, int leafCount) {
        int low = 0;
        for (int split = root, high = leafCount; high - low > 1; ) {
            int middle = firstRight[split];
            if (block[columns[split] * TreeLanes.BLOCK + doc] >= thresholds[split]) {
                split += middle - low;
                low = middle;
            } else {
                split++;
                high = middle;
            }
        }
        return low;
    }

    private void add(int firstLeaf, int[] reached, int count, float[] sums) {
        for (int i = 0; i < count; i++) sums[i] += (float) leaves[firstLeaf + reached[i]];
    }

    private void add(int firstLeaf, int[] reached, int count, double[] sums) {
        for (int i = 0; i < count; i++) sums[i] += leaves[firstLeaf + reached[i]];
    }
}
