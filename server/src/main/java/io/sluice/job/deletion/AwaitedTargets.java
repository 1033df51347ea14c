package io.sluice.job.deletion;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.job.DeletedNames;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.job.branch.BranchJobs;
import io.sluice.job.rebuild.RebuildOrder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Lets a deletion reach the indices that clones, rewinds and rebuilds have yet to create. Those jobs outlive their nodes and clients. */
public record AwaitedTargets(JobService jobs, CatalogEditor editor) {
    private static final List<String> ACTIONS = List.of(BranchJobs.CLONE, BranchJobs.REWIND, RebuildOrder.ACTION);

    /** Completes once no job that has begun can create an index which the deletion names. It is a change of its own, since a 404 stores none. */
    public CompletableFuture<?> forestall(
            IndexExpression names, Catalog known, UnaryOperator<Catalog> deletion, ChangeTerms terms) {
        return CompletableFuture.supplyAsync(
                        () -> targetsAmong(jobs::unfinishedLabels, names, known), Thread::startVirtualThread)
                .thenCompose(targets -> targets.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : editor.store(new Narrowing(catalog -> forestalled(catalog, targets, names, deletion)), terms)
                                .thenApply(_ -> true));
    }

    /** By job. */
    static Map<Long, List<String>> targetsAmong(
            Supplier<Map<Long, Optional<JobRecord.Label>>> unfinished, IndexExpression names, Catalog known) {
        Map<Long, List<String>> targets = new TreeMap<>();
        try {
            unfinished.get().forEach((job, label) -> targets.put(job, targetsOf(label.orElse(null), names)));
            targets.values().removeIf(List::isEmpty);
        } catch (CancellationException _) {
            // No job begins for a name that is taken, so indices that exist need not wait for the store.
            if (!known.indices().keySet().containsAll(names.parts())) throw SwitchedSources.jobsUnknown();
        }
        return targets;
    }

    /** A job whose label cannot be read may create any index, so it is denied all those named. */
    static List<String> targetsOf(JobRecord.@Nullable Label job, IndexExpression names) {
        if (job == null) return new DeletedNames(names.parts(), names.expandOpen()).asNotes();
        if (!ACTIONS.contains(job.action())) return List.of();
        String target = RebuildOrder.targetIn(job.description());
        return wouldReach(names, target) ? List.of(target) : List.of();
    }

    static boolean wouldReach(IndexExpression names, String index) {
        return new DeletedNames(names.parts(), names.expandOpen()).wouldReach(index);
    }

    /** A deletion that is refused stops no job, unless its refusal says that its only index is gone. */
    static Catalog forestalled(
            Catalog catalog, Map<Long, List<String>> targets, IndexExpression names, UnaryOperator<Catalog> deletion) {
        try {
            var _ = deletion.apply(catalog);
        } catch (SluiceException refusal) {
            if (refusal.status() != 404 || names.parts().size() > 1) throw refusal;
        }
        Catalog next = catalog;
        for (Map.Entry<Long, List<String>> job : targets.entrySet()) {
            for (String target : job.getValue())
                next = next.with(next.job(job.getKey()).withDenied(target));
        }
        return next;
    }
}
