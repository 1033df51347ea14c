package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogExtensions;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.CompiledSynonyms;
import io.sluice.mapping.analysis.CompiledSynonyms.Unusable;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.mapping.analysis.SynonymSource;
import io.sluice.mapping.field.IndexRules;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The analyzers that this node has compiled with versions of their sets of synonyms. An index's own {@link Schema} has every set empty, and
 * a query is compiled by a copy that has the versions which it names by their tags. Indices with the same analysis share the
 * analyzers, and others may still share {@link CompiledSets}.
 *
 * <p>A change of the catalog may bring them to an eighth of the heap. What is stored already is compiled for as long as there is room, and
 * beyond that only the searches of the indices that name it fail. journal/live-synonyms.md has the reasons. Any thread may call it.
 */
public final class LiveSynonyms {
    /** How long a replaced version stays after its last use. A search that comes later still has it read from the bucket. */
    private static final Duration LINGER = Duration.ofSeconds(10);

    private static final String REMEDY =
            "Use smaller sets, or fewer analyzers that differ ahead of them, or a larger heap";

    /** Sets that are stored in more take turns on a thread of their own, since each may need all the room for a while. */
    private static final long LARGE_BYTES = 256 << 10;

    /** What found no room is tried again after so many times as long as that took, or once another version has gone. */
    private static final int PAUSE_FOR_EACH_TRY = 10;

    private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(LiveSynonyms.class);

