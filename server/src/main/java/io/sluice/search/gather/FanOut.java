package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.gather.CopyChooser.Choice;
import io.sluice.search.gather.Target.Miss;
import io.sluice.search.gather.Target.Why;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeAnswer.Cause;
import io.sluice.search.message.NodeAnswer.Refusal;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One search's query phase. It ends with every shard in exactly one {@link Part}: a node's answer mixes all its shards, so an
 * answer is used whole or not at all.
 */
final class FanOut {
    private static final Logger LOG = LoggerFactory.getLogger(FanOut.class);

    /** Reading this many hits that miss the page costs about as much as a second round of calls. */
    private static final int MAX_WASTED_FETCHES = 30;

    private final Search search;
    private final CopyChooser chooser;
    private final Peers peers;
    private final long deadlineNanos;
    private final boolean oneRound;
    private final boolean fullCounts;
    private final CompletableFuture<List<Part>> outcome = new CompletableFuture<>();

    /** With {@code oneRound}, every hit is fetched along with the query. With {@code fullCounts}, each call counts as far as the request says. */
    FanOut(Search search, CopyChooser chooser, Peers peers, long deadlineNanos, boolean oneRound, boolean fullCounts) {
        this.search = search;
        this.chooser = chooser;
        this.peers = peers;
        this.deadlineNanos = deadlineNanos;
        this.oneRound = oneRound;
        this.fullCounts = fullCounts;
    }

    /** Fails for a request that no copy could take, or for a shard that must not be missing. Then it cancels the other calls. */
    CompletableFuture<List<Part>> run() {
        Cancellable.forward(cover(search.shards().stream().map(Target::of).toList(), false), outcome);
        return outcome;
    }

