package io.sluice.rest.admin.task;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.load.Caller;
import io.sluice.runtime.Deadline;
import io.sluice.schema.Records;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.insight.Excerpts;
import io.sluice.search.insight.RunningSearches;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Searches as tasks. Each is one task, on the node that gathers it. */
public final class SearchTasks implements TaskSource {
    private static final String ACTION = "indices:data/read/search";
    private static final Transport.Action FIND = new Transport.Action("admin.searches", Transport.Lane.CONTROL);
    private static final Transport.Action CANCEL =
            new Transport.Action("admin.searches.cancel", Transport.Lane.CONTROL);
    /** For all nodes together. An overloaded cluster has millions under way, and each node names its oldest. */
    private static final int MAX_LISTED = 5_000;

    private static final int MAX_INDICES_NAMED = 10;

    private final ClusterView cluster;
    private final Transport transport;
    private final RunningSearches local;

    public SearchTasks(ClusterView cluster, Transport transport, RunningSearches local) {
        this.cluster = cluster;
        this.transport = transport;
        this.local = local;
        transport.register(
                FIND, (_, request) -> CompletableFuture.supplyAsync(() -> answer(TaskFilter.decode(request), false)));
        transport.register(
                CANCEL, (_, request) -> CompletableFuture.supplyAsync(() -> answer(TaskFilter.decode(request), true)));
    }

    @Override
    public CompletableFuture<TaskSource.Found> find(TaskFilter filter) {
        return ask(FIND, filter);
    }

    @Override
    public CompletableFuture<TaskSource.Found> cancel(TaskFilter filter, Deadline deadline) {
        return ask(CANCEL, filter);
    }

    private record Listed(List<ListedSearch> searches) {}

    private record ListedSearch(long number, String description, long startMillis, long runningNanos, Caller caller) {
        static ListedSearch of(TaskState task) {
            return new ListedSearch(
                    task.number(), task.description(), task.startMillis(), task.runningNanos(), task.caller());
        }

        TaskState on(String node, boolean cancelled) {
            return new TaskState(
                    node, number, ACTION, description, startMillis, runningNanos, caller, cancelled, null, null);
        }
    }

    private List<String> nodesFor(TaskFilter filter) {
        if (!filter.matchesAction(ACTION)) return List.of();
        Layout layout = cluster.layout();
        return layout.nodes().keySet().stream()
                .filter(node -> layout.isAlive(node) && filter.matchesNode(node))
                .toList();
    }

    private CompletableFuture<TaskSource.Found> ask(Transport.Action action, TaskFilter filter) {
        List<String> nodes = nodesFor(filter);
        return Broadcast.call(transport, nodes, action, filter.encode()).thenApplyAsync(replies -> {
            List<TaskState> tasks = new ArrayList<>();
            replies.forEach((node, reply) -> tasks.addAll(Records.fromBytes(reply, Listed.class).searches().stream()
                    .map(search -> search.on(node, action.equals(CANCEL)))
                    .toList()));
            return new TaskSource.Found(
                    tasks,
                    nodes.stream().filter(node -> !replies.containsKey(node)).toList());
        });
    }

    private byte[] answer(TaskFilter filter, boolean cancels) {
        List<TaskState> tasks = new ArrayList<>();
        int most = Math.ceilDiv(MAX_LISTED, Math.max(1, nodesFor(filter).size()));
        for (RunningSearches.Running running : local.oldestFirst()) {
            TaskState task = describe(running);
            if (filter.matches(task) && (!cancels || running.cancel()) && tasks.size() < most) tasks.add(task);
        }
        return Records.toBytes(new Listed(tasks.stream().map(ListedSearch::of).toList()));
    }

    private TaskState describe(RunningSearches.Running running) {
        ResolvedSearch search = running.search();
        Caller caller = search.task().caller();
        String indices = search.shards().stream()
                .map(shard -> shard.index().name())
                .distinct()
                .limit(MAX_INDICES_NAMED)
                .collect(Collectors.joining(","));
        String description = "indices[" + indices + "], shards["
                + search.shards().size() + "], user[" + caller.user() + "], address[" + caller.address() + "], source["
                + Excerpts.of(search.task().body()) + "]";
        long ageMillis = search.started().ageMillis();
        return new TaskState(
                cluster.localNode(),
                running.id(),
                ACTION,
                description,
                System.currentTimeMillis() - ageMillis,
                TimeUnit.MILLISECONDS.toNanos(ageMillis),
                caller,
                false,
                null,
                null);
    }
}
