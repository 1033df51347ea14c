package io.sluice.search.aggregation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;

/** Of terms that come in order, passes on those that may be among so many with the most documents. */
final class Contenders {
    private static final int BYTES_FOR_A_TERM = 80;

    private record Term(String text, long count, long place) {}

    private final int size;
    private final boolean lowerKeyWins;
    private final Workspace workspace;
    private final ObjLongConsumer<String> winners;
    private final PriorityQueue<Term> worstFirst =
            new PriorityQueue<>(Comparator.comparingLong(Term::count).thenComparingLong(term -> -term.place));

    /** Those with as many documents as the worst, if something else decides between them. */
    private final List<Term> tied = new ArrayList<>();

    private long offered;
    private long rest;
    private int mostHeld;

    /**
     * @param size {@link Integer#MAX_VALUE} passes on all
     * @param lowerKeyWins whether nothing else decides between equal counts
     */
    Contenders(int size, boolean lowerKeyWins, Workspace workspace, ObjLongConsumer<String> winners) {
        this.size = size;
        this.lowerKeyWins = lowerKeyWins;
        this.workspace = workspace;
        this.winners = winners;
    }

    void offer(String text, long count) {
        if (size == Integer.MAX_VALUE) {
            winners.accept(text, count);
            return;
        }
        if (worstFirst.size() + tied.size() >= mostHeld) {
            mostHeld = worstFirst.size() + tied.size() + 1;
            workspace.holdBeside(BYTES_FOR_A_TERM + text.length());
        }
        worstFirst.add(new Term(text, count, offered++));
        if (worstFirst.size() <= size) return;
        Term loser = worstFirst.remove();
        long least = worstFirst.element().count;
        if (!tied.isEmpty() && tied.getFirst().count < least) {
            for (Term term : tied) rest += term.count;
            tied.clear();
        }
        if (!lowerKeyWins && loser.count == least) tied.add(loser);
        else rest += loser.count;
    }

    /** Returns the documents of the others. */
    long finish() {
        for (Term term : worstFirst) winners.accept(term.text, term.count);
        for (Term term : tied) winners.accept(term.text, term.count);
        return rest;
    }
}
