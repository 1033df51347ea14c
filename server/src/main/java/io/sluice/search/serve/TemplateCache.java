package io.sluice.search.serve;

import io.sluice.catalog.Attachment;
import io.sluice.catalog.CatalogService;
import io.sluice.json.Json;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.template.SearchTemplate;
import java.util.concurrent.CompletableFuture;

/** Compiled search templates. Any thread may call it. */
public final class TemplateCache {
    private final HeapCache<String, SearchTemplate> inline;
    private final AttachmentCache<SearchTemplate> stored;

    public TemplateCache(CatalogService catalog, MemoryLedger memory) {
        this.inline = memory.cache("templates", memory.heapBytes() / 256, (_, template) -> template.heapBytes());
        this.stored = new AttachmentCache<>(
                catalog,
                memory.cache("templates", memory.heapBytes() / 128, (_, template) -> template.heapBytes()),
                bytes -> new SearchTemplate(SearchTemplate.sourceOf(Json.parse(bytes))),
                "the search template");
    }

    public SearchTemplate compile(String source) {
        return inline.get(source, SearchTemplate::new);
    }

    public CompletableFuture<SearchTemplate> load(Attachment template) {
        return stored.load(template.tag());
    }
}
