package io.sluice.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.bench.traffic.Filter;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test spoils a right answer in one way. */
class AnswerCheckTest {
    private final Marketplace market = new Marketplace(3, 20_000, 4);
    private final UpdateStream updates = new UpdateStream(market, new Part(0, 1), 1, 3);
    private final AnswerCheck check = new AnswerCheck(market, updates::mayHaveBeenWritten);
    private final int quietSeller = IntStream.range(0, market.sellers())
            .filter(market::isQuiet)
            .findFirst()
            .orElseThrow();

    @Test
    void rightAnswersPassAndOnlyAQuietSellersIsExact() throws WrongAnswer {
        assertThat(check.check(cheapest(0), answer(listings(0)))).isFalse();
        assertThat(check.check(cheapest(quietSeller), answer(listings(quietSeller))))
                .isTrue();
    }

    @Test
    void aHitMustObeyTheSellerTheFiltersAndTheWords() {
        Search tooDear = new Search(
                Search.Kind.FILTER_SORT,
                List.of(0),
                List.of(),
                false,
                List.of(new Filter.Price(100, 200)),
                Search.Order.CHEAPEST_FIRST);
        Search rareWord =
                new Search(Search.Kind.TEXT, List.of(0), List.of(59_000), false, List.of(), Search.Order.RELEVANCE);

        for (Search search : List.of(cheapest(1), tooDear, rareWord))
            assertWrong(search, answer(listings(0)), "does not match");
    }

    @Test
    void hitsMustBeInOrderAndDistinct() {
        assertWrong(cheapest(0), answer(listings(0).reversed()), "out of order");
        assertWrong(cheapest(0), answer(Collections.nCopies(2, listings(0).getFirst())), "twice");
    }

    @Test
    void aHitMustBeAVersionThatWasWritten() throws WrongAnswer {
        Write price = Stream.generate(updates::nextBulk)
                .flatMap(List::stream)
                .filter(write -> write.kind() == Write.Kind.PRICE)
                .findFirst()
                .orElseThrow();
        Search search = cheapest(market.sellerOf(price.item()));
        long unsent = Write.of(price.item(), 1, 10_000, Write.Kind.PRICE).revision();

        check.check(search, answer(List.of(market.listing(price.item(), 0, price.revision(), 0))));
        assertWrong(search, answer(List.of(market.listing(price.item(), 0, unsent, 0))), "never written");
        assertWrong(search, answer(List.of(market.listing(price.item(), 0, 0, price.revision()))), "never written");
        assertWrong(search, answer(List.of(new Marketplace(4, 20_000, 4).listing(price.item(), 0))), "should be");
    }

    @Test
    void aQuietSellerMissesNothing() {
        List<Listing> all = listings(quietSeller);
        CheckedAnswer withoutCheapest = answer(all.subList(1, all.size()));
        CheckedAnswer.Hits rightTotal = new CheckedAnswer.Hits(
                new CheckedAnswer.Total(all.size(), "eq"),
                withoutCheapest.hits().hits());

        assertWrong(cheapest(quietSeller), withoutCheapest, "the total");
        assertWrong(
                cheapest(quietSeller),
                new CheckedAnswer(false, withoutCheapest.shards(), rightTotal, null),
                "the prices");
    }

    @Test
    void aLastingItemIsAlwaysFound() {
        Search lookup = new Search(
                Search.Kind.LOOKUP, List.of(0), List.of(), false, List.of(new Filter.Sku(3)), Search.Order.RELEVANCE);

        assertWrong(lookup, answer(List.of()), "item 3 is missing");
    }

    @Test
    void facetsMustCountTheSameListings() throws WrongAnswer {
        Search search = new Search(Search.Kind.FACET, List.of(0), List.of(), false, List.of(), Search.Order.RELEVANCE);
        CheckedAnswer one = answer(listings(0).subList(0, 1));
        IntFunction<CheckedAnswer> withBrandCount = count -> new CheckedAnswer(
                false, one.shards(), one.hits(), Json.parse("""
                {"price_stats": {"count": 1, "min": 0, "max": 9999}, "prices": {"buckets": [{"doc_count": 1}]},
                 "categories": {"buckets": [{"doc_count": 1}]}, "brands": {"buckets": [{"doc_count": %d}]}}""".formatted(count).getBytes(StandardCharsets.UTF_8)));

        check.check(search, withBrandCount.apply(1));
        assertWrong(search, withBrandCount.apply(2), "the sum of brands");
        assertWrong(search, one, "is missing");
    }

    private void assertWrong(Search search, CheckedAnswer answer, String how) {
        assertThatThrownBy(() -> check.check(search, answer))
                .isInstanceOf(WrongAnswer.class)
                .hasMessageContaining(how);
    }

    private static Search cheapest(int seller) {
        return new Search(
                Search.Kind.FILTER_SORT, List.of(seller), List.of(), false, List.of(), Search.Order.CHEAPEST_FIRST);
    }

    private List<Listing> listings(int seller) {
        return market.itemsOf(seller)
                .filter(Marketplace::existsAtFirst)
                .mapToObj(item -> market.listing(item, Write.LOADED))
                .sorted(Comparator.comparingInt(Listing::priceCents))
                .toList();
    }

    private static CheckedAnswer answer(List<Listing> matches) {
        List<CheckedAnswer.Hit> page = matches.stream()
                .limit(Search.PAGE_SIZE)
                .map(listing -> new CheckedAnswer.Hit("" + listing.item(), 0, AnswerCheck.sourceOf(listing)))
                .toList();
        return new CheckedAnswer(
                false,
                new CheckedAnswer.Shards(1, 1, 0),
                new CheckedAnswer.Hits(new CheckedAnswer.Total(matches.size(), "eq"), page),
                null);
    }
}
