package io.sluice.replication.publish;

import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.replication.message.CopyReport;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Tells a writer's followers about its head, and takes their reports from the replies. A new head's hint has only the entries that have
 * changed. The heartbeat has them all, and so makes up for a hint that was lost.
 */
final class Hints {
    private final NodeContext node;
    private final Writer writer;
    private final Writer.Listener local;
    private long provesAllAt;

    Hints(NodeContext node, Writer writer, Writer.Listener local) {
        this.node = node;
        this.writer = writer;
        this.local = local;
    }

    /** Lets followers fetch the packs while the head is being written. */
    void announcePacks(Head changes, Collection<PrimaryTerm> changed) {
        byte[] message = changes.encode();
        followersOf(changed).stream()
                .filter(follower -> !follower.equals(node.name()))
                .forEach(follower -> node.transport().call(follower, Messages.PACKS_STORED, message, Messages.TIMEOUT));
    }

    /** Only for a head that is known to be stored. */
    void announceHead(
            Head head, Head changes, Collection<PrimaryTerm> changed, List<Manifest> manifests, Moment sentAt) {
        // The write proves every copy on this node, which spares it a read. With many that is worth a pass only now and
        // then.
        if (node.now() >= provesAllAt) {
            provesAllAt = node.now()
                    + (node.passes().areMany(writer.shardCount()) ? Messages.heartbeatMillis(head, node.passes()) : 0);
            local.onPublished(head, manifests, sentAt, writer.acknowledged(List.of()));
        } else if (!changed.isEmpty()) {
            local.onPublished(
                    changes,
                    manifests,
                    sentAt,
                    writer.acknowledged(changed.stream().map(PrimaryTerm::shard).toList()));
        }
        send(changes.encode(), changed);
    }

    void sendHeartbeats() {
        while (writer.running()) {
            send(writer.publisher().storedBytes(), writer.primaryTerms());
            node.fibers().sleep(Messages.heartbeatMillis(writer.publisher().head(), node.passes()));
        }
    }

    private void send(byte[] message, Collection<PrimaryTerm> about) {
        for (String follower : followersOf(about)) {
            node.transport()
                    .call(follower, Messages.HINT, message, Messages.TIMEOUT)
                    .thenAcceptAsync(reply -> onReports(follower, reply), node.fibers()::start);
        }
    }

    private void onReports(String follower, byte[] reply) {
        for (CopyReport report : CopyReport.decodeAll(reply)) {
            if (report.starved()) node.bucket().budget().onFollowerStarved();
            PrimaryTerm primaryTerm = writer.primaryTerm(report.shard());
            if (primaryTerm != null) primaryTerm.trackedCopies().onReport(follower, report, node.now());
        }
    }

    private static SortedSet<String> followersOf(Collection<PrimaryTerm> primaryTerms) {
        SortedSet<String> nodes = new TreeSet<>();
        primaryTerms.forEach(primaryTerm -> primaryTerm.trackedCopies().addFollowersTo(nodes));
        return nodes;
    }
}
