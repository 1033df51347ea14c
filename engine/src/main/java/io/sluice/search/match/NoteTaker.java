package io.sluice.search.match;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.memory.Block;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.ChangedPostings;
import io.sluice.search.term.Footprint;
import io.sluice.search.term.Grades;
import io.sluice.search.term.PostingList;
import io.sluice.search.term.PostingNotes;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** One scan's use of a term's notes: it finds them, makes those that are due, and counts what it spends for want of the others. */
final class NoteTaker {
    static final int NO_SLOT = -1;

    private static final Object LIVE = "live";
    private static final int POSTINGS_AT_ONCE = 2_048;
    private static final int BYTES_A_NOTE = 48 + Block.HEAP_BYTES;

    private record GradesOf(String field) {}

    @FunctionalInterface
    private interface Judge {
        /** As {@link Matcher#mark}. */
        void mark(int[] docs, int size, long[] verdicts) throws IOException;
    }

    final ShardTerm term;
    final PostingList docs;
    final LeafReaderContext segment;
    final Position position;

    private final PostingNotes notes;
    private @Nullable ChangedPostings touched;
    private int lacked = NO_SLOT;

    NoteTaker(ShardTerm term, PostingNotes notes, LeafReaderContext segment, Position position) {
        this.term = term;
        this.notes = notes;
        this.docs = notes.docs();
        this.segment = segment;
        this.position = position;
        this.touched = notes.touchedAt(LiveSegment.of(segment.reader()));
    }

    /** Where the notes that it has given may be out of date, if any can be. */
    @Nullable
    ChangedPostings touched() {
        return touched;
    }

    /** A bit for each posting whose document meets the condition, if that is noted. */
    @Nullable
    Block verdicts(Condition condition, NoteKey noteKey) throws IOException {
        Object name = noteKey.name;
        if (name == null) return null;
        if (notes.answers(name, touched) instanceof Block known) return known;
        if (!isDue(name, noteKey.isAmendable())) return null;
        return keepVerdicts(
                name, condition.open(segment, POSTINGS_AT_ONCE)::mark, noteKey.isAmendable(), noteKey.bytes());
    }

    @Nullable
    Block live() throws IOException {
        if (notes.answers(LIVE, touched) instanceof Block known) return known;
        if (!isDue(LIVE, true)) return null;
        return keepVerdicts(LIVE, this::markLive, true, 0);
    }

    private @Nullable Block keepVerdicts(Object name, Judge judge, boolean amendable, long bytesOfName)
            throws IOException {
        long bytes = (long) Long.BYTES * FixedBitSet.bits2words(docs.size());
        Block made = term.build(bytes, memory -> judge(judge, memory.allocate(bytes)));
        return made == null
                ? null
                : keep(name, made, amendable, new Footprint(BYTES_A_NOTE + bytesOfName, made.bytes()));
    }

    private boolean isDue(Object name, boolean amendable) throws IOException {
        int slot = notes.slotOf(name);
        if (notes.takeIfDue(slot) && (!amendable || followsChanges())) return true;
        lacked = slot;
        return false;
    }

    @Nullable
    Grades grades(String field, SegmentColumns columns) throws IOException {
        Object name = new GradesOf(field);
        if (notes.answers(name, touched) instanceof Grades known) return known;
        int slot = notes.slotOf(name);
        PackedNumbers column = notes.takeIfDue(slot) ? columns.numbers(segment.reader(), field, 0) : null;

        Grades made = column != null && followsChanges()
                ? term.build(docs.size(), memory -> new Grades(memory, docs, column))
                : null;
        if (made != null) return keep(name, made, true, made.footprint());
        lacked = slot;
        return null;
    }

    private boolean followsChanges() throws IOException {
        if (touched == null) touched = term.build(0, memory -> notes.follow(memory, LiveSegment.of(segment.reader())));
        return touched != null;
    }

    private <T> T keep(Object name, T answers, boolean amendable, Footprint size) {
        notes.keep(name, answers, amendable ? touched : null, size);
        term.onNoted(size);
        return answers;
    }

    private Block judge(Judge judge, Block verdicts) throws IOException {
        long[] words = new long[POSTINGS_AT_ONCE / Long.SIZE];
        IntsRefBuilder some = ScanBuffers.ofThisThread().sifted;
        for (int first = 0; first < docs.size(); first += POSTINGS_AT_ONCE) {
            some.clear();
            docs.list(first, Math.min(docs.size(), first + POSTINGS_AT_ONCE), some);
            Arrays.fill(words, 0);
            judge.mark(some.ints(), some.length(), words);
            verdicts.write(first / Byte.SIZE, words, FixedBitSet.bits2words(some.length()));
        }
        return verdicts;
    }

    private void markLive(int[] some, int size, long[] verdicts) {
        Arrays.fill(verdicts, 0, FixedBitSet.bits2words(size), -1);
        for (int i = 0; i < size; i++) {
            if (!position.isLive(some[i])) verdicts[i / Long.SIZE] ^= 1L << i;
        }
    }

    /** The slot of the note that was last asked for, if that could be made but is not yet. */
    int lacked() {
        int slot = lacked;
        lacked = NO_SLOT;
        return slot;
    }

    /** Counts work that was done for want of a note. */
    void spend(int slot, int postings) {
        if (slot != NO_SLOT) notes.spend(slot, postings);
    }
}
