package io.sluice.search.match;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents that match all of some and none of others. The rarest fills a window. Each other then fills one too, or is asked
 * about the documents that are left, whichever is less work.
 */
final class AllMatcher extends Matcher {
    /** Skipping to a document costs about as much as listing this many. */
    private static final int LISTED_PER_SKIP = 48;

    private record Clause(Matcher matcher, boolean wanted, long cost) {}

    private final List<Matcher> required;
    private final List<Matcher> excluded;
    private final int maxDoc;
    private long candidates = Long.MAX_VALUE;
    private @Nullable Windows windows;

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
    void expect(long candidates) {
        this.candidates = candidates;
        for (Matcher member : required) member.expect(candidates);
        for (Matcher member : excluded) member.expect(candidates);
    }

    @Override
    boolean checksOneByOne() throws IOException {
        for (Matcher member : required) {
            if (member.checksOneByOne()) return true;
        }
        return false;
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
    public int keep(int[] docs, int size) throws IOException {
        for (Matcher member : required) size = member.keep(docs, size);
        for (Matcher member : excluded) size = member.drop(docs, size);
        return size;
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
                long count = left.cardinality();
                if (count == 0) return next;
                boolean few = count * LISTED_PER_SKIP < (double) other.cost() * (to - from) / maxDoc;
                if (few || other.matcher().checksOneByOne()) check(other, from);
                else list(other, from, to);
            }
            window.or(left);
            return next;
        }

        private void check(Clause clause, int from) throws IOException {
            long[] words = left.getBits();
            for (int i = 0; i < words.length; i++) {
                for (long rest = words[i]; rest != 0; rest &= rest - 1) {
                    int doc = from + i * Long.SIZE + Long.numberOfTrailingZeros(rest);
                    if (clause.matcher().matches(doc) != clause.wanted()) words[i] ^= Long.lowestOneBit(rest);
                }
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
