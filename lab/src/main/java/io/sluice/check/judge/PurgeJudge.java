package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Purge;
import java.util.List;
import java.util.Set;

/** {@code _delete_by_query} deletes what matched when it began, and nothing that was written since. */
record PurgeJudge(Verdict verdict) {
    void judge(Purge purge) {
        int status = purge.call().status();
        boolean refused = status / 100 == 4 || status == Event.NOT_SENT;
        Set<String> left = purge.after();
        List<String> lost = purge.before().stream()
                .filter(id -> !left.contains(id))
                .filter(id -> refused
                        || !purge.matches().contains(id)
                        || purge.rewritten().getOrDefault(id, false))
                .toList();
        List<String> missed = purge.matches().stream()
                .filter(id ->
                        status == 200 && left.contains(id) && !purge.rewritten().containsKey(id))
                .toList();
        int matches = purge.matches().size();
        boolean counted = status != 200
                || (purge.deleted() <= matches
                        && purge.deleted() >= matches - purge.rewritten().size());
        verdict.check(
                Rule.DELETES_ITS_MATCHES,
                lost.isEmpty() && missed.isEmpty() && counted,
                purge.call(),
                "%s: %d matched, and it counted %d".formatted(purge.index(), matches, purge.deleted()),
                lost.size() + " lost, such as " + lost.stream().limit(5).toList(),
                missed.size() + " missed, such as " + missed.stream().limit(5).toList());
    }
}
