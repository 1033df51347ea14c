package io.sluice.search.term;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.PackedNumbers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * A number of each of a term's documents, coarsened to a byte. A range or a sort then reads 64 postings from a cache line, where each
 * value in the column is on a line of its own. Grades are narrowest at both ends, where pages of hits begin. Immutable.
 */
public final class Grades {
    /** Zero is for a document without a value. */
    private static final int HIGHEST = 0xFF;

    private static final int POSTINGS_A_SAMPLE = 16;
    private static final int MOST_SAMPLES = 4_096;
    private static final int OVERHEAD_BYTES = 48 + Block.HEAP_BYTES;

    private final Block grades;

    /** The least doc value of each grade, from the first on. */
    private final long[] floors;

    /**
     * The grades that meet a range, and those of them that lie wholly inside it. Both ends are included.
     */
    public record Cut(int first, int last, int firstSure, int lastSure) {
        public boolean isClean() {
            return first == firstSure && last == lastSure;
        }
    }

    public Grades(OffHeapMemory memory, PostingList docs, PackedNumbers column) {
        this.floors = floors(sample(docs, column));
        this.grades = memory.allocate((long) FixedBitSet.bits2words(docs.size()) * Long.SIZE);
        List<long[]> tree = treeOf(floors);
        IntsRefBuilder some = new IntsRefBuilder();
        long[] codes = new long[Math.min(PostingsBuffer.SIZE, docs.size())];
        for (int first = 0; first < docs.size(); first += codes.length) {
            some.clear();
            docs.list(first, Math.min(docs.size(), first + codes.length), some);
            column.codesOf(some.ints(), some.length(), codes);
            grade(column, tree, codes, some.length(), first);
        }
    }

    /** The floors in levels, of which each has every so many of the next. The last node of each is filled up with the greatest number. */
    private static List<long[]> treeOf(long[] floors) {
        List<long[]> levels = new ArrayList<>();
        for (int stride = 1; stride < floors.length; stride *= PostingLanes.BRANCHES) {
            long[] level =
                    new long[Math.ceilDiv(floors.length, stride * PostingLanes.BRANCHES) * PostingLanes.BRANCHES];
            for (int i = 0; i < level.length; i++)
                level[i] = i * stride < floors.length ? floors[i * stride] : Long.MAX_VALUE;
            levels.addFirst(level);
        }
        return levels;
    }

    /** All take each step down the tree together, so that none waits for its last. */
    private void grade(PackedNumbers column, List<long[]> tree, long[] codes, int count, int first) {
        long[] values = PostingsBuffer.ofThisThread().norms;
        int[] below = PostingsBuffer.ofThisThread().places;
        for (int i = 0; i < count; i++) values[i] = column.docValue(codes[i]);
        Arrays.fill(below, 0, count, 0);
        for (long[] level : tree) PostingLanes.descend(level, values, count, below);
        byte[] some = PostingsBuffer.ofThisThread().bytes;
        for (int i = 0; i < count; i++)
            some[i] = (byte) (codes[i] == PackedNumbers.NO_CODE ? 0 : Math.min(floors.length, below[i] + 1));
        grades.write(first, some, count);
    }

    private static long[] sample(PostingList docs, PackedNumbers column) {
        int stride = Math.max(POSTINGS_A_SAMPLE, docs.size() / MOST_SAMPLES);
        long[] sample = new long[docs.size() / stride];
        for (int i = 0; i < sample.length; i++) sample[i] = docs.docAt((long) i * stride);
        for (int i = 0; i < sample.length; i++) sample[i] = column.codeOf((int) sample[i]);
        int count = 0;
        for (long code : sample) {
            if (code != PackedNumbers.NO_CODE) sample[count++] = column.docValue(code);
        }
        Arrays.sort(sample, 0, count);
        return Arrays.copyOf(sample, count);
    }

    private static long[] floors(long[] sample) {
        long[] floors = new long[HIGHEST];
        floors[0] = Long.MIN_VALUE;
        int count = 1;
        for (int i = 1; i < HIGHEST && sample.length > 0; i++) {
            double before = (double) i * i * i;
            double after = (double) (HIGHEST - i) * (HIGHEST - i) * (HIGHEST - i);
            long floor = sample[(int) (sample.length * before / (before + after))];
            if (floor > floors[count - 1]) floors[count++] = floor;
        }
        return Arrays.copyOf(floors, count);
    }

    public Footprint footprint() {
        return new Footprint(OVERHEAD_BYTES + (long) Long.BYTES * floors.length, grades.bytes());
    }

    /** For doc values, both ends included. */
    public Cut cut(long least, long most) {
        int first = least == Long.MIN_VALUE ? 1 : gradeOf(least);
        int last = most == Long.MAX_VALUE ? floors.length : gradeOf(most);
        boolean wholeLast = last == floors.length ? most == Long.MAX_VALUE : most == floors[last] - 1;
        return new Cut(first, last, least == floors[first - 1] ? first : first + 1, wholeLast ? last : last - 1);
    }

    private int gradeOf(long value) {
        int found = Arrays.binarySearch(floors, value);
        return found < 0 ? ~found : found + 1;
    }

    /** Makes a bit for each place in so many words of them, which is set if it has one of these grades. */
    public void mark(int firstGrade, int lastGrade, int firstWord, int words, long[] marks) {
        if (firstGrade > lastGrade) Arrays.fill(marks, 0, words, 0);
        else PostingLanes.markWithin(grades, firstWord, words, firstGrade, lastGrade - firstGrade, marks);
    }
}
