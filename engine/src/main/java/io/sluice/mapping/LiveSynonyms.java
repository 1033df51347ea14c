package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.mapping.analysis.SynonymSource;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The analyzers that this node has compiled with versions of their sets of synonyms. An index's own {@link Schema} has every set empty, and
 * a query is compiled by a copy that has the versions which it names by their tags. Indices with the same analysis share the
 * analyzers. journal/live-synonyms.md has the reasons. Any thread may call it.
 */
public final class LiveSynonyms {
    /** How long a replaced version stays after its last use. A search that comes later still has it read from the bucket. */
    private static final Duration LINGER = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(LiveSynonyms.class);

    private static final Executor COMPILERS = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("synonym-compiler-", 0).daemon().factory());

    private record Key(long analysisHash, Edition edition, Map<String, Long> tags) {
        static Key of(Schema own, Map<String, Long> tags) {
            return new Key(own.rules().analysisHash(), own.rules().analyzers().edition(), tags);
        }
    }

    private record Unusable(int line, String complaint) {}

    /** One index's analysis with one version of each of its sets. */
    private static final class Version implements SynonymSource {
        final CompletableFuture<Analyzers> analyzers = new CompletableFuture<>();
        final Map<String, byte[]> objects = new ConcurrentHashMap<>();
        final Map<String, Unusable> firstUnusable = new ConcurrentHashMap<>();
        final AtomicLong bytes = new AtomicLong();

        /** Of the scrolls and points in time that have used it. */
        final Set<String> leases = ConcurrentHashMap.newKeySet();

        final Cache<Schema, Schema> copies = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .softValues()
                .build();
        volatile long usedAtNanos = System.nanoTime();

        @Override
        public SynonymSet read(String name) {
            byte[] object = objects.get(name);
            return object == null ? NONE.read(name) : SynonymSet.decode(Attachment.contentOf(object));
        }

        @Override
        public void onUnusable(String name, int line, String complaint) {
            firstUnusable.putIfAbsent(name, new Unusable(line, complaint));
        }

        Schema copyOf(Schema own) {
            return copies.get(own, _ -> Schema.of(own.rules().with(analyzers.join()), own.mappings()));
        }
    }

    private final Schemas schemas;
    private final Supplier<Catalog> catalog;
    private final LongFunction<CompletableFuture<Optional<byte[]>>> attachments;
    private final Account memory;
    private final Map<Key, Version> versions = new ConcurrentHashMap<>();

    /** What the catalog that was last tended names. Only the tending thread changes it. */
    private CompletableFuture<Set<Key>> present = CompletableFuture.completedFuture(Set.of());

    private long tendedCatalog = -1;

    LiveSynonyms(
            Schemas schemas,
            Supplier<Catalog> catalog,
            LongFunction<CompletableFuture<Optional<byte[]>>> attachments,
            MemoryLedger ledger) {
        this.schemas = schemas;
        this.catalog = catalog;
        this.attachments = attachments;
        this.memory = ledger.account("synonyms", ledger.heapBytes() / 8);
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

    /** Compiles a set's next version for every index that names it, so that no search will wait for that. */
    public CompletableFuture<?> prepare(String name, long tag) {
        return prepared(name, tag);
    }

    /** As {@link #prepare}. It fails with a 400 if an index cannot use one of the rules, and with a 429 if this node has no room. */
    public CompletableFuture<?> prepareAndCheck(String name, long tag) {
        return prepared(name, tag).thenAccept(byIndex -> {
            byIndex.forEach((index, version) -> {
                Unusable rule = version.firstUnusable.get(name);
                if (rule == null) return;
                throw version.read(name)
                        .refusal(
                                rule.line,
                                "cannot be used in [" + index + "], whose filter is not [lenient]: " + rule.complaint);
            });
            if (memory.usedBytes() <= memory.roomBytes()) return;
            memory.countRefusal();
            throw SluiceException.rejected("compiled synonyms would take " + (memory.usedBytes() >> 20)
                    + " MB of this node's heap, which has room for " + (memory.roomBytes() >> 20)
                    + ". A replaced version stays for " + LINGER.toSeconds()
                    + " s, and while a scroll or point in time uses it");
        });
    }

    private CompletableFuture<Map<String, Version>> prepared(String name, long tag) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Catalog known = catalog.get();
                            Map<String, Version> byIndex = new TreeMap<>();
                            for (IndexMetadata index : oneForEachAnalysis(SynonymSets.usersOf(name, known))) {
                                Set<String> others = new TreeSet<>(SynonymSets.namedBy(index));
                                others.remove(name);
                                Map<String, Long> tags = new TreeMap<>(SynonymSets.tagsOf(others, known));
                                tags.put(name, tag);
                                byIndex.put(index.name(), versionOf(schemas.of(index), tags));
                            }
                            return byIndex;
                        },
                        COMPILERS)
                .thenCompose(byIndex -> CompletableFuture.allOf(byIndex.values().stream()
                                .map(version -> version.analyzers)
                                .toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> byIndex));
    }

    private static Collection<IndexMetadata> oneForEachAnalysis(Collection<IndexMetadata> indices) {
        Map<List<JsonNode>, IndexMetadata> first = new LinkedHashMap<>();
        for (IndexMetadata index : indices) {
            if (!index.closed() && !SynonymSets.namedBy(index).isEmpty())
                first.putIfAbsent(
                        List.of(
                                index.settings().path("analysis"),
                                index.settings().path(Edition.SETTING)),
                        index);
        }
        return first.values();
    }

    private Version versionOf(Schema own, Map<String, Long> tags) {
        Key key = Key.of(own, tags);
        Version version = versions.get(key);
        if (version == null) {
            Version fresh = new Version();
            version = Objects.requireNonNullElse(versions.putIfAbsent(key, fresh), fresh);
            if (version.equals(fresh)) compile(key, fresh, own.rules().analyzers());
        }
        long now = System.nanoTime();
        // Every search thread reads it.
        if (now - version.usedAtNanos > LINGER.toNanos() / 10) version.usedAtNanos = now;
        return version;
    }

    private void compile(Key key, Version version, Analyzers own) {
        Stream<CompletableFuture<?>> reads = key.tags.entrySet().stream()
                .map(set -> attachments.apply(set.getValue()).thenAccept(found -> {
                    byte[] object = found.orElseThrow(() -> new SluiceException(
                            503,
                            "search_phase_execution_exception",
                            "the synonyms set [" + set.getKey()
                                    + "] has been replaced, and its earlier version is gone"));
                    version.objects.put(set.getKey(), object);
                    version.bytes.addAndGet(object.length);
                }));
        var _ = CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> AnalysisMeter.weighing(version.bytes::addAndGet, () -> own.with(version)), COMPILERS)
                .whenComplete((analyzers, failure) -> {
                    if (failure != null) {
                        versions.remove(key, version);
                        version.analyzers.completeExceptionally(failure);
                        return;
                    }
                    memory.force(version.bytes.get());
                    version.usedAtNanos = System.nanoTime();
                    version.analyzers.complete(analyzers);
                });
    }

    /** Begins to compile what the catalog has come to name, and drops what nothing needs. One thread calls it, a few times a second. */
    public void tend(Supplier<Set<String>> liveLeases) {
        if (!present.isDone()) return;
        Set<Key> named = present.join();
        versions.forEach((key, version) -> {
            if (!version.leases.isEmpty()) version.leases.retainAll(liveLeases.get());
            boolean idle = version.analyzers.isDone() && System.nanoTime() - version.usedAtNanos > LINGER.toNanos();
            if (idle && version.leases.isEmpty() && !named.contains(key) && versions.remove(key, version))
                memory.release(version.bytes.get());
        });
        Catalog known = catalog.get();
        if (known.version() == tendedCatalog) return;
        tendedCatalog = known.version();
        boolean hasSets = known.extensions().attachments().stream()
                .anyMatch(each -> each.kind().equals(SynonymSets.KIND));
        present = hasSets
                ? CompletableFuture.supplyAsync(() -> loadAll(known), COMPILERS)
                : CompletableFuture.completedFuture(Set.of());
    }

    private Set<Key> loadAll(Catalog known) {
        Set<Key> named = new HashSet<>();
        for (IndexMetadata index : oneForEachAnalysis(known.indices().values())) {
            try {
                Schema own = schemas.of(index);
                Map<String, Long> tags = SynonymSets.tagsOf(SynonymSets.namedBy(index), known);
                named.add(Key.of(own, tags));
                var _ = versionOf(own, tags);
            } catch (RuntimeException e) {
                LOG.warn("cannot compile the synonyms of [{}]: {}", index.name(), e.getMessage());
            }
        }
        return named;
    }
}
