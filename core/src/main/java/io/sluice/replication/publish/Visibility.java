package io.sluice.replication.publish;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.AwaitVisible;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.SafetyTimes;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until every copy that may serve a shard has a published checkpoint. */
final class Visibility {
    private static final long RETRY_MILLIS = 100;

    private final NodeContext node;
    private final ShardId shard;
    private final TrackedCopies trackedCopies;
    private CheckpointId checkpoint = CheckpointId.NONE;
    private long publishedAt;
    private @Nullable CompletableFuture<Void> everywhere;

    Visibility(NodeContext node, ShardId shard, TrackedCopies trackedCopies) {
        this.node = node;
        this.shard = shard;
        this.trackedCopies = trackedCopies;
    }

    void onPublished(CheckpointId id) {
        checkpoint = id;
        publishedAt = node.now();
        everywhere = null;
    }

    /** For the last published checkpoint. All its waiters share one round of calls. */
    CompletableFuture<Void> everywhere() {
        if (everywhere == null) {
            byte[] request = Records.toBytes(new AwaitVisible(shard, checkpoint));
            // By then any proof of an earlier checkpoint has run out, so a silent copy either has this one or refuses.
            long deadline = publishedAt + SafetyTimes.DROPPED_COPY_SERVES;
            everywhere = CompletableFuture.allOf(trackedCopies.followers().stream()
                    .map(copy -> node.fibers().run(() -> awaitCopy(copy, request, deadline)))
                    .toArray(CompletableFuture<?>[]::new));
        }
        return everywhere;
    }

    private void awaitCopy(String copy, byte[] request, long deadline) {
        while (node.now() < deadline && trackedCopies.mayServe(copy, node.now())) {
            CompletableFuture<byte[]> reply =
                    node.transport().call(copy, Messages.AWAIT_VISIBLE, request, Messages.TIMEOUT);
            if (!node.fibers().waitFor(reply, deadline - node.now())) return;
            if (reply.isCompletedExceptionally()) node.fibers().sleep(RETRY_MILLIS);
            else if (OneField.flag(reply.join())) return;
        }
    }
}
