package io.sluice.search.aggregation;

import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.PackedTerms;
import io.sluice.search.column.RowLanes;
import io.sluice.search.column.TermIds;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.LongHeap;

/** A count for each term id: in a hash table while few have been counted, and then in an array. */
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
            few.ensureCapacity(few.size() + batch.size() / 2);
            int lacking = column.forEachId(batch, id -> few.addTo(id, 1));
            if (lacking > 0) few.addTo(TermIds.NONE, lacking);
        }
        charge(all.length);
    }

    void add(IdCounts other, int sign) {
        documents += other.documents;
        highestId = Math.max(highestId, other.highestId);
        if (other.all.length > 0) {
            grow(other.highestId);
            int[] mine = all;
            int[] theirs = other.all;
            for (int id = 0; id < theirs.length; id++) mine[id] += sign * theirs[id];
        } else {
            add(other.list(), sign);
        }

        charge(all.length);
    }

    /** Takes {@linkplain #entry entries}. */
    void add(long[] entries) {
        long most = 0;
        for (long entry : entries) {
            highestId = Math.max(highestId, idOf(entry));
            most = Math.max(most, Math.abs(countOf(entry)));
        }
        documents += most;
        add(entries, 1);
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
        long bytes = Integer.BYTES * slots + (long) BYTES_PER_HASHED * few.size();
        if (bytes != chargedBytes) workspace.charge(bytes - chargedBytes);
        chargedBytes = bytes;
    }

    /** It takes an array once hashing has cost as much as that will. */
    private boolean usesArray(int highest, int steps) {
        highestId = Math.max(highestId, highest);
        hashings += steps;
        boolean tableServes =
                hashings <= highestId / (highestId <= MOST_SLOTS_AT_HAND ? SLOTS_PER_HASHING : SLOTS_PER_HASHED);
        if (all.length == 0 && tableServes) return false;
        grow(highest);
        return true;
    }

    private void grow(int highest) {
        highestId = Math.max(highestId, highest);
        int length = CountArrays.lengthFor(highestId + 1 + PackedTerms.SPARE_COUNTS);
        if (all.length >= length) return;
        charge(length);
        int[] shorter = all;
        all = CountArrays.zeros(length);
        System.arraycopy(shorter, 0, all, 0, shorter.length);
        for (IntIntHashMap.IntIntCursor entry : few) all[entry.key] += entry.value;
        few = new IntIntHashMap();
    }

    /** Call it when it is no longer used. */
    void discard() {
        CountArrays.giveBack(all);
        all = new int[0];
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
        long[] listed = listContenders(top, least -> least);
        long others = sum();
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

    /** Those that are among so many with the most documents, or not far below. */
    CommonTerms commonest(int size) {
        if (size >= (all.length > 0 ? all.length : few.size())) return everyTerm();
        LongHeap top = new LongHeap(size, 1);
        long[] listed = listContenders(top, least -> CommonTerms.boundBelow(least) + 1);
        int bound = CommonTerms.boundBelow(top.top());
        long rest = sum();
        int kept = 0;
        for (long each : listed) {
            if (countOf(each) <= bound) continue;
            listed[kept++] = each;
            rest -= countOf(each);
        }
        return new CommonTerms(Arrays.copyOf(listed, kept), rest, bound);
    }

    CommonTerms everyTerm() {
        return new CommonTerms(list(), 0, 0);
    }

    /**
     * Fills the heap with the highest counts, and lists at least those that were high enough when they came. Soon few are.
     *
     * @param enough gives that count from the heap's least
     */
    private long[] listContenders(LongHeap top, IntUnaryOperator enough) {
        if (all.length == 0) {
            long[] listed = list();
            for (long each : listed) {
                if (countOf(each) > top.top()) top.updateTop(countOf(each));
            }
            return listed;
        }
        int[] counts = all;
        LongArrayList listed = new LongArrayList(256);
        for (int least = 1, id = RowLanes.nextReaching(counts, 0, least);
                id < counts.length;
                id = RowLanes.nextReaching(counts, id + 1, least)) {
            listed.add(entry(id, counts[id]));
            if (counts[id] <= top.top()) continue;
            least = enough.applyAsInt((int) top.updateTop(counts[id]));
        }
        return listed.toArray();
    }

    private long sum() {
        long sum = 0;
        for (int count : all) sum += count;
        for (IntIntHashMap.IntIntCursor entry : few) sum += entry.value;
        return sum;
    }

    /** An {@link #entry} for each count that is not zero. */
    long[] list() {
        int[] counts = all;
        int size = few.size();
        for (int count : counts) size += (count | -count) >>> 31;
        long[] listed = new long[size + 1];
        int found = 0;
        for (IntIntHashMap.IntIntCursor entry : few) {
            if (entry.value != 0) listed[found++] = entry(entry.key, entry.value);
        }
        // The zeros are in no order, so a branch could not be predicted.
        for (int id = 0; id < counts.length; id++) {
            listed[found] = entry(id, counts[id]);
            found += (counts[id] | -counts[id]) >>> 31;
        }
        return Arrays.copyOf(listed, found);
    }

    static long entry(int id, int count) {
        return (long) count << Integer.SIZE | id;
    }

    static int idOf(long entry) {
        return (int) entry;
    }

    static int countOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
