package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.GiveUp;
import io.sluice.runtime.Clock;

/**
 * Decides when to give up an upload that one shard's next checkpoint waits for. That shard holds back the start of the log, and
 * the writer's other shards stop once the log is full. A shard that forfeits keeps its own slots and frees the start.
 */
final class StuckUpload implements GiveUp {
    private static final long PATIENCE_MILLIS = 5_000;

    /** The first may be of a try that began in an outage. */
    private static final int FAILURES_AFTER_HEAD = 2;

    private static final long NOT_ASKED = Long.MAX_VALUE;

    private final Clock clock;
    private final Writer writer;
    private final UnpublishedRecords unpublished;
    private long failingSince = Long.MAX_VALUE;
    private long provingHead = NOT_ASKED;
    private int failuresAfterHead;

    StuckUpload(Clock clock, Writer writer, UnpublishedRecords unpublished) {
        this.clock = clock;
        this.writer = writer;
        this.unpublished = unpublished;
    }

    @Override
    public boolean after(BlobException.Kind kind, int failures) {
        failingSince = Math.min(failingSince, clock.millis());
        if (clock.millis() - failingSince < PATIENCE_MILLIS || writer.tenures().size() == 1 || !unpublished.pinLog())
            return false;
        // A forfeit helps nobody while every write fails, so a head must get through first.
        if (provingHead == NOT_ASKED) provingHead = writer.publisher().askForHead();
        return writer.publisher().head().counter() >= provingHead && ++failuresAfterHead >= FAILURES_AFTER_HEAD;
    }
}
