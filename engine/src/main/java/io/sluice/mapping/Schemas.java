package io.sluice.mapping;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.field.IndexRules;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import java.lang.ref.SoftReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The compiled schema of each index's current definition, for those that this node has worked on. Any thread may call it. */
public final class Schemas {
    private static final Executor COMPILERS = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("schema-compiler-", 0).daemon().factory());

    private record Compiled(Definition definition, Schema schema, long analysisBytes) {}

    private record Weighed(Definition.Id id, long analysisBytes) {}

    private record Refused(Definition.Id id, String reason) {}

    private final Supplier<Catalog> catalog;
    private final FieldsInUse inUse;
    private final LiveSynonyms synonyms;
    /** Those of hundreds of wide indices must give way when the heap runs short. */
    private final ConcurrentMap<String, SoftReference<Compiled>> byUuid = new ConcurrentHashMap<>();

    /** Those of replaced definitions that something still holds, as a scroll does. */
    private final Cache<Definition, Schema> replaced = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .softValues()
            .build();

    private final ConcurrentMap<String, Refused> refusedByUuid = new ConcurrentHashMap<>();

    /** It outlasts the schema. Only compiling tells: a rule of synonyms maps each of its words to every other. */
    private final ConcurrentMap<String, Weighed> weighedByUuid = new ConcurrentHashMap<>();

    public Schemas(CatalogService catalog) {
        this(catalog, MemoryLedger.forWholeHeap());
    }

    public Schemas(CatalogService catalog, MemoryLedger memory) {
        this(catalog::current, catalog::contentOf, memory);
    }

    /** One that can read no set of synonyms. */
    public Schemas(Supplier<Catalog> catalog, MemoryLedger memory) {
        this(
                catalog,
                (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("no set can be read")),
                memory);
    }

    private Schemas(
            Supplier<Catalog> catalog,
            BiFunction<Long, MemoryClaim, CompletableFuture<byte[]>> attachments,
            MemoryLedger memory) {
        this.catalog = catalog;
        this.inUse = new FieldsInUse(memory);
        this.synonyms = new LiveSynonyms(this, catalog, attachments, memory);
    }

    /** A query must be compiled by the schema that this gives, which has the index's sets of synonyms. */
    public LiveSynonyms synonyms() {
        return synonyms;
    }

    /** The schema of exactly this version of an index. */
    public Schema of(IndexMetadata index) {
        return of(index.uuid(), index.definition());
    }

    /**
     * Counts the schemas of the indices that these items belong to as in use, until the result is run, once. Throws a 413 if the heap
     * cannot hold them all at once, and a 429 if not beside those of other requests.
     */
    public <T> Runnable reserve(List<T> items, Function<T, String> indexUuid) {
        return inUse.add(widths(items, indexUuid));
    }

    /**
     * Completes once {@link #reserve} and {@link #of} will be quick for these items, or with that 413. Long lists of synonyms take
     * seconds to compile, which a network thread must not spend.
     */
    public <T> CompletableFuture<Void> prepare(List<T> items, Function<T, String> indexUuid) {
        Catalog known = catalog.get();
        List<IndexMetadata> cold = new ArrayList<>(0);
        for (T item : items) {
            IndexMetadata index = known.byUuid(indexUuid.apply(item));
            if (index != null && hasAnalysis(index) && !hasRulesCompiled(index)) cold.add(index);
        }
        if (cold.isEmpty()) return CompletableFuture.completedFuture(null);
        return CompletableFuture.runAsync(
                () -> {
                    requireRoom(items, indexUuid);
                    cold.forEach(this::tryToCompile);
                },
                COMPILERS);
    }

    private static boolean hasAnalysis(IndexMetadata index) {
        return index.definition().damage() == null && index.settings().has("analysis");
    }

    private boolean hasRulesCompiled(IndexMetadata index) {
        Compiled kept = ifKept(byUuid.get(index.uuid()));
        return kept != null && kept.definition().settings().equals(index.settings());
    }

    private void tryToCompile(IndexMetadata index) {
        try {
            of(index);
        } catch (SluiceException _) {
            // The request meets this again where it can be blamed on that index.
        }
    }

    /** Throws that 413, for a request that uses them one after another. */
    public <T> void requireRoom(List<T> items, Function<T, String> indexUuid) {
        inUse.requireRoomAlone(widths(items, indexUuid));
    }

    private <T> Map<String, Integer> widths(List<T> items, Function<T, String> indexUuid) {
        Catalog known = catalog.get();
        Map<String, Integer> widths = new HashMap<>(2);
        long sum = 0;
        for (T item : items) {
            IndexMetadata index = known.byUuid(indexUuid.apply(item));
            if (index == null || widths.containsKey(index.uuid())) continue;
            int width = index.definition().width();
            if (inUse.mayFit(sum)) width += (int) (analysisBytes(index) / FieldsInUse.BYTES_PER_FIELD);
            widths.put(index.uuid(), width);
            sum += width;
        }
        return widths;
    }

    private long analysisBytes(IndexMetadata index) {
        if (!hasAnalysis(index)) return 0;
        Weighed known = weighedByUuid.get(index.uuid());
        if (known == null || !known.id().equals(index.definition().id())) {
            tryToCompile(index);
            known = weighedByUuid.get(index.uuid());
        }
        return known == null ? 0 : known.analysisBytes();
    }

    /** Their schemas, as a list that keeps none of them alive. */
    public List<Schema> ofEach(List<IndexMetadata> indices) {
        return new AbstractList<>() {
            @Override
            public Schema get(int position) {
                return of(indices.get(position));
            }

            @Override
            public int size() {
                return indices.size();
            }
        };
    }

    /** One that is newer than the catalog's is not kept, since it may never be stored. */
    public Schema of(String indexUuid, Definition definition) {
        Compiled known = ifKept(byUuid.get(indexUuid));
        if (known != null && known.definition().equals(definition)) return known.schema();
        Catalog current = catalog.get();
        IndexMetadata index = current.byUuid(indexUuid);
        if (index != null && index.mappingVersion() > definition.id().version())
            return replaced.get(definition, _ -> compile(definition, known).schema());
        if (index == null || !index.definition().equals(definition))
            return compile(definition, known).schema();
        byUuid.keySet().removeIf(uuid -> current.byUuid(uuid) == null);
        weighedByUuid.keySet().removeIf(uuid -> current.byUuid(uuid) == null);
        AtomicReference<Schema> found = new AtomicReference<>();
        byUuid.compute(indexUuid, (_, reference) -> {
            Compiled old = ifKept(reference);
            Compiled next = old != null && old.definition().equals(definition) ? old : compileStored(index, old);
            found.set(next.schema());
            return new SoftReference<>(next);
        });
        return Objects.requireNonNull(found.get());
    }

    /** The indices whose present definitions this node has failed to compile, each with the reason. */
    public Map<IndexMetadata, String> refused() {
        Catalog current = catalog.get();
        Map<IndexMetadata, String> reasons = new LinkedHashMap<>();
        refusedByUuid.forEach((uuid, refused) -> {
            IndexMetadata index = current.byUuid(uuid);
            if (index != null && index.definition().id().equals(refused.id())) reasons.put(index, refused.reason());
            else refusedByUuid.remove(uuid, refused);
        });
        return reasons;
    }

    /** It compiled when it was stored, so a refusal now is no client's mistake, and an operator must hear of it. */
    private Compiled compileStored(IndexMetadata index, @Nullable Compiled other) {
        try {
            Compiled compiled = compile(index.definition(), other);
            refusedByUuid.remove(index.uuid());
            weighedByUuid.put(index.uuid(), new Weighed(index.definition().id(), compiled.analysisBytes()));
            return compiled;
        } catch (SluiceException e) {
            if (e.status() == 400 || e.status() == 413)
                refusedByUuid.put(index.uuid(), new Refused(index.definition().id(), String.valueOf(e.getMessage())));
            throw e;
        }
    }

    private static @Nullable Compiled ifKept(@Nullable SoftReference<Compiled> reference) {
        return reference == null ? null : reference.get();
    }

    private static Compiled compile(Definition definition, @Nullable Compiled other) {
        // Analyzers can hold thousands of synonyms, so a new field does not rebuild them.
        if (other != null && other.definition().settings().equals(definition.settings()))
            return new Compiled(
                    definition, Schema.of(other.schema().rules(), definition.mappings()), other.analysisBytes());
        AtomicLong bytes = new AtomicLong();
        IndexRules rules = AnalysisMeter.weighing(bytes::addAndGet, () -> IndexRules.of(definition.settings()));
        return new Compiled(definition, Schema.of(rules, definition.mappings()), bytes.get());
    }
}
