package io.sluice.rest.admin.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Rebuild;
import io.sluice.indices.IndexResolver;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.job.rebuild.RebuildProgress;
import io.sluice.json.Json;
import io.sluice.rest.admin.task.TaskFilter;
import io.sluice.rest.admin.task.TaskSource;
import io.sluice.rest.admin.task.TaskState;
import io.sluice.runtime.Deadline;
import io.sluice.write.FakeCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** It stands for the record of a split whose runner never stores its end. */
final class SwitchedTasksTest implements TaskSource {
    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private RebuildProgress recorded = RebuildProgress.NONE;

    @Test
    void aSplitIsNeverShownAsRunningOnceItsTargetGetsNoMoreWrites() {
        Rebuild rebuild = Rebuild.begun(7, "u1", "u2", "{}");
        catalog.update(old -> old.with(rebuild)).join();
        assertThat(shown().outcome()).isNull();
        catalog.update(old -> old.with(rebuild.at(Rebuild.Stage.SWITCHED))).join();
        assertEnded();
        recorded = new RebuildProgress(List.of(), true);
        catalog.update(old -> old.without(rebuild)).join();
        assertEnded();
    }

    private void assertEnded() {
        assertThat(shown().outcome().path("response").toString())
                .contains("\"phase\":\"switched\"", "\"index\":\"new\"");
    }

    private TaskState shown() {
        return new SwitchedTasks(this, new IndexResolver(catalog))
                .find(null)
                .join()
                .tasks()
                .getFirst();
    }

    @Override
    public CompletableFuture<Found> find(TaskFilter filter) {
        var order = new RebuildOrder(RebuildOrder.Kind.SPLIT, "old", "u1", "new", "u2", Json.object());
        var task = new TaskState(
                "node", 7, RebuildOrder.ACTION, order.description(), 0, 0, null, false, recorded.status(null), null);
        return CompletableFuture.completedFuture(new Found(List.of(task), List.of()));
    }

    @Override
    public CompletableFuture<Found> cancel(TaskFilter filter, Deadline deadline) {
        throw new UnsupportedOperationException();
    }
}
