package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.WantedCopy;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.security.Role;
import io.sluice.shard.LogLoss;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moving a copy and draining a node. Both answer once the order is stored, and the work follows. */
public final class PlacementEndpoints {
    private static final String DRAIN = "/_nodes/{node}/_drain";

    private final IndexResolver resolver;
    private final ClusterView cluster;
    private final ClusterAdmin admin;
    private final HealthWatch health;
    private final LogLoss logLoss;

    public PlacementEndpoints(
            IndexResolver resolver, ClusterView cluster, ClusterAdmin admin, HealthWatch health, LogLoss logLoss) {
        this.resolver = resolver;
        this.cluster = cluster;
        this.admin = admin;
        this.health = health;
        this.logLoss = logLoss;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("cluster.reroute", Role.ADMIN)
                        .on("POST", "/_cluster/reroute")
                        .params(ChangeRequests.TIMEOUTS)
                        .params("retry_failed")
                        .body()
                        .to(this::reroute),
                Route.named("nodes.drain", Role.ADMIN)
                        .on("POST PUT DELETE", DRAIN)
                        .to(this::drain),
                Route.named("nodes.drain_progress", Role.READ)
                        .on("GET", DRAIN)
                        .to(request -> progress(knownNode(request))));
    }

    private CompletableFuture<RestResponse> reroute(RestRequest request) {
        JsonNode commands = Bodies.object(request.json(), "reroute", "commands").path("commands");
        if (!commands.isArray() && !commands.isMissingNode())
            throw SluiceException.parsing("[commands] must be an array");
        ClusterAdmin.Origin origin = admit(request);
        return resolver.lookUp(catalog -> RerouteCommands.parse(catalog, commands))
                .thenCompose(parsed -> parsed.run(admin, logLoss, origin))
                .thenApply(RestResponse::ok);
    }

    private CompletableFuture<RestResponse> drain(RestRequest request) {
        String node = knownNode(request);
        boolean draining = !request.method().equals("DELETE");
        return admin.drain(node, draining, admit(request)).thenCompose(_ -> progress(node));
    }

    /** Refuses an order that may have waited out a pause, and with it a later order. */
    static ClusterAdmin.Origin admit(RestRequest request) {
        request.arrival().requireWithin(Duration.ZERO);
        return request.arrival().asOrigin();
    }

    private String knownNode(RestRequest request) {
        String node = request.required("node");
        if (cluster.layout().nodes().containsKey(node)) return node;
        throw new SluiceException(404, "resource_not_found_exception", "no such node [" + node + "]");
    }

    private CompletableFuture<RestResponse> progress(String node) {
        Layout layout = cluster.layout();
        long primaries = layout.shards().values().stream()
                .filter(shard -> node.equals(shard.primary()))
                .count();
        long replicas = layout.shards().values().stream()
                .filter(shard -> shard.replicas().contains(node))
                .count();
        return health.now(IndexExpression.EVERYTHING).thenApply(now -> {
            NodeStatus status = now.nodes().get(node);
            boolean holdsNothing = primaries + replicas == 0
                    && (status == null || status.primaries().isEmpty());
            ObjectNode progress = Json.object()
                    .put("node", node)
                    .put("draining", isDraining(layout, node))
                    .put("primaries", primaries)
                    .put("replicas", replicas)
                    .put(
                            "bytes",
                            now.copies()
                                    .filter(copy -> node.equals(copy.node()))
                                    .mapToLong(WantedCopy::sizeBytes)
                                    .sum())
                    .put("done", isDraining(layout, node) && holdsNothing);
            DrainObstacles obstacles = new DrainObstacles(node, layout, now.nodes());
            now.copies()
                    .filter(copy -> copy.primary() && isDraining(layout, node))
                    .flatMap(copy -> obstacles.of(copy.index().shard(copy.shard())).stream()
                            .map(why -> "shard [" + copy.index().name() + "][" + copy.shard() + "] stays: " + why))
                    .findFirst()
                    .ifPresent(reason -> progress.put("reason", reason));
            return RestResponse.ok(progress);
        });
    }

    private static boolean isDraining(Layout layout, String node) {
        Layout.Member member = layout.nodes().get(node);
        return member != null && member.draining();
    }
}
