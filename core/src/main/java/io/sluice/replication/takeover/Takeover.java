package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Hedging;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.BegunMark;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.runtime.Fibers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Wins a shard's next term: it ends the present one, by release, forfeit or seals, and then replaces the owner record. */
public final class Takeover {
    /** Enough for a takeover that replays nothing. */
    static final long LITTLE_MEMORY_BYTES = 64 << 10;

    private static final long RELEASE_POLL_MILLIS = 500;

    /** A release takes a moment. An owner that has not made one by now is not going to. */
    private static final long RELEASE_PATIENCE_MILLIS = 10_000;

    /** Shorter than a failed takeover waits for its next try, which must look at the log afresh. */
    private static final long DEPOSED_KEPT_MILLIS = 2_000;

    private static final long OVERTAKEN_POLL_MILLIS = 200;

    /** The new owner record, and the log records to replay on top of its base. */
    public record Won(Stored<Owner> owner, ShardLog log) {}

    /** A shard's last checkpoint, if it has any, and the records after that. */
    public record Remains(@Nullable Pointer checkpoint, ShardLog log) {}

    /** What the controller wants of this takeover. It is asked again before each step that cannot be undone. */
    public interface Order {
        /** Throws {@link CancellationException} if the order no longer stands against an owner of this term. */
        void check(long ownerTerm);

        /** Whether to give the owner time to release the shard. */
        boolean awaitsRelease();

        /** Waits for news of a release, at most that long. */
        void awaitNews(long millis);

        /** A term that the shard is known to have had, or 0. */
        long knownTerm();

        /** Whether no other order for the shard can have come before, as far as this node can tell. */
        boolean isFirst();

        /** False if the shard is taken only to end it. */
        boolean needsItsData();

        /** The least term to claim. */
        default long firstTerm() {
            return 1;
        }

        /** The latest term that this node has seen in the bucket meanwhile, or 0. */
        default long heardTerm() {
            return 0;
        }

        /** The writer that most likely holds the shard in the term which this order replaces, or null. */
        default @Nullable String heardHolder() {
            return null;
        }

        /** The entry by which a stored head has released that term with a final checkpoint, if this node has heard of one. */
        default Head.@Nullable Entry heardRelease(long term) {
            return null;
        }
    }

    /** The steps before a seal that change nothing, and so need not wait for the owner record. */
    private record HeadStart(
            String writer, CompletableFuture<Optional<Stored<Head>>> head, CompletableFuture<Void> tested) {}

    private record Deposed(Head head, SealedLog log, WithheldShards withheld) {}

    private final Fibers fibers;
    private final Bucket bucket;
    private final Requests requests;
    private final Seals seals;
    private final EarlierOwners earlierOwners;
    private final ToLongFunction<Head> witnessedSlots;
    private final long surveyBytes;
    private final SlotBuffer buffer;

    /** A writer's shards fail over together, and share the work of sealing it. */
    private final Map<String, CompletableFuture<Deposed>> deposing = new HashMap<>();

    /** When each of those was last of use. Only a writer with many shards is remembered, since they take turns. */
    private final Map<String, Long> usedAt = new HashMap<>();

    private final Passes passes;
    private final HeadReads heads;
    private Consumer<ShardId> onLogged = _ -> {};
    private Supplier<Collection<ShardId>> upcoming = List::of;
    private final Map<Owner.LogRange, CompletableFuture<SealedLog>> surveying = new HashMap<>();

    /**
     * However long a log is, reading it takes about {@code memoryBytes}, or its largest slot if that is more.
     *
     * @param witnessedSlots as {@link Witnesses#ask}
     */
    public Takeover(
            Fibers fibers, Bucket bucket, long memoryBytes, Passes passes, ToLongFunction<Head> witnessedSlots) {
        this(fibers, bucket, memoryBytes, passes, witnessedSlots, Formats::written);
    }

    /** For another region's bucket, whose seals are written in that version of the formats. */
    public Takeover(
            Fibers fibers,
            Bucket bucket,
            long memoryBytes,
            Passes passes,
            ToLongFunction<Head> witnessedSlots,
            IntSupplier format) {
        this.fibers = fibers;
        this.passes = passes;
        this.bucket = bucket;
        // A conditional write that was sent is followed until its outcome is known.
        this.requests = bucket.requests(Priority.URGENT, () -> true).hedged(new Hedging(0.2));
        this.seals = new Seals(fibers, requests, format);
        this.heads = new HeadReads(fibers, requests);
        this.earlierOwners = new EarlierOwners(fibers, requests);
        this.witnessedSlots = witnessedSlots;
        this.surveyBytes = memoryBytes / 4;
        this.buffer = new SlotBuffer(fibers, requests, memoryBytes / 2);
    }

