package io.sluice.rest.admin.cat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.json.Json;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The table that has a row for each node that answers, and the controller's own. */
final class NodeTable {
    record Row(Layout.Member member, boolean controller, NodeStatus status, JsonNode process) {
        @Nullable
        Object number(String pointer) {
            return process.at(pointer).numberValue();
        }

        @Nullable
        Object bytes(String pointer) {
            return process.at(pointer).isNumber()
                    ? Cells.bytes(process.at(pointer).asLong())
                    : null;
        }

        long usedDiskBytes() {
            return status.totalDiskBytes() - status.freeDiskBytes();
        }
    }

    static final Table<Row> NODES = new Table<Row>()
            .offer("id nodeId", "its id, which is its name", row -> row.member().name())
            .show("ip i", "its address", row -> NodeEndpoints.host(row.member()))
            .offer("http_address http", "where clients reach it", row -> NodeEndpoints.httpAddress(row.member()))
            .offer("version v", "the OpenSearch API that it follows", _ -> NodeEndpoints.API_VERSION)
            .offer(
                    "disk.total dt diskTotal",
                    "size of its disk",
                    row -> Cells.bytes(row.status().totalDiskBytes()))
            .offer("disk.used du diskUsed", "disk in use", row -> Cells.bytes(row.usedDiskBytes()))
            .offer(
                    "disk.avail d da disk diskAvail",
                    "disk free",
                    row -> Cells.bytes(row.status().freeDiskBytes()))
            .offer(
                    "disk.used_percent dup diskUsedPercent",
                    "share of the disk in use",
                    row -> 100.0
                            * row.usedDiskBytes()
                            / Math.max(1, row.status().totalDiskBytes()))
            .offer("heap.current hc", "heap in use", row -> row.bytes("/jvm/mem/heap_used_in_bytes"))
            .show("heap.percent hp", "share of the heap in use", row -> row.number("/jvm/mem/heap_used_percent"))
            .offer("heap.max hm", "size of the heap", row -> row.bytes("/jvm/mem/heap_max_in_bytes"))
            .show("ram.percent rp", "share of the machine's memory in use", row -> row.number("/os/mem/used_percent"))
            .offer("file_desc.current fdc", "open files", row -> row.number("/process/open_file_descriptors"))
            .offer("file_desc.max fdm", "limit on open files", row -> row.number("/process/max_file_descriptors"))
            .show("cpu", "share of the machine's processors in use", row -> row.number("/os/cpu/percent"))
            .show("load_1m l", "load average over a minute", row -> row.number("/os/cpu/load_average/1m"))
            .show(
                    "node.role r role",
                    "d for data or s for search-only; any node can be the controller",
                    row -> row.member().searchOnly() ? "ms" : "dm")
            .show("node.roles rs", "the same in full", row -> String.join(",", NodeEndpoints.rolesOf(row.member())))
            .show("cluster_manager cm master m", "* for the controller", row -> row.controller() ? "*" : "-")
            .show("name n", "its name", row -> row.member().name())
            .offer("zone", "its zone", row -> row.member().zone())
            .offer(
                    "draining",
                    "whether its copies are being moved away",
                    row -> row.member().draining())
            .offer(
                    "primaries",
                    "primaries that it holds",
                    row -> row.status().primaries().size())
            .offer(
                    "copies",
                    "copies that it holds, primaries included",
                    row -> row.status().copies().size())
            .offer(
                    "blob.requests",
                    "its blob store requests a second",
                    row -> row.status().requestsPerSecond())
            .offer(
                    "blob.share",
                    "the blob store requests a second that it may use",
                    row -> row.status().requestShare());

    static final Table<Layout.Member> CONTROLLER = new Table<Layout.Member>()
            .show("id", "its id, which is its name", Layout.Member::name)
            .show("host h", "its address", NodeEndpoints::host)
            .show("ip", "the same", NodeEndpoints::host)
            .show("node n", "its name", Layout.Member::name);

    private NodeTable() {}

    static List<Row> rows(ClusterHealth health, Map<String, JsonNode> processes) {
        List<Row> rows = new ArrayList<>();
        health.nodes().forEach((name, status) -> {
            Layout.Member member = health.layout().nodes().get(name);
            if (member != null)
                rows.add(new Row(
                        member,
                        name.equals(health.layout().controller()),
                        status,
                        processes.getOrDefault(name, Json.object())));
        });
        return rows;
    }
}
