package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Requests;
import io.sluice.format.Bundle;
import io.sluice.runtime.Clock;
import java.util.function.Consumer;

/**
 * Decides when to give up an upload that one shard's next checkpoint waits for. That shard holds back the start of the log, and
 * the writer's other shards stop once the log is full. A shard that forfeits keeps its own slots and frees the start.
 */
final class StuckUpload {
    private static final long PATIENCE_MILLIS = 5_000;

    /** The first may be of a try that began in an outage. */
    private static final int FAILURES_AFTER_HEAD = 2;

    /** A try that takes in no byte for so long is not merely slow, and a head that takes as long shows an outage. */
    private static final long SILENCE_MILLIS = 2_000;

    private static final long IDLE_MILLIS = 60_000;
    private static final long NOT_ASKED = Long.MAX_VALUE;

    private final Clock clock;
    private final Writer writer;
    private final UnpublishedRecords unpublished;
    private final Consumer<BlobException> forfeit;
    private long failingSince = Long.MAX_VALUE;
    private long provingHead = NOT_ASKED;
    private int failuresAfterHead;

    /** Whether a try has failed, with no sign of an outage since. */
    private boolean suspect;

    private long pinningSince = Long.MAX_VALUE;
    private long progress;
    private long progressAt;
    private long awaitedHead;
    private long headAskedAt;

    StuckUpload(Clock clock, Writer writer, UnpublishedRecords unpublished, Consumer<BlobException> forfeit) {
        this.clock = clock;
        this.writer = writer;
        this.unpublished = unpublished;
        this.forfeit = forfeit;
        this.progressAt = clock.millis();
    }

    /** The requests with which to store that bundle. */
    Requests watch(Requests requests, Bundle bundle) {
        return requests.givingUp((_, _) -> hasFailedEnough()).onlyWhile(() -> {
            // Under throttling a try may only be waiting its turn.
            if (requests.areScarce()) suspect = false;
            if (!isUnanswered(bundle.progress())) return true;
            forfeit.accept(new BlobException(
                    BlobException.Kind.UNKNOWN, "the store does not answer the upload of " + bundle.key(), null));
            return false;
        });
    }

    /** Each try waits twice as long as the last, so this does not wait for them to fail while others' writes are refused. */
    private boolean isUnanswered(long latestProgress) {
        long now = clock.millis();
        if (latestProgress != progress) progressAt = now;
        progress = latestProgress;
        if (!suspect || !holdsUpOthers()) {
            pinningSince = Long.MAX_VALUE;
            return false;
        }
        pinningSince = Math.min(pinningSince, now);
        if (writer.publisher().head().counter() < awaitedHead) {
            suspect = now - headAskedAt < SILENCE_MILLIS;
            return false;
        }
        if (now - pinningSince >= PATIENCE_MILLIS
                && now - progressAt >= SILENCE_MILLIS
                && writer.log().refusal(true) != null) return true;
        if (awaitedHead == 0 || now - headAskedAt >= SILENCE_MILLIS / 2) {
            awaitedHead = writer.publisher().askForHead();
            headAskedAt = now;
        }
        return false;
    }

    /** Shards that are idle, or just as stuck, would gain nothing. */
    private boolean holdsUpOthers() {
        return unpublished.pinLog() && writer.primaryTerms().stream().anyMatch(other -> other.wouldUseLog(IDLE_MILLIS));
    }

    private boolean hasFailedEnough() {
        suspect = true;
        failingSince = Math.min(failingSince, clock.millis());
        if (clock.millis() - failingSince < PATIENCE_MILLIS
                || writer.primaryTerms().size() == 1
                || !unpublished.pinLog()) return false;
        // A forfeit helps nobody while every write fails, so a head must get through first.
        if (provingHead == NOT_ASKED) provingHead = writer.publisher().askForHead();
        return writer.publisher().head().counter() >= provingHead && ++failuresAfterHead >= FAILURES_AFTER_HEAD;
    }
}
