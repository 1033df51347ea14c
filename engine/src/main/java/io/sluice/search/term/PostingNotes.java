package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What searches keep asking about the documents of one term in one segment, noted in the order of its postings: whether each passes a
 * filter, or its {@link Grades}. A note is due once searches have spent as much without it as it costs. Thread-safe: a race can lose
 * a note or a count, and nothing else.
 */
public final class PostingNotes {

    /** For the questions that have no note yet. */
    private static final int SLOTS = 32;

    /** Enough for the countries, colours and companion words of a much-searched term. With 24, three in five notes replaced another. */
    private static final int MOST_NOTES = 128;

    private static final int NOTES_TOUCHED = 8;
    private static final int OVERHEAD_BYTES = 400 + Block.HEAP_BYTES;

    /** @param touched says where it may be out of date, or is null if it never is */
    private record Note(
            Object question,
            int hash,
            Object answers,
            @Nullable ChangedPostings touched,
            Footprint footprint) {}

    /** @param hashes of their questions, so that looking for one reads no other */
    private record Notes(Note[] all, int[] hashes) {
        static final Notes NONE = of(new Note[0]);

        static Notes of(Note[] all) {
            return new Notes(all, Arrays.stream(all).mapToInt(Note::hash).toArray());
        }
    }

    private final PostingList docs;
    private final Footprint own;
    private volatile Footprint footprint;

    /** For each slot the hash of its question, and then for each what searches have spent on it, in postings. */
    private final int[] asked = new int[2 * SLOTS];

    private volatile Notes notes = Notes.NONE;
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

    /** For a {@link TermFetch}. */
    long touch() {
        Notes now = notes;
        ChangedPostings changed = touched;
        return docs.offHeapBytes()
                + asked[0]
                + asked[SLOTS]
                + now.hashes.length
                + now.all.length
                + (changed == null ? 0 : changed.touch());
    }

    /** Likewise. The first are mostly those of the commonest filters. */
    long touchFirstNotes() {
        Note[] all = notes.all;
        long seen = 0;
        for (int i = 0; i < Math.min(all.length, NOTES_TOUCHED); i++)
            seen += all[i].answers instanceof Block bits ? bits.bytes() : 0;
        return seen;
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
        notes = Notes.of(Arrays.stream(notes.all)
                .filter(note -> !worn.equals(note.touched))
                .toArray(Note[]::new));
        footprint = Arrays.stream(notes.all).map(Note::footprint).reduce(own, Footprint::plus);
    }

    /** The same, before a note is made that a change can outdate. It begins to follow changes if it does not yet. */
    public @Nullable ChangedPostings follow(OffHeapMemory memory, LiveSegment view) {
        synchronized (this) {
            if (touched == null) touched = ChangedPostings.from(memory, view, docs);
        }
        return touchedAt(view);
    }

    /** Null unless they are noted, and hold for all that the caller's {@link #touchedAt} leaves. Equal questions have equal answers. */
    public @Nullable Object answers(Object question, @Nullable ChangedPostings known) {
        Notes now = notes;
        int hash = question.hashCode();
        for (int i = 0; i < now.hashes.length; i++) {
            if (now.hashes[i] != hash) continue;
            Note note = now.all[i];
            if ((note.touched == null || note.touched.equals(known)) && note.question.equals(question))
                return note.answers;
        }
        return null;
    }

    /** Where to count what is spent on a question that has no note. A new one replaces the cheaper of two others. */
    public int slotOf(Object question) {
        int hash = question.hashCode() | Integer.MIN_VALUE;
        int slot = -1;
        for (int i = SLOTS - 1; i >= 0; i--) {
            if (asked[i] == hash) return i;
            if (asked[i] == 0) slot = i;
        }
        if (slot < 0) {
            slot = ThreadLocalRandom.current().nextInt(SLOTS);
            if (asked[SLOTS + (slot ^ 1)] < asked[SLOTS + slot]) slot ^= 1;
        }
        asked[slot] = hash;
        asked[SLOTS + slot] = 0;
        return slot;
    }

    public void spend(int slot, int postings) {
        asked[SLOTS + slot] = (int) Math.min(docs.size(), (long) asked[SLOTS + slot] + postings);
    }

    /** If true, the caller is to make the note. */
    public boolean takeIfDue(int slot) {
        if (asked[SLOTS + slot] < docs.size()) return false;
        asked[slot] = 0;
        asked[SLOTS + slot] = 0;
        return true;
    }

    /** Tell the term afterwards, with {@link ShardTerm#onNoted}. */
    public synchronized void keep(Object question, Object answers, @Nullable ChangedPostings known, Footprint size) {
        Note made = new Note(question, question.hashCode(), answers, known, size);
        Notes now = notes;
        int place = 0;
        while (place < now.all.length && !(now.hashes[place] == made.hash && now.all[place].question.equals(question)))
            place++;
        if (place == MOST_NOTES) place = ThreadLocalRandom.current().nextInt(MOST_NOTES);
        int count = Math.max(now.all.length, place + 1);
        Notes more = new Notes(Arrays.copyOf(now.all, count), Arrays.copyOf(now.hashes, count));
        more.all[place] = made;
        more.hashes[place] = made.hash;
        footprint = footprint.plus(size).minus(place < now.all.length ? now.all[place].footprint : Footprint.NONE);
        notes = more;
    }

    /** At most. */
    Footprint footprint() {
        return footprint;
    }
}
