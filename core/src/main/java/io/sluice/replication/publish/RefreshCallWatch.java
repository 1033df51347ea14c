package io.sluice.replication.publish;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.blob.RetryLimit;
import io.sluice.format.Keys;
import io.sluice.replication.message.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Refreshes a writer's followed shards when the other region calls for that. An importer that has just started cannot tell how old the
 * unpublished writes are, and can ask no node. It looks only while such a shard has writes that may wait long. For fibers only.
 */
final class RefreshCallWatch {
    private final NodeContext node;
    private final Writer writer;
    private byte[] lastCall = new byte[0];
    private CompletableFuture<?> look = CompletableFuture.completedFuture(true);

    RefreshCallWatch(NodeContext node, Writer writer) {
        this.node = node;
        this.writer = writer;
    }

    /** It does not wait, and a look that fails only leaves the refreshes where they were. */
    void review() {
        if (!awaited().isEmpty() && look.isDone()) look = node.fibers().run(this::look);
    }

    private void look() {
        BlobStore.Blob call = node.bucket()
                .requests(Priority.MERGE, writer::running)
                .givingUp(RetryLimit.IF_REFUSED)
                .get(Keys.REFRESH_CALL);
        if (call == null || Arrays.equals(call.bytes(), lastCall)) return;
        lastCall = call.bytes();
        awaited().forEach(PrimaryTerm::publishSoon);
    }

    private List<PrimaryTerm> awaited() {
        return writer.primaryTerms().stream()
                .filter(PrimaryTerm::mayKeepFollowerWaiting)
                .toList();
    }
}
