package io.sluice.check.judge;

import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.CopyGet;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.judge.WriteSequence.Applied;

/**
 * A get with {@code realtime=false} names no checkpoint. So each of a search's rules gives the least sequence number that its copy must
 * have had, and the answer must be the document as of that number or a later one.
 */
record CopyGetJudge(CopyGet get, WriteSequence ledger, Verdict verdict) {
    void requireAtLeast(Rule rule, long seqNo, Object why) {
        if (seqNo >= 0) verdict.check(rule, isAsOf(seqNo), get, why);
    }

    private boolean isAsOf(long least) {
        var history = ledger.historyOf(get.id());
        var then = history.floorEntry(least);
        Doc doc = get.doc();
        if (doc != null)
            return doc.id().equals(get.id()) && (then == null || doc.revision().seqNo() >= then.getKey());
        if (then == null) return true;
        long end = get.call().end();
        long last = ledger.ceiling(least, end);
        return history.subMap(then.getKey(), true, last, true).values().stream().anyMatch(Applied::deletes)
                || ledger.mayHide(get.id(), then.getKey(), last, end, Action.DELETE::equals);
    }
}
