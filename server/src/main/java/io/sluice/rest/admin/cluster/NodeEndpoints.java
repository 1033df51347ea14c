package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.ProcessStats;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.RestServer;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.Version;

/** {@code GET /}, {@code _nodes} and {@code _nodes/stats}. A node's id is its name. */
public final class NodeEndpoints {
    public static final String CLUSTER_NAME = "sluice";

    /** The release of OpenSearch whose API is followed. */
    public static final String API_VERSION = "3.8.0";

    private static final List<String> INFO_SECTIONS = List.of("http", "transport");

    /** OpenSearch's other sections, which must be refused and not taken for the names of nodes. */
    private static final List<String> OTHER_SECTIONS = List.of(
            "settings",
            "os",
            "process",
            "jvm",
            "thread_pool",
            "plugins",
            "ingest",
            "aggregations",
            "indices",
            "search_pipelines",
            "usage",
            "hot_threads");

    private final CatalogService catalogs;
    private final ClusterView cluster;
    private final NodeReports reports;

    public NodeEndpoints(CatalogService catalogs, ClusterView cluster, NodeReports reports) {
        this.catalogs = catalogs;
        this.cluster = cluster;
        this.reports = reports;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("info", Role.READ).on("GET HEAD", "/").to(_ -> CompletableFuture.completedFuture(root())),
                Route.named("nodes.info", Role.READ)
                        .on("GET", "/_nodes", "/_nodes/{node}", "/_nodes/{node}/{metric}")
                        .params("flat_settings", "timeout")
                        .to(request -> CompletableFuture.completedFuture(info(request))),
                Route.named("nodes.stats", Role.READ)
                        .on(
                                "GET",
                                "/_nodes/stats",
                                "/_nodes/stats/{metric}",
                                "/_nodes/{node}/stats",
                                "/_nodes/{node}/stats/{metric}",
                                "/_nodes/stats/{metric}/{index_metric}",
                                "/_nodes/{node}/stats/{metric}/{index_metric}")
                        .params("timeout")
                        .to(this::stats));
    }

    public static String host(Layout.Member member) {
        // A URI has no host if the name has an underscore, as a container's may.
        return httpAddress(member).replaceFirst(":\\d+$", "");
    }

    /** Empty for a node that has not run since the whole cluster started. */
    public static String httpAddress(Layout.Member member) {
        return Objects.requireNonNullElse(URI.create(member.httpUrl()).getAuthority(), "");
    }

    private RestResponse root() {
        ObjectNode json = Json.object()
                .put("name", cluster.localNode())
                .put("cluster_name", CLUSTER_NAME)
                .put("cluster_uuid", catalogs.current().clusterUuid());
        json.putObject("version")
                .put("distribution", "opensearch")
                .put("number", API_VERSION)
                .put("build_type", "sluice")
                .put("build_hash", "unknown")
                .put("build_date", "unknown")
                .put("build_snapshot", false)
                .put("lucene_version", Version.LATEST.toString())
                .put("minimum_wire_compatibility_version", API_VERSION)
                .put("minimum_index_compatibility_version", API_VERSION);
        return RestResponse.ok(json.put("tagline", "Sluice, speaking the OpenSearch API"));
    }

    private RestResponse info(RestRequest request) {
        // In /_nodes/http, the one variable names sections and not nodes.
        boolean onlySections = !request.has("metric")
                && request.list("node").stream()
                        .allMatch(name -> INFO_SECTIONS.contains(name) || OTHER_SECTIONS.contains(name));
        List<String> sections = sections(request.list(onlySections ? "node" : "metric"), INFO_SECTIONS);
        List<Layout.Member> members = select(onlySections ? List.of() : request.list("node"));
        ObjectNode nodes = Json.object();
        for (Layout.Member member : members) {
            ObjectNode node = identify(nodes, member)
                    .put("version", API_VERSION)
                    .put("build_type", "sluice")
                    .put("build_hash", "unknown");
            for (String section : sections) {
                String address = section.equals("http") ? httpAddress(member) : member.transportAddress();
                ObjectNode listener = node.putObject(section).put("publish_address", address);
                listener.putArray("bound_address").add(address);
                if (section.equals("http")) listener.put("max_content_length_in_bytes", RestServer.largestBodyBytes());
                else listener.putObject("profiles");
            }
        }
        return answer(members.size(), nodes);
    }

    private CompletableFuture<RestResponse> stats(RestRequest request) {
        // OpenSearch's metric is in the singular, and its section in the plural.
        List<String> asked = request.list("metric").stream()
                .map(metric -> metric.equals("breaker") ? "breakers" : metric)
                .toList();
        List<String> sections = sections(asked, ProcessStats.SECTIONS);
        sections(request.list("index_metric"), List.of("search"));
        List<Layout.Member> members = select(request.list("node"));
        return reports.processes(members.stream().map(Layout.Member::name).toList())
                .thenApply(answers -> {
                    ObjectNode nodes = Json.object();
                    for (Layout.Member member : members) {
                        JsonNode stats = answers.get(member.name());
                        if (stats == null) continue;
                        ObjectNode node = identify(nodes, member).set("timestamp", stats.get("timestamp"));
                        sections.forEach(section -> node.set(section, stats.get(section)));
                    }
                    return answer(members.size(), nodes);
                });
    }

    static List<String> sections(List<String> asked, List<String> known) {
        if (asked.isEmpty() || asked.contains("_all")) return known;
        for (String section : asked) {
            if (!known.contains(section))
                throw SluiceException.illegalArgument(
                        "unrecognized metric: [" + section + "], expected one of " + known);
        }
        return asked;
    }

    private List<Layout.Member> select(List<String> selectors) {
        Layout layout = cluster.layout();
        List<String> patterns =
                selectors.stream().map(selector -> patternOf(selector, cluster)).toList();
        // A client that sniffs would replace its nodes with none, and could never ask again.
        if (layout.nodes().values().stream().noneMatch(Layout.Member::alive)) {
            throw new SluiceException(
                    503,
                    "cluster_manager_not_discovered_exception",
                    "this node has not joined the cluster, or has left it");
        }
        return layout.nodes().values().stream()
                .filter(member ->
                        member.alive() && (patterns.isEmpty() || Wildcards.matchesAny(patterns, member.name())))
                .toList();
    }

    /** The names that one of OpenSearch's node filters stands for. */
    public static String patternOf(String selector, ClusterView cluster) {
        return switch (selector) {
            case "_all", "data:true", "cluster_manager:true" -> "*";
            case "_local" -> cluster.localNode();
            case "_cluster_manager", "_master" -> cluster.layout().controller();
            default -> {
                if (selector.contains(":"))
                    throw SluiceException.illegalArgument("node filter [" + selector + "] is not supported");
                yield selector;
            }
        };
    }

    /** Adds the member under its name. */
    public static List<String> rolesOf(Layout.Member member) {
        return List.of("cluster_manager", member.searchOnly() ? "search" : "data");
    }

    public static ObjectNode identify(ObjectNode nodes, Layout.Member member) {
        ObjectNode node = nodes.putObject(member.name())
                .put("name", member.name())
                .put("transport_address", member.transportAddress())
                .put("host", host(member))
                .put("ip", host(member));
        rolesOf(member).forEach(node.putArray("roles")::add);
        node.putObject("attributes").put("zone", member.zone());
        return node;
    }

    private static RestResponse answer(int asked, ObjectNode nodes) {
        ObjectNode json = Json.object();
        json.putObject("_nodes")
                .put("total", asked)
                .put("successful", nodes.size())
                .put("failed", asked - nodes.size());
        return RestResponse.ok(json.put("cluster_name", CLUSTER_NAME).set("nodes", nodes));
    }
}
