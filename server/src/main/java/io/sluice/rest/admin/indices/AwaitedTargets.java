package io.sluice.rest.admin.indices;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.CreatedIndices;
import io.sluice.error.SluiceException;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.rest.IndexExpression;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Lets a deletion reach the indices that clones, rewinds and rebuilds have yet to create. Those jobs outlive their nodes and clients. */
public record AwaitedTargets(JobService jobs, CatalogEditor editor) {
    private static final List<String> ACTIONS =
            List.of(HistoryEndpoints.CLONE, HistoryEndpoints.REWIND, RebuildOrder.ACTION);

    /** Completes once no job that has begun can create an index which the deletion names. It is a change of its own, since a 404 stores none. */
    CompletableFuture<?> forestall(IndexExpression names, UnaryOperator<Catalog> deletion, ChangeTerms terms) {
        return CompletableFuture.supplyAsync(() -> targetsAmong(names), Thread::startVirtualThread)
                .thenCompose(targets -> targets.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : editor.store(new Narrowing(catalog -> forestalled(catalog, targets, names, deletion)), terms)
                                .thenApply(_ -> true));
    }

    /** By job. */
    private Map<Long, String> targetsAmong(IndexExpression names) {
        Map<Long, String> targets = new TreeMap<>();
        try {
            for (JobRecord job : jobs.unfinished()) {
                if (!ACTIONS.contains(job.label().action())) continue;
                String target = RebuildOrder.targetIn(job.label().description());
                if (wouldReach(names, target)) targets.put(job.label().id(), target);
            }
        } catch (CancellationException _) {
            throw SwitchedSources.jobsUnknown();
        }
        return targets;
    }

    static boolean wouldReach(IndexExpression names, String index) {
        boolean reached = false;
        boolean wildcardSeen = false;
        for (String part : names.parts()) {
            boolean excludes = wildcardSeen && part.startsWith("-");
            boolean wildcard = Wildcards.isPattern(part);
            wildcardSeen |= wildcard;
            if ((!wildcard || names.expandOpen()) && Wildcards.matches(excludes ? part.substring(1) : part, index))
                reached = !excludes;
        }
        return reached;
    }

    /** A deletion that is refused stops no job, unless its refusal says that its only index is gone. */
    static Catalog forestalled(
            Catalog catalog, Map<Long, String> targets, IndexExpression names, UnaryOperator<Catalog> deletion) {
        try {
            var _ = deletion.apply(catalog);
        } catch (SluiceException refusal) {
            if (refusal.status() != 404 || names.parts().size() > 1) throw refusal;
        }
        Catalog next = catalog;
        for (Map.Entry<Long, String> target : targets.entrySet())
            next = CreatedIndices.forestall(next, target.getKey(), target.getValue());
        return next;
    }
}
