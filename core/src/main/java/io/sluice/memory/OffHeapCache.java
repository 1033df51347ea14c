package io.sluice.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.RemovalCause;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * As a {@link HeapCache}, for values that hold {@link Block}s. Each has a part in the heap and a part outside it, and the cache shrinks
 * when either runs short. Thread-safe.
 */
public final class OffHeapCache<K, V extends OffHeapCache.Value> {
    /** Its sizes never change. Put another when what it holds has grown. */
    public interface Value {
        long heapBytes();

        long offHeapBytes();
    }

    /** Its part of one kind of memory. */
    final class Part implements CacheRoom.Member {
        private final String name;
        private final long limitBytes;
        private final AtomicLong usedBytes = new AtomicLong();
        private volatile long allowedBytes;

        private Part(String name, long limitBytes) {
            this.name = name;
            this.limitBytes = limitBytes;
            this.allowedBytes = limitBytes;
        }

        @Override
        public long usedBytes() {
            return usedBytes.get();
        }

        @Override
        public void keepWithin(long level) {
            allowedBytes = Math.min(limitBytes, level);
            resize();
        }

        @Override
        public MemoryLedger.Balance balance() {
            return new MemoryLedger.Balance(name, usedBytes(), limitBytes, 0);
        }

        private double growthAllowed() {
            return usedBytes() == 0 ? Double.POSITIVE_INFINITY : (double) allowedBytes / usedBytes();
        }
    }

    final Part inHeap;
    final Part offHeap;
    private final MemoryLedger ledger;
    private final long stepBytes;
    private final Cache<K, V> cache;
    private final Policy.Eviction<K, V> eviction;

    /** Since the caches' room was last divided on its behalf. */
    private final AtomicLong addedBytes = new AtomicLong();

    private long maximumBytes;

    OffHeapCache(MemoryLedger ledger, String name, long heapLimitBytes, BiConsumer<V, RemovalCause> onRemoved) {
        this.ledger = ledger;
        this.inHeap = new Part("caches." + name, heapLimitBytes);
        this.offHeap = new Part("off_heap." + name, ledger.offHeap().bytesForCaches());
        this.stepBytes = ledger.heapBytes() / 512;
        this.maximumBytes = heapLimitBytes + offHeap.limitBytes;
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maximumBytes)
                .weigher((K _, V value) -> Math.clamp(value.heapBytes() + value.offHeapBytes(), 1, Integer.MAX_VALUE))
                .removalListener((@Nullable K _, @Nullable V value, RemovalCause cause) -> {
                    count(Objects.requireNonNull(value), -1);
                    onRemoved.accept(value, cause);
                })
                .build();
        this.eviction = cache.policy().eviction().orElseThrow();
    }

    public @Nullable V getIfPresent(K key) {
        return cache.getIfPresent(key);
    }

    /** It does not count as a use, and is several times cheaper. */
    public @Nullable V peek(K key) {
        return cache.policy().getIfPresentQuietly(key);
    }

    /** Null stands for no value. The change runs under a lock, so it must be quick. Returns its result. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable V change(K key, UnaryOperator<@Nullable V> change) {
        V result = cache.asMap().compute(key, (_, before) -> {
            V after = change.apply(before);
            if (after != null && after != before) count(after, 1);
            return after;
        });
        if (addedBytes.get() > stepBytes) {
            addedBytes.set(0);
            ledger.cacheRoom().divideSoon();
            ledger.offHeap().cacheRoom().divideSoon();
        }
        return result;
    }

    public void put(K key, V value) {
        change(key, _ -> value);
    }

    /** It counts as no use. The action may change the cache. */
    public void forEach(Consumer<V> action) {
        cache.asMap().values().forEach(action);
    }

    public void remove(K key) {
        cache.invalidate(key);
    }

    private void count(V value, int sign) {
        inHeap.usedBytes.addAndGet(sign * value.heapBytes());
        offHeap.usedBytes.addAndGet(sign * value.offHeapBytes());
        ledger.offHeap().onCached(sign * value.offHeapBytes());
        if (sign > 0) addedBytes.addAndGet(value.heapBytes() + value.offHeapBytes());
    }

    /** See {@link HeapCache#roomToBuild}. */
    public HeapCache.@Nullable Room roomInHeap(long bytes) {
        return ledger.roomToBuild(bytes);
    }

    public long heapLimitBytes() {
        return inHeap.limitBytes;
    }

    public long offHeapBytes() {
        return offHeap.usedBytes();
    }

    /**
     * Caffeine knows one size, so it is given the sum at which the scarcer part would be full, if values keep their proportions. What
     * a nearly empty cache holds says little of those.
     */
    private synchronized void resize() {
        double growth = Math.min(inHeap.growthAllowed(), offHeap.growthAllowed());
        long bytes = growth >= 2
                ? inHeap.allowedBytes + offHeap.allowedBytes
                : CacheRoom.rounded((long) (growth * (inHeap.usedBytes() + offHeap.usedBytes())));
        if (bytes != maximumBytes) eviction.setMaximum(bytes);
        maximumBytes = bytes;
    }
}
