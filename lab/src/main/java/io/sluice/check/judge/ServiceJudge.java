package io.sluice.check.judge;

import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Calm;
import io.sluice.check.history.Event.CopyGet;
import io.sluice.check.history.Event.Get;
import io.sluice.check.history.Event.Lame;
import io.sluice.check.history.Event.Overload;
import io.sluice.check.history.Event.PlannedStop;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What must go on working in a healthy cluster, and through a fault that had one to itself. */
record ServiceJudge(
        List<Write> writes, List<Get> gets, List<CopyGet> copyGets, List<Search> searches, Verdict verdict) {
    /** A primary that cannot publish still acknowledges for about 11 s, which shows nothing. */
    private static final long LAME_BUT_WRITING = 15 * Limits.SECOND;

    void judge(PlannedStop stop) {
        plainCalls(stop.start(), stop.end())
                .filter(call -> !call.node().equals(stop.node()))
                .forEach(call -> verdict.check(Rule.PLANNED_STOP_FAILS_NOTHING, isServed(call), call, stop));
    }

    /** Overload excuses for as long as a copy that it left behind may refuse. */
    void judge(Calm calm, List<Overload> overloads) {
        plainCalls(calm.start(), calm.end())
                .filter(call -> overloads.stream()
                        .noneMatch(overload ->
                                overload.start() < call.end() && overload.end() > call.start() - Limits.STALENESS))
                .forEach(call -> verdict.check(Rule.CALM_FAILS_NOTHING, isServed(call), call, calm));
    }

    private static boolean isServed(Call call) {
        return call.status() > 0 && call.status() < 500;
    }

    /** The writes, gets and plain searches that lie within a span. */
    private Stream<Call> plainCalls(long from, long to) {
        Stream<Call> plainSearches = searches.stream()
                .filter(search -> search.query().onlyNode() == null
                        && search.query().maxStalenessMillis() == 0
                        && search.query().token().isEmpty()
                        && !search.query().fixed())
                .map(Search::call);
        Stream<Call> plainCopyGets = copyGets.stream()
                .filter(get -> get.maxStalenessMillis() == 0 && get.tokenSeqNo() < 0)
                .map(CopyGet::call);
        return Stream.of(writes.stream().map(Write::call), gets.stream().map(Get::call), plainCopyGets, plainSearches)
                .flatMap(calls -> calls)
                .filter(call -> call.start() > from && call.end() < to);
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
