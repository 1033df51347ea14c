package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.ClusterPrivilege;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.health.Causes;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.Status;
import io.sluice.indices.health.WantedCopy;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code _cluster/health}. */
public final class HealthEndpoint {
    private static final Pattern COUNT_CONDITION = Pattern.compile("(>=|<=|>|<|(?:ge|le|gt|lt)\\(|)(\\d{1,9})\\)?");
    private static final List<String> LEVELS = List.of("cluster", "indices", "shards");
    private static final List<String> PRIORITIES = List.of("immediate", "urgent", "high", "normal", "low", "languid");

    private final HealthWatch watch;
    private final StalenessSetting staleness;

    public HealthEndpoint(HealthWatch watch, StalenessSetting staleness) {
        this.staleness = staleness;
        this.watch = watch;
    }

    public List<Route> routes() {
        return List.of(Route.named("cluster.health", Role.READ)
                .on("GET", "/_cluster/health", "/_cluster/health/{index}")
                .params(ChangeRequests.READ_PARAMS)
                .params(
                        "expand_wildcards",
                        "level",
                        "timeout",
                        "wait_for_active_shards",
                        "wait_for_events",
                        "wait_for_nodes",
                        "wait_for_no_initializing_shards",
                        "wait_for_no_relocating_shards",
                        "wait_for_status")
                .to(this::health));
    }

    private CompletableFuture<RestResponse> health(RestRequest request) {
        int level = LEVELS.indexOf(request.choice("level", LEVELS));
        // There is no queue of cluster events, so waiting for it to empty takes no time.
        request.choice("wait_for_events", PRIORITIES);
        IndexExpression indices = IndexParams.withOptions(
                IndexExpression.lenient(request.list("index"), request.user().scope()), request);
        List<String> names = indices.parts().stream()
                .filter(part -> !Wildcards.isPattern(part) && !part.startsWith("-"))
                .toList();
        Predicate<ClusterHealth> allExist = health -> names.stream().allMatch(name -> exists(health, name));
        Predicate<ClusterHealth> wanted = allExist.and(conditions(request));
        return Cancellable.map(watch.await(indices, wanted, ChangeRequests.timeout(request)), health -> {
            boolean timedOut = !wanted.test(health);
            ObjectNode json = describe(health, level).put("timed_out", timedOut);
            // They may name any index.
            if (!request.user().grants().has(ClusterPrivilege.MONITOR)) json.remove("problems");
            Duration limit = staleness.limit();
            if (limit != null) json.put(SettingsEndpoints.STALENESS, SettingsEndpoints.text(limit));
            if (!allExist.test(health)) json.put("status", Status.RED.toString());
            return RestResponse.json(timedOut ? 408 : 200, json);
        });
    }

    private static boolean exists(ClusterHealth health, String name) {
        return health.indices().containsKey(name)
                || health.byIndex().stream()
                        .anyMatch(one -> one.index().aliases().has(name));
    }

    private static Predicate<ClusterHealth> conditions(RestRequest request) {
        Status worst = Status.parse(request.param("wait_for_status", "red"));
        boolean allActive = request.param("wait_for_active_shards", "0").equals("all");
        int active = allActive ? 0 : request.integer("wait_for_active_shards", 0);
        boolean noneRelocating = request.flag("wait_for_no_relocating_shards", false);
        boolean noneInitializing = request.flag("wait_for_no_initializing_shards", false);
        IntPredicate nodes = nodeCount(request.param("wait_for_nodes", ">=0"));
        return health -> health.status().compareTo(worst) <= 0
                && health.active() >= active
                && (!allActive || health.activePercent() == 100)
                && (!noneRelocating || health.relocating() == 0)
                && (!noneInitializing || health.count(WantedCopy.State.INITIALIZING) == 0)
                && nodes.test(health.nodes().size());
    }

    private static IntPredicate nodeCount(String condition) {
        Matcher parts = COUNT_CONDITION.matcher(condition);
        if (!parts.matches())
            throw SluiceException.illegalArgument(
                    "[wait_for_nodes] must be N, >=N, <=N, >N or <N, and was [" + condition + "]");
        int bound = Integer.parseInt(parts.group(2));
        return switch (parts.group(1)) {
            case ">=", "ge(" -> nodes -> nodes >= bound;
            case "<=", "le(" -> nodes -> nodes <= bound;
            case ">", "gt(" -> nodes -> nodes > bound;
            case "<", "lt(" -> nodes -> nodes < bound;
            default -> nodes -> nodes == bound;
        };
    }

    private static ObjectNode describe(ClusterHealth health, int level) {
        ObjectNode json = Json.object().put("cluster_name", NodeEndpoints.CLUSTER_NAME);
        putCounts(json, health)
                .put("number_of_nodes", health.nodes().size())
                .put("number_of_data_nodes", health.nodes().size())
                .put("discovered_master", health.hasController())
                .put("discovered_cluster_manager", health.hasController())
                .put("delayed_unassigned_shards", 0)
                .put("number_of_pending_tasks", 0)
                .put("number_of_in_flight_fetch", 0)
                .put("task_max_waiting_in_queue_millis", 0)
                .put("active_shards_percent_as_number", health.activePercent());
        // Absent while there are none, since some clients refuse a field that they do not know.
        health.nodes()
                .forEach((name, node) -> node.problems()
                        .forEach(problem -> json.withArray("problems")
                                .addObject()
                                .put("node", name)
                                .put("reason", problem.reason())));
        Causes.ofRegions(health)
                .forEach(reason -> json.withArray("problems")
                        .addObject()
                        .put("node", health.layout().controller())
                        .put("reason", reason));
        if (level == 0) return json;
        ObjectNode indices = json.putObject("indices");
        for (ClusterHealth one : health.byIndex()) {
            IndexMetadata index = one.index();
            ObjectNode indexJson = putCounts(indices.putObject(index.name()), one)
                    .put("number_of_shards", index.shards())
                    .put("number_of_replicas", index.replicas());
            if (level == 1) continue;
            ObjectNode shards = indexJson.putObject("shards");
            one.shards()
                    .forEach(shard -> putCounts(
                                    shards.putObject(
                                            String.valueOf(shard.primary().shard())),
                                    one.narrowedTo(index.name(), List.of(shard)))
                            .put("primary_active", shard.primary().active()));
        }
        return json;
    }

    private static ObjectNode putCounts(ObjectNode json, ClusterHealth health) {
        return json.put("status", health.status().toString())
                .put("active_primary_shards", health.activePrimaries())
                .put("active_shards", health.active())
                .put("relocating_shards", health.relocating())
                .put("initializing_shards", health.count(WantedCopy.State.INITIALIZING))
                .put("unassigned_shards", health.count(WantedCopy.State.UNASSIGNED));
    }
}
