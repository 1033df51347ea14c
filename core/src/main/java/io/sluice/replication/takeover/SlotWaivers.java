package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.shard.LogLoss;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes in a shard's owner record which damaged slots an operator has given up. The note is part of the base, so every takeover
 * finds it until one has published, and it covers no other shard and no later damage.
 */
public final class SlotWaivers implements LogLoss {
    private static final Logger LOG = LoggerFactory.getLogger(SlotWaivers.class);
    private static final long PATIENCE_MILLIS = 30_000;

    private final Fibers fibers;
    private final Bucket bucket;
    private final long memoryBytes;

    /** One log is read at a time, however many shards a request names. For fibers only. */
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    public SlotWaivers(Fibers fibers, Bucket bucket, long memoryBytes) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.memoryBytes = memoryBytes;
    }

    @Override
    public CompletableFuture<Assessment> assess(ShardId shard) {
        return inTurn(requests -> {
            Stored<Owner> owner = Stored.owner(requests, shard);
            List<String> slots = owner == null ? List.of() : damagedSlots(requests, shard, owner.value());
            return new Assessment(
                    slots,
                    () -> inTurn(later -> waive(later, shard, Objects.requireNonNull(owner), slots))
                            .thenAccept(
                                    _ -> LOG.warn("an operator has given up the writes to {} in {}", shard, slots)));
        });
    }

    private List<String> damagedSlots(Requests requests, ShardId shard, Owner owner) {
        Owner.LogRange range = owner.base().log();
        if (range == null || owner.isTombstone()) return List.of();
        // A term that has published has replayed its base.
        if (Stored.head(requests, owner.writer()).value().entry(shard, owner.term()) != null) return List.of();
        SealedLog log = new Seals(fibers, requests).survey(range, memoryBytes / 4, () -> false);
        return new ShardLog(new SlotBuffer(fibers, requests, memoryBytes / 2), log, shard, owner.base()).damagedSlots();
    }

    /** Takeovers that fail keep replacing the record, and pass its base on. Another base needs no waiver. */
    private static Stored<Owner> waive(Requests requests, ShardId shard, Stored<Owner> seen, List<String> slots) {
        Stored<Owner> present = seen;
        while (!present.value().isTombstone()
                && Objects.equals(
                        present.value().base().log(), seen.value().base().log())) {
            Owner next = present.value().givingUp(slots);
            switch (requests.write(Keys.owner(shard), next.encode(), present.unchanged())) {
                case Requests.Outcome.Won won -> {
                    return new Stored<>(next, won.etag());
                }
                case Requests.Outcome.Lost lost -> present = Stored.of(lost.stored(), Owner::decode);
            }
        }
        return present;
    }

    private <T> CompletableFuture<T> inTurn(Function<Requests, T> work) {
        return fibers.supply(() -> {
            CompletableFuture<?> before = last;
            CompletableFuture<Void> own = new CompletableFuture<>();
            last = own;
            long deadline = fibers.millis() + PATIENCE_MILLIS;
            try {
                fibers.waitFor(before, Fibers.FOREVER);
                return work.apply(bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline));
            } catch (CancellationException | CorruptDataException e) {
                throw new SluiceException(
                        503, "unavailable_shards_exception", "cannot get at the shard's log now: " + e.getMessage());
            } finally {
                own.complete(null);
            }
        });
    }
}
