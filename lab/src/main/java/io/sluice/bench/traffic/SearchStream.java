package io.sluice.bench.traffic;

import io.sluice.bench.traffic.Search.Kind;
import io.sluice.bench.traffic.Search.Order;
import io.sluice.bench.traffic.Search.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws one thread's searches. The scope and kind come first, so that their shares are exact. A rank of popularity
 * then picks the search, and means the same search in every stream of one seed.
 */
public final class SearchStream {
    /** The four kinds together make the top 1,000 searches half of all. */
    private static final Zipf POPULARITY = Zipf.withTopShare(2_500_000, 5, 250, 0.5);
    /** The mean of 3.75 gives the full cluster's 244,000 shard searches a second. */
    private static final int[] FEW_SELLERS = {2, 3, 5, 5};

    private static final double QUIET_SHARE = 0.02;

    /** Which searches to draw. The three kinds are routed to one seller. */
    public enum Mix {
        STANDARD,
        TEXT,
        FILTER_SORT,
        FACET,
        CATALOG
    }

    private final Marketplace market;
    private final Mix mix;
    private final boolean neverRepeat;
    private final long seed;
    private final RandomGenerator random;

    /** The number of the stream must differ for each stream of a run. */
    public SearchStream(Marketplace market, Mix mix, boolean neverRepeat, long seed, int stream) {
        this.market = market;
        this.mix = mix;
        this.neverRepeat = neverRepeat;
        this.seed = seed;
        this.random = Seeds.random(seed, stream);
    }

    public Search next() {
        return next(
                switch (mix) {
                    case STANDARD -> nextScope();
                    case CATALOG -> Scope.CATALOG;
                    case TEXT, FILTER_SORT, FACET -> Scope.ROUTED;
                });
    }

    public Search nextOnHotShard() {
        while (true) {
            Search search = next(Scope.ROUTED);
            if (market.shardOfSeller(search.sellers().getFirst()) == market.hotShard()) return search;
        }
    }

    private Search next(Scope scope) {
        Kind kind = switch (mix) {
            case STANDARD, CATALOG -> nextKind();
            case TEXT -> Kind.TEXT;
            case FILTER_SORT -> Kind.FILTER_SORT;
            case FACET -> Kind.FACET;
        };
        if (neverRepeat) return compose(scope, kind, random);
        long family = Seeds.derive(Seeds.derive(~seed, scope.ordinal()), kind.ordinal());
        return compose(scope, kind, Seeds.random(family, POPULARITY.next(random)));
    }

    private Scope nextScope() {
        double draw = random.nextDouble();
        if (draw < 0.975) return Scope.ROUTED;
        return draw < 0.995 ? Scope.FEW : Scope.CATALOG;
    }

    private Kind nextKind() {
        double draw = random.nextDouble();
        if (draw < 0.75) return draw < 0.5 ? Kind.TEXT : Kind.FILTER_SORT;
        return draw < 0.95 ? Kind.FACET : Kind.LOOKUP;
    }

    private Search compose(Scope scope, Kind kind, RandomGenerator choices) {
        List<Integer> sellers = sellers(scope, choices);
        int seller = sellers.isEmpty() ? market.popularSeller(choices) : sellers.getFirst();
        boolean hasWords = kind == Kind.TEXT || (kind == Kind.FACET && choices.nextBoolean());
        boolean longTail = market.assortment() == Assortment.LONG_TAIL;
        int topic = longTail ? market.categoryOf(seller, choices) : 0;
        List<Integer> words = new ArrayList<>();
        for (int left = hasWords ? choices.nextInt(1, 4) : 0; left > 0; left--)
            words.add(longTail ? Words.searchedAbout(topic, choices) : Words.searched(choices));
        List<Filter> filters = new ArrayList<>();
        if (kind == Kind.LOOKUP) {
            filters.add(new Filter.Sku(choices.nextInt(
                    market.firstBlock(seller) * Marketplace.BLOCK, market.firstBlock(seller + 1) * Marketplace.BLOCK)));
        } else {
            // Without words, a shopper is browsing a category.
            if (!hasWords || choices.nextInt(5) == 0)
                filters.add(new Filter.Category(longTail ? topic : market.categoryOf(seller, choices)));
            if (choices.nextBoolean()) filters.add(new Filter.InStock());
            if (choices.nextInt(10) == 0) filters.add(new Filter.FreeShipping());
            if (choices.nextInt(10) < (kind == Kind.FILTER_SORT ? 7 : 2)) {
                int from = 5 * choices.nextInt(8);
                filters.add(new Filter.Price(from, from + 10 * choices.nextInt(1, 16)));
            }
        }
        if (neverRepeat) filters.add(new Filter.ListedBefore(choices.nextLong(1L << 42)));
        Order byPrice = choices.nextInt(4) == 0 ? Order.DEAREST_FIRST : Order.CHEAPEST_FIRST;
        boolean allWords = words.size() > 1 && choices.nextInt(4) == 0;
        return new Search(
                kind,
                sellers,
                words,
                allWords,
                filters,
                kind == Kind.FILTER_SORT ? byPrice : Order.RELEVANCE,
                longTail);
    }

    private List<Integer> sellers(Scope scope, RandomGenerator choices) {
        return switch (scope) {
            case CATALOG -> List.of();
            case ROUTED ->
                List.of(
                        choices.nextDouble() < QUIET_SHARE
                                ? market.quietSeller(choices)
                                : market.popularSeller(choices));
            case FEW -> {
                int count = FEW_SELLERS[choices.nextInt(FEW_SELLERS.length)];
                yield Stream.generate(() -> market.popularSeller(choices))
                        .distinct()
                        .limit(count)
                        .toList();
            }
        };
    }
}
