package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What searches keep asking about the documents of one term in one segment, noted in the order of its postings: whether each passes a
 * filter, or its {@link Grades}. A note is due once searches have spent as much without it as it costs. Thread-safe: a race can lose
 * a note or a count, and nothing else.
 */
public final class PostingNotes {
    private static final int SLOTS = 24;

    /** A new question takes a slot with no note, unless so many draws find none. */
    private static final int DRAWS = 4;

    private static final int OVERHEAD_BYTES = 560 + Block.HEAP_BYTES;

    /** @param touched says where it may be out of date, or is null if it never is */
    private record Note(
            Object question, Object answers, @Nullable ChangedPostings touched, Footprint footprint) {}

    private final PostingList docs;
    private final Footprint own;
    private volatile Footprint footprint;

    /** For each slot the hash of its question, and then for each what searches have spent on it, in postings. */
    private final int[] asked = new int[2 * SLOTS];

    private final AtomicReferenceArray<@Nullable Note> notes = new AtomicReferenceArray<>(SLOTS);
    private volatile @Nullable ChangedPostings touched;

    /** @param ownsList false if that is counted elsewhere */
    PostingNotes(PostingList docs, boolean ownsList) {
        this.docs = docs;
        this.own = new Footprint(OVERHEAD_BYTES, docs.size() / Byte.SIZE)
                .plus(ownsList ? new Footprint(PostingList.HEAP_BYTES, docs.offHeapBytes()) : Footprint.NONE);
        this.footprint = own;
    }

    public PostingList docs() {
        return docs;
    }

    /** What a search of this view must check itself. If null, it can use only the notes that no change affects. */
    public @Nullable ChangedPostings touchedAt(LiveSegment view) {
        ChangedPostings known = touched;
        if (known == null) return null;
        boolean covers = known.covers(view);
        if (!known.isWornOut()) return covers ? known : null;
        forget(known);
        return null;
    }

    private synchronized void forget(ChangedPostings worn) {
        if (worn.equals(touched)) touched = null;
        for (int slot = 0; slot < SLOTS; slot++) {
            Note note = notes.get(slot);
            if (note != null && worn.equals(note.touched)) notes.set(slot, null);
        }
    }

    /** The same, before a note is made that a change can outdate. It begins to follow changes if it does not yet. */
    public @Nullable ChangedPostings follow(OffHeapMemory memory, LiveSegment view) {
        synchronized (this) {
            if (touched == null) touched = ChangedPostings.from(memory, view, docs);
        }
        return touchedAt(view);
    }

    /** Equal questions have equal answers. */
    public int slotOf(Object question) {
        int hash = question.hashCode() | Integer.MIN_VALUE;
        int slot = 0;
        for (; slot < SLOTS && asked[slot] != 0; slot++) {
            if (asked[slot] == hash) return slot;
        }
        for (int draw = 0; draw < DRAWS && (slot == SLOTS || notes.get(slot) != null); draw++)
            slot = ThreadLocalRandom.current().nextInt(SLOTS);
        asked[slot] = hash;
        asked[SLOTS + slot] = 0;
        notes.setRelease(slot, null);
        return slot;
    }

    /** Null unless they are noted, and hold for all that the caller's {@link #touchedAt} leaves. */
    public @Nullable Object answers(int slot, Object question, @Nullable ChangedPostings known) {
        Note note = notes.get(slot);
        return note != null && (note.touched == null || note.touched.equals(known)) && note.question.equals(question)
                ? note.answers
                : null;
    }

    public void spend(int slot, int postings) {
        asked[SLOTS + slot] = (int) Math.min(docs.size(), (long) asked[SLOTS + slot] + postings);
    }

    /** If true, the caller is to make the note. */
    public boolean takeIfDue(int slot) {
        if (asked[SLOTS + slot] < docs.size()) return false;
        asked[SLOTS + slot] = 0;
        return true;
    }

    /** Tell the term afterwards, with {@link ShardTerm#onNoted}. */
    public synchronized void keep(
            int slot, Object question, Object answers, @Nullable ChangedPostings known, Footprint size) {
        notes.set(slot, new Note(question, answers, known, size));
        Footprint all = own;
        for (int i = 0; i < SLOTS; i++) {
            Note note = notes.get(i);
            if (note != null) all = all.plus(note.footprint);
        }
        footprint = all;
    }

    /** At most. */
    Footprint footprint() {
        return footprint;
    }
}
