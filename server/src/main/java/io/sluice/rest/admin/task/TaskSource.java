package io.sluice.rest.admin.task;

import io.sluice.runtime.Deadline;
import io.sluice.security.User;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One kind of task, in the whole cluster. Any thread may call it, and no call blocks. */
public interface TaskSource {
    /** One that also takes for the sender's own the tasks that it has taken over. */
    default TaskSource seenBy(User sender) {
        return this;
    }

    /** The silent nodes may have more. */
    record Found(List<TaskState> tasks, List<String> silentNodes) {}

    /** All that match. It may add finished tasks, which are shown only to a request for their id. */
    CompletableFuture<Found> find(TaskFilter filter);

    /** Cancels the running tasks that match, and gives those. It must leave the others alone, since the filter carries the user's rights. */
    CompletableFuture<Found> cancel(TaskFilter filter, Deadline deadline);

    /** The same for a new rate, if its tasks have one. */
    default CompletableFuture<Found> rethrottle(TaskFilter filter, double rate, Deadline deadline) {
        return CompletableFuture.completedFuture(new Found(List.of(), List.of()));
    }
}
