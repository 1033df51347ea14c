package io.sluice.check.judge;

import io.sluice.check.history.Event.Row;
import io.sluice.check.history.Event.Selection;
import io.sluice.check.history.Listing;
import io.sluice.check.history.Question;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Works out each shopper's answer from the writes, and compares. {@link WriteJudge} must have been over the ledgers. */
record SelectionJudge(Function<String, Ledger> ledgers, Verdict verdict) {
    void judge(Selection selection) {
        Question question = selection.question();
        Map<String, Listing> matches = new HashMap<>();
        for (var part : selection.maxSeqNos().entrySet()) {
            List<Listing> listings = ledgers.apply(part.getKey())
                    .listingsAt(part.getValue(), selection.call().end());
            if (listings == null) {
                verdict.count("selections_of_unknown_states");
                return;
            }
            for (Listing listing : listings) {
                if (question.filter().matches(listing, question.pivot())) matches.put(listing.stamp(), listing);
            }
        }
        verdict.check(Rule.EXACT_MATCHES, selection.total() == matches.size(), selection, matches.size() + " match");
        if (question.size() > 0) judgeOrder(selection, matches);
        if (question.facets().isEmpty()) return;
        Map<String, Long> counts = new TreeMap<>();
        matches.values().forEach(listing -> question.facets().forEach(facet -> facet.count(listing, counts)));
        verdict.check(Rule.EXACT_FACETS, counts.equals(selection.facets()), selection, "should be " + counts);
    }

    /** Ties may come in any order. */
    private void judgeOrder(Selection selection, Map<String, Listing> matches) {
        Question question = selection.question();
        List<Long> keys = matches.values().stream()
                .map(question.order()::key)
                .sorted(question.descending() ? Comparator.<Long>reverseOrder() : Comparator.<Long>naturalOrder())
                .limit(question.size())
                .toList();
        List<Row> rows = selection.rows();
        boolean right = rows.stream().map(Row::key).toList().equals(keys)
                && rows.stream().distinct().count() == rows.size()
                && rows.stream().allMatch(row -> {
                    Listing listing = matches.get(row.stamp());
                    return listing != null && question.order().key(listing) == row.key();
                });
        verdict.check(Rule.EXACT_ORDER, right, selection, "should be " + keys);
    }
}
