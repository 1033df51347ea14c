package io.sluice.write.primary;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.mapping.CostlyRefusalException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Scheduler;
import io.sluice.write.message.Addressing;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One index's mapping as a primary uses and extends it. Thread-safe. */
final class Mappings {
    /** For each write that has added fields to a change of the catalog, so many may have it compile the mapping in vain. */
    private static final int COSTLY_REFUSALS_FOR_AN_ADDITION = 4;

    private final CatalogService catalog;
    private final Schemas schemas;
    private final String indexUuid;
    /** A log has long runs of one definition. */
    private volatile @Nullable Versioned lastReplayed;

    private volatile boolean readSinceTakeover;

    /** A schema, and the definition that it was compiled from. */
    record Versioned(Schema schema, Definition.Id id) {
        long version() {
            return id.version();
        }
    }

    /**
     * A write to judge by the fields of those before it.
     *
     * @param expectedToFit what was assumed of it when the later writes were decided
     */
    record Need(Decision.Unsettled write, boolean expectedToFit) {
        /**
         * Every index of the node waits for a change of the catalog, so such a refusal is not checked again there. It was true of the
         * stored mapping, and its batch is rehearsed to see that it is true after the earlier writes too.
         */
        @Nullable
        SluiceException costlyRefusal() {
            return !expectedToFit
                            && write instanceof Decision.Unfit unfit
                            && unfit.cause() instanceof CostlyRefusalException
                    ? unfit.cause()
                    : null;
        }
    }

    /**
     * What came of storing a batch's new fields, by the position of the write that brought them.
     *
     * @param unexpected the writes that fared otherwise than was assumed
     */
    record Extended(Set<Integer> added, Map<Integer, SluiceException> refused, Set<Integer> unexpected) {}

    /** Which of a batch's writes were decided on an assumption about earlier ones. */
    interface Dependents {
        /** Whether a later write has the same id. */
        boolean isFollowed(int position);

        boolean dependsOnEarlier(int position);

        /** The position of the first write that depends on this one and that the schema does not settle, or one past the batch. */
        int firstUnsettledAfter(int position, Schema schema);
    }

    Mappings(CatalogService catalog, Schemas schemas, String indexUuid) {
        this.catalog = catalog;
        this.schemas = schemas;
        this.indexUuid = indexUuid;
    }

    CompletableFuture<Catalog> refresh() {
        CompletableFuture<Catalog> read = readSinceTakeover ? catalog.refresh() : catalog.refreshAtOnce();
        return read.thenApply(latest -> {
            readSinceTakeover = true;
            return latest;
        });
    }

    /**
     * The catalog by which to admit writes, or null until it has been read after the last primary's end. A change may have
     * been acknowledged on that one's word, without this node being told.
     */
    @Nullable
    Catalog forWrites() {
        return readSinceTakeover ? catalog.current() : null;
    }

    SwitchHold switchHold(Scheduler scheduler) {
        return new SwitchHold(catalog, indexUuid, scheduler);
    }

    /** Whether another region may have taken the lead, as far as this node knows. */
    boolean mayBeFenced() {
        if (!readSinceTakeover && Region.mayLackFence(catalog)) return true;
        Catalog known = catalog.current();
        IndexMetadata index = known.byUuid(indexUuid);
        return (index != null && index.region() != null) || Region.isFollowed(known, indexUuid);
    }

    String indexUuid() {
        return indexUuid;
    }

    /** Completes once this node has that version of the catalog, or a later one. */
    CompletableFuture<?> learn(long catalogVersion) {
        return catalog.current().version() >= catalogVersion ? CompletableFuture.completedFuture(null) : refresh();
    }

    /** The index as this node knows it, if it does. */
    @Nullable
    IndexMetadata index() {
        return catalog.current().byUuid(indexUuid);
    }

    /** The name and aliases of the index. It blocks to read the catalog, since a deletion must not go by an alias that has moved. */
    List<String> latestNames() {
        IndexMetadata index = Failures.await(refresh()).byUuid(indexUuid);
        if (index == null) throw SluiceException.indexNotFound(indexUuid);
        return Stream.concat(
                        Stream.of(index.name()),
                        index.aliases().propertyStream().map(Map.Entry::getKey))
                .toList();
    }

    /** About how many fields the index has, or more. */
    int width() {
        IndexMetadata index = index();
        return index == null ? 0 : index.definition().width();
    }

    /** The mapping that this node knows, or null if it is older than that version or the index is unknown. */
    @Nullable
    Versioned atLeast(long version) {
        IndexMetadata index = index();
        return index == null || index.mappingVersion() < version ? null : compile(index.definition());
    }

    /** As {@link #atLeast}, but it blocks to read the catalog if it must. */
    Versioned require(long version) throws IOException {
        return compile(newest(version));
    }

