package io.sluice.replication.takeover;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;

/** Deposes a writer: first its head, so that it publishes and trims no more, then its log, so that it acknowledges no more. */
public final class Seals {

    private final Fibers fibers;
    private final Requests requests;

    public Seals(Fibers fibers, Requests requests) {
        this.fibers = fibers;
        this.requests = requests;
    }

    /** Returns the head as sealed, which is final. {@code seen} is any version of it. */
    public Stored<Head> sealHead(Stored<Head> seen) {
        Stored<Head> head = seen;
        while (!head.value().sealed()) head = replace(head, head.value().seal(Head.LOG_OPEN));
        return head;
    }

    /**
     * Notes in the head where the log's seal is. Once slots are deleted, looking for it would find a gap first. Nobody
     * waits for this, so it spends no requests on reading ahead.
     */
    public Head recordLogEnd(Stored<Head> sealed) {
        Stored<Head> head = sealed;
        while (head.value().logEnd() == Head.LOG_OPEN)
            head = replace(
                    head, head.value().seal(sealLog(head.value(), 0).range().to()));
        return head.value();
    }

    /** Creates the seal in the first free slot, or finds it there. The head is sealed. See {@link LogSurvey} for the memory. */
    SealedLog sealLog(Head head, long memoryBytes) {
        return new LogSurvey(fibers, requests, head.writer(), head.logStart(), memoryBytes)
                .run(Long.MAX_VALUE, this::trySeal);
    }

    /** Looks at a range that an earlier takeover sealed, or that its writer forfeited. */
    SealedLog survey(Owner.LogRange range, long memoryBytes) {
        SealedLog log = new LogSurvey(fibers, requests, range.writer(), range.from(), memoryBytes)
                .run(range.to(), key -> {
                    throw SealedLog.gone(key);
                });
        if (!log.range().equals(range))
            throw SealedLog.gone(Keys.log(range.writer(), log.range().to()));
        return log;
    }

    /** Returns what the slot holds afterwards: the seal, or records that got there first. */
    private byte[] trySeal(String key) {
        byte[] seal = LogSlot.SEAL.encode();
        return switch (requests.write(key, seal, BlobStore.Condition.ABSENT)) {
            case Requests.Outcome.Won _ -> seal;
            case Requests.Outcome.Lost lost -> lost.stored().bytes();
        };
    }

    private Stored<Head> replace(Stored<Head> old, Head next) {
        return switch (requests.write(Keys.head(next.writer()), next.encode(), old.unchanged())) {
            case Requests.Outcome.Won won -> new Stored<>(next, won.etag());
            case Requests.Outcome.Lost lost -> Stored.of(lost.stored(), Head::decode);
        };
    }
}
