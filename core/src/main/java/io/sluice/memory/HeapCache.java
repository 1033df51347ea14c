package io.sluice.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import java.util.Objects;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache in a {@link MemoryLedger}, which shrinks before any account is refused. So whoever uses it must manage without any entry,
 * even one that was just put. Reading costs what it does in Caffeine. Thread-safe.
 */
public final class HeapCache<K, V> implements CacheRoom.Member {
    private final MemoryLedger ledger;

    private final String name;
    private final long limitBytes;
    private final long stepBytes;
    private final Cache<K, V> cache;
    private final Policy.Eviction<K, V> eviction;

    /** Since the caches' room was last divided on its behalf. */
    private final AtomicLong addedBytes = new AtomicLong();

    /** Guarded by {@link CacheRoom}. */
    private long allowedBytes;

    private volatile boolean halfFull;

    HeapCache(
            MemoryLedger ledger,
            String name,
            long limitBytes,
            Caffeine<? super K, ? super V> options,
            ToLongBiFunction<K, V> bytes) {
        this.ledger = ledger;

        this.name = name;
        this.limitBytes = limitBytes;
        this.allowedBytes = limitBytes;
        this.stepBytes = ledger.heapBytes() / 512;
        this.cache = options.executor(Runnable::run)
                .maximumWeight(limitBytes)
                .weigher((K key, V value) -> {
                    int weight = Math.clamp(bytes.applyAsLong(key, value), 1, Integer.MAX_VALUE);
                    addedBytes.addAndGet(weight);
                    return weight;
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

    /** The loader runs under a lock, so it must be quick. See {@link #roomToBuild} for large values. */
    public V get(K key, Function<? super K, ? extends V> loader) {
        V value = Objects.requireNonNull(cache.get(key, loader));
        settle();
        return value;
    }

    /** Put a value again when it has grown. None may take over 2 GB. */
    public void put(K key, V value) {
        cache.put(key, value);
        settle();
    }

    /** What is added through it is weighed at once, and set against the other caches at the next {@link #get} or {@link #put}. */
    public ConcurrentMap<K, V> asMap() {
        return cache.asMap();
    }

    /** Bytes that are set aside for a value while it is being made. Close it before the value is put. */
    public interface Room extends AutoCloseable {
        @Override
        void close();
    }

    /** For a large value, which would otherwise count only once it is put. Null if the node has no room for a cache to grow so. */
    public @Nullable Room roomToBuild(long bytes) {
        return ledger.roomToBuild(bytes);
    }

    /** The most that it holds on an otherwise idle node. */
    public long limitBytes() {
        return limitBytes;
    }

    @Override
    public long usedBytes() {
        long bytes = eviction.weightedSize().orElseThrow();
        halfFull = bytes >= limitBytes / 2;
        return bytes;
    }

    /** As it was when the caches' room was last divided. It takes no lock. */
    public boolean isHalfFull() {
        return halfFull;
    }

    private void settle() {
        if (addedBytes.get() <= stepBytes) return;
        addedBytes.set(0);
        ledger.cacheRoom().divideSoon();
    }

    @Override
    public void keepWithin(long level) {
        long allowed = Math.min(limitBytes, level);
        if (allowed != allowedBytes) eviction.setMaximum(allowed);
        allowedBytes = allowed;
    }

    String name() {
        return name;
    }

    @Override
    public MemoryLedger.Balance balance() {
        return new MemoryLedger.Balance(name, usedBytes(), limitBytes, 0);
    }
}
