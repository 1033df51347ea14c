package io.sluice.search.serve;

import io.sluice.catalog.Attachment;
import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.AttachmentLeases.Form;
import io.sluice.catalog.CatalogService;
import io.sluice.json.Json;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.template.SearchTemplate;
import java.util.concurrent.CompletableFuture;

/** Compiled search templates. Any thread may call it. */
public final class TemplateCache {
    private final HeapCache<String, SearchTemplate> inline;
    private final AttachmentLeases<SearchTemplate> stored;

    public TemplateCache(CatalogService catalog, MemoryLedger memory) {
        this.inline = memory.cache("templates", memory.heapBytes() / 256, (_, template) -> template.heapBytes());
        this.stored = new AttachmentLeases<>(
                catalog,
                memory.requests(),
                new Form<>(
                        bytes -> SearchTemplate.mostBytesOf(bytes.length),
                        bytes -> new SearchTemplate(SearchTemplate.sourceOf(Json.parse(bytes))),
                        SearchTemplate::heapBytes),
                memory.cache("templates", memory.heapBytes() / 128, (_, template) -> template.heapBytes()));
    }

    /** The holder pays for it, since the cache may drop it first. */
    public SearchTemplate compile(String source, MemoryClaim holder) {
        holder.add(SearchTemplate.heapBytesOf(source));
        return inline.get(source, SearchTemplate::new);
    }

    /** It counts until the holder is closed. */
    public CompletableFuture<SearchTemplate> load(Attachment template, MemoryClaim holder) {
        return stored.lease(template.tag(), holder);
    }
}
