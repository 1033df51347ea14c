package io.sluice.catalog;

import io.sluice.error.SluiceException;
import io.sluice.format.Envelope;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.Freshness;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** This node's view of the catalog. Any thread may call it, and no call blocks. */
public interface CatalogService {
    /** The newest catalog that this node has read. It never goes backward. */
    Catalog current();

    /** How long ago {@link #current} was known to be the latest. */
    Freshness freshness();

    default boolean isTooOld() {
        return freshness().ageMillis() > SafetyTimes.CATALOG_MAX_AGE;
    }

    /** For how long the store has left a read of the catalog unanswered. No other read starts before that one ends. */
    default long unansweredMillis() {
        return 0;
    }

    /** False unless it has been a live member without a break since it last read the catalog. */
    default boolean hearsOfChanges() {
        return true;
    }

    /** How old a read of the catalog may be while it does not hear of changes. It is 0 if the others may not know of this node. */
    default long leaseMillis() {
        return 0;
    }

    /** A request goes by the cached catalog. If the next ones may need a lease, that is renewed now, so that none waits for it. */
    default void renewAhead() {}

    /** False if another node may have become a live member without this one hearing of it. No change is acknowledged then. */
    default boolean knowsMembers() {
        return true;
    }

    /** Completes with a catalog that was the latest at some instant after this call. Concurrent calls share a read. */
    CompletableFuture<Catalog> refresh();

    /** The same without the pause that throttling puts between reads. It is for a failover, which all of a shard's writes wait for. */
    default CompletableFuture<Catalog> refreshAtOnce() {
        return refresh();
    }

    /**
     * Completes with the cached catalog if the condition holds once the read under way has ended, and else as {@link #refresh}. It skips
     * the pause between reads, so it is only for a node with a {@linkplain #leaseMillis lease}, which one read serves for that long.
     */
    default CompletableFuture<Catalog> renew(BooleanSupplier isRecent) {
        return refresh();
    }

    /** Reads any definition of the index that a log may still name. */
    CompletableFuture<Definition> definition(String indexUuid, Definition.Id id);

    /**
     * Reads the object of an {@link Attachment}. There may be none once the catalog has not named it for a while. This default suits a
     * catalog in memory, which uploads nothing.
     */
    default CompletableFuture<Optional<byte[]>> attachment(long tag) {
        return CompletableFuture.completedFuture(
                Optional.ofNullable(current().extensions().attachment(tag)).map(Attachment::object));
    }

    /**
     * The content of an attachment, which the claim pays for before it is read. It is unpacked on a thread that may take a while. It
     * fails with a 404 if it is gone, and the catalog no longer names it. Requests share contents through {@link AttachmentLeases}.
     */
    default CompletableFuture<byte[]> contentOf(long tag, MemoryClaim claim) {
        Attachment named = current().extensions().attachment(tag);
        // The object is copied as it arrives, and again as it is unpacked.
        long packedBytes = named == null ? 0 : 2 * named.bytes();
        return CompletableFuture.completedFuture(packedBytes)
                .thenAccept(claim::add)
                .thenCompose(_ -> attachment(tag))
                .thenApplyAsync(found -> {
                    byte[] object = found.orElseThrow(() -> whyMissing(tag));
                    claim.add(2L * object.length - packedBytes + Envelope.ATTACHMENT.unpackedLength(object));
                    byte[] content = Attachment.contentOf(object);
                    claim.release(2L * object.length);
                    return content;
                });
    }

    private RuntimeException whyMissing(long tag) {
        Attachment named = current().extensions().attachment(tag);
        return named != null
                ? named.missing()
                : new SluiceException(
                        404,
                        "resource_not_found_exception",
                        "a model, set or search template that this request names has been deleted or replaced");
    }

    /** Those that every change must keep. */
    default CatalogRules rules() {
        return CatalogRules.WITH_ANY_SHARDS;
    }

    /**
     * Applies a change to the latest catalog exactly once, and tells the other nodes. The function may run several
     * times; what it throws fails the future, and returning its argument stores nothing. The version is raised for it.
     */
    CompletableFuture<Change> update(UnaryOperator<Catalog> change);

    /** The same for a change that a request causes. This default suits a catalog in memory, which has no write in doubt. */
    default CompletableFuture<Change> update(UnaryOperator<Catalog> change, ChangeTerms terms) {
        return update(catalog -> {
            terms.requireInTime();
            return change.apply(catalog);
        });
    }

    /**
     * Completes once the other nodes have been told of the indices and aliases that this one knows, or those that are silent have
     * lost their lease. This default suits a catalog that only one node has.
     */
    default CompletableFuture<Void> spreadNames() {
        return CompletableFuture.completedFuture(null);
    }

    /** False if every node's catalog leads to the index by the names that this one's does, so that none need be spread for it. */
    default boolean mayHaveNewNames(String indexUuid) {
        return true;
    }

    /** Completes once this node's catalog has what it follows of the leader's, as of that version or a later one. */
    default CompletableFuture<?> coverLeader(long leaderVersion) {
        return CompletableFuture.completedFuture(true);
    }

    /** Completes once the deleted shards can never take another write. */
    CompletableFuture<Void> retire(List<ShardId> deleted);

    /** The listener runs after each new catalog, and must not block. */
    void onChange(Consumer<Catalog> listener);

    /**
     * A change that is stored.
     *
     * @param acknowledged whether every live node confirmed that it has it
     * @param missesAbsent whether an absent node did not, which may be running all the same, or one that this node does not know of
     */
    record Change(boolean acknowledged, boolean missesAbsent) {
        public Change(boolean acknowledged) {
            this(acknowledged, false);
        }
    }
}
