package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.job.JobRun;
import io.sluice.job.byquery.MatchAction.PlacedWrite;
import io.sluice.write.Lineage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Takes a job over to a rebuild's target once its alias has been switched. It closes the tallies of the old index, whose counts then say
 * how far each shard came, and stores the list of matches anew with the same positions. Only the job's own thread uses it.
 */
final class SwitchFollower {
    private final JobMeans means;
    private final MatchIndices places;
    private final JobRun run;
    private final JobProgress progress;
    private final TalliedWrites writes;

    /** The last catalog that showed nothing to follow. */
    private long quietVersion = -1;

    SwitchFollower(JobMeans means, MatchIndices places, JobRun run, JobProgress progress, TalliedWrites writes) {
        this.means = means;
        this.places = places;
        this.run = run;
        this.progress = progress;
        this.writes = writes;
    }

    boolean isDue() {
        Catalog catalog = means.resolver().cached();
        if (catalog.version() != quietVersion
                && places.newSuccessorsIn(catalog).isEmpty()
                && !progress.destinations.areSwitchedIn(catalog)) quietVersion = catalog.version();
        return catalog.version() != quietVersion || !progress.newSuccessors.isEmpty();
    }

    /** No round may be on its way. It stops short only if the job is to end. */
    void follow(Runnable save) {
        if (progress.newSuccessors.isEmpty())
            progress.newSuccessors.putAll(
                    places.newSuccessorsIn(means.resolver().cached()));
        if (places.order().copy() == null) {
            // A closed tally looks as if it had everything, so no runner may go back to it, even if the alias does.
            save.run();
            Map<ShardId, Long> handled = closeOldTallies();
            // Relisting may outlast the closed tallies.
            save.run();
            if (!relist(handled)) return;
        }
        places.goOver(progress.newSuccessors, means.resolver().cached());
        progress.newSuccessors.clear();
        progress.destinations.follow(means.resolver().cached());
        save.run();
    }

    /**
     * Places anew the copies that a switch of their destination shut out, and says whether there were any. The old shard takes nothing
     * through the alias any more, so its tally is final, and the target has all that it counts.
     */
    boolean redirect(List<PlacedWrite> copies) {
        Catalog catalog = means.resolver().cached();
        Set<String> present = Set.copyOf(progress.destinations.uuids.values());
        Map<ShardId, Long> reached = new HashMap<>();
        boolean moved = false;
        for (PlacedWrite copy : copies) {
            ShardId old = progress.placements.of(copy.position()).orElse(null);
            if (old != null
                    && !present.contains(old.indexUuid())
                    && Lineage.forebears(copy.item().index(), catalog).contains(old.indexUuid())
                    && copy.position() >= reached.computeIfAbsent(old, writes::reachedBy)) {
                progress.placements.move(copy.position(), copy.item().shard());
                moved = true;
            }
        }
        return moved;
    }

    /** Gives how many matches each shard has handled. They are its first, since it takes them in order. */
    private Map<ShardId, Long> closeOldTallies() {
        Set<String> left =
                progress.newSuccessors.keySet().stream().map(places::uuidOf).collect(Collectors.toSet());
        progress.noteClosed(writes.close(progress.shards.keySet().stream()
                .filter(shard -> left.contains(shard.indexUuid()))
                .collect(Collectors.toSet())));
        Map<ShardId, Long> handled = new HashMap<>();
        progress.shards.forEach((shard, counts) -> handled.put(shard, JobProgress.handled(counts)));
        return handled;
    }

    private boolean relist(Map<ShardId, Long> handledByShard) {
        Relisting relisting = new Relisting(means, places, progress.newSuccessors, run.id());
        long listing = ThreadLocalRandom.current().nextLong();
        for (int number = 0; number < progress.partSizes.size(); number++) {
            try (var memory = means.memory().open()) {
                List<ListedMatch> part = ListedMatch.decode(run.part(progress.partName(number)));
                memory.force(2 * ListedMatch.memoryBytes(part));
                BitSet handled = new BitSet();
                for (int i = 0; i < part.size(); i++) {
                    if (relisting.moves(part.get(i)))
                        handled.set(
                                i,
                                handledByShard.merge(
                                                relisting.oldPlace(part.get(i)).shard(), -1L, Long::sum)
                                        >= 0);
                }
                List<ListedMatch> next = relisted(relisting, part, handled);
                if (next.size() < part.size()) return false;
                run.putPart(JobProgress.partName(listing, number), ListedMatch.encode(next));
            }
        }
        progress.listing = listing;
        return true;
    }

    /** Fewer if the job is to end. */
    private List<ListedMatch> relisted(Relisting relisting, List<ListedMatch> part, BitSet handled) {
        List<ListedMatch> next = new ArrayList<>(part.size());
        int size = QueryJob.FEW_MATCHES;
        while (next.size() < part.size()
                && !run.wishes().cancelled()
                && !progress.counts().hasFailed()) {
            run.requireLease();
            int from = next.size();
            try {
                next.addAll(relisting.of(
                        part.subList(from, Math.min(part.size(), from + size)), i -> handled.get(from + i)));
                size = Math.min(2 * size, QueryJob.FEW_MATCHES);
            } catch (SluiceException e) {
                size = JobMeans.fewerAfter(e, size);
            }
        }
        return next;
    }
}
