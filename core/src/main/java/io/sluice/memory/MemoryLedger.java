package io.sluice.memory;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one node keeps in its heap, as named accounts under one root. An {@link Account} holds what its owner cannot let go at
 * once, and a {@link HeapCache} what can be made again. Each may have a limit of its own, but those need not add up, since the root
 * draws three lines across their sum:
 *
 * <ul>
 *   <li>Caches fill the heap to 10/16, and shrink as accounts grow.
 *   <li>Accounts are refused at 12/16. By then the caches are empty.
 *   <li>What keeps a shard available goes on to 14/16. The rest is for the program itself and its collector.
 * </ul>
 *
 * <p>The caches' large arrays are in its {@link OffHeapMemory}, and count toward no line.
 *
 * <p>The root keeps no total, so accounts share no lock and no counter. Thread-safe.
 */
public final class MemoryLedger {
    private static final int CACHES_SIXTEENTHS = 10;
    private static final int ORDINARY_SIXTEENTHS = 12;
    private static final int VITAL_SIXTEENTHS = 14;
    private static final int NAMED_IN_A_REFUSAL = 3;
    private static final String REQUESTS = "requests";

    /**
     * One line of a report.
     *
     * @param name with dots between the levels of the tree, as in {@code caches.columns}
     */
    public record Balance(String name, long usedBytes, long limitBytes, long refusals) {}

    private final long heapBytes;
    private final CacheRoom cacheRoom;
    private final OffHeapMemory offHeap;
    private volatile Account[] accounts = {};
    private final MemoryBudget requests;
    private final List<Supplier<Balance>> outside = new CopyOnWriteArrayList<>();

    /** Its caches have as much room outside the heap as in it. */
    public MemoryLedger(long heapBytes) {
        this(heapBytes, CacheRoom.OWN_THREAD);
    }

    /** The divider resizes the caches, which a test may have done at once. */
    public MemoryLedger(long heapBytes, Executor divider) {
        this(heapBytes, heapBytes / 6 * 5, divider);
    }

    public MemoryLedger(long heapBytes, long offHeapBytes, Executor divider) {
        this.offHeap = new OffHeapMemory(offHeapBytes, divider);
        this.heapBytes = heapBytes;
        this.cacheRoom = new CacheRoom(heapBytes, this::roomForCaches, divider);
        this.requests = new MemoryBudget(this, account(REQUESTS, requestBytesOf(heapBytes)));
    }

    /** The most that requests together may hold of such a heap. */
    public static long requestBytesOf(long heapBytes) {
        return heapBytes / 8 * 3;
    }

