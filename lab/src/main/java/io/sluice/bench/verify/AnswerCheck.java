package io.sluice.bench.verify;

import io.sluice.bench.traffic.Filter;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Judges complete answers while updates go on. Any thread may use it. */
public final class AnswerCheck {
    private final Marketplace market;
    private final Predicate<Write> mayHaveBeenWritten;
    private final Map<Integer, List<Listing>> quietSellers;

    public AnswerCheck(Marketplace market, Predicate<Write> mayHaveBeenWritten) {
        this.market = market;
        this.mayHaveBeenWritten = mayHaveBeenWritten;
        this.quietSellers = IntStream.range(0, market.sellers())
                .filter(market::isQuiet)
                .flatMap(market::itemsOf)
                .filter(Marketplace::existsAtFirst)
                .mapToObj(item -> market.listing(item, Write.LOADED))
                .collect(Collectors.groupingBy(Listing::seller));
    }

    /** Returns whether the search has one right answer, with which this one was compared. */
    public boolean check(Search search, CheckedAnswer answer) throws WrongAnswer {
        CheckedAnswer.Hits hits = answer.hits();
        WrongAnswer.expectEqual(
                "the number of hits",
                (int) Math.min(Search.PAGE_SIZE, hits.total().value()),
                hits.hits().size());
        List<Listing> page = new ArrayList<>();
        for (CheckedAnswer.Hit hit : hits.hits()) {
            Listing listing = writtenVersion(hit);
            if (!search.matches(listing))
                throw new WrongAnswer("item " + hit.id() + " does not match: " + hit.source());
            for (Listing earlier : page) {
                if (earlier.item() == listing.item()) throw new WrongAnswer("item " + hit.id() + " is listed twice");
            }
            page.add(listing);
        }
        checkOrder(search.order(), hits.hits());
        if (search.kind() == Search.Kind.FACET) FacetCheck.checkSanity(search, answer, page);
        Optional<List<Listing>> expected = knownMatches(search);
        if (expected.isPresent()) checkExactly(search, answer, page, expected.get());
        return expected.isPresent() || checkLookup(search, page);
    }

    private Listing writtenVersion(CheckedAnswer.Hit hit) throws WrongAnswer {
        int item = itemOf(hit);
        CheckedAnswer.Source source = hit.source();
        boolean written = wasWritten(new Write(item, source.edition()), Write.Kind.WHOLE)
                && (source.priceRevision() == source.edition()
                        || wasWritten(new Write(item, source.priceRevision()), Write.Kind.PRICE))
                && (source.stockRevision() == source.edition()
                        || wasWritten(new Write(item, source.stockRevision()), Write.Kind.STOCK));
        if (!written) throw new WrongAnswer("item " + item + " shows a version that was never written: " + source);
        Listing listing = market.listing(item, source.edition(), source.priceRevision(), source.stockRevision());
        CheckedAnswer.Source expected = sourceOf(listing);
        if (!expected.equals(source))
            throw new WrongAnswer("item " + item + " should be " + expected + ", was " + source);
        return listing;
    }

    static CheckedAnswer.Source sourceOf(Listing listing) {
        return new CheckedAnswer.Source(
                Marketplace.sellerKey(listing.seller()),
                listing.titleText(),
                listing.brandName(),
                Listing.categoryName(listing.category()),
                listing.price(),
                listing.stock(),
                listing.edition(),
                listing.priceRevision(),
                listing.stockRevision(),
                0);
    }

    private int itemOf(CheckedAnswer.Hit hit) throws WrongAnswer {
        try {
            return Objects.checkIndex(Integer.parseInt(hit.id()), market.itemLimit());
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new WrongAnswer("no item has the id " + hit.id());
        }
    }

    private boolean wasWritten(Write write, Write.Kind kind) {
        if (write.kind() != kind) return false;
        if (write.revision() == Write.LOADED) return Marketplace.existsAtFirst(write.item());
        return !market.isQuiet(market.sellerOf(write.item())) && mayHaveBeenWritten.test(write);
    }

    private static void checkOrder(Search.Order order, List<CheckedAnswer.Hit> hits) throws WrongAnswer {
        for (int i = 1; i < hits.size(); i++) {
            CheckedAnswer.Hit before = hits.get(i - 1);
            CheckedAnswer.Hit after = hits.get(i);
            boolean ordered = switch (order) {
                case RELEVANCE -> before.score() >= after.score();
                case CHEAPEST_FIRST -> before.source().price() <= after.source().price();
                case DEAREST_FIRST -> before.source().price() >= after.source().price();
            };
            if (!ordered) throw new WrongAnswer("items " + before.id() + " and " + after.id() + " are out of order");
        }
    }

    private Optional<List<Listing>> knownMatches(Search search) {
        if (search.scope() != Search.Scope.ROUTED) return Optional.empty();
        return Optional.ofNullable(quietSellers.get(search.sellers().getFirst()))
                .map(listings -> listings.stream().filter(search::matches).toList());
    }

    /** Scores depend on the rest of the shard, which changes, so the order of relevance has no model. */
    private static void checkExactly(Search search, CheckedAnswer answer, List<Listing> page, List<Listing> matches)
            throws WrongAnswer {
        WrongAnswer.expectEqual(
                "the total",
                new CheckedAnswer.Total(matches.size(), "eq"),
                answer.hits().total());
        if (search.order() != Search.Order.RELEVANCE) {
            List<Double> rising = matches.stream().map(Listing::price).sorted().toList();
            List<Double> ordered = search.order() == Search.Order.CHEAPEST_FIRST ? rising : rising.reversed();
            WrongAnswer.expectEqual(
                    "the prices",
                    ordered.subList(0, page.size()),
                    page.stream().map(Listing::price).toList());
        }
        if (search.kind() == Search.Kind.FACET) FacetCheck.checkExactly(search, answer, matches);
    }

    /** An item that is never deleted must be found, however often it is rewritten. */
    private static boolean checkLookup(Search search, List<Listing> page) throws WrongAnswer {
        if (search.filters().isEmpty() || !(search.filters().getFirst() instanceof Filter.Sku(int item))) return false;
        if (Marketplace.isSecondHand(item)) return false;
        if (page.isEmpty()) throw new WrongAnswer("item " + item + " is missing");
        return true;
    }
}
