package io.sluice.check.judge;

import io.sluice.check.history.CheckListing;
import io.sluice.check.history.CheckQuery;
import io.sluice.check.history.Event.Ranking;
import io.sluice.check.history.Event.Row;
import io.sluice.check.history.Event.Selection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Works out each shopper's answer from the writes, and compares. {@link WriteJudge} must have been over the ledgers. */
record SelectionJudge(Function<String, WriteSequence> ledgers, Verdict verdict) {
    private static final int ROUNDING_ULPS = 2;

    void judge(Selection selection) {
        CheckQuery question = selection.question();
        Map<String, CheckListing> matches = new HashMap<>();
        for (var part : selection.maxSeqNos().entrySet()) {
            List<CheckListing> listings = ledgers.apply(part.getKey())
                    .listingsAt(part.getValue(), selection.call().end());
            if (listings == null) {
                verdict.count("selections_of_unknown_states");
                return;
            }
            for (CheckListing listing : listings) {
                if (question.filter().matches(listing, question.pivot())) matches.put(listing.stamp(), listing);
            }
        }
        verdict.check(
                Rule.EXACT_MATCHES,
                selection.total() == Math.min(matches.size(), question.countLimit())
                        && selection.totalIsLowerBound() == (matches.size() > question.countLimit()),
                selection,
                matches.size() + " match");
        if (question.page().size() > 0) judgeOrder(selection, matches);
        if (question.facets().isEmpty()) return;
        Map<String, Long> counts = new TreeMap<>();
        matches.values().forEach(listing -> question.facets().forEach(facet -> facet.count(listing, counts)));
        verdict.check(Rule.EXACT_FACETS, counts.equals(selection.facets()), selection, "should be " + counts);
    }

    /** Scores that are added in another order may differ in their last bits. */
    void judge(Ranking ranking) {
        List<Row> page = ranking.page();
        List<Row> all = ranking.all();
        Map<String, Long> scores = new HashMap<>();
        all.forEach(row -> scores.put(row.stamp(), row.key()));
        boolean right = page.size() == Math.min(Ranking.PAGE, all.size());
        for (int i = 0; right && i < page.size(); i++) {
            long score = page.get(i).key();
            Long own = scores.remove(page.get(i).stamp());
            right = own != null
                    && Math.abs(score - own) <= ROUNDING_ULPS
                    && Math.abs(score - all.get(i).key()) <= ROUNDING_ULPS;
        }
        verdict.check(Rule.EXACT_RANKING, right, ranking);
    }

    /** Ties may come in any order. */
    private void judgeOrder(Selection selection, Map<String, CheckListing> matches) {
        CheckQuery question = selection.question();
        CheckQuery.Page page = question.page();
        Function<CheckListing, Object> group = listing -> page.collapsed() ? listing.colour() : listing.stamp();
        Comparator<CheckListing> order = Comparator.comparingLong(question.order()::key);
        Set<Object> shown = new HashSet<>();
        List<Long> keys = matches.values().stream()
                .sorted(question.descending() ? order.reversed() : order)
                .filter(listing -> shown.add(group.apply(listing)))
                .skip(page.from())
                .limit(page.size())
                .map(question.order()::key)
                .toList();
        Set<Object> onPage = new HashSet<>();
        List<Row> rows = selection.rows();
        boolean right = rows.stream().map(Row::key).toList().equals(keys)
                && rows.stream().allMatch(row -> {
                    CheckListing listing = matches.get(row.stamp());
                    return listing != null
                            && question.order().key(listing) == row.key()
                            && onPage.add(group.apply(listing));
                });
        verdict.check(Rule.EXACT_ORDER, right, selection, "should be " + keys);
    }
}
