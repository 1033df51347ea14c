package io.sluice.search.match;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** The documents that match any of several. Each adds its own to the window, so nothing merges their order. */
final class AnyMatcher extends Matcher {
    private final List<Matcher> members;

    AnyMatcher(List<Matcher> members) {
        this.members = members;
    }

    @Override
    long cost() throws IOException {
        long cost = 0;
        for (Matcher member : members) cost += member.cost();
        return cost;
    }

    @Override
    void expect(long candidates) {
        for (Matcher member : members) member.expect(candidates);
    }

    @Override
    boolean checksOneByOne() throws IOException {
        for (Matcher member : members) {
            if (member.checksOneByOne()) return true;
        }
        return false;
    }

    @Override
    public boolean matches(int doc) throws IOException {
        for (Matcher member : members) {
            if (member.matches(doc)) return true;
        }
        return false;
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        int next = DocIdSetIterator.NO_MORE_DOCS;
        for (Matcher member : members) next = Math.min(next, member.addTo(window, from, to));
        return next;
    }
}
