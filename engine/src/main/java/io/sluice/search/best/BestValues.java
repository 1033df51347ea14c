package io.sluice.search.best;

import io.sluice.search.match.DocLists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents of some shards that may be on the first page of a sort by a number. Each segment's values are walked from
 * the best down, and only until the page is full. A sort whose matches are all far down is given up early.
 */
public final class BestValues {
    final ValueOrder order;
    final Runnable checkCancelled;
    private final HitQueue hitQueue;
    private final List<HitQueue.Place> contenders = new ArrayList<>();
    private final WalkBudget budget;

    private BestValues(ValueOrder order, int wanted, WalkBudget budget, Runnable checkCancelled) {
        this.order = order;
        this.hitQueue = new HitQueue(wanted);
        this.budget = budget;
        this.checkCancelled = checkCancelled;
    }

    /** Ascending. They include the page, and whatever ties with its ends. Null if a scan is needed, or would be quicker. */
    public static int @Nullable [] find(
            ValueOrder order, List<CompetingShard> shards, int wanted, SortWalkCache kept, Runnable checkCancelled)
            throws IOException {
        WalkBudget budget = WalkBudget.forPageOf(wanted, shards);
        if (budget == null) return null;
        BestValues best = new BestValues(order, wanted, budget, checkCancelled);
        List<ShardWalks> all = new ArrayList<>();
        for (CompetingShard shard : shards) {
            ShardWalks walks = ShardWalks.recall(best, shard, kept);
            if (walks == null) return null;
            all.add(walks);
        }
        boolean someLackIt = false;
        for (ShardWalks walks : all) {
            if (!walks.run(kept)) return null;
            someLackIt |= !walks.coverEveryDoc();
        }
        Long missing = order.missing();
        if (someLackIt && missing != null && missing >= order.first() && missing <= best.hitQueue.lastKey())
            return null;
        return best.contenders();
    }

    /** A walk that goes further than its kept start offers those documents again. */
    private int[] contenders() {
        int[] docs = new int[contenders.size()];
        int count = 0;
        for (HitQueue.Place place : contenders) {
            if (admits(place.key(), place.doc())) docs[count++] = place.doc();
        }
        return Arrays.copyOf(docs, DocLists.sortDistinct(docs, count));
    }

    /** It admits this place and all before it, from the order's first key on. */
    HitQueue.Place lastAdmitted() {
        if (hitQueue.lastKey() > order.last()) return new HitQueue.Place(order.last(), Integer.MAX_VALUE);
        return new HitQueue.Place(hitQueue.lastKey(), order.tiesByDoc() ? hitQueue.lastDoc() : Integer.MAX_VALUE);
    }

    /** If false, it is false for all later documents too. */
    boolean admits(long key, int doc) {
        return key >= order.first() && !isPast(key, doc);
    }

    /** If true, it is true for all higher keys too. */
    boolean isPast(long key, int doc) {
        return key > order.last() || !hitQueue.admits(key, order.tiesByDoc() ? doc : -1);
    }

    void offer(long key, int doc) {
        contenders.add(new HitQueue.Place(key, doc));
        Long shown = order.shown();
        if (shown == null || key != shown) hitQueue.offer(key, doc);
    }

    /** Returns whether the walk is still worth its cost. */
    boolean spend(int valuesRead, int checks) throws IOException {
        return budget.spend(valuesRead, checks, contenders.size());
    }
}
