package io.sluice.replication.publish;

import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.replication.message.CopyReport;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Tells a writer's followers about its head, and takes their reports from the replies. */
final class Hints {
    private final NodeContext node;
    private final Writer writer;
    private final Writer.Listener local;

    Hints(NodeContext node, Writer writer, Writer.Listener local) {
        this.node = node;
        this.writer = writer;
        this.local = local;
    }

    /** Lets followers fetch the packs while the head is being written. */
    void announcePacks(Head upcoming) {
        byte[] message = upcoming.encode();
        followers().stream()
                .filter(follower -> !follower.equals(node.name()))
                .forEach(follower -> node.transport().call(follower, Messages.PACKS_STORED, message, Messages.TIMEOUT));
    }

    /** Only for a head that is known to be stored. */
    void announceHead(Head head, List<Manifest> manifests, Moment sentAt) {
        local.onPublished(head, manifests, sentAt, writer.acknowledged());
        send(head);
    }

    void sendHeartbeats() {
        while (writer.running()) {
            send(writer.publisher().head());
            node.fibers().sleep(Messages.heartbeatMillis(writer.publisher().head(), node.passes()));
        }
    }

    private void send(Head head) {
        byte[] message = head.encode();
        for (String follower : followers()) {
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

    private SortedSet<String> followers() {
        SortedSet<String> nodes = new TreeSet<>();
        writer.primaryTerms().forEach(primaryTerm -> primaryTerm.trackedCopies().addFollowersTo(nodes));
        return nodes;
    }
}
