package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.schema.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes that were waiting on one node, which go into the bucket with one write. Each can be refused alone. */
final class ChangeBatch {
    /** A change that adds no more is still taken by a catalog that is just full. */
    private static final int SLIGHT_GROWTH_BYTES = 4 << 10;

    private final List<Change> changes = new ArrayList<>();
    private final CatalogRoom room;

    ChangeBatch() {
        this(CatalogRoom.OF_THIS_PROCESS.heapBytes());
    }

    ChangeBatch(long heapBytes) {
        room = new CatalogRoom(heapBytes);
    }

    private static final class Change {
        final UnaryOperator<Catalog> function;
        final ChangeTerms terms;
        final CompletableFuture<CatalogDelta> outcome = new CompletableFuture<>();

        @Nullable
        RuntimeException refusal;

        Change(UnaryOperator<Catalog> function, ChangeTerms terms) {
            this.function = function;
            this.terms = terms;
        }
    }

    int size() {
        return changes.size();
    }

    CompletableFuture<CatalogDelta> add(UnaryOperator<Catalog> function) {
        return add(function, ChangeTerms.NONE);
    }

    CompletableFuture<CatalogDelta> add(UnaryOperator<Catalog> function, ChangeTerms terms) {
        changes.add(new Change(function, terms));
        return changes.getLast().outcome;
    }

    /** Applies them in order. It may run again on a newer catalog, and the last run's refusals count. */
    Catalog applyTo(Catalog stored, CatalogRules rules) {
        Catalog catalog = Rebuild.withMendedTargetsClosed(stored);
        long bytes = heapBytes(catalog);
        for (Change change : changes) {
            try {
                Catalog asked = change.function.apply(catalog);
                // Before any other rule, whose refusal might name an index that the author may not know of.
                change.terms.author().review(catalog, asked);
                Catalog guarded = change.terms.mirrors() ? withFollowersAliasesOf(asked, catalog) : catalog;
                Catalog next = Following.noteOwnChanges(catalog, Region.guard(guarded, asked));
                rules.check(catalog, next);
                requireNewVersions(catalog, next);
                long growth = growth(catalog, next, ChangeBatch::heapBytes);
                requireRoom(catalog, next, bytes, growth);
                catalog = requireReadable(catalog, next);
                bytes += growth;
                change.refusal = null;
            } catch (RuntimeException e) {
                change.refusal = e;
            }
        }
        return catalog;
    }

    /** They also depend on which names are free here, so the mirror may change them with nothing new from the leader. */
    private static Catalog withFollowersAliasesOf(Catalog asked, Catalog catalog) {
        List<IndexMetadata> followers = new ArrayList<>();
        for (IndexMetadata index : asked.indicesNotIn(catalog)) {
            IndexMetadata was = catalog.byUuid(index.uuid());
            if (was != null && was.isImported()) followers.add(was.withAliases(index.aliases()));
        }
        return catalog.withAll(followers);
    }

    /** Whether the last run's result must be written even if it is no change. */
    boolean settlesDoubt() {
        return changes.stream()
                .anyMatch(change -> change.terms.settlesDoubt()
                        && (change.refusal == null || ChangeTerms.findsItDone(change.refusal)));
    }

    /** Whether the last run's result may still be sent. */
    boolean isInTime() {
        return changes.stream()
                .noneMatch(change ->
                        change.refusal == null && change.terms.deadline().hasPassed());
    }

    /** A refusal may rest on an earlier change of the batch, so it holds only once that is stored. */
    void onStored(CatalogDelta delta) {
        for (Change change : changes) {
            if (change.refusal == null) {
                change.terms.author().onStored();
                change.outcome.complete(delta);
            } else {
                change.outcome.completeExceptionally(change.refusal);
            }
        }
    }

    void fail(RuntimeException cause) {
        changes.forEach(change -> change.outcome.completeExceptionally(cause));
    }

    private void requireRoom(Catalog before, Catalog after, long bytes, long growth) {
        if (!isRestore(before, after) && growth > SLIGHT_GROWTH_BYTES) room.require(bytes + growth);
        // Other settings are few, and are always taken, so that an index can still be closed or blocked.
        else if (after.indices().size() > before.indices().size()
                || growth(before, after, ChangeBatch::bytesOfUnboundedParts) > 0) room.requireWithSlack(bytes + growth);
    }

    /** A restore brings back what was accepted once, so it is no new input. */
    private static boolean isRestore(Catalog before, Catalog after) {
        return after.holds().loans().stream()
                .anyMatch(loan -> before.byUuid(loan.borrower()) == null && after.byUuid(loan.borrower()) != null);
    }

    private static long bytesOfUnboundedParts(IndexMetadata index) {
        long aliases = CatalogRoom.bytesOfAliases(index.aliases());
        if (index.definition().damage() != null) return aliases;
        return aliases
                + index.definition().mappingsText().length()
                + JsonSize.treeBytes(index.settings().path("analysis"));
    }

    static long growth(Catalog before, Catalog after, ToLongFunction<IndexMetadata> bytes) {
        return bytesBeyond(after, before, bytes) - bytesBeyond(before, after, bytes);
    }

    /** Of the indices that the other catalog does not share. Most changes touch one, and aliases take time to weigh. */
    private static long bytesBeyond(Catalog catalog, Catalog other, ToLongFunction<IndexMetadata> bytes) {
        return catalog.indicesNotIn(other).stream().mapToLong(bytes).sum();
    }

    static long heapBytes(Catalog catalog) {
        return catalog.indices().values().stream()
                .mapToLong(ChangeBatch::heapBytes)
                .sum();
    }

    static long heapBytes(IndexMetadata index) {
        return index.definition().heapBytes() + CatalogRoom.bytesOfAliases(index.aliases());
    }

    /** Cleanup takes any other definition of the current version for one that lost a race, though a log might name it. */
    private static void requireNewVersions(Catalog before, Catalog after) {
        for (IndexMetadata index : after.indicesNotIn(before)) {
            IndexMetadata old = before.byUuid(index.uuid());
            if (old != null
                    && index.mappingVersion() <= old.mappingVersion()
                    && !index.definition().equals(old.definition()))
                throw new IllegalStateException(
                        "the definition of [" + index.name() + "] changes, and its version does not rise");
        }
    }

    /**
     * What nodes cannot read back, such as JSON that is nested too deeply, would stop the whole cluster. Half a surrogate
     * pair never does what its author meant, so only an index that has one from release 0.1.0 may keep it.
     */
    private static Catalog requireReadable(Catalog before, Catalog after) {
        try {
            CatalogDelta delta = CatalogDelta.between(before, after);
            boolean inherited = isRestore(before, after)
                    || delta.indices().stream()
                            .map(index -> before.byUuid(index.uuid()))
                            .anyMatch(old -> old != null && hasHalfAPair(old));
            Encoder out = Records.write(
                    delta, inherited ? Encoder.message() : Encoder.message().exact());
            for (IndexMetadata index : CatalogDelta.fromBytes(out.toBytes()).indices()) {
                if (!index.definition().isReference()) index.mappings();
            }
            return after;
        } catch (CorruptDataException e) {
            throw SluiceException.illegalArgument("the change cannot be stored: " + e.getMessage());
        }
    }

    private static boolean hasHalfAPair(IndexMetadata index) {
        return index.definition().damage() == null
                && !Stream.of(
                                index.settings().toString(),
                                index.definition().mappingsText(),
                                index.aliases().toString())
                        .allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode);
    }
}
