package io.sluice.search.best;

import io.sluice.search.plan.StrategyAbandoned;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/**
 * The documents of some shards that may be on the first page of a sort by a number. Each segment's values are walked from
 * the best down, and only until the page is full. A sort whose matches are all far down is given up early.
 */
public final class BestValues {
    final ValueOrder order;
    private final HitQueue hitQueue;
    private final List<HitQueue.Place> contenders = new ArrayList<>();
    private final WalkBudget budget;

    private BestValues(ValueOrder order, int wanted, WalkBudget budget) {
        this.order = order;
        this.hitQueue = new HitQueue(wanted);
        this.budget = budget;
    }

    /**
     * Ascending. They include the page, and whatever ties with its ends.
     *
     * @throws StrategyAbandoned if a scan is needed, or would be quicker
     */
    public static int[] find(ValueOrder order, List<CompetingShard> shards, int wanted) throws IOException {
        BestValues best = new BestValues(order, wanted, WalkBudget.forPageOf(wanted, shards));
        List<ValueWalk> walks = new ArrayList<>();
        for (CompetingShard shard : shards) {
            for (LeafReaderContext segment : shard.segments()) walks.add(new ValueWalk(best, shard, segment));
        }
        boolean someLackIt = false;
        for (ValueWalk walk : walks) {
            walk.run();
            someLackIt |= !walk.coversEveryDoc();
        }
        Long missing = order.missing();
        if (someLackIt && missing != null && missing >= order.first() && missing <= best.hitQueue.lastKey())
            throw new StrategyAbandoned("documents without a value may be on the page");
        return best.contenders.stream()
                .filter(place -> best.admits(place.key(), place.doc()))
                .mapToInt(HitQueue.Place::doc)
                .sorted()
                .toArray();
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

    /** See {@link WalkBudget#spend}. */
    void spend(int valuesRead, int checks) throws IOException {
        budget.spend(valuesRead, checks, contenders.size());
    }
}
