package io.sluice.catalog;

import io.sluice.error.Failures;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What is made of attachments for the requests that use them. Each is read once, is claimed before it is made, and counts once for as
 * long as any request has it. A cache alone would stop counting what it has dropped, though requests still hold that. Thread-safe.
 */
public final class AttachmentLeases<T> {
    /**
     * What an attachment's content becomes.
     *
     * @param mostBytes what decoding that content may take
     * @param heapBytes what the result keeps
     */
    public record Form<T>(ToLongFunction<byte[]> mostBytes, Function<byte[], T> decoder, ToLongFunction<T> heapBytes) {}

    private final CatalogService catalog;
    private final MemoryBudget budget;
    private final Form<T> form;
    private final @Nullable HeapCache<Long, T> idle;
    private final Map<Long, Shared> byTag = new HashMap<>();

    /** @param idle keeps values from one request to the next, by their tags */
    public AttachmentLeases(
            CatalogService catalog, MemoryBudget budget, Form<T> form, @Nullable HeapCache<Long, T> idle) {
        this.catalog = catalog;
        this.budget = budget;
        this.form = form;
        this.idle = idle;
    }

    /** Leases of the contents themselves, which nobody may change. */
    public static AttachmentLeases<byte[]> ofContents(CatalogService catalog, MemoryBudget budget) {
        return new AttachmentLeases<>(catalog, budget, new Form<>(_ -> 0, bytes -> bytes, bytes -> bytes.length), null);
    }

    /**
     * The value, which counts until the holder is closed. It fails with a 429 if there is no room now, and with a 413 if there never is
     * beside what the holder has.
     */
    public CompletableFuture<T> lease(long tag, MemoryClaim holder) {
        Shared shared;
        boolean isFirst;
        synchronized (this) {
            shared = byTag.computeIfAbsent(tag, Shared::new);
            isFirst = shared.holders == 0;
            // The read is a holder too, so that it is not begun again when a client leaves and comes back.
            shared.holders += isFirst ? 2 : 1;
        }
        if (isFirst) shared.read();
        if (!holder.keep(shared)) shared.end();
        return shared.value.exceptionally(failure -> {
            throw new CompletionException(holder.asOwn(Failures.unwrap(failure)));
        });
    }

    private final class Shared implements MemoryClaim.Lease {
        final long tag;
        final MemoryClaim claim = budget.open();
        final CompletableFuture<T> value = new CompletableFuture<>();
        int holders;

        Shared(long tag) {
            this.tag = tag;
        }

        void read() {
            T known = idle == null ? null : idle.getIfPresent(tag);
            CompletableFuture<T> made = known == null
                    ? catalog.contentOf(tag, claim).thenApply(this::decode)
                    : CompletableFuture.completedFuture(known).thenApply(this::counted);
            var _ = made.whenComplete((result, failure) -> {
                if (failure != null) drop();
                end();
                if (failure != null) value.completeExceptionally(failure);
                else value.complete(result);
            });
        }

        private T decode(byte[] content) {
            claim.add(form.mostBytes.applyAsLong(content));
            T made = counted(form.decoder.apply(content));
            if (idle != null) idle.put(tag, made);
            return made;
        }

        private T counted(T made) {
            long more = form.heapBytes.applyAsLong(made) - claim.bytes();
            if (more > 0) claim.add(more);
            else claim.release(-more);
            return made;
        }

        @Override
        public long bytes() {
            return claim.bytes();
        }

        @Override
        public void end() {
            synchronized (AttachmentLeases.this) {
                if (--holders == 0) drop();
            }
        }

        private void drop() {
            synchronized (AttachmentLeases.this) {
                byTag.remove(tag, this);
                claim.close();
            }
        }
    }
}
