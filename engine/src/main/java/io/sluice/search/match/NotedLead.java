package io.sluice.search.match;

import io.sluice.memory.Block;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.ChangedPostings;
import io.sluice.search.term.Grades;
import io.sluice.search.term.HeldImpacts;
import io.sluice.search.term.MinCompetitiveImpact;
import io.sluice.search.term.PostingList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A term that leads, and answers for the other clauses from the notes beside its postings, 64 at a time and with no scattered read.
 * A document is <i>in doubt</i> if it has changed since, or its grade straddles the end of a range. Only those are looked up, and
 * the clauses that have no note sift what is left.
 */
final class NotedLead implements Lead {
    /** @param flip all ones if the clause excludes */
    private record Verdicts(Block bits, long flip, boolean amendable) {}

    /** @param exact false for a hint, which leaves nothing in doubt */
    private record Range(Grades grades, Grades.Cut cut, boolean exact) {}

    private final NoteTaker notes;
    private final PostingList docs;
    private final List<Verdicts> verdicts = new ArrayList<>(4);
    private final List<Range> ranges = new ArrayList<>(2);

    /** The noted clauses that can leave a document in doubt. */
    private final LookupClauses unsure;

    private final LookupClauses unnoted;

    /** Stands in for the grades that a hint lacks. It goes first, since it leaves far fewer than a filter does. */
    private PackedNumbers.@Nullable Within hinted;

    private int slotOfHint = NoteTaker.NO_SLOT;

    private @Nullable HeldImpacts impacts;
    private @Nullable MinCompetitiveImpact bar;

    NotedLead(NoteTaker notes, Leads.Others others) throws IOException {
        this.notes = notes;
        this.docs = notes.docs;
        this.unsure = new LookupClauses(notes);
        this.unnoted = new LookupClauses(notes);
        for (Condition clause : others.required()) require(clause);
        for (Condition clause : others.excluded()) add(clause, false);
        for (MatchHint hint : others.hints()) take(hint);
        if (notes.position.deletedCount() == 0) return;
        Block live = notes.live();
        if (live != null) verdicts.add(new Verdicts(live, 0, true));
        (live != null ? unsure : unnoted).addBeingLive();
    }

    private void require(Condition clause) throws IOException {
        if (clause instanceof Condition.All all) {
            for (Condition member : all.required()) require(member);
            for (Condition member : all.excluded()) add(member, false);
        } else if (clause instanceof Condition.InRange range) {
            (addRange(range.range(), range.columns(), true) ? unsure : unnoted).add(clause, true);
        } else if (!(clause instanceof Condition.Everything)) {
            add(clause, true);
        }
    }

    private void add(Condition clause, boolean wanted) throws IOException {
        NoteKey noteKey = new NoteKey(clause);
        Block bits = notes.verdicts(clause, noteKey);
        if (bits == null) {
            unnoted.add(clause, wanted);
            return;
        }
        verdicts.add(new Verdicts(bits, wanted ? 0 : -1, noteKey.isAmendable()));
        if (noteKey.isAmendable()) unsure.add(clause, wanted);
    }

    private boolean addRange(NumberRange range, SegmentColumns columns, boolean exact) throws IOException {
        Grades grades = notes.grades(range.field(), columns);
        return grades != null && ranges.add(new Range(grades, grades.cut(range.least(), range.most()), exact));
    }

    private void take(MatchHint hint) throws IOException {
        switch (hint) {
            case MatchHint.Values values -> {
                if (addRange(values.range(), values.columns(), false)) return;
                slotOfHint = notes.lacked();
                hinted = values.range().inMemory(notes.segment.reader(), values.columns(), 1);
            }
            case MatchHint.Scoring scoring -> {
                bar = scoring.bar();
                impacts = notes.term.impacts(notes.segment, 0);
            }
        }
    }

    @Override
    public long reach(int from, int postings) {
        return docs.docAt((long) docs.placeOf(from) + postings);
    }

