package io.sluice.node;

import io.sluice.binary.Formats;
import io.sluice.blob.Bucket;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.membership.MemberHost;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rest of a node, for its membership. That has fibers of its own, so that a busy node does not look dead. */
record NodeMemberHost(Fibers fibers, Bucket bucket, SharedCatalog catalog, StatusCache board) implements MemberHost {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMemberHost.class);

    @Override
    public NodeStatus status() {
        return board.current();
    }

    @Override
    public CompletableFuture<?> refreshCatalog() {
        return catalog.refreshAtOnce();
    }

    @Override
    public long catalogVersion() {
        return catalog.current().version();
    }

    @Override
    public Map<ShardId, Integer> shards() {
        SortedMap<ShardId, Integer> replicas = new TreeMap<>();
        for (IndexMetadata index : catalog.current().indices().values())
            index.shardIds().forEach(shard -> replicas.put(shard, index.replicas()));
        return replicas;
    }

    @Override
    public Map<String, List<String>> lenders() {
        return catalog.current().holds().loans().stream()
                .collect(Collectors.toMap(RetentionHolds.Loan::borrower, RetentionHolds.Loan::lenders));
    }

    @Override
    public void onShare(double requestsPerSecond) {
        fibers.start(() -> bucket.budget().setShare(requestsPerSecond));
    }

    @Override
    public void onReturn() {
        catalog.onJoined();
    }

    @Override
    public void onLevel(int level) {
        Formats.learnOfLevel(level);
    }

    @Override
    public void onExpelled(String reason) {
        LOG.error(reason);
        // The exit waits for the node's stop, which needs the calling fiber's turn.
        Thread.ofPlatform().name("expulsion").start(() -> System.exit(1));
    }
}
