package io.sluice.replication.publish;

import io.sluice.replication.message.NodeContext;
import java.util.List;

/** Looks in on a writer's idle primaries while those are many. A timer for each took a sixth of an idle cluster's processor time. */
final class RestingShards {
    /** So that those with chores do not all send their requests at once. */
    private static final int PARTS = 8;

    private final NodeContext node;
    private final Writer writer;
    private boolean watching;

    RestingShards(NodeContext node, Writer writer) {
        this.node = node;
        this.writer = writer;
    }

    /** Whether a primary may rest now. If so, it is woken once it has something to do. */
    boolean allowRest() {
        if (!node.passes().areMany(writer.shardCount())) return false;
        if (!watching) writer.startFiber(this::watch);
        watching = true;
        return true;
    }

    private void watch() {
        for (int part = 0; writer.running() && node.passes().areMany(writer.shardCount()); part = (part + 1) % PARTS) {
            List<PrimaryTerm> all = writer.primaryTerms();
            for (int place = part; place < all.size(); place += PARTS)
                all.get(place).wakeForChores();
            node.fibers().sleep(node.passes().idleGapMillis(all.size(), 0) / PARTS);
        }
        watching = false;
        writer.primaryTerms().forEach(PrimaryTerm::wake);
    }
}
