package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Walks along a log to learn which slots exist and how long they are. It reads many at once, and so only the start of
 * each: the log may be far larger than the heap. Slots that arrive whole are kept, which spares a short log a second read.
 */
final class LogSurvey {
    /** About the slots between two refreshes, so that one round of reads usually finds the end. */
    private static final int FIRST_WINDOW = 14;

    /** While the store refuses requests, a log has few slots, and each read past its end costs a turn. */
    private static final int SPARING_WINDOW = 4;

    private static final int WIDEST_WINDOW = 112;

    /** More than a seal takes, and enough to tell how large a slot is when it is unpacked. */
    private static final int LEAST_START_BYTES = 64;

    private final Fibers fibers;
    private final Requests requests;
    private final String writer;
    private final long from;
    private final long memoryBytes;
    private final List<SealedLog.Slot> slots = new ArrayList<>();
    private long keptBytes;
    private @Nullable List<CompletableFuture<Optional<BlobStore.Start>>> firstReads;

    /** It reads {@code memoryBytes} at a time, and keeps as much. With none, it spends no requests on reading ahead. */
    LogSurvey(Fibers fibers, Requests requests, String writer, long from, long memoryBytes) {
        this.fibers = fibers;
        this.requests = requests;
        this.writer = writer;
        this.from = from;
        this.memoryBytes = memoryBytes;
    }

    /** What to do about a slot that was free when it was read. */
    @FunctionalInterface
    interface WhenFree {
        /**
         * Returns what the slot holds now.
         *
         * @param later the reads of the slots right after it, in order
         */
        byte[] fill(long slot, List<CompletableFuture<Optional<BlobStore.Start>>> later);
    }

    /** Sends the first reads ahead of a {@link #run} that goes on to the seal. */
    LogSurvey begin() {
        firstReads = readAhead(firstWindow());
        return this;
    }

    /** Goes on to the seal, or to the slot {@code to}. */
    SealedLog run(long to, WhenFree whenFree) {
        for (int window = firstWindow(); next() < to; window = Math.min(2 * window, widestWindow())) {
            var reads = firstReads != null && slots.isEmpty() ? firstReads : readAhead(Math.min(window, to - next()));
            for (int i = 0; i < reads.size(); i++) {
                var later = reads.subList(i + 1, reads.size());
                BlobStore.Start start = fibers.await(reads.get(i)).orElseGet(() -> whole(whenFree.fill(next(), later)));
                String key = Keys.log(writer, next());
                if (start.length() <= LEAST_START_BYTES && LogSlot.isSeal(key, start.bytes())) return found();
                slots.add(slot(key, start));
            }
        }
        return found();
    }

    private int firstWindow() {
        return Math.min(requests.areScarce() ? SPARING_WINDOW : FIRST_WINDOW, widestWindow());
    }

    private int widestWindow() {
        return memoryBytes == 0 ? 1 : WIDEST_WINDOW;
    }

    private SealedLog.Slot slot(String key, BlobStore.Start start) {
        int length = Math.toIntExact(start.length());
        try {
            int plainLength = LogSlot.plainLength(start.bytes(), length);
            if (!start.isWhole() || keptBytes + plainLength > memoryBytes)
                return new SealedLog.Slot(key, length, plainLength, null);
            LogSlot content = LogSlot.decoderAt(key).apply(start.bytes());
            keptBytes += plainLength;
            return new SealedLog.Slot(key, length, plainLength, content);
        } catch (CorruptDataException _) {
            // Sealing needs no records. Each replay reads it again, and judges what the damage means for its shard.
            return new SealedLog.Slot(key, length, length, null);
        }
    }

    private List<CompletableFuture<Optional<BlobStore.Start>>> readAhead(long count) {
        int startBytes = (int) Math.max(LEAST_START_BYTES, memoryBytes / count);
        return LongStream.range(next(), next() + count)
                .mapToObj(slot ->
                        fibers.supply(() -> Optional.ofNullable(requests.getStart(Keys.log(writer, slot), startBytes))))
                .toList();
    }

    private static BlobStore.Start whole(byte[] bytes) {
        return new BlobStore.Start(bytes, bytes.length);
    }

    private long next() {
        return from + slots.size();
    }

    private SealedLog found() {
        return new SealedLog(new Owner.LogRange(writer, from, next()), slots);
    }
}
