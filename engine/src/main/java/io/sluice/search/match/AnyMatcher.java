package io.sluice.search.match;

import io.sluice.search.column.DocLanes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/** The documents that match any of several. Each adds its own to the window, so nothing merges their order. */
final class AnyMatcher extends Matcher {
    private final List<Matcher> members;
    private int[] spare = {};
    private long[] ownMarks = {};
    private boolean ordered;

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
    long roughCost() throws IOException {
        long cost = 0;
        for (Matcher member : members) cost += member.roughCost();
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

    /** The commonest is asked first and listed last, so that the others meet few documents. */
    private List<Matcher> rarestFirst() throws IOException {
        if (!ordered) sortByRoughCost(members);
        ordered = true;
        return members;
    }

    @Override
    boolean marksQuickly() {
        for (Matcher member : members) {
            if (!member.marksQuickly()) return false;
        }
        return true;
    }

    @Override
    void mark(int[] docs, int size, long[] marks) throws IOException {
        if (!marksQuickly()) super.mark(docs, size, marks);
        else for (Matcher member : rarestFirst().reversed()) member.mark(docs, size, marks);
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        if (marksQuickly()) {
            int words = FixedBitSet.bits2words(size);
            ownMarks = ArrayUtil.growNoCopy(ownMarks, words);
            Arrays.fill(ownMarks, 0, words, 0);
            mark(docs, size, ownMarks);
            return DocLanes.keep(docs, 0, size, ownMarks, wanted);
        }
        if (wanted) {
            spare = ArrayUtil.growNoCopy(spare, size);
            System.arraycopy(docs, 0, spare, 0, size);
            return DocLists.without(docs, size, spare, drop(spare, size));
        }
        int left = size;
        for (Matcher member : rarestFirst().reversed()) left = member.drop(docs, left);
        return left;
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        int first = out.length();
        for (Matcher member : rarestFirst()) {
            int second = out.length();
            member.list(from, to, out);
            if (second == first || second == out.length()) continue;
            int[] room = ScanBuffers.ofThisThread().spare(out.length() - first);
            out.setLength(DocLists.unite(out.ints(), first, second, out.length(), room));
        }
    }
}
