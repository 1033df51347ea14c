package io.sluice.index.folder;

import io.sluice.index.codec.checked.ArrivingInput;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * What is here of a file that is read while it is being downloaded: each stripe's start, and the chunks that were fetched for a read. It
 * vouches for no byte. Each read checks its own, as it does in any segment. Any thread may call it.
 */
public final class Arrival implements ArrivingInput.Gate {
    private static final int CHUNK_BYTES = 16 << 10;
    private static final int MOST_CHUNKS_AT_ONCE = 256;

    /** No request lasts longer. */
    private static final long PATIENCE_MILLIS = SafetyTimes.REQUEST_DEADLINE;

    private static final ThreadLocal<Boolean> WAITS = ThreadLocal.withInitial(() -> true);

    private final IndexFile file;
    private final List<StripeProgress> stripes;
    private final ShardStorage.Demand demand;
    private final BitSet patchedChunks = new BitSet();
    private volatile boolean whole;

    Arrival(IndexFile file, List<StripeProgress> stripes, ShardStorage.Demand demand) {
        this.file = file;
        this.stripes = stripes;
        this.demand = demand;
    }

    /** Its reads will throw {@link NotHereYetException} in place of waiting for the store. */
    public static void neverWaitOnThisThread() {
        WAITS.set(false);
    }

    @Override
    public boolean has(long from, long to) {
        return whole || firstLacking(from, to) >= to;
    }

    @Override
    public void require(long from, long to) throws IOException {
        for (long lacking; !whole && (lacking = firstLacking(from, to)) < to; ) {
            if (!WAITS.get()) throw new NotHereYetException(file.name());
            // A document's first read is of one byte, so it takes a chunk more.
            long chunks = Math.min(MOST_CHUNKS_AT_ONCE, (to - 1) / CHUNK_BYTES - lacking / CHUNK_BYTES + 2);
            long start = lacking / CHUNK_BYTES * CHUNK_BYTES;
            await(demand.fetch(start, (int) Math.min(chunks * CHUNK_BYTES, file.length() - start)), lacking);
        }
    }

    private void await(CompletableFuture<Void> patched, long lacking) throws IOException {
        try {
            patched.get(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while it waited for a part of " + file.name());
        } catch (ExecutionException | TimeoutException | CancellationException e) {
            // The end of the download also ends its demands.
            if (!has(lacking, lacking + 1)) throw (IOException) new NotHereYetException(file.name()).initCause(e);
        } finally {
            patched.cancel(false);
        }
    }

    /** Or {@code to}. */
    private long firstLacking(long from, long to) {
        for (StripeProgress stripe : stripes) {
            long at = Math.max(from, stripe.position());
            long end = Math.min(to, stripe.end);
            if (at < end) at = pastPatches(at);
            if (at < end) return at;
        }
        return to;
    }

    private synchronized long pastPatches(long at) {
        return Math.max(at, (long) patchedChunks.nextClearBit((int) (at / CHUNK_BYTES)) * CHUNK_BYTES);
    }

    /** It writes over nothing that a stripe has brought, since the file's checksum vouches for those bytes. */
    void patch(ShardFolder folder, FileChannel channel, long offset, byte[] bytes) throws IOException {
        long end = offset + bytes.length;
        for (StripeProgress stripe : stripes) {
            if (stripe.end <= offset || stripe.start >= end) continue;
            synchronized (stripe) {
                long from = Math.max(offset, stripe.position());
                long to = Math.min(end, stripe.end);
                if (from < to)
                    folder.write(file.name(), channel, from, bytes, (int) (from - offset), (int) (to - from));
            }
        }
        synchronized (this) {
            patchedChunks.set((int) (offset / CHUNK_BYTES), (int) Math.ceilDiv(end, CHUNK_BYTES));
        }
    }

    void onWhole() {
        whole = true;
    }
}
