package io.sluice.replication.follow;

import io.sluice.blob.Hedging;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Extent;
import io.sluice.format.Pointer;
import io.sluice.memory.MemoryClaim;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Trace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Fetches the slices of all this node's shards in a pack with one request, into the heap. They count against the node's
 * memory budget, where requests are refused in their place. Once they hold a quarter of it only manifests are fetched, and
 * the files go straight to the disk with requests of their own.
 */
final class SliceFetcher {
    /** Enough to cover a few skipped checkpoints with no further request. */
    private static final int ALWAYS_HELD = 4;

    private static final int MOST_HELD = 300;

    /** A copy and the checkpoint whose slice it wants. */
    record Want(Copy copy, Pointer pointer) {}

    private final NodeContext node;
    private final Hedging hedging = new Hedging(0.1);
    private final MemoryClaim memory;

    SliceFetcher(NodeContext node) {
        this.node = node;
        this.memory = node.memory().open();
    }

    /**
     * Whether a copy that holds so many slices should get the next. One that is loading keeps them all if it can: they come
     * with the other shards' at no further request, and it then lacks nothing when its load ends. Fetching each file
     * later can take longer than the writer needs to make as many new ones.
     */
    boolean allowsOneMore(int held) {
        if (held < ALWAYS_HELD) return true;
        return held < MOST_HELD
                && memory.bytes() < node.memory().limitBytes() / 8
                && !node.bucket().budget().underPressure();
    }

    void fetch(List<Want> wants) {
        for (Spans.Span<Want> span : Spans.of(wants, want -> want.pointer().slice())) {
            if (memory.bytes() + span.extent().length() <= node.memory().limitBytes() / 4)
                fetch(span.extent(), span.members());
            else span.members().forEach(want -> fetch(want.pointer().manifest(), List.of(want)));
        }
    }

    private byte[] read(Extent range, BooleanSupplier wanted) {
        long sentAt = node.now();
        Requests requests = node.bucket().requests(Priority.URGENT, wanted);
        // The slow reads are the large ones, which should cross the link from another region only once.
        byte[] bytes = (node.importHost() == null ? requests.hedged(hedging) : requests)
                .read(range.key(), range.offset(), Math.toIntExact(range.length()));
        Trace.PACK_GET.tookMillis(node.now() - sentAt);
        return bytes;
    }

    private void fetch(Extent range, List<Want> wants) {
        BooleanSupplier wanted =
                () -> wants.stream().anyMatch(want -> want.copy().hasSlice(want.pointer()));
        memory.force(range.length());
        CompletableFuture<byte[]> bytes = node.fibers().supply(() -> read(range, wanted));
        List<Slice> slices = wants.stream()
                .map(want -> new Slice(want.pointer(), range, bytes, new CompletableFuture<>()))
                .toList();
        var _ = CompletableFuture.allOf(slices.stream().map(Slice::dropped).toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> memory.release(range.length()));
        for (int i = 0; i < wants.size(); i++) wants.get(i).copy().addSlice(slices.get(i));
    }
}
