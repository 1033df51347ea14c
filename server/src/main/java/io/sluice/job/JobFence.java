package io.sluice.job;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.Effects;
import io.sluice.runtime.Deadline;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Fences one runner's changes to the catalog, so that a job creates each index once, and none after its end. Thread-safe, and not for
 * fibers. model/job-fence.pml checks it.
 *
 * <p>A change reads the job's record after the catalog that it replaces. So once the record names another runner, and the catalog has been
 * written since, no change of this one can land.
 */
public final class JobFence {
    private final CatalogService catalogs;
    private final JobRun run;
    private final Set<String> triedNames = ConcurrentHashMap.newKeySet();
    private volatile boolean followsAnother;

    JobFence(CatalogService catalogs, JobRun run, boolean followsAnother) {
        this.catalogs = catalogs;
        this.run = run;
        this.followsAnother = followsAnother;
    }

    /** The change, to be stored at once. It fails with a 404 if it adds an index that the job has created before, and with a 403 if it is beyond the job's rights. */
    public UnaryOperator<Catalog> around(UnaryOperator<Catalog> change) {
        // While the record cannot be read, it is better to wait here than among the node's other changes.
        run.look();
        return before -> {
            Catalog after = change.apply(before);
            if (after.equals(before)) return before;
            Effects.requireAllowed(run.rightsIn(before), before, after);
            run.requireStillRunner();
            Catalog noted = after;
            for (IndexMetadata index : after.indicesNotIn(before)) {
                if (before.byUuid(index.uuid()) != null) continue;
                if (before.job(run.id()).hasSettled(index.name())
                        || DeletedNames.include(before, run.id(), index.name()))
                    throw SluiceException.indexNotFound(index.name());
                triedNames.add(index.name());
                noted = noted.with(noted.job(run.id()).withCreated(index));
            }
            return noted;
        };
    }

    /** Gives a catalog after which no creation that was sent so far can land. A job that creates indices calls it before it ends. */
    public Catalog settle() {
        Catalog known = catalogs.current();
        if (followsAnother
                || triedNames.stream().anyMatch(name -> !known.job(run.id()).hasSettled(name)))
            Failures.await(catalogs.update(UnaryOperator.identity(), ChangeTerms.asked(Deadline.NONE)));
        followsAnother = false;
        triedNames.clear();
        return catalogs.current();
    }
}