    /** With {@code spare}, another call may still answer for these shards, so their failure is not yet the search's. */
    private CompletableFuture<List<Part>> cover(List<Target> targets, boolean spare) {
        if (outcome.isDone()) return CompletableFuture.failedFuture(new CancellationException());
        Map<Peer, Attempt> attempts = new LinkedHashMap<>();
        List<CompletableFuture<List<Part>>> parts = new ArrayList<>();
        for (Target target : targets) {
            Choice choice = chooser.choose(
                    target,
                    search,
                    peer -> attempts.containsKey(peer)
                            ? attempts.get(peer).targets.size()
                            : 0);
            if (choice == null) parts.add(CompletableFuture.completedFuture(failed(List.of(target), spare)));
            else
                attempts.computeIfAbsent(choice.peer(), peer -> new Attempt(peer, spare))
                        .add(target, choice.tier());
        }
        Pace pace = attempts.size() >= Pace.MIN_CALLS ? new Pace(attempts.size()) : null;
        for (Attempt attempt : attempts.values()) parts.add(attempt.start(attempts.size(), pace));
        if (parts.size() == 1) return parts.getFirst();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        parts.stream().flatMap(part -> part.join().stream()).toList());
    }

    private List<Part> failed(List<Target> targets, boolean spare) {
        for (Target target : targets) {
            if (!spare && !search.allowPartial() && !target.mayComeSoon())
                outcome.completeExceptionally(target.failure(search.preference()));
        }
        return targets.stream().<Part>map(Part.Failed::new).toList();
    }

    private Share share(int shards, int calls) {
        if (shards == search.shards().size()) return Share.WHOLE;
        long fetches = (long) search.task().body().request().window() * calls;
        return oneRound || fetches - search.task().body().request().size() <= MAX_WASTED_FETCHES
                ? Share.FETCH_ALL
                : Share.FETCH_LATER;
    }

    /** One call to one node, and the calls that stand in for it. */
    private final class Attempt implements Peers.Listener {
        private final Peer peer;
        private final boolean spare;
        private final List<Target> targets = new ArrayList<>();
        private final Moment sent = Moment.now(Clock.SYSTEM);
        private final CompletableFuture<List<Part>> result = new CompletableFuture<>();
        private final CompletableFuture<List<Part>> backup = new CompletableFuture<>();
        private final AtomicBoolean backupStarted = new AtomicBoolean();
        private int tier;
        private boolean patient;

        Attempt(Peer peer, boolean spare) {
            this.peer = peer;
            this.spare = spare;
        }

        void add(Target target, int itsTier) {
            targets.add(target);
            tier = Math.max(tier, itsTier);
            patient |= target.patient();
        }

        CompletableFuture<List<Part>> start(int calls, @Nullable Pace pace) {
            CompletableFuture<NodeAnswer> reply = peer.searcher.query(new NodeQuery(
                    search.task(),
                    targets.stream().map(Target::shard).toList(),
                    share(targets.size(), calls),
                    fullCounts ? search.task().body().request().countLimit() : search.countLimitFor(targets.size()),
                    patient));
            peers.watch(peer, reply, search.task().wide(), !patient, pace, deadlineNanos, this);
            Cancellable.cancelWhenDone(outcome, reply);
            Cancellable.cancelWhenDone(result, reply);
            reply.whenComplete((answer, failure) -> {
                if (result.isDone() || outcome.isDone()) return;
                if (failure == null) answered(answer);
                else broke(Failures.unwrap(failure));
            });
            return result;
        }

        private void answered(NodeAnswer answer) {
            try {
                search.memory().add(answer.findings().memoryBytes());
            } catch (SluiceException noRoom) {
                outcome.completeExceptionally(noRoom);
                return;
            }
            Map<Integer, Refusal> refusals = new HashMap<>();
            answer.refusals().forEach(refusal -> refusals.put(refusal.rank(), refusal));
            boolean usable = !answer.served().isEmpty();
            long limit = search.task().maxAgeMillis();
            for (NodeAnswer.Served served : answer.served()) {
                long age = served.ageOnArrivalMillis() + sent.ageMillis();
                if (age <= limit) continue;
                refusals.put(served.rank(), Refusal.stale(served.rank(), served.checkpoint(), age, limit));
                usable = false;
            }
            List<Part> own = usable ? List.of(new Part.Answered(peer, answer, sent)) : List.of();
            if (refusals.isEmpty()) {
                result.complete(own);
                return;
            }
            List<Target> again = new ArrayList<>();
            for (Target target : targets) {
                Refusal refusal = refusals.get(target.shard().rank());
                if (refusal != null) again.add(refused(target, refusal));
                else if (!usable) again.add(target);
            }
            Cancellable.forward(
                    cover(again, spare)
                            .thenApply(rest ->
                                    Stream.concat(own.stream(), rest.stream()).toList()),
                    result);
        }

        private Target refused(Target target, Refusal refusal) {
            if (refusal.cause() == Cause.BEHIND_TOKEN && !patient)
                return new Target(target.shard(), target.misses(), true);
            // A stricter limit than the usual one says nothing about other searches.
            if (refusal.cause() != Cause.BEHIND_TOKEN && search.task().maxAgeMillis() >= Freshness.LIMIT_MILLIS)
                peer.refused(target.shard().id(), peers.now());
            return target.missed(new Miss(
                    peer.name, refusal.cause() == Cause.NOT_READY ? Why.NOT_READY : Why.REFUSED, refusal.reason()));
        }

        private void broke(Throwable failure) {
            int status = failure instanceof SluiceException known ? known.status() : 500;
            if (!(failure instanceof SluiceException)) LOG.warn("a search failed on {}", peer.name, failure);
            if (status < 500 && status != 429) {
                outcome.completeExceptionally(failure);
                return;
            }
            List<Target> missed = missed(
                    status == 429 ? Why.BUSY : Why.REFUSED,
                    (status == 429 ? "is " : "failed: ")
                            + (failure instanceof SluiceException ? failure.getMessage() : failure));
            // When every node is overloaded, trying each of them would multiply the load. But a search of many nodes
            // nearly always meets a busy one, and giving up would waste the work of all the rest.
            if (status == 429
                    && !backupStarted.get()
                    && !(hasEqualCopies(missed) && (search.spread() || peers.takeExtraCall())))
                result.complete(failed(missed, spare));
            else Cancellable.forward(startBackup(missed, spare), result);
        }

        @Override
        public void slow() {
            if (patient || search.task().lease() != null || search.preference().kind() == Preference.Kind.STICKY)
                return;
            List<Target> missed = missed(Why.REFUSED, "was slow");
            if (hasEqualCopies(missed) && peers.takeExtraCall()) race(missed);
        }

        @Override
        public void silent() {
            race(missed(Why.REFUSED, "is silent"));
        }

        @Override
        public void expired() {
            result.complete(failed(
                    missed(Why.TIMED_OUT, "took longer than " + search.timeout().toMillis() + " ms"), spare));
        }

        private void race(List<Target> missed) {
            startBackup(missed, true).thenAccept(parts -> {
                if (parts.stream().allMatch(Part.Answered.class::isInstance)) result.complete(parts);
            });
        }

        private CompletableFuture<List<Part>> startBackup(List<Target> missed, boolean isSpare) {
            if (backupStarted.compareAndSet(false, true)) Cancellable.forward(cover(missed, isSpare), backup);
            return backup;
        }

        /** Whether each shard has another copy that is liked as well, so that haste moves no search onto a primary. */
        private boolean hasEqualCopies(List<Target> missed) {
            int worstTier = search.preference().worstTierInHaste(tier);
            for (Target target : missed) {
                Choice next = chooser.choose(target, search, _ -> 0);
                if (next == null || next.tier() > worstTier) return false;
            }
            return true;
        }

        private List<Target> missed(Why why, String reason) {
            Miss miss = new Miss(peer.name, why, reason);
            return targets.stream().map(target -> target.missed(miss)).toList();
        }
    }
}
