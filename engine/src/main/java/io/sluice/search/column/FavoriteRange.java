package io.sluice.search.column;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The one range that most checks of a column are for, such as a stock count above zero, as a bit for each document. It is found by
 * majority vote, so ranges that shoppers choose freely never cost a listing. Any thread may call it.
 */
final class FavoriteRange {
    /** Fewer checks at once do not vote, so that routed searches share no lock. */
    private static final int LEAST_CHECKS = 256;

    /** Listing costs as much as checking each document once. */
    private static final int WINNING_CHECKS_PER_DOC = 2;

    private record Listed(long least, long most, FixedBitSet docs) {}

    private final int maxDoc;
    private final int leastChecks = Thresholds.size(LEAST_CHECKS, 1);
    private final long winningVotes;
    private volatile @Nullable Listed listed;
    private long leadingLeast;
    private long leadingMost;
    private long votes;

    FavoriteRange(int maxDoc) {
        this.maxDoc = maxDoc;
        this.winningVotes = (long) WINNING_CHECKS_PER_DOC * Thresholds.size(maxDoc, 4);
    }

    long bytes() {
        return maxDoc / Byte.SIZE;
    }

    /** They must not be changed. */
    @Nullable
    FixedBitSet docs(long least, long most) {
        Listed known = listed;
        return known != null && known.least() == least && known.most() == most ? known.docs() : null;
    }

    void onChecked(long least, long most, int checks, IntPredicate inRange) {
        if (checks < leastChecks || docs(least, most) != null || !wins(least, most, checks)) return;
        FixedBitSet docs = new FixedBitSet(maxDoc);
        long[] words = docs.getBits();
        for (int doc = 0; doc < maxDoc; doc++) words[doc >>> 6] |= (inRange.test(doc) ? 1L : 0L) << doc;
        listed = new Listed(least, most, docs);
    }

    private synchronized boolean wins(long least, long most, long checks) {
        votes += least == leadingLeast && most == leadingMost ? checks : -checks;
        if (votes < 0) {
            leadingLeast = least;
            leadingMost = most;
            votes = -votes;
        }
        if (votes < winningVotes) return false;
        votes = 0;
        return true;
    }

    /** For a column in which these documents have other values. */
    synchronized FavoriteRange corrected(int[] changed, IntToLongFunction docValue) {
        FavoriteRange next = new FavoriteRange(maxDoc);
        next.wins(leadingLeast, leadingMost, votes);
        Listed known = listed;
        if (known == null) return next;
        FixedBitSet docs = known.docs().clone();
        for (int doc : changed) {
            long value = docValue.applyAsLong(doc);
            if (known.least() <= value && value <= known.most()) docs.set(doc);
            else docs.clear(doc);
        }
        next.listed = new Listed(known.least(), known.most(), docs);
        return next;
    }
}
