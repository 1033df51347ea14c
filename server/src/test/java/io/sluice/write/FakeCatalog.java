package io.sluice.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.shard.Freshness;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A catalog in memory, with one index. */
public final class FakeCatalog implements CatalogService {
    private final Map<Definition.Id, Definition> earlier = new ConcurrentHashMap<>();
    private volatile Catalog current;

    /** What the other nodes make of each change. */
    public volatile Supplier<Change> telling = () -> new Change(true);

    /** What another node stores just ahead of each change. */
    public volatile UnaryOperator<Catalog> rival = UnaryOperator.identity();

    /** Completes when the other nodes know its indices and aliases. */
    public volatile CompletableFuture<Void> namesSpread = CompletableFuture.completedFuture(null);

    public volatile boolean hasNewNames = true;
    public volatile Runnable onSpreadingNames = () -> {};

    /** Completes when the store answers a read. */
    public volatile CompletableFuture<Void> readable = CompletableFuture.completedFuture(null);

    /** Completes when throttling lets an ordinary read begin. */
    public volatile CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

    public FakeCatalog(int shards, String mappings) {
        IndexMetadata index =
                new IndexMetadata("items", "u1", 0, shards, 0, 1000, Json.object(), parse(mappings), 1, Json.object());
        current = new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(index);
    }

    public IndexMetadata index() {
        return Objects.requireNonNull(current.byUuid("u1"));
    }

    public void replaceMappings(String mappings) {
        var _ = update(old -> old.with(index().withMappings(parse(mappings))));
    }

    public void replaceSettings(String settings) {
        IndexMetadata old = index();
        current = current.with(new IndexMetadata(
                old.name(),
                old.uuid(),
                0,
                old.shards(),
                0,
                1000,
                parse(settings),
                old.mappings(),
                old.mappingVersion() + 1,
                old.aliases()));
    }

    private static ObjectNode parse(String json) {
        return (ObjectNode) Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public Catalog current() {
        return current;
    }

    @Override
    public Freshness freshness() {
        return () -> 0;
    }

    @Override
    public CompletableFuture<Catalog> refresh() {
        return pause.thenCompose(_ -> refreshAtOnce());
    }

    @Override
    public CompletableFuture<Catalog> refreshAtOnce() {
        return readable.thenApply(_ -> current);
    }

    @Override
    public CompletableFuture<Definition> definition(String indexUuid, Definition.Id id) {
        return CompletableFuture.completedFuture(Objects.requireNonNull(earlier.get(id)));
    }

    @Override
    public synchronized CompletableFuture<Change> update(UnaryOperator<Catalog> change) {
        keepDefinitions();
        current = rival.apply(current);
        keepDefinitions();
        try {
            current = change.apply(current);
        } catch (RuntimeException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        return CompletableFuture.completedFuture(telling.get());
    }

    @Override
    public CompletableFuture<Void> spreadNames() {
        onSpreadingNames.run();
        return namesSpread;
    }

    @Override
    public boolean mayHaveNewNames(String indexUuid) {
        return hasNewNames;
    }

    private void keepDefinitions() {
        current.indices()
                .values()
                .forEach(index -> earlier.put(index.definition().id(), index.definition()));
    }

    @Override
    public CompletableFuture<Void> retire(List<ShardId> deleted) {
        var _ = update(old -> old.withRetired(deleted));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onChange(Consumer<Catalog> listener) {}
}
