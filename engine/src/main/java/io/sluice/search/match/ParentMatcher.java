package io.sluice.search.match;

import io.sluice.mapping.Descent;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** The documents of one level that have a matching object at a level inside it. It hands whole lists of children to their matcher. */
final class ParentMatcher extends Matcher {
    /** A guess, which only chooses how the children are read. */
    private static final int CHILDREN_A_PARENT = 4;

    private final Descent descent;
    private final Matcher children;
    private final IntsRefBuilder found = new IntsRefBuilder();
    private @Nullable Children ofListed;
    private int lastAsked = -1;
    private boolean lastMatched;

    ParentMatcher(Descent descent, Matcher children) {
        this.descent = descent;
        this.children = children;
    }

    @Override
    long cost() throws IOException {
        return children.cost();
    }

    @Override
    long roughCost() throws IOException {
        return children.roughCost();
    }

    @Override
    void expect(long candidates) {
        children.expect(candidates > Integer.MAX_VALUE ? candidates : CHILDREN_A_PARENT * candidates);
    }

    @Override
    boolean checksOneByOne() {
        return false;
    }

    @Override
    public boolean matches(int doc) throws IOException {
        if (doc == lastAsked) return lastMatched;
        lastAsked = doc;
        lastMatched = false;
        if (!descent.parents().get(doc)) return false;
        for (int child = descent.firstChildOf(doc); child < doc && !lastMatched; child = descent.childFrom(child + 1))
            lastMatched = children.matches(child);
        return lastMatched;
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        if (ofListed == null) ofListed = new Children(descent, children);
        found.growNoCopy(wanted ? 0 : size);
        // A parent is never written past the place where it was read.
        int[] matching = wanted ? docs : found.ints();
        int count = 0;
        for (int from = 0; from < size; ) {
            from = ofListed.find(docs, from, size);
            count = addParents(ofListed.docs(), ofListed.size(), matching, count);
        }
        return wanted ? count : DocLists.without(docs, size, matching, count);
    }

    /** Writes each one's parent once, from a place on, and returns where they end. The two arrays may be one. */
    private int addParents(int[] matching, int size, int[] out, int first) {
        int place = first - 1;
        for (int i = 0, last = -1; i < size; i++) {
            int parent = descent.parents().nextSetBit(matching[i]);
            place += (last - parent) >>> 31;
            out[place] = last = parent;
        }
        return place + 1;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        int count = findParents(from, to);
        for (int i = 0; i < count; i++) window.set(found.intAt(i) - from);
        return to;
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        int count = findParents(from, to);
        for (int i = 0; i < count; i++) out.append(found.intAt(i));
    }

    /** Leaves them at the start of {@link #found}. The children of the first may lie before the range. */
    private int findParents(int from, int to) throws IOException {
        int first = descent.parentFrom(from);
        if (first >= to) return 0;
        int start = descent.firstChildOf(first);
        int end = descent.parents().prevSetBit(to - 1);
        if (start >= end) return 0;
        found.clear();
        children.list(start, end, found);
        int[] docs = found.ints();
        int count = 0;
        for (int i = 0; i < found.length(); i++) {
            if (descent.children().get(docs[i])) docs[count++] = docs[i];
        }
        return addParents(docs, count, docs, 0);
    }
}
