package io.sluice.search.term;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.time.Duration;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** The {@link Vocabulary vocabularies} that repay holding. Any thread may call it. */
final class Vocabularies {
    private static final int BYTES_AN_ENTRY = 250;
    /** So many of the largest would fill the cache, so none pushes out most others. */
    private static final int LEAST_VOCABULARIES = 4;

    private record Key(CacheKey segment, String field) {}

    /** One field of one segment. */
    final class Slot {
        private final Key key;
        volatile @Nullable Vocabulary held;
        /** What searches have spent on the file, in terms read. Counts that race may be lost. */
        private long spent;

        private Slot(Key key) {
            this.key = key;
        }

        /** It is read once searches have spent as much as that takes. Null until then, and if it has no room. */
        @Nullable
        Vocabulary after(long work, Terms terms) throws IOException {
            long count = terms.size();
            spent += work;
            if (held != null || count < 0 || spent < count) return held;
            spent = 0;
            long maxBytes = Math.min(1 << 30, slots.limitBytes() / LEAST_VOCABULARIES);
            long bytes = Vocabulary.guessBytes(count);
            if (bytes > maxBytes) return null;
            try (HeapCache.Room room = slots.roomToBuild(bytes)) {
                if (room != null) held = Vocabulary.read(terms.iterator(), (int) count, Math.min(maxBytes, 4 * bytes));
            }
            slots.put(key, this);
            return held;
        }

        private long bytes() {
            Vocabulary known = held;
            return BYTES_AN_ENTRY + (known == null ? 0 : known.bytes());
        }
    }

    private final HeapCache<Key, Slot> slots;

    Vocabularies(MemoryLedger memory) {
        this.slots = memory.cache(
                "vocabularies",
                memory.heapBytes() / 32,
                // Nothing else tells that a segment is gone.
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(10)),
                (_, slot) -> slot.bytes());
    }

    Slot of(CacheKey segment, String field) {
        return slots.get(new Key(segment, field), Slot::new);
    }
}