    private static final Executor COMPILERS = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("synonym-compiler-", 0).daemon().factory());

    private static final Executor COMPILER_OF_LARGE = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("synonym-compiler-large").daemon().factory());

    private record Key(long analysisHash, Edition edition, Map<String, Long> tags) {
        static Key of(Schema own, Map<String, Long> tags) {
            return new Key(own.rules().analysisHash(), own.rules().analyzers().edition(), tags);
        }

        static Key of(IndexMetadata index, Map<String, Long> tags) {
            return new Key(IndexRules.hashOf(index.settings().path("analysis")), Edition.of(index.settings()), tags);
        }
    }

    /** One index's analysis with one version of each of its sets. */
    private final class Version implements SynonymSource {
        final Key key;
        final CompletableFuture<Analyzers> analyzers = new CompletableFuture<>();

        /** It pays for the other steps, and holds the leases of the sets. */
        final MemoryClaim claim = memory.open();

        /** With the name of each. */
        final Map<CompiledSets.Shared, String> usedSets = new ConcurrentHashMap<>();

        /** Of the scrolls and points in time that have used it. */
        final Set<String> leases = ConcurrentHashMap.newKeySet();

        /** The changes of the catalog that have it compiled, and are waiting for others. */
        final AtomicInteger changes = new AtomicInteger();

        final Cache<Schema, Schema> copies = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .softValues()
                .build();
        volatile long usedAtNanos = System.nanoTime();

        /** For one that has failed, and would only fail again at once. */
        volatile long retryAtNanos;

        Version(Key key) {
            this.key = key;
        }

        @Override
        public CompiledSynonyms compiled(String name, List<JsonNode> steps, Compiler compiler) {
            CompiledSets.Key wanted = CompiledSets.Key.of(key.edition, steps, key.tags);
            // An [_analyze] may put the filter behind steps of its own.
            if (analyzers.isDone()) return sets.borrow(wanted, compiler);
            CompiledSets.Shared set = sets.lease(wanted, compiler, claim);
            usedSets.put(set, name);
            return set.compiled();
        }

        void compile(Analyzers own) {
            long startNanos = System.nanoTime();
            try {
                Analyzers compiled = AnalysisMeter.weighing(claim::add, () -> own.with(this));
                usedAtNanos = System.nanoTime();
                lastingFailures.remove(key);
                analyzers.complete(compiled);
            } catch (RuntimeException e) {
                claim.close();
                usedSets.clear();
                usedAtNanos = System.nanoTime();
                retryAtNanos = usedAtNanos
                        + Math.max(SHORTEST_PAUSE.toNanos(), PAUSE_FOR_EACH_TRY * (usedAtNanos - startNanos));
                boolean lacksRoom =
                        e instanceof SluiceException refusal && (refusal.status() == 429 || refusal.status() == 413);
                RuntimeException failure = lacksRoom ? new NoRoomException(key.tags.keySet()) : e;
                if (lacksRoom || e instanceof CorruptDataException)
                    lastingFailures.put(key, String.valueOf(failure.getMessage()));
                else versions.remove(key, this);
                analyzers.completeExceptionally(failure);
            }
        }

        boolean isCompiled() {
            return analyzers.state() == Future.State.SUCCESS;
        }

        Schema copyOf(Schema own) {
            return copies.get(own, _ -> Schema.of(own.rules().with(Failures.await(analyzers)), own.mappings()));
        }
    }

    /** Its status sends a search on to another copy. */
    private static final class NoRoomException extends SluiceException {
        NoRoomException(Set<String> sets) {
            super(
                    503,
                    "search_phase_execution_exception",
                    "this node's heap has no room to compile the synonyms of " + sets + ". " + REMEDY);
        }
    }

    private final Schemas schemas;
    private final Supplier<Catalog> catalog;
    private final MemoryBudget memory;
    private final long bytesForChanges;
    private final CompiledSets sets;
    private final Map<Key, Version> versions = new ConcurrentHashMap<>();

    /** Why versions have found no room, or no sound object. It stays while they are tried again. */
    private final Map<Key, String> lastingFailures = new ConcurrentHashMap<>();

    /** What the catalog that was last tended names, each with one of its indices. Only the tending thread changes it. */
    private CompletableFuture<Map<Key, IndexMetadata>> present = CompletableFuture.completedFuture(Map.of());

    /** Its last result. */
    private volatile Map<Key, IndexMetadata> tended = Map.of();

    private long tendedCatalog = -1;

    LiveSynonyms(
            Schemas schemas,
            Supplier<Catalog> catalog,
            BiFunction<Long, MemoryClaim, CompletableFuture<byte[]>> contents,
            MemoryLedger ledger) {
        this.schemas = schemas;
        this.catalog = catalog;
        this.memory = ledger.requests().beside("synonyms", ledger.heapBytes() / 2);
        this.bytesForChanges = ledger.heapBytes() / 8;
        this.sets = new CompiledSets(contents, memory);
    }

    /** The copy of an index's own schema that has these versions of its sets. */
    public CompletableFuture<Schema> load(Schema own, Map<String, Long> tags) {
        Version version = versionOf(own, tags);
        return version.analyzers.thenApply(_ -> version.copyOf(own));
    }

    /** The same with the versions in this node's catalog. */
    public CompletableFuture<Schema> loadPresent(Schema own) {
        Set<String> names = own.rules().analyzers().synonymSets();
        return names.isEmpty()
                ? CompletableFuture.completedFuture(own)
                : load(own, SynonymSets.tagsOf(names, catalog.get()));
    }

    /**
     * What {@link #load} has just given. It throws a 503 if the index's analysis has changed since.
     *
     * @param lease if given, the versions stay for as long as that does
     */
    public Schema loaded(Schema own, Map<String, Long> tags, @Nullable String lease) {
        Version version = versionOf(own, tags);
        if (!version.analyzers.isDone())
            throw new SluiceException(
                    503, "search_phase_execution_exception", "this node is still compiling the index's synonyms");
        if (lease != null) version.leases.add(lease);
        return version.copyOf(own);
    }

    /**
     * Compiles a set's next version for every index that names it, so that no search will wait for that. It fails with a 400 if an index
     * cannot use one of the new rules, and with a 429 if this node has no room.
     */
    public CompletableFuture<?> prepareAndCheck(String name, long tag) {
        return CompletableFuture.completedFuture(catalog.get())
                .thenComposeAsync(
                        known -> {
                            Map<Key, IndexMetadata> after = namedBy(known, Map.of(name, tag));
                            Set<Key> old = namedBy(known, Map.of()).keySet();
                            old.removeIf(key -> key.tags.containsValue(tag));
                            return compileFor(old, after)
                                    .thenCompose(_ -> CompletableFuture.allOf(after.entrySet().stream()
                                            .map(each -> checkUsable(name, each.getKey(), each.getValue(), known))
                                            .toArray(CompletableFuture<?>[]::new)));
                        },
                        COMPILERS);
    }

    /** An index that came to name the set later leaves some rules out already, and those must not stand in the way of any other change. */
    private CompletableFuture<?> checkUsable(String name, Key key, IndexMetadata index, Catalog known) {
        if (unusableIn(name, key).findAny().isEmpty()) return CompletableFuture.completedFuture(true);
        Map<String, Long> tags = new TreeMap<>(key.tags);
        Attachment present = known.extensions().attachment(SynonymSets.KIND, name);
        if (present != null) tags.put(name, present.tag());
        Version old = versionOf(schemas.of(index), tags);
        return old.analyzers
                .handle((_, failure) -> old.key.equals(key) || failure != null
                        ? Set.<String>of()
                        : unusableIn(name, old.key).map(Unusable::rule).collect(Collectors.toSet()))
                .thenAccept(leftOut -> requireUsable(name, key, index, leftOut));
    }

    private void requireUsable(String name, Key key, IndexMetadata index, Set<String> leftOut) {
        unusableIn(name, key)
                .filter(rule -> !leftOut.contains(rule.rule()))
                .findFirst()
                .ifPresent(rule -> {
                    throw SynonymSet.refusal(
                            rule.line(),
                            rule.rule(),
                            "cannot be used in [" + index.name() + "], whose filter is not [lenient]: "
                                    + rule.complaint());
                });
    }

    private Stream<Unusable> unusableIn(String name, Key key) {
        return Stream.ofNullable(versions.get(key))
                .flatMap(version -> version.usedSets.entrySet().stream())
                .filter(set -> set.getValue().equals(name))
                .flatMap(set -> set.getKey().compiled().unusable().stream());
    }

    /**
     * Judges a change of the catalog, whatever made it, and throws a 429 if the synonyms that it comes to name do not fit. Only compiling
     * tells, so the result is null if it may be stored, and else says when to ask again. It does not block.
     */
    public @Nullable CompletableFuture<?> judge(Catalog before, Catalog after) {
        if (!mayNameMore(before, after)) return null;
        Set<Key> old = namedBy(before, Map.of()).keySet();
        Map<Key, IndexMetadata> named = namedBy(after, Map.of());
        // A set that the change itself uploads cannot be read yet.
        named.keySet()
                .removeIf(key -> key.tags.values().stream()
                        .map(tag -> Objects.requireNonNull(after.extensions().attachment(tag)))
                        .anyMatch(set ->
                                set.object() != null && before.extensions().attachment(set.tag()) == null));
        if (named.keySet().stream().anyMatch(key -> !old.contains(key) && ifCompiled(key) == null))
            return compileFor(old, named);
        requireRoom(old, named.keySet());
        return null;
    }

    private static boolean mayNameMore(Catalog before, Catalog after) {
        List<Attachment> sets = setsIn(after);
        if (sets.isEmpty()) return false;
        if (!setsIn(before).containsAll(sets)) return true;
        return after.indicesNotIn(before).stream().anyMatch(index -> {
            IndexMetadata was = before.byUuid(index.uuid());
            return usesSets(index)
                    && (was == null || !usesSets(was) || !analysisOf(was).equals(analysisOf(index)));
        });
    }

    /** One after another, and it stops at the first that is too much. */
    private CompletableFuture<?> compileFor(Set<Key> old, Map<Key, IndexMetadata> named) {
        Queue<Version> held = new ConcurrentLinkedQueue<>();
        CompletableFuture<?> all = CompletableFuture.completedFuture(true);
        for (Map.Entry<Key, IndexMetadata> each : named.entrySet()) {
            if (old.contains(each.getKey())) continue;
            all = all.thenComposeAsync(
                            _ -> {
                                Version version = versionOf(schemas.of(each.getValue()), each.getKey().tags);
                                version.changes.incrementAndGet();
                                held.add(version);
                                return version.analyzers;
                            },
                            COMPILERS)
                    .thenRun(() -> requireRoom(old, named.keySet()));
        }
        return all.handle((_, failure) -> {
            for (Version version : held) {
                version.usedAtNanos = System.nanoTime();
                version.changes.decrementAndGet();
            }
            if (failure == null) return true;
            if (Failures.unwrap(failure) instanceof NoRoomException full) throw SluiceException.rejected(full.reason());
            throw new CompletionException(Failures.unwrap(failure));
        });
    }

    /** A version that is being replaced does not count, and a change that adds nothing is always taken. */
    private void requireRoom(Set<Key> old, Set<Key> named) {
        long bytes = bytesOf(named);
        if (bytes <= Math.max(bytesForChanges, bytesOf(old))) return;
        throw SluiceException.rejected("compiled synonyms would take at least " + (bytes >> 20)
                + " MB of this node's heap, which has room for " + (bytesForChanges >> 20) + ". " + REMEDY);
    }

    /** Of those that are compiled. */
    private long bytesOf(Set<Key> keys) {
        List<Version> compiled =
                keys.stream().map(this::ifCompiled).filter(Objects::nonNull).toList();
        return compiled.stream().mapToLong(version -> version.claim.bytes()).sum()
                + compiled.stream()
                        .flatMap(version -> version.usedSets.keySet().stream())
                        .distinct()
                        .mapToLong(CompiledSets.Shared::bytes)
                        .sum();
    }

    private @Nullable Version ifCompiled(Key key) {
        Version version = versions.get(key);
        return version != null && version.isCompiled() ? version : null;
    }

    /**
     * The versions that a catalog's open indices need, each with the first of them.
     *
     * @param next tags that take the place of the catalog's, by the names of their sets
     */
    private static Map<Key, IndexMetadata> namedBy(Catalog catalog, Map<String, Long> next) {
        Map<String, Long> all = new HashMap<>();
        setsIn(catalog).forEach(set -> all.put(set.name(), set.tag()));
        all.putAll(next);
        Map<Key, IndexMetadata> named = new LinkedHashMap<>();
        Set<List<JsonNode>> seen = new HashSet<>();
        for (IndexMetadata index : catalog.indices().values()) {
            if (!usesSets(index) || !seen.add(analysisOf(index))) continue;
            Set<String> names = SynonymSets.namedBy(index);
            Map<String, Long> tags = new TreeMap<>(all);
            tags.keySet().retainAll(names);
            if (tags.size() == names.size()) named.put(Key.of(index, tags), index);
        }
        return named;
    }

    private static List<Attachment> setsIn(Catalog catalog) {
        return catalog.extensions().attachments().stream()
                .filter(each -> each.kind().equals(SynonymSets.KIND))
                .toList();
    }

    private static boolean usesSets(IndexMetadata index) {
        return !index.closed() && !SynonymSets.namedBy(index).isEmpty();
    }

    private static List<JsonNode> analysisOf(IndexMetadata index) {
        return List.of(index.settings().path("analysis"), index.settings().path(Edition.SETTING));
    }

    private Version versionOf(Schema own, Map<String, Long> tags) {
        Key key = Key.of(own, tags);
        Version version = versions.get(key);
        if (version == null) {
            Version fresh = new Version(key);
            version = Objects.requireNonNullElse(versions.putIfAbsent(key, fresh), fresh);
            if (version.equals(fresh))
                compilerOf(key).execute(() -> fresh.compile(own.rules().analyzers()));
        }
        long now = System.nanoTime();
        // Every search thread reads it.
        if (now - version.usedAtNanos > LINGER.toNanos() / 10) version.usedAtNanos = now;
        return version;
    }

    private Executor compilerOf(Key key) {
        CatalogExtensions known = catalog.get().extensions();
        boolean isSmall = key.tags.values().stream()
                .map(tag -> known.attachment(tag))
                .allMatch(set -> set != null && set.bytes() <= LARGE_BYTES);
        return isSmall ? COMPILERS : COMPILER_OF_LARGE;
    }

    /** Why the searches of some indices fail on this node, for health to show. */
    public List<String> problems() {
        Map<Key, IndexMetadata> tended = this.tended;
        return lastingFailures.entrySet().stream()
                .filter(failure -> tended.containsKey(failure.getKey()))
                .map(failure -> "the synonyms of ["
                        + Objects.requireNonNull(tended.get(failure.getKey())).name()
                        + "] cannot be compiled, so it cannot be searched here: " + failure.getValue())
                .toList();
    }

    /** Begins to compile what the catalog has come to name, and drops what nothing needs. One thread calls it, a few times a second. */
    public void tend(Supplier<Set<String>> liveLeases) {
        if (!present.isDone()) return;
        tended = present.join();
        Set<Key> named = tended.keySet();
        lastingFailures.keySet().removeIf(key -> !named.contains(key) && !versions.containsKey(key));
        long now = System.nanoTime();
        boolean hasMoreRoom = false;
        for (Version version : List.copyOf(versions.values())) {
            if (!version.leases.isEmpty()) version.leases.retainAll(liveLeases.get());
            boolean idle = version.isCompiled()
                    && version.changes.get() == 0
                    && version.leases.isEmpty()
                    && now - version.usedAtNanos > LINGER.toNanos();
            if (!idle || named.contains(version.key) || !versions.remove(version.key, version)) continue;
            version.claim.close();
            hasMoreRoom = true;
        }
        boolean retries = false;
        for (Version version : List.copyOf(versions.values())) {
            if (version.analyzers.isCompletedExceptionally() && (hasMoreRoom || now - version.retryAtNanos > 0))
                retries |= versions.remove(version.key, version);
        }
        Catalog known = catalog.get();
        if (known.version() == tendedCatalog && !retries) return;
        tendedCatalog = known.version();
        present = setsIn(known).isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : CompletableFuture.supplyAsync(() -> loadAll(known), COMPILERS);
    }

    private Map<Key, IndexMetadata> loadAll(Catalog known) {
        Map<Key, IndexMetadata> named = namedBy(known, Map.of());
        named.forEach((key, index) -> {
            try {
                var _ = versionOf(schemas.of(index), key.tags);
            } catch (RuntimeException e) {
                LOG.warn("cannot compile the synonyms of [{}]: {}", index.name(), e.getMessage());
            }
        });
        return named;
    }
}
