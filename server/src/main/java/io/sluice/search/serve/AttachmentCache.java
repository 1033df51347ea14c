package io.sluice.search.serve;

import io.sluice.catalog.Attachment;
import io.sluice.catalog.CatalogService;
import io.sluice.error.SluiceException;
import io.sluice.memory.HeapCache;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What is made of the attachments that searches have named, each read from the bucket once. Any thread may call it. */
final class AttachmentCache<T> {
    private final CatalogService catalog;
    private final HeapCache<Long, T> loaded;
    private final Function<byte[], T> decoder;
    private final String description;
    private final Map<Long, CompletableFuture<T>> loading = new ConcurrentHashMap<>();

    /** @param description says what one is, if it is gone */
    AttachmentCache(
            CatalogService catalog, HeapCache<Long, T> loaded, Function<byte[], T> decoder, String description) {
        this.catalog = catalog;
        this.loaded = loaded;
        this.decoder = decoder;
        this.description = description;
    }

    CompletableFuture<T> load(long tag) {
        T known = loaded.getIfPresent(tag);
        if (known != null) return CompletableFuture.completedFuture(known);
        CompletableFuture<T> shared = loading.computeIfAbsent(tag, this::read);
        var _ = shared.whenComplete((_, _) -> loading.remove(tag, shared));
        return shared.copy();
    }

    private CompletableFuture<T> read(long tag) {
        return catalog.attachment(tag).thenApplyAsync(object -> {
            T made = decoder.apply(Attachment.contentOf(object.orElseThrow(() -> new SluiceException(
                    404, "resource_not_found_exception", description + " has been deleted or replaced"))));
            loaded.put(tag, made);
            return made;
        });
    }
}