    /** As {@link #require}, with the index's present synonyms. */
    Schema forQueries(long version) throws IOException {
        return await(schemas.synonyms().loadPresent(require(version).schema()), version);
    }

    /** The mapping and analysis that a log record names. It blocks to read them if they have been replaced since. */
    Versioned exactly(Definition.Id id) throws IOException {
        Versioned last = lastReplayed;
        if (last != null && last.id().equals(id)) return last;
        Definition newest = newest(id.version());
        Versioned found =
                compile(newest.id().equals(id) ? newest : await(catalog.definition(indexUuid, id), id.version()));
        lastReplayed = found;
        return found;
    }

    /**
     * Stores new fields with one change of the catalog. Each source is parsed again with the fields of those before it,
     * so that one which they make unfit adds none of its own, and those of later ones cannot let it in.
     *
     * <p>Writes that depend on one that fares otherwise than expected are left for the caller to decide again. So is everything
     * after the first of them that is unsettled, since the first type wins. And so is the rest of a batch whose refusals
     * take much compiling, since every index of the node waits for this.
     */
    CompletableFuture<Extended> extend(
            Map<Integer, Mappings.Need> needs, Dependents dependents, Addressing addressing, Deadline deadline) {
        Extended outcome =
                new Extended(ConcurrentHashMap.newKeySet(), new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
        return catalog.update(
                        current -> {
                            outcome.added().clear();
                            outcome.refused().clear();
                            outcome.unexpected().clear();
                            IndexMetadata index = current.byUuid(indexUuid);
                            if (index == null) return current;
                            SluiceException forbidden = addressing.refusalBy(current, indexUuid);
                            if (forbidden != null) {
                                needs.keySet()
                                        .forEach(position -> outcome.refused().put(position, forbidden));
                                return current;
                            }
                            Schema schema = extend(schemas.of(index), needs, dependents, outcome);
                            if (outcome.added().isEmpty()) return current;
                            return new PassedMappings(schemas)
                                    .guessed(current, current.with(index.withMappings(schema.mappings())), indexUuid);
                        },
                        ChangeTerms.onTheWay(deadline))
                .thenApply(_ -> outcome);
    }

    private static Schema extend(
            Schema before, Map<Integer, Mappings.Need> needs, Dependents dependents, Extended outcome) {
        GrowingSchema schema = new GrowingSchema(before);
        Set<ObjectNode> mapped = new HashSet<>();
        Set<String> misjudgedIds = new HashSet<>();
        int end = Integer.MAX_VALUE;
        int costlyRefusals = 0;
        for (Map.Entry<Integer, Need> entry : needs.entrySet()) {
            int position = entry.getKey();
            if (position >= end
                    || costlyRefusals
                            > COSTLY_REFUSALS_FOR_AN_ADDITION * outcome.added().size()) break;
            Decision.Unsettled write = entry.getValue().write();
            ObjectNode addition = write instanceof Decision.NeedsMapping needed ? needed.addition() : null;
            // Its values may be unfit all the same, which only matters here if another write builds on it.
            if (addition != null && mapped.contains(addition) && !dependents.isFollowed(position)) continue;
            if (misjudgedIds.contains(write.id()) && dependents.dependsOnEarlier(position)) continue;
            SluiceException foreseen = entry.getValue().costlyRefusal();
            GrowingSchema.Verdict verdict =
                    foreseen == null ? schema.offer(write) : new GrowingSchema.Verdict(false, foreseen);
            if (foreseen == null && verdict.refusal() instanceof CostlyRefusalException) costlyRefusals++;
            if (verdict.addsFields()) outcome.added().add(position);
            if (verdict.refusal() != null) outcome.refused().put(position, verdict.refusal());
            else if (addition != null) mapped.add(addition);
            if (verdict.fits() == entry.getValue().expectedToFit()) continue;
            outcome.unexpected().add(position);
            if (misjudgedIds.add(write.id()))
                end = Math.min(end, dependents.firstUnsettledAfter(position, schema.current()));
        }
        return schema.current();
    }

    private Definition newest(long atLeast) throws IOException {
        IndexMetadata index = index();
        if (index == null || index.mappingVersion() < atLeast)
            index = await(catalog.refresh(), atLeast).byUuid(indexUuid);
        if (index == null || index.mappingVersion() < atLeast)
            throw new IOException("the catalog has no index " + indexUuid + " at mapping version " + atLeast);
        return index.definition();
    }

    private Versioned compile(Definition definition) {
        return new Versioned(schemas.of(indexUuid, definition), definition.id());
    }

    /** The catalog gives up by itself on a store that does not answer. */
    private static <T> T await(CompletableFuture<T> read, long version) throws IOException {
        try {
            return read.join();
        } catch (CompletionException e) {
            throw new IOException("cannot read mapping version " + version, Failures.unwrap(e));
        }
    }
}
