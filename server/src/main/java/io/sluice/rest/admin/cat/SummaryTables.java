package io.sluice.rest.admin.cat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.WantedCopy;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The tables about whole indices and the whole cluster. */
final class SummaryTables {
    private static final DateTimeFormatter CLOCK =
            DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneOffset.UTC);
    private static final DateTimeFormatter DATE =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    record IndexRow(ClusterHealth health, NodeReports.DocCounts docs) {
        @Nullable
        Long count(ToLongFunction<NodeReports.Docs> figure) {
            return health.index().closed() ? null : docs.sum(health, figure);
        }

        Cells.@Nullable Amount size(Predicate<WantedCopy> counted) {
            return health.index().closed()
                    ? null
                    : Cells.bytes(health.copies()
                            .filter(counted)
                            .mapToLong(WantedCopy::sizeBytes)
                            .sum());
        }
    }

    record AliasRow(String alias, String index, JsonNode options) {}

    static final Table<IndexRow> INDICES = new Table<IndexRow>()
            .show(
                    "health h",
                    "green, yellow or red",
                    row -> row.health().status().toString())
            .show("status s", "open or close", row -> row.health().index().closed() ? "close" : "open")
            .show("index i idx", "its name", row -> row.health().index().name())
            .show("uuid id", "its id in the bucket", row -> row.health().index().uuid())
            .show("pri p shards.primary", "shards", row -> row.health().index().shards())
            .show(
                    "rep r shards.replica",
                    "replicas of each shard",
                    row -> row.health().index().replicas())
            .show("docs.count dc docsCount", "searchable documents", row -> row.count(NodeReports.Docs::live))
            .show(
                    "docs.deleted dd docsDeleted",
                    "deleted documents not yet merged away",
                    row -> row.count(NodeReports.Docs::deleted))
            .offer(
                    "creation.date cd",
                    "when it was created, in epoch milliseconds",
                    row -> row.health().index().createdMillis())
            .offer(
                    "creation.date.string cds",
                    "when it was created",
                    row -> DATE.format(Instant.ofEpochMilli(row.health().index().createdMillis())))
            .show("store.size ss storeSize", "size of all its copies", row -> row.size(_ -> true))
            .show("pri.store.size", "size of its primaries", row -> row.size(WantedCopy::primary));

    static final Table<AliasRow> ALIASES = new Table<AliasRow>()
            .show("alias a", "alias name", AliasRow::alias)
            .show("index i idx", "index that it points to", AliasRow::index)
            .show("filter f fi", "* if it has a filter", row -> row.options().has("filter") ? "*" : "-")
            .show(
                    "routing.index ri routingIndex",
                    "routing of writes",
                    row -> row.options().path("index_routing").asText("-"))
            .show(
                    "routing.search rs routingSearch",
                    "routing of searches",
                    row -> row.options().path("search_routing").asText("-"))
            .show(
                    "is_write_index w isWriteIndex",
                    "whether this index takes its writes",
                    row -> row.options().path("is_write_index").asText("-"));

    static final Table<Long> COUNT =
            SummaryTables.<Long>timestamped().show("count dc docs.count", "searchable documents", count -> count);

    static final Table<ClusterHealth> HEALTH = SummaryTables.<ClusterHealth>timestamped()
            .show("cluster cl", "cluster name", _ -> NodeEndpoints.CLUSTER_NAME)
            .show("status st", "green, yellow or red", health -> health.status().toString())
            .show("node.total nt", "nodes that answer", health -> health.nodes().size())
            .show(
                    "node.data nd",
                    "the same, since every node holds data",
                    health -> health.nodes().size())
            .show(
                    "discovered_cluster_manager dcm",
                    "whether this node has heard from a controller",
                    ClusterHealth::hasController)
            .show("shards sh", "active copies", ClusterHealth::active)
            .show("pri p", "active primaries", ClusterHealth::activePrimaries)
            .show("relo r", "shards with a move under way", ClusterHealth::relocating)
            .show(
                    "init i",
                    "copies that load or refuse searches",
                    health -> health.count(WantedCopy.State.INITIALIZING))
            .show("unassign u", "copies with no node", health -> health.count(WantedCopy.State.UNASSIGNED))
            .show("pending_tasks pt", "always 0: there is no queue of tasks", _ -> 0)
            .show("max_task_wait_time mtwt", "always empty, for the same reason", _ -> "-")
            .show(
                    "active_shards_percent asp",
                    "share of the copies that are active",
                    health -> String.format(Locale.ROOT, "%.1f%%", health.activePercent()));

    private SummaryTables() {}

    private static <R> Table<R> timestamped() {
        return new Table<R>()
                .show("epoch t time", "seconds since 1970", _ -> Instant.now().getEpochSecond())
                .show("timestamp ts hms hhmmss", "time of day in UTC", _ -> CLOCK.format(Instant.now()));
    }
}
