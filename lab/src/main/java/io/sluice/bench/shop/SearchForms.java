package io.sluice.bench.shop;

import io.sluice.bench.shop.ShopFacet.Bands;
import io.sluice.bench.shop.ShopFacet.Commonest;
import io.sluice.bench.shop.ShopFilter.OneOf;
import io.sluice.bench.shop.ShopFilter.Within;
import io.sluice.bench.shop.ShopPage.Ranking;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Fills in the first page of a search as a shopper and a shop's front end would. One thread uses it. */
final class SearchForms {
    private static final List<Integer> PAGE_SIZES = List.of(24, 24, 24, 36, 48, 48, 60);
    private static final List<Ranking> SORTED =
            List.of(Ranking.CHEAPEST, Ranking.CHEAPEST, Ranking.DEAREST, Ranking.NEWEST, Ranking.BEST_SELLING);
    private static final List<Ranking> BROWSED =
            List.of(Ranking.BEST_SELLING, Ranking.BEST_SELLING, Ranking.NEWEST, Ranking.CHEAPEST);
    private static final List<ShopFacet> USUAL_FACETS = List.of(
            new Commonest(ShopKeyword.BRAND, 20),
            new Commonest(ShopKeyword.COLORS, 12),
            new Commonest(ShopKeyword.CONDITION, 4),
            new Bands(ShopNumber.PRICE, List.of(10, 25, 50, 100, 250)));

    private final ShopCatalog catalog;
    private final QueryLog log;
    private final Shoppers.Habits habits;
    private final RandomGenerator random;

    SearchForms(ShopCatalog catalog, Shoppers.Habits habits, RandomGenerator random) {
        this.catalog = catalog;
        this.log = new QueryLog(catalog);
        this.habits = habits;
        this.random = random;
    }

    ShopSearch firstPage(SearchKind kind) {
        boolean browsing = kind == SearchKind.BROWSE || kind == SearchKind.BROWSE_FACETS;
        boolean faceted = kind == SearchKind.TEXT_FACETS || kind == SearchKind.BROWSE_FACETS;
        QueryLog.Wish wish = log.next(random);
        ShopListing wanted = wish.wanted();
        List<ShopFilter> filters = new ArrayList<>();
        if (browsing || chance(8)) filters.add(shelfOf(wanted));
        addBroad(filters);
        if (chance(25)) filters.add(priceRange(wanted));
        if (chance(12)) filters.add(like(wanted, ShopKeyword.COLORS));
        if (chance(5)) filters.add(like(wanted, ShopKeyword.TAGS));
        if (chance(5)) filters.add(new Within(ShopNumber.RATING, 4, Within.OPEN));
        List<ShopFilter> exclusions = new ArrayList<>();
        if (chance(7)) exclusions.add(new OneOf(ShopKeyword.CONDITION, List.of(1, 3)));
        if (chance(3)) exclusions.add(new OneOf(ShopKeyword.SELLER, someSellers()));
        OneOf chosen = faceted && chance(30) ? like(wanted, chance(60) ? ShopKeyword.BRAND : ShopKeyword.COLORS) : null;
        List<ShopFacet> facets = faceted ? facets(browsing) : List.of();
        List<ShopFacet> narrowed = chosen == null || chance(50)
                ? List.of()
                : facets.stream()
                        .filter(facet -> !facet.name().equals(chosen.keyword().field()))
                        .toList();
        Ranking ranking = browsing
                ? any(BROWSED)
                : kind == SearchKind.TEXT_SORTED
                        ? any(SORTED)
                        : chance(30) ? Ranking.RELEVANCE_THEN_SKU : Ranking.RELEVANCE;
        ShopPage page = new ShopPage(ranking, 0, any(PAGE_SIZES), null, chance(30));
        return new ShopSearch(
                kind,
                browsing ? null : text(wish),
                filters,
                exclusions,
                chosen,
                facets,
                narrowed,
                page,
                ShopSearch.COUNTED);
    }

    private TypedText text(QueryLog.Wish wish) {
        boolean anyWord = random.nextDouble() < habits.anyWord();
        return new TypedText(
                wish.words(),
                anyWord ? TypedText.Matching.ANY_WORD : wish.matching(),
                random.nextDouble() < habits.boosted());
    }

    /** Mostly one category, and sometimes a few neighbours or a whole department. */
    ShopFilter shelfOf(ShopListing wanted) {
        int categories = catalog.goods().categories();
        if (chance(3)) return new OneOf(ShopKeyword.DEPARTMENT, List.of(wanted.department()));
        int count = chance(8) ? Math.min(categories, random.nextInt(2, 9)) : 1;
        return new OneOf(
                ShopKeyword.CATEGORY,
                IntStream.range(0, count)
                        .mapToObj(i -> (wanted.category() + i) % categories)
                        .toList());
    }

    void addBroad(List<ShopFilter> filters) {
        if (chance(90)) filters.add(new OneOf(ShopKeyword.SHIPS_TO, List.of(ShopCatalog.COUNTRIES.next(random))));
        if (chance(88))
            filters.add(chance(85) ? new ShopFilter.InStock() : new Within(ShopNumber.STOCK, 1, Within.OPEN));
    }

    private ShopFilter priceRange(ShopListing wanted) {
        double typical = catalog.typicalPrice(wanted.category());
        int low = chance(45) ? 0 : (int) (typical * random.nextDouble(0.2, 1));
        int high = low > 0 && chance(15) ? Within.OPEN : 5 * (int) (1 + typical * random.nextDouble(1, 3) / 5);
        return new Within(ShopNumber.PRICE, low, high);
    }

    /** A value of the wanted listing, or of another in its category, and sometimes a second. */
    OneOf like(ShopListing wanted, ShopKeyword keyword) {
        IntStream.Builder values = IntStream.builder();
        for (int value : keyword.of(wanted)) values.add(value);
        for (int i = 0; i < 4; i++)
            values.add(
                    keyword == ShopKeyword.BRAND
                            ? catalog.goods().pitch(wanted.category(), random).brand()
                            : i);
        List<Integer> chosen = values.build()
                .filter(value -> value != Goods.NO_BRAND)
                .distinct()
                .limit(chance(20) ? 2 : 1)
                .boxed()
                .toList();
        return chosen.isEmpty() ? like(wanted, ShopKeyword.COLORS) : new OneOf(keyword, chosen);
    }

    private List<Integer> someSellers() {
        return random.ints(random.nextInt(1, 6), 0, catalog.size())
                .map(catalog::sellerOf)
                .distinct()
                .boxed()
                .toList();
    }

    private List<ShopFacet> facets(boolean browsing) {
        List<ShopFacet> facets = new ArrayList<>(USUAL_FACETS);
        if (!browsing) facets.addFirst(new Commonest(ShopKeyword.CATEGORY, 10));
        if (chance(browsing ? 60 : 15)) facets.add(new Commonest(ShopKeyword.TAGS, 15));
        if (chance(15)) facets.add(new Bands(ShopNumber.RATING, List.of(3, 4)));
        if (chance(15)) facets.add(new ShopFacet.PriceSpread());
        return facets;
    }

    private boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
