package io.sluice.check.judge;

import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Get;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Write;
import io.sluice.check.judge.WriteSequence.Applied;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** P1 as clients see it: one shard's writes, refusals and gets fit one order, that of the sequence numbers. */
record WriteJudge(WriteSequence ledger, Verdict verdict, Limits limits) {
    void judgeWrites() {
        ledger.ids().forEach(this::judgeHistory);
        judgeBulks();
        for (Write write : ledger.writes()) {
            Call call = write.call();
            if (write.revision() != null) continue;
            if (call.status() == 409) {
                judgeRefusal(write, state -> conflicts(write.change(), state));
            } else if (call.error().startsWith("document_missing")) {
                judgeRefusal(write, state -> !exists(state));
            } else {
                new FailureJudge(verdict).judgeWrite(call, write.change());
            }
        }
    }

    void judge(Get get) {
        Call call = get.call();
        Doc doc = get.doc();
        long latest = ledger.lastKnown(get.id(), call.start());
        if (doc != null) {
            verdict.check(
                    Rule.GET_SEES_LATEST,
                    doc.id().equals(get.id()) && doc.revision().seqNo() >= latest,
                    get,
                    ledger.historyOf(get.id()).get(latest));
        } else if (call.status() == 404 && call.error().isEmpty()) {
            verdict.check(
                    Rule.GET_SEES_LATEST,
                    couldMeet(get.id(), call, state -> !exists(state), Action.DELETE::equals),
                    get,
                    ledger.historyOf(get.id()).get(latest));
        } else {
            new FailureJudge(verdict).judge(call);
        }
    }

    /** A bulk's items share their node and times, and are recorded in the order that they were sent. */
    private void judgeBulks() {
        Map<List<Object>, Write> lastItems = new HashMap<>();
        for (Write item : ledger.writes()) {
            Call call = item.call();
            Revision revision = item.revision();
            if (revision == null && call.status() != 429) continue;
            Write earlier = lastItems.put(List.of(call.node(), call.start(), call.end()), item);
            if (earlier == null || revision == null) continue;
            Revision before = earlier.revision();
            verdict.check(Rule.BULK_ORDER, before != null && before.seqNo() < revision.seqNo(), item, earlier);
        }
    }

    private void judgeHistory(String id) {
        Applied previous = null;
        CheckListing before = null;
        for (Applied applied : ledger.historyOf(id).values()) {
            Write write = applied.write();
            Highwater.Mark earlier = ledger.known.before(write.call().start());
            verdict.check(Rule.REAL_TIME_ORDER, applied.seqNo() > earlier.value(), applied, earlier);
            boolean sure = !ledger.mayHide(
                    id, previous == null ? -1 : previous.seqNo(), applied.seqNo(), Long.MAX_VALUE / 2, _ -> true);
            boolean patches =
                    write.change().action() == Action.UPDATE || write.change().action() == Action.UPSERT;
            String stamp = write.change().stamp();
            CheckListing expected = !patches || (sure && !exists(previous))
                    ? CheckListing.of(id, stamp)
                    : sure && before != null ? before.updatedBy(stamp) : null;
            Set<CheckListing> seen = ledger.listingsSeen(write);
            boolean rightSource = seen.size() <= 1 && (expected == null || seen.isEmpty() || seen.contains(expected));
            if (sure || !rightSource)
                verdict.check(
                        Rule.FOLLOWS_PREDECESSOR,
                        rightSource && follows(applied, previous),
                        applied,
                        previous,
                        seen,
                        expected);
            before = expected != null ? expected : seen.stream().findAny().orElse(null);
            if (before != null) ledger.noteResult(applied, before);
            previous = applied;
        }
    }

    private boolean follows(Applied applied, @Nullable Applied previous) {
        Write write = applied.write();
        boolean markerMayBeGone = previous != null
                && previous.deletes()
                // A write in doubt can land at any later time.
                && (write.revision() == null
                        || write.call().end()
                                        + limits.clocks()
                                        - previous.write().call().start()
                                >= Limits.MARKER_LIFE);
        return isResultOf(applied, previous) || (markerMayBeGone && isResultOf(applied, null));
    }

    private static boolean isResultOf(Applied applied, @Nullable Applied state) {
        Change change = applied.write().change();
        if (conflicts(change, state) || (change.action() == Action.UPDATE && !exists(state))) return false;
        long version = change.externalVersion() > 0
                ? change.externalVersion()
                : state == null ? 1 : state.revision().version() + 1;
        String result =
                applied.deletes() ? (exists(state) ? "deleted" : "not_found") : (exists(state) ? "updated" : "created");
        return applied.revision().version() == version
                && (applied.write().revision() == null
                        || applied.write().result().equals(result));
    }

    private void judgeRefusal(Write write, Predicate<@Nullable Applied> cause) {
        String id = write.change().id();
        verdict.check(
                Rule.REFUSAL_HAS_CAUSE,
                couldMeet(id, write.call(), cause, _ -> true),
                write,
                ledger.historyOf(id).get(ledger.lastKnown(id, write.call().start())));
    }

    /** Whether the document could have been in a wanted state at some instant of a call. */
    private boolean couldMeet(
            String id, Call call, Predicate<@Nullable Applied> wanted, Predicate<Action> hiddenCause) {
        long first = ledger.lastKnown(id, call.start());
        long last =
                ledger.ceiling(Math.max(first, ledger.known.before(call.start()).value()), call.end());
        return (first < 0 && wanted.test(null))
                || ledger.historyOf(id).subMap(first, true, last, true).values().stream()
                        .anyMatch(wanted)
                || ledger.mayHide(id, first, last, call.end(), hiddenCause);
    }

    private static boolean conflicts(Change change, @Nullable Applied state) {
        if (change.action() == Action.CREATE) return exists(state);
        if (change.externalVersion() > 0)
            return state != null && state.revision().version() >= change.externalVersion();
        Revision ifAt = change.ifAt();
        return ifAt != null && (state == null || !state.revision().equals(ifAt));
    }

    private static boolean exists(@Nullable Applied state) {
        return state != null && !state.deletes();
    }
}
