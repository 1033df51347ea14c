package io.sluice.check.judge;

import io.sluice.check.history.Documents;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Refresh;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.View;
import io.sluice.check.history.Event.Write;
import io.sluice.check.judge.WriteSequence.Applied;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** P2 as clients see it, and the promises of refreshes and tokens. */
final class SearchJudge {
    private record Copy(String shard, String node) {}

    private record State(String shard, long maxSeqNo, boolean large) {}

    private final Function<String, WriteSequence> ledgers;
    private final Function<View, List<Doc>> hits;
    private final Namesakes namesakes;
    private final Verdict verdict;
    private final Limits limits;
    private final Map<Copy, Highwater> served = new HashMap<>();
    private final Map<String, Highwater> refreshed = new HashMap<>();
    private final Map<State, View> firstViews = new HashMap<>();

    SearchJudge(
            Function<String, WriteSequence> ledgers,
            Function<View, List<Doc>> hits,
            Namesakes namesakes,
            Verdict verdict,
            Limits limits) {
        this.namesakes = namesakes;
        this.ledgers = ledgers;
        this.hits = hits;
        this.verdict = verdict;
        this.limits = limits;
    }

    /** @param searches those that were answered, in the order of their ends */
    void judge(List<Search> searches, List<Write> writes, List<Refresh> refreshes) {
        for (Write write : writes) {
            Revision revision = write.revision();
            if (write.refresh() && revision != null)
                refreshed(write.change().shard()).add(write.call().end(), revision.seqNo(), write);
        }
        for (Refresh refresh : refreshes) {
            for (String shard : refresh.shards()) {
                refreshed(shard)
                        .add(
                                refresh.call().end(),
                                ledgers.apply(shard)
                                        .acknowledged
                                        .before(refresh.call().start())
                                        .value(),
                                refresh);
            }
        }
        for (Search search : searches) {
            verdict.check(Rule.WHOLE_ANSWER, isWhole(search), search);
            for (View view : search.views()) {
                if (!namesakes.mayHaveAnswered(search, view)) judgeOrder(search, view);
                judgeRecency(search, view);
                judgeState(search, view);
            }
        }
    }

    /** Call it after the searches. */
    void judge(Event.CopyGet get) {
        CopyGetJudge judge = new CopyGetJudge(get, ledgers.apply(get.shard()), verdict);
        Highwater.Mark refresh = refreshed(get.shard()).before(get.call().start());
        if (get.maxStalenessMillis() == 0) judge.requireAtLeast(Rule.REFRESH_IS_VISIBLE, refresh.value(), refresh);
        judge.requireAtLeast(Rule.TOKEN_IS_HONOURED, get.tokenSeqNo(), "its token");
    }

    private boolean isWhole(Search search) {
        Query query = search.query();
        List<Doc> docs = search.views().stream()
                .flatMap(view -> hits.apply(view).stream())
                .toList();
        return search.views().stream()
                        .map(View::shard)
                        .sorted()
                        .toList()
                        .equals(query.shards().stream().sorted().toList())
                && search.views().stream()
                        .allMatch(
                                view -> query.onlyNode() == null || view.node().equals(query.onlyNode()))
                && search.total() == docs.size()
                && search.weight()
                        == docs.stream()
                                .mapToLong(doc -> Documents.weight(doc.stamp()))
                                .sum();
    }

    private void judgeOrder(Search search, View view) {
        long start = search.call().start();
        long rank =
                (view.checkpoint().term() << Integer.SIZE) + view.checkpoint().number();
        Highwater copy = served.computeIfAbsent(new Copy(view.shard(), view.node()), _ -> new Highwater(limits));
        verdict.check(
                Rule.NEVER_BACKWARD,
                rank >= copy.before(start).value(),
                search,
                copy.before(start).evidence());
        copy.add(search.call().end(), rank, search);
    }

    private void judgeRecency(Search search, View view) {

        Highwater.Mark refresh = refreshed(view.shard()).before(search.call().start());
        if (refresh.value() >= 0 && search.query().maxStalenessMillis() == 0)
            verdict.check(Rule.REFRESH_IS_VISIBLE, view.maxSeqNo() >= refresh.value(), search, refresh);
        Long token = search.query().token().get(view.shard());
        if (token != null) verdict.check(Rule.TOKEN_IS_HONOURED, view.maxSeqNo() >= token, search);
    }

    private void judgeState(Search search, View view) {
        View first = firstViews.putIfAbsent(
                new State(view.shard(), view.maxSeqNo(), search.query().large()), view);
        if (first != null) {
            verdict.check(Rule.EXACT_STATE, first.contents().equals(view.contents()), search, "differs from", first);
            return;
        }
        WriteSequence ledger = ledgers.apply(view.shard());
        List<Object> wrong = new ArrayList<>();
        Map<String, Doc> found = new HashMap<>();
        for (Doc doc : hits.apply(view)) {
            if (found.put(doc.id(), doc) != null) wrong.add("twice: " + doc);
        }
        for (String id : ledger.ids()) {
            Doc doc = found.get(id);
            var entry = ledger.historyOf(id).floorEntry(view.maxSeqNo());
            Applied last = entry == null ? null : entry.getValue();
            if (last == null
                    || last.deletes()
                    || (Documents.isLarge(id) && !search.query().large())) {
                if (doc != null) wrong.add("has " + doc + " despite " + last);
            } else if (doc == null) {
                if (!ledger.mayHide(
                        id, last.seqNo(), view.maxSeqNo(), search.call().end(), Action.DELETE::equals))
                    wrong.add("lacks " + last);
            } else if (!doc.revision().equals(last.revision())) {
                wrong.add("has " + doc + " for " + last);
            }
        }
        verdict.check(
                Rule.EXACT_STATE,
                wrong.isEmpty(),
                search,
                wrong.size() + " wrong",
                wrong.stream().limit(3).toList());
    }

    private Highwater refreshed(String shard) {
        return refreshed.computeIfAbsent(shard, _ -> new Highwater(limits));
    }
}
