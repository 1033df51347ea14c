package io.sluice.replication.takeover;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Wins a shard's next term: it ends the present one, by release or by seals, and then replaces the owner record. */
public final class Takeover {
    private static final long RELEASE_POLL_MILLIS = 500;

    /** A release takes a moment. An owner that has not made one by now is not going to. */
    private static final long RELEASE_PATIENCE_MILLIS = 10_000;

    /** The new owner record, and the log records to replay on top of its base. */
    public record Won(Stored<Owner> owner, List<byte[]> records) {}

    /** What the controller wants of this takeover. It is asked again before each step that cannot be undone. */
    public interface Order {
        /** Throws {@link CancellationException} if the order no longer stands against an owner of this term. */
        void check(long ownerTerm);

        /** Whether to give the owner time to release the shard. */
        boolean awaitsRelease();

        /** Waits for news of a release, at most that long. */
        void awaitNews(long millis);
    }

    private record Deposed(Head head, Seals.SealedLog log) {}

    private final Fibers fibers;
    private final Requests requests;
    private final Seals seals;

    /** A writer's shards fail over together, and share the work of sealing it. */
    private final Map<String, CompletableFuture<Deposed>> deposing = new HashMap<>();

    public Takeover(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        // A conditional write that was sent is followed until its outcome is known.
        this.requests = bucket.requests(Priority.URGENT, () -> true);
        this.seals = new Seals(fibers, requests);
    }

    /** Throws {@link CancellationException} if the order falls. {@code writer} has a head already, or is the tombstone. */
    public Won claim(ShardId shard, Supplier<String> writer, Order order) {
        Stored<Owner> present = Stored.owner(requests, shard);
        while (true) {
            order.check(present == null ? 0 : present.value().term());
            if (present != null && present.value().isTombstone()) return new Won(present, List.of());
            long term = present == null ? 1 : present.value().term() + 1;
            Ending ending =
                    present == null ? new Ending(Owner.Base.EMPTY, List.of()) : endTerm(shard, present.value(), order);
            if (ending == null) {
                present = Stored.owner(requests, shard);
                continue;
            }
            Owner next = new Owner(term, writer.get(), ending.base());
            switch (requests.write(
                    Keys.owner(shard),
                    next.encode(),
                    present == null ? BlobStore.Condition.ABSENT : present.unchanged())) {
                case Requests.Outcome.Won won -> {
                    return new Won(new Stored<>(next, won.etag()), recordsOf(shard, ending));
                }
                case Requests.Outcome.Lost lost -> present = Stored.of(lost.stored(), Owner::decode);
            }
        }
    }

    /**
     * Ends a term that this node won and has opened no primary in, because its index is deleted. No seal is needed, since
     * the only writer that could publish in that term is the caller's. A lost write means that another node came first.
     */
    public void retireUnopened(ShardId shard, Stored<Owner> own) {
        Owner tombstone =
                new Owner(own.value().term() + 1, Owner.TOMBSTONE, own.value().base());
        requests.write(Keys.owner(shard), tombstone.encode(), own.unchanged());
    }

    private record Ending(Owner.Base base, List<LogSlot.Item> log) {}

    /** Null if the owner record has been replaced meanwhile. */
    private @Nullable Ending endTerm(ShardId shard, Owner owner, Order order) {
        long deadline = fibers.millis() + RELEASE_PATIENCE_MILLIS;
        while (order.awaitsRelease() && fibers.millis() < deadline) {
            order.awaitNews(RELEASE_POLL_MILLIS);
            Head head = Stored.head(requests, owner.writer()).value();
            Head.Entry entry = head.entry(shard, owner.term());
            if (entry != null && entry.released()) return new Ending(Owner.Base.of(entry, null), List.of());
            if (head.sealed()) break;
            // An owner that has published nothing cannot release, but it can retire its own term.
            if (entry == null
                    && !owner.equals(Objects.requireNonNull(Stored.owner(requests, shard))
                            .value())) return null;
            order.check(owner.term());
        }
        Stored<Head> seen = deposing.containsKey(owner.writer()) ? null : Stored.head(requests, owner.writer());
        Head.Entry released = seen == null ? null : seen.value().entry(shard, owner.term());
        if (released != null && released.released()) return new Ending(Owner.Base.of(released, null), List.of());
        order.check(owner.term());
        Deposed deposed = depose(owner.writer(), seen);
        Head.Entry entry = deposed.head().entry(shard, owner.term());
        if (entry == null) {
            // It never published in its term, so it took no writes, and the base stays as it was.
            Owner.LogRange inherited = owner.base().log();
            return new Ending(owner.base(), inherited == null ? List.of() : seals.read(inherited));
        }
        if (entry.released()) return new Ending(Owner.Base.of(entry, null), List.of());
        return new Ending(
                Owner.Base.of(entry, deposed.log().range()), deposed.log().items());
    }

    /** {@code seen} is null only while another shard's takeover is deposing the writer. */
    private Deposed depose(String writer, @Nullable Stored<Head> seen) {
        CompletableFuture<Deposed> shared = deposing.computeIfAbsent(
                writer,
                _ -> fibers.supply(() -> {
                    try {
                        Head head = seals.sealHead(Objects.requireNonNull(seen)).value();
                        return new Deposed(head, seals.sealLog(head));
                    } finally {
                        deposing.remove(writer);
                    }
                }));
        return fibers.await(shared);
    }

    /** The log also has other shards' records, and perhaps this shard's from an earlier stay on the same writer. */
    private static List<byte[]> recordsOf(ShardId shard, Ending ending) {
        Pointer checkpoint = ending.base().checkpoint();
        return ending.log().stream()
                .filter(item -> item.shard().equals(shard)
                        && checkpoint != null
                        && item.term() == checkpoint.id().term())
                .map(LogSlot.Item::payload)
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
