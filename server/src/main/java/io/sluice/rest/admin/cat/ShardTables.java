package io.sluice.rest.admin.cat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.ShardHealth;
import io.sluice.indices.health.WantedCopy;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The two tables that have a row for each copy. */
final class ShardTables {
    record Row(Layout layout, ShardHealth shard, WantedCopy copy, NodeReports.@Nullable Docs docs) {
        @Nullable
        String host() {
            Layout.Member member = copy.node() == null ? null : layout.nodes().get(copy.node());
            return member == null ? null : NodeEndpoints.host(member);
        }

        @Nullable
        Object status(Function<CopyStatus, Object> figure) {
            return copy.status() == null ? null : figure.apply(copy.status());
        }
    }

    /** The columns of {@link #SHARDS} that take a second call to every node. */
    static final Set<String> COUNTED = Set.of("docs", "store", "docs.deleted", "segments.count");

    static final Table<Row> SHARDS = new Table<Row>()
            .show("index i idx", "index name", row -> row.copy().index().name())
            .show("shard s sh", "shard number", row -> row.copy().shard())
            .show(
                    "prirep p pr primaryOrReplica",
                    "p for the primary, r for a replica",
                    row -> row.copy().primary() ? "p" : "r")
            .show(
                    "state st",
                    "STARTED, RELOCATING, INITIALIZING or UNASSIGNED",
                    row -> row.copy().state())
            .show(
                    "docs d dc",
                    "documents in its checkpoint",
                    row -> row.docs() == null ? null : row.docs().live())
            .show(
                    "store sto",
                    "size of its checkpoint",
                    row -> row.docs() == null ? null : Cells.bytes(row.copy().sizeBytes()))
            .show("ip", "its node's address", Row::host)
            .offer("id", "its node's id, which is its name", row -> row.copy().node())
            .show("node n", "its node's name", row -> row.copy().node())
            .offer(
                    "reason unassigned.reason ur",
                    "why it is not started",
                    row -> row.copy().reason())
            .offer(
                    "docs.deleted dd",
                    "deleted documents not yet merged away",
                    row -> row.docs() == null ? null : row.docs().deleted())
            .offer(
                    "segments.count sc",
                    "segments in its checkpoint",
                    row -> row.docs() == null ? null : row.docs().segments())
            .offer(
                    "merges.current mc",
                    "merges in flight on the primary",
                    row -> row.copy().primary() && row.shard().writer() != null
                            ? row.shard().writer().mergesInFlight()
                            : null)
            .offer(
                    "term",
                    "term of its checkpoint",
                    row -> row.status(status -> status.applied().term()))
            .offer(
                    "checkpoint",
                    "number of its checkpoint",
                    row -> row.status(status -> status.applied().number()))
            .offer("refusing", "whether it refuses searches", row -> !row.copy().serving());

    static final Table<Row> REPLICATION = new Table<Row>()
            .show(
                    "shardId",
                    "index and shard",
                    row -> "[" + row.copy().index().name() + "][" + row.copy().shard() + "]")
            .show("target_node tnode", "the replica's node", row -> row.copy().node())
            .show("target_host thost", "that node's address", Row::host)
            .show(
                    "checkpoints_behind cpb",
                    "published checkpoints that it has not applied",
                    row -> row.status(row.shard()::checkpointsBehind))
            .show(
                    "bytes_behind bb",
                    "bytes that it has yet to fetch",
                    row -> row.status(status -> Cells.bytes(status.bytesBehind())))
            .show(
                    "current_lag clag",
                    "for how long it has lacked a published checkpoint",
                    row -> row.status(status -> Cells.millis(row.shard().lagMillis(status))))
            .show("index i idx", "index name", row -> row.copy().index().name())
            .show("shard s sh", "shard number", row -> row.copy().shard())
            .show(
                    "term",
                    "term of its checkpoint",
                    row -> row.status(status -> status.applied().term()))
            .show(
                    "checkpoint",
                    "number of its checkpoint",
                    row -> row.status(status -> status.applied().number()))
            .show("refusing", "whether it refuses searches", row -> !row.copy().serving())
            .offer(
                    "proof_age",
                    "how long ago it was last shown to be fresh",
                    row -> row.copy().status() == null || row.copy().status().proofAgeMillis() < 0
                            ? null
                            : Cells.millis(row.copy().status().proofAgeMillis()))
            .offer(
                    "source_node snode",
                    "the primary's node",
                    row -> row.shard().primary().node())
            .offer(
                    "latest_term",
                    "term of the newest checkpoint",
                    row -> row.shard().latest().term())
            .offer(
                    "latest_checkpoint",
                    "number of the newest checkpoint",
                    row -> row.shard().latest().number())
            .offer(
                    "bytes_fetched",
                    "bytes fetched since the copy was opened",
                    row -> row.status(status -> Cells.bytes(status.bytesFetched())))
            .offer("reason", "why it is not started", row -> row.copy().reason());

    private ShardTables() {}

    static List<Row> rows(ClusterHealth health, NodeReports.DocCounts docs) {
        return health.shards()
                .flatMap(shard ->
                        shard.copies().stream().map(copy -> new Row(health.layout(), shard, copy, docs.of(copy))))
                .toList();
    }
}
