package io.sluice.rest.admin.task;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.capacity.Cancellable;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The routes of {@code _tasks}. No task has a parent. */
public record TaskEndpoints(TaskDirectory tasks) {
    private static final Duration DEFAULT_WAIT = Duration.ofSeconds(30);
    private static final long POLL_MILLIS = 200;

    public List<Route> routes() {
        return List.of(
                Route.named("tasks.list", Role.READ)
                        .on("GET", "/_tasks")
                        .params(TaskDirectory.PARAMS)
                        .params("detailed", "group_by", "wait_for_completion", "timeout")
                        .to(this::list),
                Route.named("tasks.get", Role.READ)
                        .on("GET", "/_tasks/{task_id}")
                        .params("wait_for_completion", "timeout")
                        .to(this::get),
                Route.named("tasks.cancel", Role.READ)
                        .on("POST", "/_tasks/_cancel", "/_tasks/{task_id}/_cancel")
                        .params(TaskDirectory.PARAMS)
                        .params("task_id", "wait_for_completion", "timeout")
                        .changes()
                        .to(this::cancel),
                Route.named("tasks.rethrottle", Role.WRITE)
                        .on(
                                "POST",
                                "/_update_by_query/{task_id}/_rethrottle",
                                "/_delete_by_query/{task_id}/_rethrottle",
                                "/_rebuild/{task_id}/_rethrottle",
                                "/_reindex/{task_id}/_rethrottle")
                        .params("requests_per_second", "group_by")
                        .changes()
                        .to(this::rethrottle));
    }

    private CompletableFuture<RestResponse> list(RestRequest request) {
        boolean detailed = request.flag("detailed", false);
        String grouping = grouping(request);
        return Cancellable.map(awaited(request, tasks::find), found -> describe(found, grouping, detailed));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        return Cancellable.map(awaited(request, tasks::find), found -> {
            TaskState task = named(request, found);
            ObjectNode json = Json.object().put("completed", task.outcome() != null);
            json.set("task", task.toJson(true));
            if (task.outcome() != null) json.setAll(task.outcome());
            return RestResponse.ok(json);
        });
    }

    private CompletableFuture<RestResponse> cancel(RestRequest request) {
        return Cancellable.map(awaited(request, tasks::cancel), found -> {
            if (request.has("task_id")) named(request, found);
            return describe(found, "nodes", false);
        });
    }

    private CompletableFuture<RestResponse> rethrottle(RestRequest request) {
        if (!request.has("requests_per_second"))
            throw SluiceException.illegalArgument("requests_per_second is a required parameter");
        String grouping = grouping(request);
        return Cancellable.map(tasks.rethrottle(request, JobTasks.rate(request)), found -> {
            named(request, found);
            return describe(found, grouping, true);
        });
    }

    private static String grouping(RestRequest request) {
        return request.choice("group_by", List.of("nodes", "parents", "none"));
    }

    private static TaskState named(RestRequest request, TaskSource.Found found) {
        if (!found.tasks().isEmpty()) return found.tasks().getFirst();
        String task = "task [" + request.required("task_id") + "]";
        if (!found.silentNodes().isEmpty())
            throw new SluiceException(503, "node_not_connected_exception", "the node of " + task + " does not answer");
        throw new SluiceException(
                404, "resource_not_found_exception", task + " isn't running and hasn't stored its results");
    }

    /** With {@code wait_for_completion}, what the step finds is given once it has all ended. */
    private CompletableFuture<TaskSource.Found> awaited(
            RestRequest request, Function<RestRequest, CompletableFuture<TaskSource.Found>> step) {
        Duration timeout = request.duration("timeout", DEFAULT_WAIT);
        if (!request.flag("wait_for_completion", false)) return step.apply(request);
        Moment asked = Moment.now(Clock.SYSTEM);
        return Cancellable.then(step.apply(request), found -> untilEnded(request, found, asked, timeout));
    }

    private CompletableFuture<TaskSource.Found> untilEnded(
            RestRequest request, TaskSource.Found found, Moment asked, Duration timeout) {
        CompletableFuture<TaskSource.Found> ended = new CompletableFuture<>();
        poll(request, found, () -> asked.ageMillis() >= timeout.toMillis(), ended);
        return ended;
    }

    private void poll(
            RestRequest request,
            TaskSource.Found known,
            BooleanSupplier late,
            CompletableFuture<TaskSource.Found> ended) {
        if (known.tasks().stream().allMatch(task -> task.outcome() != null)) ended.complete(known);
        else if (late.getAsBoolean())
            ended.completeExceptionally(
                    new SluiceException(408, "timeout_exception", "Timed out waiting for completion of tasks"));
        if (ended.isDone()) return;
        var _ = CompletableFuture.completedFuture(request)
                .thenComposeAsync(tasks::find, CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS))
                .whenComplete((now, failure) -> {
                    if (failure == null) poll(request, updated(known, now), late, ended);
                    else ended.completeExceptionally(failure);
                });
    }

    private static TaskSource.Found updated(TaskSource.Found known, TaskSource.Found now) {
        Map<String, TaskState> byId = new HashMap<>();
        now.tasks().forEach(task -> byId.put(task.id(), task));
        return new TaskSource.Found(
                known.tasks().stream()
                        .map(task -> byId.getOrDefault(
                                task.id(), now.silentNodes().contains(task.node()) ? task : task.ended()))
                        .toList(),
                known.silentNodes());
    }

    private RestResponse describe(TaskSource.Found found, String grouping, boolean detailed) {
        ObjectNode json = Json.object();
        for (String node : found.silentNodes())
            json.withArrayProperty("node_failures")
                    .addObject()
                    .put("type", "failed_node_exception")
                    .put("reason", "Failed node [" + node + "]")
                    .put("node_id", node);
        if (grouping.equals("none")) {
            ArrayNode all = json.putArray("tasks");
            found.tasks().forEach(task -> all.add(task.toJson(detailed)));
            return RestResponse.ok(json);
        }
        boolean byNode = grouping.equals("nodes");
        ObjectNode all = json.putObject(byNode ? "nodes" : "tasks");
        for (TaskState task : found.tasks())
            (byNode ? tasksOf(task.node(), all) : all).set(task.id(), task.toJson(detailed));
        return RestResponse.ok(json);
    }

    private ObjectNode tasksOf(String node, ObjectNode nodes) {
        Layout.Member member = tasks.cluster().layout().nodes().get(node);
        if (member != null && !nodes.has(node)) NodeEndpoints.identify(nodes, member);
        return nodes.withObjectProperty(node).withObjectProperty("tasks");
    }
}
