package io.sluice.write.primary;

import java.util.ArrayDeque;
import java.util.Deque;

/** When a primary wrote and published its latest checkpoints, so that a request which was held up can tell what came after it. Thread-safe. */
final class WriteTimes {
    /** Longer than any request is held. */
    private static final long KEPT_MILLIS = 120_000;

    private record Checkpoint(long lastSeqNo, long lastWriteMillis, long publishedMillis) {}

    /** The first stands for all that is older or was inherited, which may have been published at any time. */
    private final Deque<Checkpoint> published = new ArrayDeque<>();

    private long lastWriteMillis;
    private Checkpoint captured;

    /** All that is known of an earlier primary's writes is that they are over by now. */
    WriteTimes(long nowMillis) {
        lastWriteMillis = nowMillis;
        captured = new Checkpoint(-1, nowMillis, nowMillis);
    }

    synchronized void onTakenOver(long lastSeqNo) {
        published.clear();
        published.add(new Checkpoint(lastSeqNo, lastWriteMillis, Long.MIN_VALUE));
    }

    synchronized void onWrite(long nowMillis) {
        lastWriteMillis = nowMillis;
    }

    synchronized void onCaptured(long lastSeqNo) {
        captured = new Checkpoint(lastSeqNo, lastWriteMillis, Long.MAX_VALUE);
    }

    synchronized void onPublished(long nowMillis) {
        if (published.isEmpty() || captured.lastSeqNo() <= published.getLast().lastSeqNo()) return;
        published.add(new Checkpoint(captured.lastSeqNo(), captured.lastWriteMillis(), nowMillis));
        Checkpoint oldest = published.removeFirst();
        while (nowMillis - published.getFirst().publishedMillis() > KEPT_MILLIS) oldest = published.removeFirst();
        published.addFirst(oldest);
    }

    /** No higher sequence number was published by that time. */
    synchronized long lastPublishedAt(long millis) {
        return published.reversed().stream()
                .filter(checkpoint -> checkpoint.publishedMillis() <= millis)
                .findFirst()
                .orElse(published.getFirst())
                .lastSeqNo();
    }

    /** The operation is no younger than this time. */
    synchronized long writtenBy(long seqNo) {
        return published.stream()
                .filter(checkpoint -> checkpoint.lastSeqNo() >= seqNo)
                .mapToLong(Checkpoint::lastWriteMillis)
                .findFirst()
                .orElse(lastWriteMillis);
    }
}
