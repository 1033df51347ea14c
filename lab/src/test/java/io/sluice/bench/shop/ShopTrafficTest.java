package io.sluice.bench.shop;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps the generator from growing kinder than a real shop. */
class ShopTrafficTest {
    private static final ShopCatalog CATALOG = new ShopCatalog(new InventedGoods(1), 1, 100_000);
    private static final List<ShopListing> LISTINGS = IntStream.range(0, CATALOG.size())
            .mapToObj(number -> CATALOG.listing(number, ListingVersion.LOADED))
            .toList();

    @Test
    void aListingDependsOnItsNumberAndTheSeedAlone() {
        ShopCatalog again = new ShopCatalog(new InventedGoods(1), 1, CATALOG.size());
        ShopCatalog other = new ShopCatalog(CATALOG.goods(), 2, CATALOG.size());
        List<ShopWrite> last = ShopWrite.load(99_990, 100_000);

        assertThat(ShopWrite.bulk(again, last))
                .isEqualTo(ShopWrite.bulk(CATALOG, last))
                .isNotEqualTo(ShopWrite.bulk(other, last));
        assertThat(ShopListing.numberOf(ShopListing.sku(1_999_999_999))).isEqualTo(1_999_999_999);
    }

    @Test
    void listingsAreShortWithALongTailOfCategoriesAndBrands() {
        assertThat(ShopWrite.bulk(CATALOG, ShopWrite.load(0, 1_000)).length() / 1_000)
                .isBetween(300, 550);
        assertThat(LISTINGS.stream().map(ShopListing::category).distinct().count())
                .isGreaterThan(2_000);
        assertThat(LISTINGS.stream()
                        .map(listing -> listing.pitch().brand())
                        .distinct()
                        .count())
                .isGreaterThan(20_000);
        assertThat(share(LISTINGS, listing -> listing.pitch().brand() == Goods.NO_BRAND))
                .isBetween(0.2, 0.5);
        for (ShopKeyword keyword : List.of(ShopKeyword.COLORS, ShopKeyword.TAGS, ShopKeyword.SHIPS_TO))
            assertThat(share(LISTINGS, listing -> keyword.of(listing).length > 1))
                    .isGreaterThan(0.3);
    }

    @Test
    void sellersStayMostlyWithinAFewCategories() {
        long atHome = LISTINGS.stream()
                .collect(groupingBy(ShopListing::seller, groupingBy(ShopListing::category, counting())))
                .values()
                .stream()
                .flatMap(counts -> counts.values().stream()
                        .sorted(Collections.reverseOrder())
                        .limit(4))
                .mapToLong(Long::longValue)
                .sum();

        assertThat((double) atHome / LISTINGS.size()).isBetween(0.85, 0.95);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3})
    void theSetShareOfSearchesRepeatsWithinAMinute(double repeats) {
        int perMinute = 6_000;
        List<ShopSearch> searches = searches(repeats, perMinute, 2 * perMinute);
        Map<ShopSearch, Integer> lastSent = new HashMap<>();
        List<Boolean> repeated = new ArrayList<>();
        for (ShopSearch search : searches) {
            Integer before = lastSent.put(search, repeated.size());
            repeated.add(before != null && repeated.size() - before <= perMinute);
        }

        assertThat(share(repeated, again -> again)).isBetween(repeats - 0.02, repeats + 0.02);
    }

    @Test
    void searchesHaveBroadFiltersAndEveryKindOfWords() {
        List<ShopSearch> searches = searches(0, 6_000, 3_000);
        List<TypedText> texts =
                searches.stream().map(ShopSearch::text).filter(Objects::nonNull).toList();

        assertThat(share(searches, search -> search.body(CATALOG.goods()).matches(".*(ships_to|stock\":).*")))
                .isGreaterThan(0.95);
        assertThat(share(searches, search -> search.chosen() != null)).isGreaterThan(0.05);
        assertThat(share(searches, search -> !search.exclusions().isEmpty())).isGreaterThan(0.05);
        assertThat(texts.stream().map(text -> text.words().size()).distinct()).containsOnly(1, 2, 3, 4);
        assertThat(texts.stream().map(TypedText::matching).distinct()).containsOnly(TypedText.Matching.values());
        assertThat(share(texts, TypedText::boosted)).isBetween(0.15, 0.25);
    }

    @Test
    void threeQuartersOfUpdatesChangeAPriceOrAStockCount() {
        List<ShopWrite> writes = new Merchants(CATALOG).next(5_000);

        assertThat(share(
                        writes,
                        write -> write.change() == ShopWrite.Change.PRICE || write.change() == ShopWrite.Change.STOCK))
                .isBetween(0.72, 0.78);
        assertThat(share(writes, write -> write.version() == null)).isBetween(0.04, 0.06);
        assertThat(writes.stream().map(ShopWrite::number).distinct().count()).isLessThan(3_800);
    }

    private static List<ShopSearch> searches(double repeats, int perMinute, int count) {
        Shoppers.Habits habits = new Shoppers.Habits(EnumSet.allOf(SearchKind.class), repeats, 0.1, 0.2);
        Shoppers shoppers = new Shoppers(CATALOG, habits, perMinute, 1);
        return Stream.generate(shoppers::next).limit(count).toList();
    }

    private static <T> double share(List<T> all, Predicate<T> test) {
        return (double) all.stream().filter(test).count() / all.size();
    }
}
