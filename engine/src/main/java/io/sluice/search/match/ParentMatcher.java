package io.sluice.search.match;

import io.sluice.mapping.Descent;
import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/** The documents of one level that have a matching object at a level inside it. It hands whole lists of children to their matcher. */
final class ParentMatcher extends Matcher {
    /** A guess, which only chooses how the children are read. */
    private static final int CHILDREN_A_PARENT = 4;

    private static final int CHILDREN_AT_ONCE = 4_096;

    private final Descent descent;
    private final Matcher children;
    private final IntsRefBuilder found = new IntsRefBuilder();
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
        int kept = 0;
        for (int from = 0, to = 0; from < size; from = to) {
            found.clear();
            for (; to < size && found.length() < CHILDREN_AT_ONCE; to++) descent.addChildrenOf(docs[to], found);
            int[] matching = found.ints();
            int count = children.keep(matching, found.length());
            for (int i = from, next = 0; i < to; i++) {
                int first = next;
                while (next < count
                        && matching[next] < docs[i]
                        && descent.parents().get(docs[i])) next++;
                if (next > first == wanted) docs[kept++] = docs[i];
            }
        }
        return kept;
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
        for (int i = 0, parent = -1; i < found.length(); i++) {
            if (docs[i] < parent || !descent.children().get(docs[i])) continue;
            parent = descent.parentFrom(docs[i]);
            docs[count++] = parent;
        }
        return count;
    }
}
