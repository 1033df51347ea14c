package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.Freshness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When a shard's latest checkpoints were written and published, so that a request which was held up can tell what came after it. Thread-safe. */
final class WriteTimes {
    /**
     * Its writes were made no later, and it was published no earlier, than these times. The first is by the monotonic clock, which never makes
     * an age too large. The second is by the {@link SendTimeClock}, which never makes one too small.
     *
     * @param firstWriteMillis when the first write was made that the checkpoint before it lacks, or {@link #LONG_AGO} if it is inherited
     */
    private record Checkpoint(long lastSeqNo, long lastWriteMillis, long publishedMillis, long firstWriteMillis) {
        Checkpoint(long lastSeqNo, long lastWriteMillis, long publishedMillis) {
            this(lastSeqNo, lastWriteMillis, publishedMillis, LONG_AGO);
        }
    }

    private static final long LONG_AGO = Long.MIN_VALUE;

    /** A checkpoint as it is told to another node, whose clock has nothing in common with this one's. */
    record Ages(long lastSeqNo, long lastWriteMillis, long publishedMillis) {
        static Ages readFrom(Decoder in) {
            return new Ages(in.fixedLong(), in.fixedLong(), in.fixedLong());
        }

        void writeTo(Encoder out) {
            out.fixedLong(lastSeqNo).fixedLong(lastWriteMillis).fixedLong(publishedMillis);
        }
    }

    /** The first stands for all that is older, which may have been published at any time. */
    private final Deque<Checkpoint> published = new ArrayDeque<>();

    /** Those of earlier primaries, until it is known how much of them this one has. */
    private List<Checkpoint> inherited = List.of();

    /** The last sequence number that it inherited. */
    private @Nullable Long takenOverAt;

    private final LongSupplier aheadMillis;
    private final long aheadAtFirstMillis;
    private long lastWriteMillis;
    private long firstUncapturedMillis = LONG_AGO;
    private Checkpoint captured;

    /**
     * Until it is told more, all that it knows of an earlier primary's writes is that they are over by now. Callers' times are monotonic.
     *
     * @param aheadMillis as {@link SendTimeClock#aheadMillis}
     */
    WriteTimes(long nowMillis, LongSupplier aheadMillis) {
        this.aheadMillis = aheadMillis;
        aheadAtFirstMillis = aheadMillis.getAsLong();
        lastWriteMillis = nowMillis;
        captured = new Checkpoint(-1, nowMillis, nowMillis);
    }

    /** It has replayed the log, and has made no write of its own. */
    synchronized void onTakenOver(long lastSeqNo, long nowMillis) {
        if (published.isEmpty()) published.add(new Checkpoint(lastSeqNo, lastWriteMillis, postmarkOf(nowMillis)));
        takenOverAt = lastSeqNo;
        prependInherited();
    }

    /** The predecessor gave those ages at some instant between the two times, so each date errs on its safe side. */
    synchronized void inherit(List<Ages> checkpoints, long askedMillis, long answeredMillis) {
        inherited = checkpoints.stream()
                .map(ages -> new Checkpoint(
                        ages.lastSeqNo(),
                        answeredMillis - ages.lastWriteMillis() + errorOf(ages.lastWriteMillis()),
                        askedMillis + aheadAtFirstMillis - ages.publishedMillis() - errorOf(ages.publishedMillis())))
                .toList();
        prependInherited();
    }

    /** For rounding, and for clocks whose rates differ by a thousandth. */
    private static long errorOf(long ageMillis) {
        return 1 + ageMillis / 1_000;
    }

    /** A deposed primary may have tried to publish writes that were never saved, and whose numbers are now given again. */
    private void prependInherited() {
        if (takenOverAt == null) return;
        for (Checkpoint old : inherited.reversed())
            published.addFirst(new Checkpoint(
                    Math.min(old.lastSeqNo(), takenOverAt), old.lastWriteMillis(), old.publishedMillis()));
        inherited = List.of();
    }

    synchronized List<Ages> ages(long nowMillis) {
        return published.stream()
                .map(checkpoint -> new Ages(
                        checkpoint.lastSeqNo(),
                        nowMillis - checkpoint.lastWriteMillis(),
                        postmarkOf(nowMillis) - checkpoint.publishedMillis()))
                .toList();
    }

    synchronized void onWrite(long nowMillis) {
        lastWriteMillis = nowMillis;
        firstUncapturedMillis = Math.min(firstUncapturedMillis, nowMillis);
    }

    synchronized void onCaptured(long lastSeqNo) {
        captured = new Checkpoint(lastSeqNo, lastWriteMillis, Long.MAX_VALUE, firstUncapturedMillis);
        firstUncapturedMillis = Long.MAX_VALUE;
    }

    /** A copy may serve the last capture from now on, long before this primary hears that it is published. */
    synchronized void onPublishing(long nowMillis) {
        if (!published.isEmpty() && captured.lastSeqNo() <= published.getLast().lastSeqNo()) return;
        long postmark = postmarkOf(nowMillis);
        published.add(new Checkpoint(
                captured.lastSeqNo(), captured.lastWriteMillis(), postmark, captured.firstWriteMillis()));
        Checkpoint oldest = published.removeFirst();
        while (!published.isEmpty() && postmark - published.getFirst().publishedMillis() > SafetyTimes.WRITE_TIMES_KEPT)
            oldest = published.removeFirst();
        published.addFirst(oldest);
    }

    /** No higher sequence number was published by that time. */
    synchronized long lastPublishedAt(long millis) {
        long postmark = postmarkOf(millis);
        return published.reversed().stream()
                .filter(checkpoint -> checkpoint.publishedMillis() <= postmark)
                .findFirst()
                .orElse(published.getFirst())
                .lastSeqNo();
    }

    /**
     * A reader at that time needs so many of the writes that have since been published, or it may lack one that was overdue. It allows
     * for no refresh interval, since that may have been any.
     */
    synchronized long lastOverdueAt(long millis) {
        long previousWrite = LONG_AGO;
        long last = -1;
        for (Checkpoint checkpoint : published) {
            if (Math.max(previousWrite, checkpoint.firstWriteMillis()) >= millis - Freshness.LIMIT_MILLIS) break;
            last = checkpoint.lastSeqNo();
            previousWrite = checkpoint.lastWriteMillis();
        }
        return last;
    }

    /**
     * The last write that a deletion which began at that time may take. That is the last one published, unless its checkpoint was
     * overdue. The deletion has then waited, and takes all that was written before it.
     */
    synchronized long lastDeletableAt(long millis) {
        long last = lastPublishedAt(millis);
        long overdue = lastOverdueAt(millis);
        if (overdue <= last) return last;
        return published.stream()
                .filter(checkpoint -> checkpoint.lastWriteMillis() <= millis)
                .mapToLong(Checkpoint::lastSeqNo)
                .reduce(overdue, Math::max);
    }

    /** The operation is no younger than this time. */
    synchronized long writtenBy(long seqNo) {
        return published.stream()
                .filter(checkpoint -> checkpoint.lastSeqNo() >= seqNo)
                .mapToLong(Checkpoint::lastWriteMillis)
                .min()
                .orElse(lastWriteMillis);
    }

    private long postmarkOf(long millis) {
        return millis + aheadMillis.getAsLong();
    }
}
