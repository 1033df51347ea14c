package io.sluice.search.serve;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.memory.Account;
import io.sluice.search.message.SearchContext.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Views that stay open between calls: for scrolls, points in time and fetches. Any thread may call it. */
final class HeldViews {
    private static final int MAX_LEASES = 10_000;

    /** All searches of a checkpoint share this hold, so a fetch costs no message to release it. */
    private static final long FETCH_HOLD_MILLIS = 3_000;

    private record Key(ShardId shard, CheckpointId checkpoint) {}

    /** @param index as the view's first search knew it. Another mapping could sort or score the same documents otherwise. */
    private record Kept(SharedView view, IndexMetadata index) {}

    private static final class Held {
        /** A fetch's hold is over in seconds. */
        final boolean counted;

        final Map<Key, Kept> views = new HashMap<>();
        long expiresNanos = System.nanoTime();

        Held(boolean counted) {
            this.counted = counted;
        }

        void extend(long millis) {
            long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
            if (until - expiresNanos > 0) expiresNanos = until;
        }
    }

    /** By the id of a lease, or by the {@link Key} of a fetch's one view. */
    private final Map<Object, Held> leases = new HashMap<>();

    private final PinnedBytes pinned = new PinnedBytes();
    private final PinnedDefinitions definitions = new PinnedDefinitions();
    private final Account account;
    private final BooleanSupplier mappingsAreScarce;
    private boolean closed;

    HeldViews(Account account, BooleanSupplier mappingsAreScarce) {
        this.mappingsAreScarce = mappingsAreScarce;
        this.account = account;
    }

    private static Object idOf(@Nullable Lease lease, Key key) {
        return lease != null ? lease.id() : key;
    }

    private static long keepAliveMillis(@Nullable Lease lease) {
        return lease != null ? lease.keepAliveMillis() : FETCH_HOLD_MILLIS;
    }

    /**
     * Keeps the view open under the lease, or for a fetch if there is none. Returns the index that is kept with it. After {@link
     * #close} it keeps nothing, and refuses a lease with a 429.
     */
    synchronized IndexMetadata hold(@Nullable Lease lease, ShardId shard, SharedView view, IndexMetadata index) {
        // A search that nobody waits for, such as a hedge that lost, can end after the last sweep.
        if (closed) {
            if (lease != null) throw SluiceException.rejected("stopping");
            return index;
        }
        Key key = new Key(shard, view.view().checkpoint());
        Held held = leases.get(idOf(lease, key));
        Kept earlier = held == null ? null : held.views.get(key);
        if (held != null && earlier != null) {
            held.extend(keepAliveMillis(lease));
            return earlier.index();
        }
        if (lease != null && leases.size() >= MAX_LEASES && held == null) {
            throw SluiceException.rejected(
                    "this node holds views for " + MAX_LEASES + " scrolls and points in time already");
        }
        long bytes = pinned.bytes() + definitions.bytes();
        if (lease != null
                && bytes > account.roomBytes()
                && !(pinned.has(shard, key.checkpoint()) && definitions.has(index))) {
            account.countRefusal();
            throw SluiceException.rejected("scrolls and points in time keep " + (bytes >> 20)
                    + " MB of this node's memory, which is their limit. Delete those that are finished.");
        }
        if (lease != null && !pinned.has(shard, key.checkpoint())) requireMappings(lease);
        held = leases.computeIfAbsent(idOf(lease, key), _ -> new Held(lease != null));
        held.extend(keepAliveMillis(lease));
        held.views.put(key, new Kept(view.retain(), index));
        if (held.counted) {
            pinned.add(shard, key.checkpoint(), view.view().reader());
            definitions.add(index);
        }
        return index;
    }

    /** One lease is always allowed, so that any index can be exported. */
    private void requireMappings(Lease lease) {
        if (!mappingsAreScarce.getAsBoolean()) return;
        if (leases.entrySet().stream()
                .anyMatch(other -> other.getValue().counted && !other.getKey().equals(lease.id())))
            throw SluiceException.rejected("this node is short of memory mappings, and scrolls and points in time keep"
                    + " old files mapped. Delete those that are finished, or raise vm.max_map_count and restart it.");
    }

    /** A view that {@link #hold} kept, which the caller releases. A 404 if it has expired. */
    synchronized SharedView take(@Nullable Lease lease, ShardId shard, CheckpointId checkpoint) {
        Key key = new Key(shard, checkpoint);
        Held held = leases.get(idOf(lease, key));
        Kept kept = held == null ? null : held.views.get(key);
        if (held == null || kept == null) throw Lease.missing(lease != null ? lease.id() : shard + "@" + checkpoint);
        held.extend(keepAliveMillis(lease));
        return kept.view().retain();
    }

    /** Those of scrolls and points in time. */
    synchronized Set<String> leaseIds() {
        return leases.entrySet().stream()
                .filter(lease -> lease.getValue().counted)
                .map(lease -> (String) lease.getKey())
                .collect(Collectors.toSet());
    }

    /** Ends a lease at the next {@link #closeExpired}, which keeps the closing of files off the caller's thread. */
    synchronized void release(String leaseId) {
        Held held = leases.get(leaseId);
        if (held != null) held.expiresNanos = System.nanoTime();
    }

    /** Also closes the views of indices that are gone. */
    void closeExpired(Predicate<String> indexExists) {
        List<SharedView> expired = new ArrayList<>();
        synchronized (this) {
            long now = System.nanoTime();
            leases.values().removeIf(held -> {
                boolean over = now - held.expiresNanos >= 0
                        || !held.views.keySet().stream()
                                .allMatch(key -> indexExists.test(key.shard().indexUuid()));
                if (over) {
                    held.views.values().forEach(kept -> expired.add(kept.view()));
                    if (held.counted) held.views.forEach(this::uncount);
                }
                return over;
            });
            account.set(pinned.bytes() + definitions.bytes());
        }
        expired.forEach(SharedView::release);
    }

    /** Releases every view, for good. */
    void close() {
        synchronized (this) {
            closed = true;
        }
        closeExpired(_ -> false);
    }

    private void uncount(Key key, Kept kept) {
        pinned.remove(key.shard(), key.checkpoint());
        definitions.remove(kept.index());
    }
}
