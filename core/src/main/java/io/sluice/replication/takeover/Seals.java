package io.sluice.replication.takeover;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Deposes a writer: first its head, so that it publishes and trims no more, then its log, so that it acknowledges no more. */
public final class Seals {
    /** About the slots between two refreshes, so that one round of reads usually finds the end. */
    private static final int FIRST_WINDOW = 14;

    private static final int WINDOW = 32;

    /** A sealed log: its records from {@code range.from()} on. */
    public record SealedLog(Owner.LogRange range, List<LogSlot.Item> items) {}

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
                    head, head.value().seal(sealLog(head.value(), 1, 1).range().to()));
        return head.value();
    }

    /** Creates the seal in the first free slot, or finds it there. The head is sealed. */
    public SealedLog sealLog(Head head) {
        return sealLog(head, FIRST_WINDOW, WINDOW);
    }

    private SealedLog sealLog(Head head, int firstWindow, int laterWindow) {
        List<LogSlot.Item> items = new ArrayList<>();
        long slot = head.logStart();
        for (int window = firstWindow; ; window = laterWindow) {
            for (CompletableFuture<Optional<LogSlot>> read : readAhead(head.writer(), slot, slot + window)) {
                long number = slot++;
                LogSlot content = fibers.await(read).orElseGet(() -> trySeal(head.writer(), number));
                if (content.seal())
                    return new SealedLog(new Owner.LogRange(head.writer(), head.logStart(), number), items);
                items.addAll(content.items());
            }
        }
    }

    /** Reads a range that an earlier takeover sealed. A gap means that the shard has moved on and the log is gone. */
    List<LogSlot.Item> read(Owner.LogRange range) {
        List<LogSlot.Item> items = new ArrayList<>();
        for (long from = range.from(); from < range.to(); from += WINDOW) {
            for (CompletableFuture<Optional<LogSlot>> read :
                    readAhead(range.writer(), from, Math.min(range.to(), from + WINDOW))) {
                items.addAll(fibers.await(read)
                        .filter(slot -> !slot.seal())
                        .orElseThrow(() -> new CancellationException("the log of " + range.writer() + " is gone"))
                        .items());
            }
        }
        return items;
    }

    private List<CompletableFuture<Optional<LogSlot>>> readAhead(String writer, long from, long to) {
        return LongStream.range(from, to)
                .mapToObj(slot -> fibers.supply(() -> Optional.ofNullable(requests.get(Keys.log(writer, slot)))
                        .map(blob -> LogSlot.decode(blob.bytes()))))
                .toList();
    }

    /** Returns what the slot holds afterwards: the seal, or a record that got there first. */
    private LogSlot trySeal(String writer, long slot) {
        return switch (requests.write(Keys.log(writer, slot), LogSlot.SEAL.encode(), BlobStore.Condition.ABSENT)) {
            case Requests.Outcome.Won _ -> LogSlot.SEAL;
            case Requests.Outcome.Lost lost -> LogSlot.decode(lost.stored().bytes());
        };
    }

    private Stored<Head> replace(Stored<Head> old, Head next) {
        return switch (requests.write(Keys.head(next.writer()), next.encode(), old.unchanged())) {
            case Requests.Outcome.Won won -> new Stored<>(next, won.etag());
            case Requests.Outcome.Lost lost -> Stored.of(lost.stored(), Head::decode);
        };
    }
}