    /** The listener is told of shards that have records in a log which was just sealed. */
    public void onLogged(Consumer<ShardId> listener) {
        onLogged = listener;
    }

    /** Gives the shards that this node is taking, or is about to. */
    public void expect(Supplier<Collection<ShardId>> shards) {
        upcoming = shards;
    }

    /** A takeover has failed, perhaps for something in a log that may since have been mended. */
    public void forgetDeposed() {
        deposing.values().removeIf(CompletableFuture::isDone);
    }

    /** It comes between a shard's claim and its first checkpoint. Throws if the store fails that one key, or it is no longer wanted. */
    public void markBegun(ShardId shard, BooleanSupplier wanted) {
        BegunMark.store(
                requests.onlyWhile(wanted).givingUp((_, _) -> bucket.health().failsAlone(Keys.begun(shard))), shard);
    }

    /** Throws {@link CancellationException} if the order falls. {@code writer} has a head already, or is the tombstone. */
    public Won claim(ShardId shard, Supplier<String> writer, Order order) {
        HeadStart headStart = startAhead(order);
        Stored<Owner> present = Stored.owner(requests, shard);
        if (present == null && order.needsItsData() && earlierOwners.exist(shard, order)) {
            // Another node may have been its first owner since that read.
            present = Stored.owner(requests, shard);
            if (present == null)
                throw new CorruptDataException(Keys.owner(shard) + " is missing, though the shard has had a primary");
        }
        while (true) {
            order.check(present == null ? 0 : present.value().term());
            if (present != null && present.value().isTombstone())
                return new Won(present, recordsOf(shard, new Ending(Owner.Base.EMPTY)));
            long term = Math.max(
                    order.firstTerm(), present == null ? 1 : present.value().term() + 1);
            Ending ending =
                    present == null ? new Ending(Owner.Base.EMPTY) : endTerm(shard, present.value(), order, headStart);
            headStart = null;
            if (ending == null) {
                present = Stored.owner(requests, shard);
                continue;
            }
            Owner next = Owner.after(present == null ? null : present.value(), term, writer.get(), ending.base());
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

    /** Ends that owner's term and claims nothing. What remains has all of its writes, and perhaps those of later terms. */
    public Remains depose(ShardId shard, Owner owner, Order order) {
        Ending ending = endTerm(shard, owner, order, null);
        if (ending == null) {
            Owner successor =
                    Objects.requireNonNull(Stored.owner(requests, shard)).value();
            Owner.LogRange log = successor.base().log();
            ending = new Ending(
                    successor.base(), log == null ? SealedLog.EMPTY : survey(log, () -> stillOwns(shard, successor)));
        }
        return new Remains(ending.base().checkpoint(), recordsOf(shard, ending));
    }

    private record Ending(Owner.Base base, SealedLog log) {
        Ending(Owner.Base base) {
            this(base, SealedLog.EMPTY);
        }
    }

    private @Nullable HeadStart startAhead(Order order) {
        String writer = order.heardHolder();
        if (writer == null || order.awaitsRelease() || deposing.containsKey(writer) || requests.areScarce())
            return null;
        return new HeadStart(
                writer,
                fibers.supply(() -> Optional.ofNullable(readUnlessDeposing(writer))),
                fibers.run(bucket::testConditions));
    }

    /** Null if the owner record has been replaced meanwhile. */
    private @Nullable Ending endTerm(ShardId shard, Owner owner, Order order, @Nullable HeadStart headStart) {
        long deadline = fibers.millis() + RELEASE_PATIENCE_MILLIS;
        while (order.awaitsRelease() && fibers.millis() < deadline) {
            order.awaitNews(RELEASE_POLL_MILLIS);
            Head.Entry released = order.heardRelease(owner.term());
            if (released != null) return new Ending(Owner.Base.of(released, null));
            heads.awaitEarlier(owner.writer());
            Head head = heads.read(owner.writer()).value();
            if (hasLetGo(head, shard, owner)) return afterLettingGo(head, shard, owner);
            if (head.sealed()) break;
            // An owner that has published nothing cannot release, but it can retire its own term.
            if (head.entry(shard, owner.term()) == null && !stillOwns(shard, owner)) return null;
            order.check(owner.term());
        }
        HeadStart ahead = headStart != null && headStart.writer().equals(owner.writer()) ? headStart : null;
        Stored<Head> seen = ahead == null ? null : fibers.await(ahead.head()).orElse(null);
        if (seen == null) seen = readUnlessDeposing(owner.writer());
        if (seen != null && hasLetGo(seen.value(), shard, owner)) return afterLettingGo(seen.value(), shard, owner);
        order.check(owner.term());
        CompletableFuture<Deposed> work = depose(owner.writer(), seen, ahead);
        // Witnesses that are out of reach are waited for 8 s. A node on their side needs no such wait, and may come
        // first.
        while (!fibers.waitFor(work, OVERTAKEN_POLL_MILLIS)) {
            if (order.heardTerm() > owner.term()) return null;
        }
        Deposed deposed = fibers.await(work);
        deposed.withheld().free(shard);
        Head.Entry entry = deposed.head().entry(shard, owner.term());
        if (entry == null || entry.released()) return afterLettingGo(deposed.head(), shard, owner);
        return new Ending(Owner.Base.of(entry, deposed.log().range()), deposed.log());
    }

    /** Null if another shard's takeover is deposing the writer. One that is reading its head is likely to, and is waited for. */
    private @Nullable Stored<Head> readUnlessDeposing(String writer) {
        heads.awaitEarlier(writer);
        return deposing.containsKey(writer) ? null : heads.read(writer);
    }

    private static boolean hasLetGo(Head head, ShardId shard, Owner owner) {
        Head.Entry entry = head.entry(shard, owner.term());
        return entry != null ? entry.released() : head.forfeit(shard, owner.term()) != null;
    }

    private Ending afterLettingGo(Head head, ShardId shard, Owner owner) {
        Head.Entry entry = head.entry(shard, owner.term());
        Head.Forfeit forfeit = head.forfeit(shard, owner.term());
        // An owner that never published in its term acknowledged no write, and the base stays as it was.
        Owner.Base base = entry == null ? owner.base() : Owner.Base.of(entry, forfeit == null ? null : forfeit.log());
        return new Ending(
                base, base.log() == null ? SealedLog.EMPTY : survey(base.log(), () -> stillOwns(shard, owner)));
    }

    /** {@code seen} is null only while another shard's takeover is deposing the writer. */
    private CompletableFuture<Deposed> depose(String writer, @Nullable Stored<Head> seen, @Nullable HeadStart ahead) {
        CompletableFuture<Deposed> shared = deposing.computeIfAbsent(
                writer,
                _ -> fibers.supply(() -> {
                    boolean keep = false;
                    try {
                        Stored<Head> open = Objects.requireNonNull(seen);
                        // Under a low cap those reads would take the turns of the seal.
                        Seals.FirstLook look = requests.areScarce() ? null : seals.lookAtLog(open.value(), surveyBytes);
                        if (ahead == null) bucket.testConditions();
                        else fibers.await(ahead.tested());
                        Stored<Head> sealed = seal(open);
                        Head head = sealed.value();
                        CompletableFuture<Long> witnessed = fibers.supply(() -> witnessedSlots.applyAsLong(head));
                        SealedLog log = look == null
                                ? seals.sealLog(head, surveyBytes, witnessed)
                                : seals.sealLog(head, look, surveyBytes, witnessed);
                        log.knownShards().forEach(onLogged);
                        keep = passes.areMany(head.entries().size());
                        return new Deposed(head, log, new WithheldShards(fibers, seals, sealed, upcoming));
                    } finally {
                        if (!keep) deposing.remove(writer);
                        else if (usedAt.put(writer, fibers.millis()) == null)
                            fibers.start(() -> forgetOnceUnused(writer));
                    }
                }));
        usedAt.replace(writer, fibers.millis());
        return shared;
    }

    /** Many shards are taken in turns, and meanwhile their copies would each read an owner record for every proof. */
    private Stored<Head> seal(Stored<Head> seen) {
        if (!passes.areMany(seen.value().entries().size()) || !Formats.atLevel(Formats.TAGGED_LEVEL))
            return seals.sealHead(seen);
        Stored<Head> head = seen;
        while (!head.value().sealed()) head = seals.tryFree(head, new HashSet<>(upcoming.get()));
        return head;
    }

    private void forgetOnceUnused(String writer) {
        do {
            fibers.sleep(DEPOSED_KEPT_MILLIS);
        } while (fibers.millis() - usedAt.getOrDefault(writer, 0L) < DEPOSED_KEPT_MILLIS);
        usedAt.remove(writer);
        deposing.computeIfPresent(writer, (_, work) -> work.isDone() ? null : work);
    }

    private boolean stillOwns(ShardId shard, Owner owner) {
        return owner.equals(
                Objects.requireNonNull(Stored.owner(requests, shard)).value());
    }

    private SealedLog survey(Owner.LogRange range, BooleanSupplier stillNeeded) {
        return fibers.await(surveying.computeIfAbsent(
                range,
                _ -> fibers.supply(() -> {
                    try {
                        return seals.survey(range, surveyBytes, stillNeeded);
                    } finally {
                        surveying.remove(range);
                    }
                })));
    }

    private ShardLog recordsOf(ShardId shard, Ending ending) {
        return new ShardLog(buffer, ending.log(), shard, ending.base());
    }
}
