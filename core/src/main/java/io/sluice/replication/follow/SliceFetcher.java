package io.sluice.replication.follow;

import io.sluice.blob.Hedging;
import io.sluice.blob.Priority;
import io.sluice.format.Extent;
import io.sluice.format.Pointer;
import io.sluice.replication.message.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Fetches the slices of all this node's shards in a pack with one request. */
final class SliceFetcher {
    /** A copy and the checkpoint whose slice it wants. */
    record Want(Copy copy, Pointer pointer) {}

    private final NodeContext node;
    private final Hedging hedging = new Hedging(0.1);

    SliceFetcher(NodeContext node) {
        this.node = node;
    }

    void fetch(List<Want> wants) {
        for (Spans.Span<Want> span : Spans.of(wants, want -> want.pointer().slice())) {
            Extent range = span.extent();
            BooleanSupplier wanted =
                    () -> span.members().stream().anyMatch(want -> want.copy().hasSlice(want.pointer()));
            CompletableFuture<byte[]> bytes = node.fibers()
                    .supply(() -> node.bucket()
                            .requests(Priority.URGENT, wanted)
                            .hedged(hedging)
                            .read(range.key(), range.offset(), Math.toIntExact(range.length())));
            span.members().forEach(want -> want.copy().addSlice(new Slice(want.pointer(), range.offset(), bytes)));
        }
    }
}
