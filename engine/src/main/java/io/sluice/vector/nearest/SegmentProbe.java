package io.sluice.vector.nearest;

import io.sluice.vector.format.SignLists;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One segment's part in a search. At depth 1 it has read as many lists as the root of their number. Under a filter it weighs each further
 * step against two others: first finding the lists that have any eligible document, and reading the sketches of all those documents.
 */
final class SegmentProbe {
    /** Fewer tell too little of how deep the neighbours lie. */
    private static final int LEAST_LISTS = 12;

    // What each takes, in the time of one member's signs.
    private static final int COST_OF_A_LIST = 32;
    private static final int COST_OF_A_SKETCH = 16;
    private static final int COST_OF_A_HOME = 2;

    private final Eligible segment;
    private final ListSifter sifter;
    private final SignLists lists;
    private final float usualListCost;
    private final float costOfADepth;

    /** How many documents are eligible, if they can be listed. */
    private final long listed;

    private @Nullable ListOrder order;
    private boolean narrowed;
    private boolean done;
    private long spent;
    private float promising;

    SegmentProbe(Eligible segment, ListSifter sifter) throws IOException {
        this.segment = segment;
        this.sifter = sifter;
        this.lists = segment.vectors().lists();
        this.usualListCost = COST_OF_A_LIST + (float) size() / lists.count();
        this.costOfADepth = usualListCost * (float) Math.sqrt(lists.count());
        this.listed = segment.docs() instanceof FixedBitSet docs ? docs.cardinality() : Integer.MAX_VALUE;
    }

    int size() {
        return segment.vectors().size();
    }

    boolean isDone() {
        return done;
    }

    void readFirstList() throws IOException {
        spend(1);
    }

    /** Returns the depth at the end of the last list in which any document, eligible or not, seemed near enough. */
    float deepenTo(float depth) throws IOException {
        spend(Math.min(Math.max(depth * costOfADepth, LEAST_LISTS * usualListCost), 2 * usualListCost * lists.count()));
        return done ? 0 : promising;
    }

    private void spend(float allowed) throws IOException {
        if (done || spent >= allowed) return;
        if (listed * COST_OF_A_SKETCH <= Math.min(size(), Math.max(allowed, 2 * costOfADepth))) {
            sifter.takeAll(segment);
            done = true;
            return;
        }
        if (order == null) order = new ListOrder(lists, sifter);
        if (!narrowed
                && lists.count() > 1
                && listed * COST_OF_A_HOME <= allowed
                && segment.docs() instanceof FixedBitSet docs) {
            order.keepOnly(homesOf(docs));
            narrowed = true;
        }
        order.expect((int) Math.ceil((allowed - (float) spent) / usualListCost));
        while (spent < allowed) {
            int list = order.next();
            done = list < 0;
            if (done) break;
            float reached = (float) spent / costOfADepth;
            spent += COST_OF_A_LIST + lists.open(list, sifter.centroid);
            if (sifter.sift(segment, lists, reached)) promising = (float) spent / costOfADepth;
        }
        done |= lists.count() == 1;
    }

    private FixedBitSet homesOf(FixedBitSet docs) throws IOException {
        FixedBitSet homes = new FixedBitSet(lists.count());
        docs.forEach(0, docs.length(), 0, doc -> {
            int rank = segment.vectors().rankOf(doc);
            if (rank >= 0) homes.set(lists.homeOf(rank));
        });
        return homes;
    }
}
