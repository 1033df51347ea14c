package io.sluice.check.judge;

import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Get;
import io.sluice.check.history.Event.Lame;
import io.sluice.check.history.Event.PlannedStop;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What must go on working through a fault that had a healthy cluster to itself. */
record ServiceJudge(List<Write> writes, List<Get> gets, List<Search> searches, Verdict verdict) {
    /** A primary that cannot publish still acknowledges for about 11 s, which shows nothing. */
    private static final long LAME_BUT_WRITING = 15 * Limits.SECOND;

    void judge(PlannedStop stop) {
        Stream<Call> plainSearches = searches.stream()
                .filter(search -> search.query().onlyNode() == null
                        && search.query().maxStalenessMillis() == 0
                        && search.query().token().isEmpty()
                        && !search.query().fixed())
                .map(Search::call);
        Stream.of(writes.stream().map(Write::call), gets.stream().map(Get::call), plainSearches)
                .flatMap(calls -> calls)
                .filter(call -> !call.node().equals(stop.node()))
                .filter(call -> call.start() > stop.start() && call.end() < stop.end())
                .forEach(call -> verdict.check(
                        Rule.PLANNED_STOP_FAILS_NOTHING, call.status() > 0 && call.status() < 500, call, stop));
    }

    void judge(Lame lame) {
        Map<String, Boolean> written = new TreeMap<>();
        for (Write write : writes) {
            Call call = write.call();
            if (call.start() > lame.start() + LAME_BUT_WRITING && call.start() < lame.end())
                written.merge(
                        write.change().shard(),
                        write.revision() != null && call.end() < lame.end(),
                        Boolean::logicalOr);
        }
        written.forEach((shard, resumed) -> verdict.check(Rule.WRITES_LEAVE_A_LAME_NODE, resumed, lame, shard));
    }
}
