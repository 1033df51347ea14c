package io.sluice.search.match;

import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The documents that match all of some and none of others. The rarest lists its documents, and each other sifts those that are left.
 * Or the rarest fills a window, and each other then fills one too or is asked about what is left, whichever is less work.
 */
final class AllMatcher extends Matcher {
    /** Skipping to a document costs about as much as listing this many. */
    private static final int LISTED_PER_SKIP = 48;

    /** Going through so many documents costs as much as having Lucene estimate a clause. */
    static final int DOCS_AN_ESTIMATE = 32_768;
    /** Lucene takes so many times longer to list a document. */
    private static final int DOCS_A_DOC_OF_LUCENE = 8;

    private static final int CHECKED_AT_ONCE = 1_024;

    private record Clause(Matcher matcher, boolean wanted, long cost) {}

    private final List<Matcher> required;
    private final List<Matcher> excluded;
    private final int maxDoc;
    private long candidates = Long.MAX_VALUE;
    private @Nullable Windows windows;
    /** Negative until the required are in order. */
    private long leadCost = -1;

    private int[] spare = {};

    /** At least one is required. */
    AllMatcher(List<Matcher> required, List<Matcher> excluded, int maxDoc) {
        this.required = required;
        this.excluded = excluded;
        this.maxDoc = maxDoc;
    }

    @Override
    long cost() throws IOException {
        long cost = Long.MAX_VALUE;
        for (Matcher member : required) cost = Math.min(cost, member.cost());
        return cost;
    }

    @Override
    long roughCost() throws IOException {
        if (leadCost < 0) order();
        return leadCost;
    }

    private void order() throws IOException {
        sortByRoughCost(required);
        leadCost = required.getFirst().roughCost();
        for (int i = 0; i < required.size(); i++) {
            Matcher member = required.get(i);
            if (Math.min(candidates, leadCost) < Thresholds.size(DOCS_AN_ESTIMATE, 16)) break;
            if (member.roughCost() < maxDoc || member.cost() * DOCS_A_DOC_OF_LUCENE >= leadCost) continue;
            leadCost = member.cost();
            required.addFirst(required.remove(i));
        }
        long left = Math.min(candidates, leadCost);
        for (int i = 1; i < required.size(); i++) required.get(i).expect(left);
        for (Matcher member : excluded) member.expect(left);
    }

    @Override
    void expect(long candidates) {
        this.candidates = candidates;
        for (Matcher member : required) member.expect(candidates);
        for (Matcher member : excluded) member.expect(candidates);
    }

    @Override
    boolean checksOneByOne() throws IOException {
        if (leadCost < 0) order();
        // If its rarest can list, the others are asked about no more than that, as a phrase's positions are.
        return required.getFirst().checksOneByOne();
    }

    @Override
    public boolean matches(int doc) throws IOException {
        for (Matcher member : required) {
            if (!member.matches(doc)) return false;
        }
        for (Matcher member : excluded) {
            if (member.matches(doc)) return false;
        }
        return true;
    }

    @Override
    @Nullable
    FixedBitSet bitsAround() throws IOException {
        if (leadCost < 0) order();
        return required.getFirst().bitsAround();
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        if (leadCost < 0) order();
        if (wanted) return keepFrom(0, docs, size);
        spare = ArrayUtil.growNoCopy(spare, size);
        System.arraycopy(docs, 0, spare, 0, size);
        return DocLists.without(docs, size, spare, keepFrom(0, spare, size));
    }

    private int keepFrom(int firstRequired, int[] docs, int size) throws IOException {
        for (int i = firstRequired; i < required.size() && size > 0; i++)
            size = required.get(i).keep(docs, size);
        for (int i = 0; i < excluded.size() && size > 0; i++)
            size = excluded.get(i).drop(docs, size);
        return size;
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        if (leadCost < 0) order();
        int first = out.length();
        required.getFirst().list(from, to, out);
        if (first == 0) {
            out.setLength(keepFrom(1, out.ints(), out.length()));
            return;
        }
        int size = out.length() - first;
        spare = ArrayUtil.growNoCopy(spare, size);
        System.arraycopy(out.ints(), first, spare, 0, size);
        size = keepFrom(1, spare, size);
        System.arraycopy(spare, 0, out.ints(), first, size);
        out.setLength(first + size);
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        if (windows == null) windows = new Windows(window.length());
        return windows.addTo(window, from, to);
    }

    private final class Windows {
        private final Matcher lead;
        private final List<Clause> others = new ArrayList<>();
        private final FixedBitSet left;
        private final FixedBitSet listed;

        Windows(int length) throws IOException {
            for (Matcher member : required) others.add(new Clause(member, true, member.cost()));
            others.sort(Comparator.comparingLong(Clause::cost));
            Clause rarest = others.removeFirst();
            for (Matcher member : excluded) others.add(new Clause(member, false, member.cost()));
            for (Clause other : others) other.matcher().expect(Math.min(candidates, rarest.cost()));
            lead = rarest.matcher();
            left = new FixedBitSet(length);
            listed = new FixedBitSet(length);
        }

        int addTo(FixedBitSet window, int from, int to) throws IOException {
            left.clear();
            int next = lead.addTo(left, from, to);
            for (Clause other : others) {
                FixedBitSet bits = other.wanted() ? other.matcher().bits() : null;
                if (bits != null) {
                    FixedBitSet.andRange(bits, from, left, 0, to - from);
                    continue;
                }
                long count = left.cardinality();
                if (count == 0) return next;
                boolean few = count * LISTED_PER_SKIP < (double) other.cost() * (to - from) / maxDoc;
                if (few || other.matcher().checksOneByOne()) check(other, from);
                else list(other, from, to);
            }
            window.or(left);
            return next;
        }

        /** A batch at a time, so that each clause within this one runs a loop of its own. */
        private void check(Clause clause, int from) throws IOException {
            long[] words = left.getBits();
            for (int i = 0; i < words.length; ) {
                int size = 0;
                for (; i < words.length && size < CHECKED_AT_ONCE; words[i++] = 0) {
                    if (words[i] != 0) spare = ArrayUtil.grow(spare, size + Long.SIZE);
                    for (long rest = words[i]; rest != 0; rest &= rest - 1)
                        spare[size++] = from + i * Long.SIZE + Long.numberOfTrailingZeros(rest);
                }
                int kept = clause.wanted()
                        ? clause.matcher().keep(spare, size)
                        : clause.matcher().drop(spare, size);
                for (int next = 0; next < kept; next++) left.set(spare[next] - from);
            }
        }

        private void list(Clause clause, int from, int to) throws IOException {
            listed.clear();
            clause.matcher().addTo(listed, from, to);
            if (clause.wanted()) left.and(listed);
            else left.andNot(listed);
        }
    }
}
