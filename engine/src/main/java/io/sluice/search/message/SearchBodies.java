package io.sluice.search.message;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;

/**
 * Remembers parsed bodies, since a thousand queries make up half of a shop's searches. Most of the others never come again, and
 * keeping them even briefly makes the garbage collector copy them. So a body is kept from its second coming. Any thread may
 * call it.
 */
public final class SearchBodies {
    private static final int RECENT_BITS = 13;

    private final Cache<BytesRef, SearchBody> cache;

    /** The hashes of recent bodies. A race only makes one be kept a little sooner or later. */
    private final int[] recent = new int[1 << RECENT_BITS];

    public SearchBodies(long maxBytes) {
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((BytesRef _, SearchBody body) -> body.memoryBytes())
                .build();
    }

    /** What is malformed or unsupported is a 400. */
    public SearchBody parse(byte[] bytes) {
        BytesRef key = new BytesRef(bytes);
        SearchBody known = cache.getIfPresent(key);
        if (known != null) return known;
        SearchBody body = new SearchBody(bytes);
        int slot = BitMixer.mix32(body.hashCode()) >>> (Integer.SIZE - RECENT_BITS);
        if (recent[slot] == body.hashCode()) {
            body.cameAgain();
            cache.put(key, body);
        }
        recent[slot] = body.hashCode();
        return body;
    }
}
