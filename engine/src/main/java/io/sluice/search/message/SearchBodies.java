package io.sluice.search.message;

import io.sluice.error.SluiceException;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.Technique.Cache;
import java.util.function.Function;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Remembers parsed bodies, since a thousand queries make up half of a shop's searches. Most of the others never come again, and
 * keeping them even briefly makes the garbage collector copy them. So a body is kept from its second coming, and so is
 * the frame of a {@link FramedQuery}. Any thread may
 * call it.
 */
public final class SearchBodies {
    private static final int RECENT_BITS = 13;

    private final HeapCache<BytesRef, SearchBody> cache;

    /** The hashes of recent bodies. A race only makes one be kept a little sooner or later. */
    private final int[] recent = new int[1 << RECENT_BITS];

    public SearchBodies(MemoryLedger memory) {
        this.cache = memory.cache("bodies", memory.heapBytes() / 128, (_, body) -> body.memoryBytes());
    }

    /** What is malformed or unsupported is a 400. */
    public SearchBody parse(byte[] bytes) {
        return recall(bytes, this::parseInFrame);
    }

    private SearchBody parseInFrame(byte[] bytes) {
        FramedQuery parts = FramedQuery.of(bytes);
        SearchBody body = parts == null ? null : joined(parts);
        return body != null ? body : new SearchBody(bytes);
    }

    private @Nullable SearchBody joined(FramedQuery parts) {
        try {
            return recall(parts.frame, SearchBody::new).around(parts);
        } catch (SluiceException _) {
            // Its lines and columns are not those of the client's text.
            return null;
        }
    }

    private SearchBody recall(byte[] bytes, Function<byte[], SearchBody> parser) {
        BytesRef key = new BytesRef(bytes);
        SearchBody known = cache.getIfPresent(key);
        if (known != null && !known.disabled().contains(Cache.BODIES)) return known;
        SearchBody body = parser.apply(bytes);
        int slot = BitMixer.mix32(body.hashCode()) >>> (Integer.SIZE - RECENT_BITS);
        if (known != null || recent[slot] == body.hashCode()) {
            body.cameAgain();
            cache.put(key, body);
        }
        recent[slot] = body.hashCode();
        return body;
    }
}
