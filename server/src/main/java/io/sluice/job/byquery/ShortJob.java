package io.sluice.job.byquery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.job.byquery.MatchAction.PlacedWrite;
import io.sluice.job.byquery.MatchAction.WriteRound;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.JobCounts;
import io.sluice.write.MatchPage;
import io.sluice.write.Outcome;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes a few matches as one bulk, for a client that waits. Shops send such a request for every edit of a product, and keeping each
 * in the bucket and in its shards' tallies would cost more than its work.
 */
final class ShortJob {
    /** Between tries at a primary that is overloaded. */
    private static final long PAUSE_MILLIS = 1_000;

    private final JobMeans means;
    private final QueryOrder order;
    private final HoldLimit hold;
    private final JobProgress progress = new JobProgress();

    ShortJob(JobMeans means, QueryOrder order, HoldLimit hold) {
        this.means = means.until(hold.deadline());
        this.order = order;
        this.hold = hold;
    }

    /** Null, with nothing written, if the documents are too large to take at once. */
    @Nullable
    ObjectNode run(List<MatchSource> sources, MatchListing listing) {
        MatchIndices places = new MatchIndices(order, sources, progress.heirs);
        List<ListedMatch> matches = new ArrayList<>();
        progress.total = Math.min(listing.total(), order.mostMatches());
        try (MemoryClaim memory = means.memory().open()) {
            WriteRound round;
            try {
                for (List<ListedMatch> part = listing.next(); !part.isEmpty(); part = listing.next()) {
                    matches.addAll(part.subList(0, (int) Math.min(part.size(), progress.total - matches.size())));
                    if (matches.size() == progress.total) break;
                }
                if (matches.size() < progress.total)
                    places.requireListedWhole(means.resolver().cached());
                round = prepare(places, matches);
                long bytes = round.readBytes()
                        + WriteRouter.costBytes(
                                round.writes().stream().map(PlacedWrite::item).toList());
                memory.add(bytes);
                // The router counts them from here on.
                memory.release(bytes);
            } catch (SluiceException e) {
                if (e.status() == 429 || e.status() == 413 || e.type().equals(MatchPage.LOST)) return null;
                throw e;
            }
            if (!round.writes().isEmpty()) hold.requireTimeLeft();
            progress.done = matches.size();
            progress.unwritten = round.unwritten();
            try {
                try {
                    finish(places, matches, write(round));
                } finally {
                    means.refresh(order, progress);
                }
                means.requireNamedIndices(order, progress);
                if (places.mayLeaveATargetBehind() && !matches.isEmpty())
                    places.requireNoTargetLeftBehind(
                            Failures.await(means.resolver().latest()));
            } catch (SluiceException e) {
                progress.fail(order, e);
            }
        }
        return new JobAnswers(order, progress, JobRecord.Wishes.UNLIMITED).result();
    }

    /** It follows the switches that come before the writes are sent. */
    private WriteRound prepare(MatchIndices places, List<ListedMatch> matches) {
        while (true) {
            try {
                return MatchAction.of(means, places, progress).prepare(matches, 0);
            } catch (SluiceException e) {
                Map<String, String> newSuccessors =
                        places.newSuccessorsIn(means.resolver().cached());
                if (newSuccessors.isEmpty()) throw e;
                goOver(places, newSuccessors, matches, _ -> false);
            }
        }
    }

    /** Replaces the matches with what they are in the new indices. */
    private void goOver(
            MatchIndices places, Map<String, String> newSuccessors, List<ListedMatch> matches, IntPredicate handled) {
        if (order.copy() == null) {
            List<ListedMatch> moved =
                    new Relisting(means, places, newSuccessors, ReplacedOriginal.ANY_SHORT_JOB).of(matches, handled);
            for (int i = 0; i < moved.size(); i++)
                matches.set(i, handled.test(i) ? moved.get(i).asDone() : moved.get(i));
        }
        places.goOver(newSuccessors, means.resolver().cached());
    }

    /** Gives the positions of the writes whose alias had changed, or whose index was gone. */
    private BitSet write(WriteRound round) {
        BitSet astray = new BitSet();
        round.writes().stream()
                .collect(Collectors.groupingBy(PlacedWrite::views, LinkedHashMap::new, Collectors.toList()))
                .forEach((views, writes) -> write(views, writes, astray));
        return astray;
    }

    /** Sends the matches at those positions again, perhaps to a rebuild's target. Throws if the names no longer show them. */
    private void finish(MatchIndices places, List<ListedMatch> matches, BitSet astray) {
        if (astray.isEmpty()) return;
        Catalog catalog = Failures.await(means.resolver().latest());
        goOver(places, places.newSuccessorsIn(catalog), matches, i -> !astray.get(i));
        finish(
                places,
                matches,
                write(order.copy() == null ? prepare(places, matches) : copiesAgain(places, matches, astray)));
    }

    private WriteRound copiesAgain(MatchIndices places, List<ListedMatch> matches, BitSet astray) {
        // An index that is gone may have taken them first.
        means.requireNamedIndices(order, progress);
        if (!progress.destinations.follow(means.resolver().cached()))
            throw new SluiceException(
                    503, Addressing.ALIAS_CHANGED, "an alias that the copies were sent to has changed");
        WriteRound all = prepare(places, matches);
        List<PlacedWrite> left = all.writes().stream()
                .filter(write -> astray.get((int) write.position()))
                .toList();
        progress.unwritten = all.unwritten().hasFailed()
                ? all.unwritten()
                : progress.unwritten.plus(JobCounts.ofNoops((long) astray.cardinality() - left.size()));
        return new WriteRound(all.matches(), left, JobCounts.NONE, all.readBytes());
    }

    private void write(List<Addressing.View> views, List<PlacedWrite> writes, BitSet astray) {
        List<PlacedWrite> left = writes;
        for (int waited = 0; !left.isEmpty(); waited++) {
            if (waited > 0) {
                progress.retries++;
                JobRun.sleep(PAUSE_MILLIS);
            }
            List<Outcome> outcomes = Failures.await(means.router()
                            .execute(
                                    left.stream().map(PlacedWrite::item).toList(), views, WriteRouter.Refresh.NO, hold))
                    .outcomes();
            List<PlacedWrite> refused = new ArrayList<>();
            boolean mayTryAgain = hold.deadline().leftMillis() > 2 * PAUSE_MILLIS;
            for (int i = 0; i < left.size(); i++) {
                Outcome outcome = outcomes.get(i);
                if (outcome.isRefusal() && !WriteRouter.isMisdirected(outcome) && mayTryAgain) refused.add(left.get(i));
                else if (wentAstray(left.get(i).item(), outcome))
                    astray.set((int) left.get(i).position());
                else count(left.get(i).item(), outcome);
            }
            left = refused;
        }
    }

    private boolean wentAstray(Item item, Outcome outcome) {
        return outcome instanceof Outcome.Failed(SluiceException cause)
                && (means.indexOf(item.shard()) == null || cause.type().equals(Addressing.ALIAS_CHANGED));
    }

    private void count(Item item, Outcome outcome) {
        progress.shards.merge(
                item.shard(),
                JobCounts.of(item.index().name(), item.operation(), outcome, order.proceeds()),
                JobCounts::plus);
    }
}
