package io.sluice.job.deletion;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.write.Lineage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Holds up the deletion of a rebuild's source until the jobs through its aliases have gone over to the target, for which they need it. */
public record SwitchedSources(JobService jobs) {
    private static final long PATIENCE_MILLIS = 20_000;
    private static final long POLL_MILLIS = 250;

    public CompletableFuture<Boolean> awaitUnneeded(List<String> names, Catalog catalog, Scope scope) {
        Set<String> sources = catalog.indices().values().stream()
                .filter(index ->
                        index.definition().damage() == null && !index.aliases().isEmpty())
                .flatMap(index -> Lineage.forebears(index, catalog).stream())
                .filter(uuid -> catalog.byUuid(uuid) != null)
                .collect(Collectors.toSet());
        if (sources.isEmpty()) return CompletableFuture.completedFuture(true);
        List<IndexMetadata> doomed = IndexExpression.lenient(names, scope).concreteIndices(catalog).stream()
                .filter(index -> sources.contains(index.uuid()))
                .toList();
        Moment began = Moment.now(Clock.SYSTEM);
        return JobService.aside(() -> {
            doomed.forEach(index -> await(index, began));
            return true;
        });
    }

    private void await(IndexMetadata index, Moment began) {
        try {
            for (; ; JobRun.sleep(POLL_MILLIS)) {
                Optional<String> task = jobs.taskThatNeeds(index.uuid());
                if (task.isEmpty()) return;
                if (began.ageMillis() > PATIENCE_MILLIS)
                    throw new SluiceException(
                            409,
                            "illegal_state_exception",
                            "nothing was deleted, since task [" + task.get() + "] still needs [" + index.name()
                                    + "] to go over to the index that replaced it. Try again later, or cancel that task");
            }
        } catch (CancellationException _) {
            throw jobsUnknown();
        }
    }

    static SluiceException jobsUnknown() {
        return new SluiceException(
                503, "blob_store_exception", "the blob store did not answer in time, and nothing was deleted");
    }
}
