package io.sluice.search.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.apache.lucene.util.BytesRef;

/** Remembers parsed bodies, since a thousand queries make up half of a shop's searches. Any thread may call it. */
public final class SearchBodies {
    private final Cache<BytesRef, SearchBody> cache;

    public SearchBodies(long maxBytes) {
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((BytesRef _, SearchBody body) -> body.memoryBytes())
                .build();
    }

    /** What is malformed or unsupported is a 400. */
    public SearchBody parse(byte[] bytes) {
        return cache.get(new BytesRef(bytes), _ -> new SearchBody(bytes));
    }
}
