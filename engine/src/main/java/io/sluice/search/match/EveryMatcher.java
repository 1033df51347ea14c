package io.sluice.search.match;

import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/** Every document. */
final class EveryMatcher extends Matcher {
    private final int maxDoc;

    EveryMatcher(int maxDoc) {
        this.maxDoc = maxDoc;
    }

    @Override
    long cost() {
        return maxDoc;
    }

    @Override
    void expect(long candidates) {}

    @Override
    boolean checksOneByOne() {
        return false;
    }

    @Override
    public boolean matches(int doc) {
        return true;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) {
        window.set(0, to - from);
        return to;
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) {
        for (int doc = from; doc < to; doc++) out.append(doc);
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) {
        return wanted ? size : 0;
    }
}
