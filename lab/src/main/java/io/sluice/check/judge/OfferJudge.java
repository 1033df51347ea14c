package io.sluice.check.judge;

import io.sluice.check.history.Event.OfferChange;
import io.sluice.check.history.Event.OfferSearch;
import io.sluice.check.history.Offers.ColourCount;
import io.sluice.check.history.Offers.Offer;
import io.sluice.check.history.Offers.Shown;
import io.sluice.check.history.Offers.Wish;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Works out each search of one index's nested offers from the changes up to its checkpoint. */
final class OfferJudge {
    private final Verdict verdict;
    private final Map<String, NavigableMap<Long, OfferChange>> changesById = new TreeMap<>();
    private final long lastSeqNo;

    OfferJudge(List<OfferChange> changes, Verdict verdict) {
        this.verdict = verdict;
        long previous = -1;
        for (OfferChange change : changes.stream()
                .sorted(Comparator.comparingLong(OfferChange::seqNo))
                .toList()) {
            // The number of a lost change is used again, and one that is applied twice leaves a gap.
            verdict.check(Rule.ONE_WRITE_PER_SEQ_NO, change.seqNo() > previous, change);
            verdict.check(Rule.NO_UNEXPLAINED_SEQ_NO, change.seqNo() <= previous + 1, change);
            changesById.computeIfAbsent(change.id(), _ -> new TreeMap<>()).put(change.seqNo(), change);
            previous = change.seqNo();
        }
        lastSeqNo = previous;
    }

    void judge(OfferSearch search) {
        verdict.check(Rule.REFRESH_IS_VISIBLE, search.maxSeqNo() >= search.refreshedSeqNo(), search);
        verdict.check(Rule.NO_UNEXPLAINED_SEQ_NO, search.maxSeqNo() <= lastSeqNo, search);
        List<Shown> expected = hitsById(search.wish(), search.maxSeqNo());
        List<Shown> found =
                search.hits().stream().sorted(Comparator.comparing(Shown::id)).toList();
        List<Long> prices = search.hits().stream().map(Shown::lowestPrice).toList();
        Map<String, ColourCount> colours = colours(expected);
        verdict.check(
                Rule.EXACT_OFFERS,
                found.equals(expected)
                        && search.total() == expected.size()
                        && prices.equals(prices.stream().sorted().toList())
                        && search.colours().equals(colours),
                search,
                expected,
                colours);
    }

    private List<Shown> hitsById(Wish wish, long maxSeqNo) {
        return changesById.values().stream()
                .map(changes -> changes.floorEntry(maxSeqNo))
                .filter(Objects::nonNull)
                .map(latest -> hit(latest.getValue(), wish))
                .filter(hit -> wish.othersToo() || !hit.innerHits().isEmpty())
                .toList();
    }

    private static Shown hit(OfferChange listing, Wish wish) {
        Map<Integer, Offer> innerHits = new TreeMap<>();
        long lowestPrice = Long.MAX_VALUE;
        for (int place = 0; place < listing.offers().size(); place++) {
            Offer offer = listing.offers().get(place);
            if (offer.colour().equals(wish.colour()) && offer.stock() >= wish.leastStock()) innerHits.put(place, offer);
            lowestPrice = Math.min(lowestPrice, offer.price());
        }
        return new Shown(listing.id(), listing.offers(), lowestPrice, innerHits);
    }

    private static Map<String, ColourCount> colours(List<Shown> hits) {
        Map<String, ColourCount> colours = new TreeMap<>();
        for (Shown hit : hits) {
            hit.source().stream()
                    .collect(Collectors.groupingBy(Offer::colour, Collectors.summarizingLong(Offer::stock)))
                    .forEach((colour, stock) -> colours.merge(
                            colour, new ColourCount(stock.getCount(), stock.getSum(), 1), OfferJudge::sum));
        }
        return colours;
    }

    private static ColourCount sum(ColourCount a, ColourCount b) {
        return new ColourCount(a.offers() + b.offers(), a.stock() + b.stock(), a.listings() + b.listings());
    }
}
