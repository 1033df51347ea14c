package io.sluice.search.match;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Clauses that look up the documents which a term's notes leave, the rarest first. They are opened only if a document gets as far. */
final class LookupClauses {
    /** Reading a document's positions costs about as much as noting so many postings. */
    private static final int POSTINGS_A_CHECK_OF_LUCENE = 64;

    /** Documents that are left lie further apart than all postings do. */
    private static final int POSTINGS_A_LOOK_UP = 2;

    /** @param slot that of the note that would spare it, as {@link NoteTaker#lacked} gave it */
    private record Clause(Condition condition, boolean wanted, int slot) {
        int postingsADoc() {
            return switch (condition) {
                case Condition.Other _ -> POSTINGS_A_CHECK_OF_LUCENE;
                // Grading a value costs as much again as reading it.
                case Condition.InRange _ -> 1;
                default -> POSTINGS_A_LOOK_UP;
            };
        }
    }

    private record Opened(Clause clause, Matcher matcher, long turn) {}

    private static final Comparator<Opened> BY_TURN = Comparator.comparingLong(Opened::turn);

    private final NoteTaker notes;
    private final List<Clause> clauses = new ArrayList<>();
    private @Nullable List<Opened> opened;
    private boolean live;
    private int slotOfLive;

    LookupClauses(NoteTaker notes) {
        this.notes = notes;
    }

    /** Call it just after asking for the clause's note. */
    void add(Condition clause, boolean wanted) {
        clauses.add(new Clause(clause, wanted, notes.lacked()));
    }

    /** Likewise. */
    void addBeingLive() {
        live = true;
        slotOfLive = notes.lacked();
    }

    boolean isEmpty() {
        return !live && clauses.isEmpty();
    }

    /** As {@link Matcher#keep}. Each clause pays toward its note only for the documents that reach it. */
    int keep(int[] docs, int size) throws IOException {
        if (opened == null) opened = open(size);
        for (int i = 0; i < opened.size() && size > 0; i++) {
            Opened next = opened.get(i);
            notes.spend(next.clause.slot, size * next.clause.postingsADoc());
            size = next.clause.wanted ? next.matcher.keep(docs, size) : next.matcher.drop(docs, size);
        }
        if (!live) return size;
        notes.spend(slotOfLive, size * POSTINGS_A_LOOK_UP);
        return DocLists.keepLive(notes.position, docs, 0, size);
    }

    private List<Opened> open(int candidates) throws IOException {
        List<Opened> all = new ArrayList<>(clauses.size());
        for (Clause clause : clauses) {
            Matcher matcher = clause.condition.open(notes.segment, candidates);
            all.add(new Opened(clause, matcher, clause.wanted ? matcher.roughCost() : Long.MAX_VALUE));
        }
        all.sort(BY_TURN);
        return all;
    }
}
