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
    final Runnable pulse;
    private final Podium podium;
    private final List<Podium.Place> contenders = new ArrayList<>();
    private final Effort effort;

    private BestValues(ValueOrder order, int wanted, Effort effort, Runnable pulse) {
        this.order = order;
        this.podium = new Podium(wanted);
        this.effort = effort;
        this.pulse = pulse;
    }

    /** Ascending. They include the page, and whatever ties with its ends. Null if a scan is needed, or would be quicker. */
    public static int @Nullable [] find(
            ValueOrder order, List<Shard> shards, int wanted, KeptWalks kept, Runnable pulse) throws IOException {
        Effort effort = Effort.forPageOf(wanted, shards);
        if (effort == null) return null;
        BestValues best = new BestValues(order, wanted, effort, pulse);
        List<ShardWalks> all = new ArrayList<>();
        for (Shard shard : shards) {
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
        if (someLackIt && missing != null && missing >= order.first() && missing <= best.podium.lastKey()) return null;
        return best.contenders();
    }

    /** A walk that goes further than its kept start offers those documents again. */
    private int[] contenders() {
        int[] docs = new int[contenders.size()];
        int count = 0;
        for (Podium.Place place : contenders) {
            if (admits(place.key(), place.doc())) docs[count++] = place.doc();
        }
        return Arrays.copyOf(docs, DocLists.sortDistinct(docs, count));
    }

    /** It admits this place and all before it, from the order's first key on. */
    Podium.Place lastAdmitted() {
        if (podium.lastKey() > order.last()) return new Podium.Place(order.last(), Integer.MAX_VALUE);
        return new Podium.Place(podium.lastKey(), order.tiesByDoc() ? podium.lastDoc() : Integer.MAX_VALUE);
    }

    /** If false, it is false for all later documents too. */
    boolean admits(long key, int doc) {
        return key >= order.first() && !isPast(key, doc);
    }

    /** If true, it is true for all higher keys too. */
    boolean isPast(long key, int doc) {
        return key > order.last() || !podium.admits(key, order.tiesByDoc() ? doc : -1);
    }

    void offer(long key, int doc) {
        contenders.add(new Podium.Place(key, doc));
        Long shown = order.shown();
        if (shown == null || key != shown) podium.offer(key, doc);
    }

    /** Returns whether the walk is still worth its cost. */
    boolean spend(int valuesRead, int checks) throws IOException {
        return effort.spend(valuesRead, checks, contenders.size());
    }
}
