package io.sluice.search.aggregation;

import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.PackedTerms;
import io.sluice.search.column.TermIds;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.LongHeap;

/** A count for each term id: in a hash table while few have been counted, and then in an array. One that is kept is a list, with its corrections in the table. */
final class IdCounts {
    /** Clearing and reading so many slots of an array costs about as much as one step in the table. */
    private static final int SLOTS_PER_HASHING = 24;

    /** A longer array leaves the processor's cache, and waits until it takes no more memory than the table may. */
    private static final int MOST_SLOTS_AT_HAND = 1 << 17;

    private static final int BYTES_PER_HASHED = 24;
    private static final int SLOTS_PER_HASHED = BYTES_PER_HASHED / Integer.BYTES;

    @FunctionalInterface
    interface Visitor {
        void accept(int id, int count);
    }

    private final Workspace workspace;
    private IntIntHashMap few = new IntIntHashMap();
    private int[] all = {};
    private long[] kept = {};
    private int highestId;
    private long hashings;
    private long chargedBytes;

    /** No count can be further from zero. */
    private long documents;

    IdCounts(Workspace workspace) {
        this.workspace = workspace;
    }

    long documents() {
        return documents;
    }

    void count(PackedTerms column, MatchBatch batch) {
        documents += batch.size();
        if (usesArray(column.highestId(), batch.size())) column.count(batch, all);
        else {
            int lacking = column.forEachId(batch, id -> few.addTo(id, 1));
            if (lacking > 0) few.addTo(TermIds.NONE, lacking);
        }
        charge(all.length);
    }

    void add(IdCounts other, int sign) {
        documents += other.documents;
        highestId = Math.max(highestId, other.highestId);
        if (workspace.isForKeeping() && documents == other.documents && sign > 0) {
            kept = other.list();
        } else if (other.all.length > 0 && !workspace.isForKeeping()) {
            grow(other.highestId);
            int[] mine = all;
            int[] theirs = other.all;
            for (int id = 0; id < theirs.length; id++) mine[id] += sign * theirs[id];
        } else {
            add(other.list(), sign);
        }
        add(other.kept, sign);
        charge(all.length);
    }

    private void add(long[] listed, int sign) {
        if (usesArray(highestId, listed.length)) {
            int[] mine = all;
            for (long each : listed) mine[(int) each] += sign * countOf(each);
        } else {
            few.ensureCapacity(Math.max(few.size(), listed.length));
            for (long each : listed) few.addTo((int) each, sign * countOf(each));
        }
    }

    private void charge(long slots) {
        long bytes = Integer.BYTES * slots + (long) BYTES_PER_HASHED * few.size() + (long) Long.BYTES * kept.length;
        if (bytes != chargedBytes) workspace.charge(bytes - chargedBytes);
        chargedBytes = bytes;
    }

    /** Corrections that are kept take the form that is smaller. Others take an array once hashing has cost as much as that will. */
    private boolean usesArray(int highest, int steps) {
        highestId = Math.max(highestId, highest);
        hashings += steps;
        boolean tableServes = workspace.isForKeeping()
                ? few.size() + steps <= highestId / SLOTS_PER_HASHED
                : hashings <= highestId / (highestId <= MOST_SLOTS_AT_HAND ? SLOTS_PER_HASHING : SLOTS_PER_HASHED);
        if (all.length == 0 && tableServes) return false;
        grow(highest);
        return true;
    }

    private void grow(int highest) {
        highestId = Math.max(highestId, highest);
        int length = highestId + 1 + PackedTerms.SPARE_COUNTS;
        if (all.length >= length) return;
        charge(length);
        all = Arrays.copyOf(all, length);
        for (IntIntHashMap.IntIntCursor entry : few) all[entry.key] += entry.value;
        few = new IntIntHashMap();
    }

    /** Joins a kept list with its corrections. It comes before {@link #take} and {@link #forEachOfTop}, which do not read that list. */
    void unkeep() {
        if (kept.length == 0) return;
        add(kept, 1);
        kept = new long[0];
    }

    /** Returns the count, and makes it zero. */
    int take(int id) {
        if (id >= all.length) return few.remove(id);
        int count = all[id];
        all[id] = 0;
        return count;
    }

    /**
     * Passes at least the so many with the most documents, and returns the sum of the others. Few matches leave many terms tied for the
     * last places. Only those that may win by {@code tieOrder}, where the lowest does, are passed.
     */
    long forEachOfTop(int size, IntToLongFunction tieOrder, Visitor visitor) {
        if (size >= (all.length > 0 ? all.length : few.size())) {
            // Also those below zero: a correction may take out a term that the files' count had left out as unwanted.
            for (long each : list()) visitor.accept((int) each, countOf(each));
            return 0;
        }
        LongHeap top = new LongHeap(size, 1);
        long[] listed = all.length > 0 ? listContenders(all, top) : list();
        long others = sum(all);
        if (all.length == 0) {
            for (long each : listed) {
                others += countOf(each);
                if (countOf(each) > top.top()) top.updateTop(countOf(each));
            }
        }
        int least = (int) top.top();
        int places = 0;
        for (int i = 1; i <= size; i++) places += top.get(i) == least ? 1 : 0;
        // The heap keeps the greatest, so they go in inverted.
        LongHeap tied = new LongHeap(places);
        for (long each : listed) {
            if (countOf(each) == least) tied.insertWithOverflow(~tieOrder.applyAsLong((int) each));
        }
        long lastOfTied = ~tied.top();
        for (long each : listed) {
            int id = (int) each;
            int count = countOf(each);
            if (count < least || (count == least && tieOrder.applyAsLong(id) > lastOfTied)) continue;
            visitor.accept(id, count);
            others -= count;
        }
        return others;
    }

    /** Fills the heap with the highest counts, and lists those that reached its least when they came. Soon few do. */
    private static long[] listContenders(int[] counts, LongHeap top) {
        LongArrayList listed = new LongArrayList(256);
        for (int id = nextReaching(counts, 0, 1);
                id < counts.length;
                id = nextReaching(counts, id + 1, (int) top.top())) {
            listed.add((long) counts[id] << Integer.SIZE | id);
            if (counts[id] > top.top()) top.updateTop(counts[id]);
        }
        return listed.toArray();
    }

    private static int nextReaching(int[] counts, int from, int least) {
        for (int id = from; id < counts.length; id++) {
            if (counts[id] >= least) return id;
        }
        return counts.length;
    }

    private static long sum(int[] counts) {
        long sum = 0;
        for (int count : counts) sum += count;
        return sum;
    }

    /** Each count that is not zero, above its id, apart from the kept list. */
    private long[] list() {
        int[] counts = all;
        int size = few.size();
        for (int count : counts) size += (count | -count) >>> 31;
        long[] listed = new long[size + 1];
        int found = 0;
        for (IntIntHashMap.IntIntCursor entry : few) {
            if (entry.value != 0) listed[found++] = (long) entry.value << Integer.SIZE | entry.key;
        }
        // The zeros are in no order, so a branch could not be predicted.
        for (int id = 0; id < counts.length; id++) {
            listed[found] = (long) counts[id] << Integer.SIZE | id;
            found += (counts[id] | -counts[id]) >>> 31;
        }
        return Arrays.copyOf(listed, found);
    }

    private static int countOf(long listed) {
        return (int) (listed >>> Integer.SIZE);
    }
}
