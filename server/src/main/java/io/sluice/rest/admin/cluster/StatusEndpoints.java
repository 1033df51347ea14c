package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Region;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.health.Causes;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.ShardHealth;
import io.sluice.indices.health.WantedCopy;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.insight.CostRanking;
import io.sluice.security.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The status page, and the one answer that it and {@code sluice status} are drawn from. */
public record StatusEndpoints(ClusterView cluster, HealthWatch watch, NodeReports reports) {
    public List<Route> routes() {
        return List.of(
                Route.named("cluster.status", Role.READ)
                        .on("GET", "/_cluster/status")
                        .to(request -> watch.now(IndexExpression.EVERYTHING)
                                .thenCombine(
                                        reports.traffic(
                                                liveNodes(), request.user().nameUnlessAdmin()),
                                        (health, traffic) -> RestResponse.ok(describe(health, traffic)))),
                file("/_status", "index.html", "text/html"),
                file("/_status/status.css", "status.css", "text/css"),
                file("/_status/elements.js", "elements.js", "text/javascript"),
                file("/_status/graphs.js", "graphs.js", "text/javascript"),
                file("/_status/work.js", "work.js", "text/javascript"),
                file("/_status/traffic.js", "traffic.js", "text/javascript"),
                file("/_status/status.js", "status.js", "text/javascript"));
    }

    private static Route file(String path, String name, String type) {
        try (InputStream in =
                Objects.requireNonNull(StatusEndpoints.class.getResourceAsStream("/status/" + name), name)) {
            RestResponse answer = new RestResponse(200, type + "; charset=UTF-8", in.readAllBytes());
            return Route.named("status.page", Role.READ)
                    .on("GET", path)
                    .to(_ -> CompletableFuture.completedFuture(answer));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> liveNodes() {
        return cluster.layout().nodes().values().stream()
                .filter(Layout.Member::alive)
                .map(Layout.Member::name)
                .toList();
    }

    private ObjectNode describe(ClusterHealth health, Map<String, JsonNode> traffic) {
        ObjectNode answer = Json.object()
                .put("status", health.status().toString())
                .put("status_of_copies", health.statusOfCopies().toString())
                .put("node", cluster.localNode())
                .put("controller", health.layout().controller());
        Causes.of(health).forEach(answer.putArray("causes")::add);
        answer.set(
                "costliest",
                CostRanking.merge(traffic.values().stream()
                        .map(node -> ((ObjectNode) node).remove("costliest"))
                        .toList()));
        answer.putObject("traffic").setAll(traffic);
        ArrayNode nodes = answer.putArray("nodes");
        health.layout()
                .nodes()
                .values()
                .forEach(member -> describe(member, health.nodes().get(member.name()), nodes.addObject()));
        ArrayNode indices = answer.putArray("indices");
        for (ClusterHealth index : health.byIndex()) {
            ObjectNode out = indices.addObject()
                    .put("name", index.index().name())
                    .put("status", index.status().toString());
            Region region = index.index().region();
            if (region != null && region.role() != Region.Role.LEADING)
                describe(region, index, out.putObject("region"));
            ArrayNode aliases = out.putArray("aliases");
            index.index().aliases().fieldNames().forEachRemaining(aliases::add);
            ArrayNode shards = out.putArray("shards");
            index.shards().forEach(shard -> describe(shard, shards.addObject()));
        }
        return answer;
    }

    /** The lag is the age that searches go by, on the worst shard's best copy. */
    private static void describe(Region region, ClusterHealth index, ObjectNode out) {
        out.put("role", region.role().name().toLowerCase(Locale.ROOT))
                .put("leader_index", region.peer().name());
        long lagMillis = index.shards()
                .mapToLong(shard -> shard.copies().stream()
                        .flatMap(copy -> Stream.ofNullable(copy.status()))
                        .mapToLong(NodeStatus.CopyStatus::proofAgeMillis)
                        .filter(age -> age != NodeStatus.CopyStatus.NO_PROOF)
                        .reduce(Long.MAX_VALUE, Math::min))
                .reduce(0, Math::max);
        if (region.imports() && lagMillis != Long.MAX_VALUE) out.put("lag_millis", lagMillis);
    }

    private static void describe(Layout.Member member, @Nullable NodeStatus status, ObjectNode out) {
        out.put("name", member.name())
                .put("zone", member.zone())
                .put("answers", status != null)
                .put("draining", member.draining());
        if (status == null) return;
        out.put("request_share", status.requestShare())
                .put("requests_per_second", status.requestsPerSecond())
                .put("store_failing_millis", status.storeFailingMillis())
                .put("primaries", status.primaries().size())
                .put("copies", status.copies().size())
                .put("free_disk_bytes", status.freeDiskBytes())
                .put("disk_bytes", status.totalDiskBytes());
        ArrayNode problems = out.putArray("problems");
        status.problems().forEach(problem -> problems.add(problem.reason()));
    }

    private static void describe(ShardHealth shard, ObjectNode out) {
        NodeStatus.PrimaryStatus writer = shard.writer();
        out.put("shard", shard.primary().shard())
                .put("term", shard.latest().term())
                .put("checkpoint", shard.latest().number())
                .put("merges_in_flight", writer == null ? 0 : writer.mergesInFlight());
        ArrayNode copies = out.putArray("copies");
        for (WantedCopy copy : shard.copies()) {
            ObjectNode row = copies.addObject()
                    .put("node", copy.node())
                    .put("primary", copy.primary())
                    .put("state", state(copy))
                    .put("reason", copy.reason());
            NodeStatus.CopyStatus status = copy.status();
            if (status == null) continue;
            row.put("term", status.applied().term())
                    .put("checkpoint", status.applied().number())
                    .put("lag_millis", shard.lagMillis(status))
                    .put("bytes", status.sizeBytes())
                    .put("bytes_behind", status.bytesBehind());
            if (status.proofAgeMillis() != NodeStatus.CopyStatus.NO_PROOF)
                row.put("proof_age_millis", status.proofAgeMillis());
        }
    }

    /** OpenSearch's INITIALIZING covers both a new copy and a stale one, which an operator must tell apart. */
    private static String state(WantedCopy copy) {
        if (copy.node() == null) return "missing";
        if (copy.active()) return "serving";
        return copy.refuses() ? "refusing" : "loading";
    }
}
