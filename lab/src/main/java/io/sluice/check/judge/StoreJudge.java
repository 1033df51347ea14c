package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Barrier;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Delete;
import io.sluice.check.history.Event.Owner;
import io.sluice.check.history.Event.Pause;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.Slot;
import io.sluice.check.history.Event.View;
import io.sluice.check.history.Event.Write;
import io.sluice.check.judge.Timeline.Published;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** Holds what clients were told against what the store had at the time. */
record StoreJudge(BucketReplay bucket, List<Pause> pauses, Namesakes namesakes, Verdict verdict, Limits limits) {
    /** Of the indices whose writes and searches are judged here. */
    private static final long REFRESH_INTERVAL = Limits.SECOND;

    /** The refresh interval and 10 s, on a clock that may run 1% slow. */
    private static final long LONGEST_UNPUBLISHED = (REFRESH_INTERVAL + Limits.STALENESS) * 101 / 100;

    void judge(Write write, Revision revision, WriteSequence ledger) {
        Call call = write.call();
        Timeline timeline = bucket.timeline(write.change().shard());
        long durableAt = Math.min(timeline.loggedAt(revision), timeline.publishedAt(revision.seqNo()));
        verdict.check(Rule.DURABLE_BEFORE_ACK, !limits.before(call.end(), durableAt), write, "durable at " + durableAt);

        Published successor = timeline.firstFrom(revision.term() + 1);
        if (successor != null)
            verdict.check(
                    Rule.SUCCESSOR_HAS_ALL, successor.manifest().maxSeqNo() >= revision.seqNo(), write, successor);

        Published first = timeline.firstFrom(revision.term());
        Owner owner = timeline.owners.get(revision.term());
        Slot seal = owner == null ? null : bucket.sealOf(owner.writer());
        boolean afterFirst = first != null
                && first.manifest().checkpoint().term() == revision.term()
                && !limits.before(call.end(), first.time());
        verdict.check(
                Rule.ACK_WITHIN_TERM,
                afterFirst && (seal == null || !limits.before(seal.time() + Limits.COMMIT, call.start())),
                write,
                first,
                seal);

        Highwater.Mark old = ledger.acknowledged.before(call.start() - LONGEST_UNPUBLISHED);
        verdict.check(
                Rule.STALLED_PRIMARY_REFUSES,
                old.value() < 0 || !limits.before(call.end(), timeline.publishedAt(old.value())),
                write,
                old,
                "published at " + timeline.publishedAt(old.value()));

        // The first publication may already be on its way.
        long second = timeline.firstPublicationAfter(timeline.firstPublicationAfter(call.end() + limits.clocks()));
        verdict.check(
                Rule.PUBLISHED_IN_TURN,
                timeline.publishedAt(revision.seqNo()) <= second,
                write,
                "missing from the publication at " + second);
    }

    void judge(Barrier barrier) {
        long last = bucket.lastLoggedIn(barrier.indexUuid());
        verdict.check(
                Rule.NOTHING_PASSES_A_BARRIER,
                !limits.before(barrier.call().end(), last),
                barrier,
                "a write reached the log at " + last);
    }

    void judge(Event.CopyGet get, WriteSequence ledger) {
        Call call = get.call();
        Event.Doc doc = get.doc();
        if (doc != null) {
            long publishedAt =
                    bucket.timeline(get.shard()).publishedAt(doc.revision().seqNo());
            verdict.check(
                    Rule.PUBLISHED_CHECKPOINT,
                    !limits.before(call.end(), publishedAt),
                    get,
                    "published at " + publishedAt);
        }
        CopyGetJudge judge = new CopyGetJudge(get, ledger, verdict);
        long asked = get.maxStalenessMillis() * Limits.MILLI;
        Highwater.Mark overdue = dueBefore(ledger, call, asked > 0 ? asked : Limits.STALENESS);
        judge.requireAtLeast(Rule.SHOWS_OVERDUE_WRITES, overdue.value(), overdue);
        if (asked == 0) return;
        long claimed = get.stalenessMillis() * Limits.MILLI;
        if (verdict.check(Rule.HONEST_AGE, claimed >= 0 && claimed <= asked, get)) {
            Highwater.Mark due = dueBefore(ledger, call, claimed);
            judge.requireAtLeast(Rule.HONEST_AGE, due.value(), due);
        }
    }

    private Highwater.Mark dueBefore(WriteSequence ledger, Call call, long age) {
        return ledger.acknowledged.before(earliestAnswer(call) - age - REFRESH_INTERVAL);
    }

    void judge(Search search, View view, WriteSequence ledger) {
        Call call = search.call();
        Timeline timeline = bucket.timeline(view.shard());
        Published published = timeline.published.get(view.checkpoint());
        boolean real = published != null
                && published.manifest().maxSeqNo() == view.maxSeqNo()
                && !limits.before(call.end(), published.time());
        if (!verdict.check(Rule.PUBLISHED_CHECKPOINT, real, search, published)) return;

        long supersededAt = timeline.supersededAt(view.checkpoint());
        long leastAge = earliestAnswer(call) - supersededAt - limits.clocks() - Limits.COMMIT;
        long asked = search.query().maxStalenessMillis() * Limits.MILLI;
        long limit = asked > 0 ? asked : Limits.STALENESS;
        long claimed = view.ageMillis() * Limits.MILLI;
        verdict.check(Rule.FRESH_ENOUGH, leastAge <= limit, search, "superseded at " + supersededAt);
        LongFunction<Highwater.Mark> dueBefore = age -> dueBefore(ledger, call, age);
        Highwater.Mark overdue = dueBefore.apply(limit);
        verdict.check(Rule.SHOWS_OVERDUE_WRITES, overdue.value() <= view.maxSeqNo(), search, overdue);
        LongPredicate isBound =
                age -> age >= 0 && leastAge <= age && dueBefore.apply(age).value() <= view.maxSeqNo();
        boolean bounded = asked == 0 || isBound.test(search.stalenessMillis() * Limits.MILLI);
        if (!search.query().fixed())
            verdict.check(
                    Rule.HONEST_AGE,
                    isBound.test(claimed) && claimed <= limit && bounded,
                    search,
                    "superseded at " + supersededAt,
                    dueBefore.apply(claimed));
        else verdict.count("fixed_views");
        if (asked == 0)
            verdict.keepHighest("stalest_answer_ms", Math.max(0, call.start() - supersededAt) / Limits.MILLI);

        // Copies never go backward, so this one was at this checkpoint or an earlier one until the search began.
        Delete loss = timeline.firstLoss(view.checkpoint());
        boolean lost = loss != null
                && !namesakes.mayHaveAnswered(search, view)
                && limits.before(loss.time(), search.readAt())
                && timeline.wasLive(view.node(), supersededAt, loss.time());
        verdict.check(Rule.KEPT_FOR_LIVE_COPY, !lost, search, loss);
        if (supersededAt + limits.grace() < search.readAt()) verdict.count("views_older_than_grace");
    }

    /** An answer leaves after its request was sent, and if that was to a paused node, after the node woke. */
    private long earliestAnswer(Call call) {
        return pauses.stream()
                .filter(pause -> pause.node().equals(call.node())
                        && pause.start() < call.start()
                        && call.start() < pause.end()
                        && pause.end() < call.end())
                .mapToLong(Pause::end)
                .findAny()
                .orElse(call.start());
    }
}
