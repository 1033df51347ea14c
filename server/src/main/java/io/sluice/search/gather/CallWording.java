package io.sluice.search.gather;

import io.sluice.binary.Formats;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Words one search's calls: what each fetches, and how far it counts. */
final class CallWording {
    /** Reading this many hits that miss the page costs about as much as a second round of calls. */
    private static final int MAX_WASTED_FETCHES = 30;

    /** One call of that round costs its two nodes as much as some 70 hits that are only read and sent. */
    private static final int MAX_WASTED_FOR_A_CALL = 16;

    /** Sources may be on the disk, which a second round spares. */
    private static final int MOST_PAGES_READ = 3;

    private interface Sharing {
        Share of(int shards, int calls);
    }

    private final ResolvedSearch search;
    private final Sharing sharing;
    private final IntUnaryOperator countLimitOfShards;

    private CallWording(ResolvedSearch search, Sharing sharing, IntUnaryOperator countLimitOfShards) {
        this.search = search;
        this.sharing = sharing;
        this.countLimitOfShards = countLimitOfShards;
    }

    /** With {@code oneRound}, every hit is fetched along with the query. With {@code fullCounts}, each call counts as far as the request says. */
    static CallWording of(ResolvedSearch search, boolean oneRound, boolean fullCounts) {
        return new CallWording(
                search,
                (shards, calls) -> share(search, oneRound, shards, calls),
                fullCounts ? _ -> search.task().body().request().countLimit() : search::countLimitFor);
    }

    /** A relay's, for what {@link #forRelay} has asked of it. */
    static CallWording relayed(ResolvedSearch section, NodeQuery asked) {
        int limit = section.task().body().request().countLimit();
        return new CallWording(
                section,
                (_, _) -> asked.share(),
                shards -> limit <= 0 ? limit : (int) Math.min(limit, (long) shards * asked.countLimit()));
    }

    /** @param calls how many the whole search makes */
    NodeQuery forNode(List<Target> targets, int calls, boolean patient) {
        return query(targets, calls, countLimitOfShards.applyAsInt(targets.size()), patient);
    }

    /** Its count limit is that of one shard, since only the relay knows how they will be divided. */
    NodeQuery forRelay(List<Target> targets, int calls) {
        return query(targets, calls, countLimitOfShards.applyAsInt(1), false);
    }

    private NodeQuery query(List<Target> targets, int calls, int countLimit, boolean patient) {
        List<ShardRef> shards = new ArrayList<>(targets.size());
        for (Target target : targets) shards.add(target.shard());
        return new NodeQuery(search.task(), shards, sharing.of(shards.size(), calls), countLimit, patient);
    }

    private static Share share(ResolvedSearch search, boolean oneRound, int shards, int calls) {
        if (shards == search.shards().size()) return Share.WHOLE;
        SearchRequest request = search.task().body().request();
        if (oneRound || (long) request.window() * calls - request.size() <= MAX_WASTED_FETCHES) return Share.FETCH_ALL;
        // Of a page of ten from twelve nodes, none has more than three in nine searches out of ten.
        int likely = Math.max(Share.FEW_BEST, Math.ceilDiv(2 * request.window(), calls) + 1);
        long wasted = (long) likely * calls - request.size();
        if (likely > Share.MOST_BEST || (likely > Share.FEW_BEST && !Formats.atLevel(3))) return Share.FETCH_LATER;
        boolean pays = wasted <= MAX_WASTED_FETCHES
                || (wasted <= Math.min((long) MAX_WASTED_FOR_A_CALL * calls, (MOST_PAGES_READ - 1L) * request.size())
                        && search.task().body().showsPlainHits());
        if (!pays) return Share.FETCH_LATER;
        return likely < request.window() ? Share.fetchingBest(likely) : Share.FETCH_ALL;
    }
}
