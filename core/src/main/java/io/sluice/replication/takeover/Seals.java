package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Deposes a writer: first its head, so that it publishes and trims no more, then its log, so that it acknowledges no more. */
public final class Seals {

    private final Fibers fibers;
    private final Requests requests;
    private final IntSupplier format;

    public Seals(Fibers fibers, Requests requests) {
        this(fibers, requests, Formats::written);
    }

    /** @param format the version that the bucket's cluster writes */
    Seals(Fibers fibers, Requests requests, IntSupplier format) {
        this.format = format;
        this.fibers = fibers;
        this.requests = requests;
    }

    /** Returns the head as sealed, which is final. {@code seen} is any version of it. */
    public Stored<Head> sealHead(Stored<Head> seen) {
        Stored<Head> head = seen;
        while (!head.value().sealed()) head = replace(head, head.value().seal(Head.LOG_OPEN));
        return head;
    }

    /** Replaces the head by its {@link Head#freeing}, unless it has changed. Returns what is stored then. */
    Stored<Head> tryFree(Stored<Head> seen, Set<ShardId> shards) {
        return replace(seen, seen.value().freeing(shards));
    }

    /**
     * No takeover can pass a damaged or missing head, and only its writer knows what it said. That calls this once it has ended, with the last head
     * that it knows to be stored, and so has trimmed nothing beyond. It is put back sealed, since the damage may hide a seal.
     */
    public void mendHead(Head last) {
        String key = Keys.head(last.writer());
        BlobStore.Blob found = requests.get(key);
        if (!isDamaged(found)) return;
        requests.write(
                key,
                last.seal(Head.LOG_OPEN).encode(),
                found == null ? BlobStore.Condition.ABSENT : new BlobStore.Condition.Matches(found.etag()));
    }

    public boolean hasDamagedHead(String writer) {
        return isDamaged(requests.get(Keys.head(writer)));
    }

    private static boolean isDamaged(BlobStore.@Nullable Blob head) {
        if (head == null) return true;
        try {
            var _ = Head.decode(head.bytes());
            return false;
        } catch (CorruptDataException e) {
            return !(e instanceof UnknownFieldException);
        }
    }

    /**
     * Notes in the head where the log's seal is. Once slots are deleted, looking for it would find a gap first. Nobody
     * waits for this, so it spends no requests on reading ahead.
     */
    public Head recordLogEnd(Stored<Head> sealed) {
        Stored<Head> head = sealed;
        while (head.value().logEnd() == Head.LOG_OPEN)
            head = replace(head, head.value().seal(endOfUnneededLog(head.value())));
        return head.value();
    }

    private long endOfUnneededLog(Head head) {
        return new LogSurvey(fibers, requests, head.writer(), head.logStart(), 0)
                .run(Long.MAX_VALUE, (slot, _) -> trySeal(head.writer(), slot))
                .range()
                .to();
    }

    /** The first reads of a log. They may be sent before its head is sealed, and count if that head has the same start. */
    record FirstLook(long logStart, LogSurvey survey, LaterSlots later) {}

    FirstLook lookAtLog(Head head, long memoryBytes) {
        LaterSlots later = new LaterSlots(fibers, requests, head.writer());
        LogSurvey survey = new LogSurvey(fibers, requests, head.writer(), head.logStart(), memoryBytes);
        return new FirstLook(head.logStart(), survey.begin(), later);
    }

    /**
     * Creates the seal in the first slot that was never stored, or finds it there. A slot that was stored and is gone is marked as
     * lost, so that every later takeover finds the same log. The head is sealed. See {@link LogSurvey} for the memory.
     *
     * @param witnessed how many slots {@link Witnesses} know of
     */
    SealedLog sealLog(Head head, long memoryBytes, CompletableFuture<Long> witnessed) {
        return sealLog(head, lookAtLog(head, memoryBytes), memoryBytes, witnessed);
    }

    SealedLog sealLog(Head head, FirstLook look, long memoryBytes, CompletableFuture<Long> witnessed) {
        // The writer has published since, and may have deleted the slots that were found free.
        if (look.logStart() != head.logStart()) return sealLog(head, memoryBytes, witnessed);
        String writer = head.writer();
        LostTail tail = new LostTail(fibers, witnessed);
        return look.survey().run(Long.MAX_VALUE, (slot, reads) -> {
            boolean proven = look.later().proveStored(slot, reads);
            boolean wasStored = proven || tail.beginsAt(slot);
            // That may have been since the read. A marker that it refuses now could land once cleanup has freed
            // the slot.
            BlobStore.Blob arrived = wasStored ? requests.get(Keys.log(writer, slot)) : null;
            if (arrived != null) return arrived.bytes();
            // Cleanup notes the log's end in the head before it deletes a slot.
            boolean lost = wasStored && Stored.head(requests, writer).value().logEnd() == Head.LOG_OPEN;
            if (lost && !proven) tail.markFrom(slot, each -> tryFill(writer, each, LogSlot.lost()));
            return lost ? tryFill(writer, slot, LogSlot.lost()) : trySeal(writer, slot);
        });
    }

    /**
     * Looks at a range that an earlier takeover sealed, or that its writer forfeited.
     *
     * @param stillNeeded asked after a slot was found missing, to tell a loss from cleanup
     */
    SealedLog survey(Owner.LogRange range, long memoryBytes, BooleanSupplier stillNeeded) {
        SealedLog log = new LogSurvey(fibers, requests, range.writer(), range.from(), memoryBytes)
                .run(range.to(), (slot, _) -> {
                    if (stillNeeded.getAsBoolean()) return tryFill(range.writer(), slot, LogSlot.lost());
                    throw SealedLog.gone(Keys.log(range.writer(), slot));
                });
        if (!log.range().equals(range))
            throw SealedLog.gone(Keys.log(range.writer(), log.range().to()));
        return log;
    }

    private byte[] trySeal(String writer, long slot) {
        return tryFill(writer, slot, LogSlot.SEAL.encodeFor(Keys.log(writer, slot), format.getAsInt()));
    }

    /** Returns what the slot holds afterwards: these bytes, or others that got there first. */
    private byte[] tryFill(String writer, long slot, byte[] bytes) {
        return switch (requests.write(Keys.log(writer, slot), bytes, BlobStore.Condition.ABSENT)) {
            case Requests.Outcome.Won _ -> bytes;
            case Requests.Outcome.Lost lost -> lost.stored().bytes();
        };
    }

    private Stored<Head> replace(Stored<Head> old, Head next) {
        return switch (requests.write(Keys.head(next.writer()), next.encode(format.getAsInt()), old.unchanged())) {
            case Requests.Outcome.Won won -> new Stored<>(next, won.etag());
            case Requests.Outcome.Lost lost -> Stored.of(lost.stored(), Head::decode);
        };
    }
}
