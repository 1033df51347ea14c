package io.sluice.vector.nearest;

import io.sluice.vector.format.SignLists;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One segment's part in a search. At depth 1 it has read as many lists as the root of their number. A list with far fewer eligible
 * documents than the segment has elsewhere counts only in part, so a filter that lies far from the query is followed all the way.
 * Each step is weighed against two others: first finding the lists that have any such document, and reading the sketches of them all.
 */
final class SegmentProbe {
    /** Fewer tell too little of how deep the neighbours lie. */
    private static final int LEAST_LISTS = 12;

    // What each takes, in the time of one member's signs.
    private static final int COST_OF_A_LIST = 32;
    private static final int COST_OF_A_SKETCH = 16;
    private static final int COST_OF_A_HOME = 1;

    /** A filter lists so many matches in the time that it takes to ask it about a list, for each of the list's members. */
    private static final int LISTED_FOR_A_MEMBER = 1;

    /** While lists count for nothing, a step is planned so many times as long. */
    private static final int MOST_STRETCH = 8;

    /** The farther a filter lies, the more its neighbours are scattered. So this much of the way there adds to their depth. */
    private static final double SHARE_OF_THE_WAY = 0.25;

    private final Eligible segment;
    private final SignFilter sifter;
    private final SignLists lists;
    private final double usualListCost;
    private final double costOfADepth;

    private @Nullable ListOrder order;
    private boolean narrowed;
    private boolean done;
    private double spent;

    /** The part of that which counts. */
    private double progress;

    private float promising;

    SegmentProbe(Eligible segment, SignFilter sifter) throws IOException {
        this.segment = segment;
        this.sifter = sifter;
        this.lists = segment.vectors().lists();
        this.usualListCost = COST_OF_A_LIST + (double) size() / lists.count();
        this.costOfADepth = usualListCost * Math.sqrt(lists.count());
    }

    int size() {
        return segment.vectors().size();
    }

    boolean isDone() {
        return done;
    }

    void readFirstList() throws IOException {
        step(1, 1);
    }

    /** Returns the depth at the end of the last list in which any document, eligible or not, seemed near enough. */
    float deepenTo(float depth) throws IOException {
        double goal = Math.max(depth * costOfADepth, LEAST_LISTS * usualListCost);
        while (!done && progress < goal) {
            double stretch = Math.min(MOST_STRETCH, (spent + usualListCost) / (progress + usualListCost));
            step(goal, spent + Math.min((goal - progress) * stretch, usualListCost * lists.count()));
        }
        return done ? 0 : promising;
    }

    /** Reads lists until its progress is at the goal, or it has spent what was planned. */
    private void step(double goal, double planned) throws IOException {
        long count = segment.count();
        if (count * COST_OF_A_SKETCH <= Math.min(size(), Math.max(planned, 2 * costOfADepth))) {
            sifter.takeAll(segment);
            done = true;
            return;
        }
        if (order == null) order = new ListOrder(lists, sifter);
        FixedBitSet docs =
                !narrowed && lists.count() > 1 && count * COST_OF_A_HOME <= planned - goal ? segment.listed() : null;
        if (docs != null) {
            order.keepOnly(homesOf(docs));
            narrowed = true;
        }
        if (count <= planned * LISTED_FOR_A_MEMBER) segment.listed();
        order.expect((int) Math.ceil(Math.min(planned - spent, narrowed ? goal - progress : planned) / usualListCost));
        do {
            int list = order.next();
            if (list >= 0) read(list);
            done = list < 0 || lists.count() == 1;
        } while (!done && spent < planned && progress < goal);
    }

    private void read(int list) throws IOException {
        int cost = COST_OF_A_LIST + lists.open(list, sifter.centroid);
        // A list counts in full if that share of its members is eligible.
        float fullShare = Math.min(0.25f, segment.share() / 2);
        float depth = (float) ((progress + SHARE_OF_THE_WAY * (spent - progress)) / costOfADepth);
        SignFilter.Sifted sifted = sifter.sift(segment, lists, depth, fullShare);
        spent += cost;
        progress += cost * Math.min(1, sifted.eligibleShare() / fullShare);
        if (sifted.promising()) promising = (float) (progress / costOfADepth);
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
