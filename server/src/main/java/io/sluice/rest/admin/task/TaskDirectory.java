package io.sluice.rest.admin.task;

import io.sluice.cluster.ClusterView;
import io.sluice.error.SluiceException;
import io.sluice.rest.RestRequest;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** The tasks of every source. An admin sees and cancels them all, and other users only their own. */
public record TaskDirectory(ClusterView cluster, List<TaskSource> sources) {
    /** The parameters that choose tasks. */
    public static final List<String> PARAMS = List.of("nodes", "actions", "opaque_id");

    /** The oldest come first. */
    public CompletableFuture<TaskSource.Found> find(RestRequest request) {
        TaskFilter filter = filterOf(request);
        return fromAll(
                request,
                source -> source.find(filter),
                task -> filter.matches(task) && (task.outcome() == null || filter.number() != null));
    }

    CompletableFuture<TaskSource.Found> cancel(RestRequest request) {
        TaskFilter filter = filterOf(request);
        return fromAll(
                request, source -> source.cancel(filter, request.arrival().deadline()), filter::matches);
    }

    CompletableFuture<TaskSource.Found> rethrottle(RestRequest request, double rate) {
        TaskFilter filter = filterOf(request);
        return fromAll(
                request,
                source -> source.rethrottle(filter, rate, request.arrival().deadline()),
                filter::matches);
    }

    private CompletableFuture<TaskSource.Found> fromAll(
            RestRequest request,
            Function<TaskSource, CompletableFuture<TaskSource.Found>> ask,
            Predicate<TaskState> shown) {
        List<CompletableFuture<TaskSource.Found>> parts = sources.stream()
                .map(source -> ask.apply(source.seenBy(request.user())))
                .toList();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new TaskSource.Found(
                        parts.stream()
                                .flatMap(part -> part.join().tasks().stream())
                                .filter(shown)
                                .sorted(Comparator.comparingLong(TaskState::startMillis))
                                .toList(),
                        parts.stream()
                                .flatMap(part -> part.join().silentNodes().stream())
                                .distinct()
                                .toList()));
    }

    private TaskFilter filterOf(RestRequest request) {
        for (String name : PARAMS) {
            // A script's unset variable must not cancel everything.
            if (request.has(name) && request.list(name).isEmpty())
                throw SluiceException.illegalArgument("parameter [" + name + "] is empty");
        }
        List<String> nodes = request.list("nodes").stream()
                .map(selector -> NodeEndpoints.patternOf(selector, cluster))
                .toList();
        Long number = null;
        String id = request.param("task_id");
        if (id != null) {
            if (!id.matches("[^*]+:\\d{1,18}")) throw SluiceException.illegalArgument("malformed task id " + id);
            if (!nodes.isEmpty()) throw SluiceException.invalid("task id cannot be used together with node ids");
            int colon = id.lastIndexOf(':');
            nodes = List.of(id.substring(0, colon));
            number = Long.valueOf(id.substring(colon + 1));
        }

        return new TaskFilter(
                nodes,
                number,
                request.list("actions"),
                request.list("opaque_id"),
                request.user().nameUnlessAdmin());
    }
}