    /** A new one, as large as this process's heap. A node makes one, and hands it to its parts. */
    public static MemoryLedger forWholeHeap() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new MemoryLedger(heapBytes, MachineMemory.beside(heapBytes).forBlocks(), CacheRoom.OWN_THREAD);
    }

    public long heapBytes() {
        return heapBytes;
    }

    public OffHeapMemory offHeap() {
        return offHeap;
    }

    public MemoryBudget requests() {
        return requests;
    }

    /** An account that only the root limits. */
    public Account account(String name) {
        return account(name, vitalLine());
    }

    /** The account of that name, which is opened if it is new. Open a few for a node, and none for each shard: every claim reads them all. */
    public synchronized Account account(String name, long limitBytes) {
        for (Account known : accounts) {
            if (known.name().equals(name)) return known;
        }
        Account opened = new Account(this, name, limitBytes);
        Account[] more = Arrays.copyOf(accounts, accounts.length + 1);
        more[accounts.length] = opened;
        accounts = more;
        return opened;
    }

    /** A cache that may take all the room that caches have. It suits few and large values, which cost the collector little. */
    public <K, V> HeapCache<K, V> cache(String name, ToLongBiFunction<K, V> bytes) {
        return cache(name, heapBytes, bytes);
    }

    public <K, V> HeapCache<K, V> cache(String name, long limitBytes, ToLongBiFunction<K, V> bytes) {
        return cache(name, limitBytes, Caffeine.newBuilder(), bytes);
    }

    /** The options may have an expiry or a listener, but no size. */
    public <K, V> HeapCache<K, V> cache(
            String name, long limitBytes, Caffeine<? super K, ? super V> options, ToLongBiFunction<K, V> bytes) {
        long limit = Math.min(limitBytes, line(CACHES_SIXTEENTHS));
        HeapCache<K, V> cache = new HeapCache<>(this, "caches." + name, limit, options, bytes);
        add(cache);
        return cache;
    }

    /** A cache of values that hold blocks. It may take all the room that caches have outside the heap. */
    public <K, V extends OffHeapCache.Value> OffHeapCache<K, V> offHeapCache(
            String name, long heapLimitBytes, BiConsumer<V, RemovalCause> onRemoved) {
        OffHeapCache<K, V> cache =
                new OffHeapCache<>(this, name, Math.min(heapLimitBytes, line(CACHES_SIXTEENTHS)), onRemoved);
        if (offHeap.cacheRoom().caches().findAny().isEmpty()) report(offHeap::slack);
        add(cache.inHeap);
        offHeap.cacheRoom().add(cache.offHeap);
        return cache;
    }

    private void add(CacheRoom.Member cache) {
        // So that reports have it before it is first used.
        building();
        cacheRoom.add(cache);
    }

    private Account building() {
        return account("caches.building", heapBytes / 4);
    }

    HeapCache.@Nullable Room roomToBuild(long bytes) {
        Account building = building();
        if (bytes > roomForCaches() || !building.tryTake(bytes)) return null;
        return () -> {
            building.release(bytes);
            cacheRoom.catchUp();
        };
    }

    /** Memory outside the heap, which has a limit of its own. It is reported with the rest, and counts toward no line. */
    public void report(Supplier<Balance> outsideTheHeap) {
        outside.add(outsideTheHeap);
    }

    /** The root, with the caches in its figure. */
    public Balance total() {
        long refusals = Arrays.stream(accounts).mapToLong(Account::refusals).sum();
        long cached = cacheRoom.caches().mapToLong(CacheRoom.Member::usedBytes).sum();
        return new Balance("total", heldBytes() + cached, ordinaryLine(), refusals);
    }

    /** Every account and cache, by name. */
    public List<Balance> balances() {
        return List.copyOf(everyBalance()
                .collect(Collectors.toMap(Balance::name, one -> one, MemoryLedger::sum, TreeMap::new))
                .values());
    }

    /** Of all that have that name, since several caches may serve one purpose. */
    public Balance balance(String name) {
        return everyBalance()
                .filter(one -> one.name().equals(name))
                .reduce(new Balance(name, 0, 0, 0), MemoryLedger::sum);
    }

    private Stream<Balance> everyBalance() {
        return Stream.of(
                        Arrays.stream(accounts).map(Account::balance),
                        cacheRoom.caches().map(CacheRoom.Member::balance),
                        offHeap.cacheRoom().caches().map(CacheRoom.Member::balance),
                        outside.stream().map(Supplier::get))
                .flatMap(some -> some);
    }

    private static Balance sum(Balance one, Balance other) {
        return new Balance(
                one.name(),
                one.usedBytes() + other.usedBytes(),
                one.limitBytes() + other.limitBytes(),
                one.refusals() + other.refusals());
    }

    /** What fills the heap, for the message of a refusal. */
    public String describe() {
        String largest = Arrays.stream(accounts)
                .map(Account::balance)
                .sorted(Comparator.comparingLong(Balance::usedBytes).reversed())
                .limit(NAMED_IN_A_REFUSAL)
                .map(balance -> balance.name() + " " + (balance.usedBytes() >> 20) + " MB")
                .collect(Collectors.joining(", "));
        return "this node holds " + (heldBytes() >> 20) + " MB of its heap's " + (heapBytes >> 20) + " (" + largest
                + ")";
    }

    long heldBytes() {
        long held = 0;
        for (Account account : accounts) held += account.usedBytes();
        return held;
    }

    @SuppressWarnings("ReferenceEquality")
    long heldBeside(Account own) {
        long held = 0;
        for (Account account : accounts) {
            if (account != own) held += account.usedBytes();
        }
        return held;
    }

    /** What the others hold that will not go as requests end. */
    long lastingBeside(Account own) {
        return Arrays.stream(accounts)
                .filter(other -> !other.equals(own) && !other.name().equals(REQUESTS))
                .mapToLong(Account::usedBytes)
                .sum();
    }

    long ordinaryLine() {
        return line(ORDINARY_SIXTEENTHS);
    }

    long vitalLine() {
        return line(VITAL_SIXTEENTHS);
    }

    /** The root refuses no account so little, so that a full node still takes the request that deletes an index. */
    long assuredBytes() {
        return heapBytes / 64;
    }

    CacheRoom cacheRoom() {
        return cacheRoom;
    }

    long roomForCaches() {
        return roomForCaches(heldBytes());
    }

    long roomForCaches(long heldBytes) {
        return Math.max(0, line(CACHES_SIXTEENTHS) - heldBytes);
    }

    private long line(int sixteenths) {
        return heapBytes / 16 * sixteenths;
    }
}
