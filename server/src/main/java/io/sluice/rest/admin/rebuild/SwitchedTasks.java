package io.sluice.rest.admin.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Rebuild;
import io.sluice.indices.IndexResolver;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.job.rebuild.RebuildProgress;
import io.sluice.json.Json;
import io.sluice.rest.admin.task.TaskFilter;
import io.sluice.rest.admin.task.TaskSource;
import io.sluice.rest.admin.task.TaskState;
import io.sluice.runtime.Deadline;
import io.sluice.security.User;
import java.util.concurrent.CompletableFuture;

/**
 * Shows a rebuild as ended from its switch on. Its runner records that only later, and may die first. Whoever sees a split still running
 * counts on its target getting the source's writes up to then.
 */
public record SwitchedTasks(TaskSource jobs, IndexResolver resolver) implements TaskSource {
    @Override
    public TaskSource seenBy(User sender) {
        return new SwitchedTasks(jobs.seenBy(sender), resolver);
    }

    /** The records are read again after the catalog, since that forgets a rebuild only once its record says that it has switched. */
    @Override
    public CompletableFuture<Found> find(TaskFilter filter) {
        return jobs.find(filter)
                .thenCompose(first -> first.tasks().stream().noneMatch(SwitchedTasks::isRunningRebuild)
                        ? CompletableFuture.completedFuture(first)
                        : resolver.latest()
                                .thenCompose(catalog -> jobs.find(filter)
                                        .thenApply(found -> new Found(
                                                found.tasks().stream()
                                                        .map(task -> asOf(catalog, task))
                                                        .toList(),
                                                found.silentNodes()))));
    }

    private static boolean isRunningRebuild(TaskState task) {
        return task.outcome() == null && task.action().equals(RebuildOrder.ACTION);
    }

    private static TaskState asOf(Catalog catalog, TaskState task) {
        ObjectNode status = task.status();
        if (status == null || !isRunningRebuild(task)) return task;
        Rebuild rebuild = catalog.rebuild(task.number());
        return RebuildProgress.hasSwitched(status) || (rebuild != null && !rebuild.isUnderWay())
                ? ended(task, RebuildProgress.onceSwitched(status))
                : task;
    }

    private static TaskState ended(TaskState task, ObjectNode status) {
        ObjectNode response = status.deepCopy();
        return task.ended(
                status,
                Json.object().set("response", response.put("index", RebuildOrder.targetIn(task.description()))));
    }

    @Override
    public CompletableFuture<Found> cancel(TaskFilter filter, Deadline deadline) {
        return jobs.cancel(filter, deadline);
    }

    @Override
    public CompletableFuture<Found> rethrottle(TaskFilter filter, double rate, Deadline deadline) {
        return jobs.rethrottle(filter, rate, deadline);
    }
}