    @Override
    public void list(int from, int to, IntsRefBuilder out) throws IOException {
        ScanBuffers bench = ScanBuffers.ofThisThread();

        int end = docs.placeOf(to);
        for (int first = docs.placeOf(from), next; first < end; first = next) {
            int firstWord = first / Long.SIZE;
            next = Math.min(end, (firstWord + ScanBuffers.WORDS) * Long.SIZE);
            int words = FixedBitSet.bits2words(next) - firstWord;
            Arrays.fill(bench.left, 0, words, -1);
            bench.left[0] &= -1L << first;
            bench.left[words - 1] &= -1L >>> -next;
            readNotes(bench, firstWord, words);
            if (!unsure.isEmpty()) settleDoubts(bench, firstWord, words);
            listWhatIsLeft(bench, firstWord, words, out);
        }
    }

    private void readNotes(ScanBuffers bench, int firstWord, int words) {
        long[] left = bench.left;
        long[] marks = bench.marks;
        long[] changed = bench.changed;
        long[] doubts = bench.doubts;
        ChangedPostings touched = notes.touched();
        if (touched != null) touched.copy(firstWord, words, changed);
        else Arrays.fill(changed, 0, words, 0);
        System.arraycopy(changed, 0, doubts, 0, words);
        for (Verdicts noted : verdicts) {
            noted.bits.read((long) Long.BYTES * firstWord, marks, words);
            keep(left, marks, noted.flip, noted.amendable ? changed : ScanBuffers.NO_BITS, words);
        }
        for (Range range : ranges) {
            range.grades.mark(range.cut.first(), range.cut.last(), firstWord, words, marks);
            keep(left, marks, 0, changed, words);
            if (!range.exact || range.cut.isClean()) continue;
            range.grades.mark(range.cut.firstSure(), range.cut.lastSure(), firstWord, words, marks);
            for (int i = 0; i < words; i++) doubts[i] |= ~marks[i];
        }
        if (impacts == null || bar == null) return;
        impacts.markReaching(bar, firstWord, words, marks);
        keep(left, marks, 0, ScanBuffers.NO_BITS, words);
    }

    private static void keep(long[] left, long[] marks, long flip, long[] spared, int words) {
        for (int i = 0; i < words; i++) left[i] &= (marks[i] ^ flip) | spared[i];
    }

    private void settleDoubts(ScanBuffers bench, int firstWord, int words) throws IOException {
        long[] left = bench.left;
        long[] doubts = bench.doubts;
        int changed = 0;
        for (int i = 0; i < words; i++) {
            doubts[i] &= left[i];
            changed += Long.bitCount(doubts[i] & bench.changed[i]);
        }
        IntsRefBuilder asked = bench.sifted;
        asked.clear();
        docs.list(firstWord, words, doubts, asked);
        if (asked.length() == 0) return;
        ChangedPostings touched = notes.touched();
        if (touched != null) touched.onChecked(changed);
        int[] passed = bench.spare(asked.length() + 1);
        System.arraycopy(asked.ints(), 0, passed, 0, asked.length());
        passed[unsure.keep(passed, asked.length())] = -1;
        for (int i = 0, at = 0, next = 0; i < words; i++) {
            for (long rest = doubts[i]; rest != 0; rest &= rest - 1) {
                if (asked.intAt(at++) == passed[next]) next++;
                else left[i] ^= Long.lowestOneBit(rest);
            }
        }
    }

    private void listWhatIsLeft(ScanBuffers bench, int firstWord, int words, IntsRefBuilder out) throws IOException {
        int before = out.length();
        IntsRefBuilder some = bench.sifted;
        some.clear();
        docs.list(firstWord, words, bench.left, unnoted.isEmpty() && hinted == null ? out : some);
        if (hinted != null) {
            // Grading a value costs as much again as reading it.
            notes.spend(slotOfHint, some.length() / 2);
            some.setLength(hinted.keep(some.ints(), some.length()));
        }
        if (some.length() > 0) {
            int kept = unnoted.keep(some.ints(), some.length());
            out.grow(before + kept);
            System.arraycopy(some.ints(), 0, out.ints(), before, kept);
            out.setLength(before + kept);
        }
    }
}
