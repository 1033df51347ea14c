package io.sluice.write.rebuild;

import io.sluice.error.SluiceException;
import io.sluice.write.Document;
import io.sluice.write.StoredValues;
import io.sluice.write.message.FeedState;
import io.sluice.write.primary.ChangeRun;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A feed's state once the target has answered a run. The answer is the reason for each id that it refused. */
final class RunOutcome {
    /** Among all the shards. */
    private static final int MOST_REASONS = 100;

    private static final int MAX_REASON_CHARS = 500;

    private RunOutcome() {}

    /** The cursor stops before the first refusal that there is no room for. */
    static FeedState of(FeedState before, ChangeRun run, Map<String, SluiceException> reasons, int sourceShards) {
        Map<String, FeedState.Refusal> refused = new LinkedHashMap<>();
        before.refused().forEach(refusal -> refused.put(refusal.id(), refusal));
        long cursor = run.throughSeqNo();
        int taken = 0;
        for (ChangeRun.Change change : run.changes()) {
            String id = change.key().id();
            SluiceException cause = change.key().isDocument() ? reasons.get(id) : null;
            Document document = change.document();
            if (cause == null || document == null) {
                if (change.key().isDocument()) refused.remove(id);
            } else if (refused.size() < FeedState.mostRefusals(sourceShards) || refused.containsKey(id)) {
                refused.put(
                        id,
                        new FeedState.Refusal(
                                id,
                                document.routing(),
                                brief(StoredValues.withheldFrom(cause).reason()),
                                cause.type().equals(FeedState.Refusal.COLLISION)));
            } else {
                cursor = change.seqNo() - 1;
                break;
            }
            taken++;
        }
        List<FeedState.Refusal> kept = new ArrayList<>();
        for (FeedState.Refusal refusal : refused.values()) {
            boolean explained = kept.size() < Math.max(1, MOST_REASONS / sourceShards);
            kept.add(
                    explained
                            ? refusal
                            : new FeedState.Refusal(refusal.id(), refusal.routing(), null, refusal.collides()));
        }
        long left = run.left() + run.changes().size() - taken;
        return new FeedState(
                cursor, before.done() + taken, left, before.following() || cursor == run.asOfSeqNo(), kept);
    }

    static String brief(String reason) {
        return reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
    }

    /** For a run of documents that were refused before, which is no progress. */
    static FeedState ofRetry(FeedState before, ChangeRun run, Map<String, SluiceException> reasons, int sourceShards) {
        return new FeedState(
                before.cursor(),
                before.done(),
                before.left(),
                before.following(),
                of(before, run, reasons, sourceShards).refused());
    }
}
