package io.sluice.node;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link FormatGate} for releases 0.1.0 and 0.2.0, which have no roll and store nothing while idle. It seals one writer's head in
 * their own format, as any of their nodes may. If one is running, it then claims that writer's shards. For fibers only.
 */
record EarlyFormatGate(Fibers fibers, Requests requests) {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyFormatGate.class);
    private static final int MOST_SHARDS_TRIED = 16;

    /** Throws if an older node is running. */
    void pass(List<ShardId> shards) {
        for (ShardId shard : shards.stream().limit(MOST_SHARDS_TRIED).toList()) {
            try {
                Owner owner = earlyOwner(shard);
                if (owner == null || owner.isTombstone() || !seal(owner.writer())) continue;
                requireNoClaim(shard, owner.term());
                return;
            } catch (CorruptDataException _) {
                // One damaged shard must not keep the node from starting. Its takeover reports the damage.
            }
        }
    }

    private void requireNoClaim(ShardId shard, long term) {
        LOG.info("the bucket is upgraded unless an older node claims {}", shard);
        for (int poll = 0; poll < FormatGate.POLLS; poll++) {
            fibers.sleep(FormatGate.POLL_MILLIS);
            Owner owner = earlyOwner(shard);
            if (owner == null) return;
            if (owner.term() > term) throw FormatGate.inUse(List.of(Keys.nodeOf(owner.writer())));
        }
    }

    /** False if the head is missing, or a node of this release has sealed it. */
    private boolean seal(String writer) {
        BlobStore.Blob head = requests.get(Keys.head(writer));
        while (head != null && isEarly(Envelope.HEAD, head)) {
            if (Head.decode(head.bytes()).sealed()) return true;
            Requests.Outcome outcome = requests.write(
                    Keys.head(writer),
                    Head.sealInItsFormat(head.bytes()),
                    new BlobStore.Condition.Matches(head.etag()));
            if (!(outcome instanceof Requests.Outcome.Lost lost)) return true;
            head = lost.stored();
        }
        return false;
    }

    private @Nullable Owner earlyOwner(ShardId shard) {
        BlobStore.Blob blob = requests.get(Keys.owner(shard));
        return blob != null && isEarly(Envelope.OWNER, blob) ? Owner.decode(blob.bytes()) : null;
    }

    private static boolean isEarly(Envelope kind, BlobStore.Blob blob) {
        return kind.unwrap(blob.bytes()).format() < FormatGate.FORMAT;
    }
}
