package io.sluice.search.column;

import com.github.benmanes.caffeine.cache.RemovalCause;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapCache;
import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what has been packed until its segment closes or its room is needed, and decides when to pack. With room to spare that is at
 * the first read. Otherwise searches must first spend about as long in the file as the packing will take, so a cache that is too
 * small can only multiply the work by a constant. No search packs a large segment or waits for it. Any thread may call it.
 */
final class ColumnCache {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnCache.class);

    private static final int BYTES_PER_ENTRY = 400;

    /** Handing over a segment so small would cost more than packing it. */
    private static final int MOST_DOCS_PACKED_AT_ONCE = 256;

    private static final int USES_PER_NOTE = 32;
    private static final int DOCS_PACKED_PER_READ = 4;
    private static final long SHORT_OF_ROOM_NANOS = Duration.ofMinutes(2).toNanos();

    /** What is packed so far, and the wait for more. */
    static final class Held implements OffHeapCache.Value {
        final @Nullable Object values;
        private final long heapBytes;
        private final long offHeapBytes;

        /** Whether searches must pay for it first, as when packing has been done before and did not last. */
        private final boolean again;

        private final AtomicLong readFromFile = new AtomicLong();
        private final AtomicBoolean taken = new AtomicBoolean();

        Held(@Nullable Object values, boolean again) {
            this.values = values;
            this.again = again;
            this.heapBytes = BYTES_PER_ENTRY
                    + switch (values) {
                        case TermIds dictionary -> dictionary.bytes();
                        case PackedNumbers column -> column.heapBytes();
                        case PackedTexts texts -> texts.heapBytes();
                        case null, default -> 0;
                    };
            this.offHeapBytes = switch (values) {
                case FacetRows rows -> rows.bytes();
                case PackedNumbers column -> column.offHeapBytes();
                case PackedTexts texts -> texts.offHeapBytes();
                case null, default -> 0;
            };
        }

        @Override
        public long heapBytes() {
            return heapBytes;
        }

        @Override
        public long offHeapBytes() {
            return offHeapBytes;
        }
    }

    @FunctionalInterface
    interface Packer {
        /** The entry that replaces this one, or null if there never can be one. */
        @Nullable
        Held pack(LiveSegment segment, Held before) throws IOException;
    }

    private final OffHeapCache<ColumnKey, Held> cache;
    private final Executor packers;
    private final Map<IndexReader.CacheKey, Set<ColumnKey>> keysOfSegment = new ConcurrentHashMap<>();
    private volatile long roomFromNanos = System.nanoTime();

    ColumnCache(MemoryLedger memory, Consumer<TermIds> onDropped, Executor packers) {
        this.packers = packers;
        this.cache = memory.offHeapCache("columns", memory.heapBytes(), (entry, cause) -> {
            if (cause == RemovalCause.REPLACED) return;
            if (cause.wasEvicted() || entry.values instanceof TermIds) onShortOfRoom();
            if (entry.values instanceof TermIds dictionary) onDropped.accept(dictionary);
        });
    }

    private void onShortOfRoom() {
        roomFromNanos = System.nanoTime() + SHORT_OF_ROOM_NANOS;
    }

    boolean isShortOfRoom() {
        return System.nanoTime() - roomFromNanos < 0;
    }

    long offHeapBytes() {
        return cache.offHeapBytes();
    }

    /** A search of many segments reads hundreds of entries, and noting each use would cost more than counting its matches. */
    static boolean notesThisUse() {
        return ThreadLocalRandom.current().nextInt(USES_PER_NOTE) == 0;
    }

    private @Nullable Held find(ColumnKey key) {
        return notesThisUse() ? cache.getIfPresent(key) : cache.peek(key);
    }

    TermIds dictionary(ColumnKey key) {
        Held known = find(key);
        if (known != null && known.values instanceof TermIds dictionary) return dictionary;
        return (TermIds) Objects.requireNonNull(orNew(key, new Held(new TermIds(), false)).values);
    }

    private Held orNew(ColumnKey key, Held fresh) {
        return Objects.requireNonNull(cache.change(key, now -> now != null ? now : fresh));
    }

    /** A full one may hold mostly terms that are long gone, so it starts again. What was packed with it is then not used. */
    void onGrown(ColumnKey key, TermIds dictionary, long maxBytes) {
        cache.change(key, now -> {
            if (now == null || !dictionary.equals(now.values)) return now;
            return dictionary.bytes() > maxBytes ? null : new Held(dictionary, false);
        });
    }

    /** The segment is open. */
    Held of(ColumnKey key, LiveSegment segment) {
        return of(key, segment, false);
    }

    /** @param waits whether a new entry is packed only once searches have paid for that, even with room to spare */
    Held of(ColumnKey key, LiveSegment segment, boolean waits) {
        Held known = find(key);
        if (known != null) return known;
        keysOfSegment
                .computeIfAbsent(segment.coreKey().getKey(), _ -> {
                    segment.coreKey().addClosedListener(this::forget);
                    return ConcurrentHashMap.newKeySet();
                })
                .add(key);
        return orNew(key, new Held(null, waits));
    }

    private void forget(IndexReader.CacheKey segment) {
        Set<ColumnKey> keys = keysOfSegment.remove(segment);
        if (keys != null) keys.forEach(cache::remove);
    }

    void replace(ColumnKey key, Held before, Held after) {
        cache.change(key, now -> before.equals(now) ? after : now);
    }

    /** Notes that so many values are wanted which the entry lacks. Returns what there is now. */
    @Nullable
    Object onMiss(ColumnKey key, Held entry, LiveSegment segment, long wanted, Packer packer) throws IOException {
        if (wanted == 0 || entry.taken.get()) return entry.values;
        boolean waits = entry.again || isShortOfRoom();
        long mark = waits ? Thresholds.size(segment.maxDoc() / DOCS_PACKED_PER_READ, 1) : 1;
        if (entry.readFromFile.addAndGet(wanted) < mark || !entry.taken.compareAndSet(false, true)) return entry.values;
        if (segment.maxDoc() <= Thresholds.size(MOST_DOCS_PACKED_AT_ONCE, Integer.MAX_VALUE))
            return pack(key, entry, segment, packer).values;
        // The search's own may be closed by then.
        LiveSegment lasting = segment.at(segment.position());
        packers.execute(() -> packIfOpen(key, entry, lasting, packer));
        return entry.values;
    }

    /** For a segment that no search has seen, on the caller's thread. */
    void packAhead(ColumnKey key, LiveSegment segment, Packer packer) throws IOException {
        Held entry = of(key, segment);
        if (entry.values == null && entry.taken.compareAndSet(false, true)) pack(key, entry, segment, packer);
    }

    private void packIfOpen(ColumnKey key, Held entry, LiveSegment segment, Packer packer) {
        if (!segment.core().tryIncRef()) {
            replace(key, entry, new Held(entry.values, entry.again));
            return;
        }
        try {
            try {
                pack(key, entry, segment, packer);
            } finally {
                segment.core().decRef();
            }
        } catch (IOException | RuntimeException e) {
            // Searches go on reading the file, and report its damage if they meet it.
            LOG.debug("cannot pack {} of {}", key.field(), segment, e);
        }
    }

    private Held pack(ColumnKey key, Held entry, LiveSegment segment, Packer packer) throws IOException {
        Held made = later(entry);
        try {
            made = packer.pack(segment, entry);
        } catch (OffHeapMemory.Full _) {
            onShortOfRoom();
        } finally {
            if (made != null) cache.put(key, made);
        }
        return made == null ? entry : made;
    }

    /** The same, to be tried again once it has been missed enough. */
    private static Held later(Held entry) {
        return new Held(entry.values, true);
    }
}
