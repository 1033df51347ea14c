package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.load.Congestion;
import io.sluice.load.ExpectedWait;
import io.sluice.load.SearchJobKind;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Trace;
import io.sluice.search.gather.FanOut.Purpose;
import io.sluice.search.gather.FanOut.Role;
import io.sluice.search.gather.FanOut.Round;
import io.sluice.search.gather.SearchHost.Reply;
import io.sluice.search.gather.Selector.Choice;
import io.sluice.search.gather.Target.Miss;
import io.sluice.search.gather.Target.Why;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeAnswer.Cause;
import io.sluice.search.message.NodeAnswer.Refusal;
import io.sluice.search.message.NodeQuery;
import io.sluice.shard.Freshness;
import io.sluice.transport.UnreachableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One call to one node, and the calls that stand in for it. */
final class NodeCall implements Peers.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCall.class);

    /** A call that breaks sooner met a node that was ending anyway, as when a zone is lost. */
    private static final long LEAST_NANOS_TO_END_A_NODE = 200_000_000;

    /** The parts that other nodes have given must still be fresh when a search gives up on a silent one. */
    private static final long PARTIAL_PATIENCE_NANOS = 3_000_000_000L;

    /** A node's queue counts as its shards' only up to this many times the wait that the call would have accepted. */
    private static final int TRUSTED_GROWTH = 8;

    private final FanOut fanOut;
    private final ResolvedSearch search;
    private final Peers peers;
    private final Peer peer;
    private final Purpose purpose;
    private final List<Target> targets = new ArrayList<>();
    private final Moment sent;
    private final CompletableFuture<List<PartialResult>> result = new CompletableFuture<>();
    private final CompletableFuture<List<PartialResult>> backup = new CompletableFuture<>();
    private final AtomicBoolean backupStarted = new AtomicBoolean();
    private final long sentNanos;
    private CompletableFuture<List<PartialResult>> latestBackup = backup;
    private int tier;
    private long longestWaitNanos;
    private boolean patient;

    NodeCall(FanOut fanOut, ResolvedSearch search, Peers peers, Peer peer, Purpose purpose) {
        this.fanOut = fanOut;
        this.search = search;
        this.peers = peers;
        this.sent = peers.moment();
        this.sentNanos = peers.now();
        this.peer = peer;
        this.purpose = purpose;
    }

    int shards() {
        return targets.size();
    }

    void add(Target target, Choice choice) {
        targets.add(target);
        tier = Math.max(tier, choice.tier());
        longestWaitNanos = Math.max(longestWaitNanos, Math.max(choice.longestWaitNanos(), usualWaitNanos(target)));
        patient |= target.patient();
    }

    /** Every copy of a full shard has a queue, so a search that went looking for a short one would only cost messages. */
    private long usualWaitNanos(Target target) {
        return peers.admission()
                .usualWaitNanos(kind(), target.shard().id(), search.task().caller());
    }

    private SearchJobKind kind() {
        return SearchJobKind.ofSearch(search.task().wide());
    }

    CompletableFuture<List<PartialResult>> start(Round round) {
        NodeQuery query = fanOut.query(targets, round, patient);
        CompletableFuture<Reply> reply =
                peer.host.query(query.within(round.deadlineNanos() - sentNanos), longestWaitNanos());
        peers.watch(peer, reply, round.pace(), round.deadlineNanos(), this);
        Cancellable.cancelWhenDone(result, reply);
        // So the calls that stand in for this one end with it too.
        Cancellable.cancelWhenDone(purpose.until(), result);
        reply.whenComplete((said, failure) -> {
            if (result.isDone()) return;
            if (failure == null) replied(said, query, round.pace());
            else broke(search.memory().asOwn(Failures.unwrap(failure)), round);
        });
        if (!patient) fanOut.practise(peer, targets, query);
        return result;
    }

    private long longestWaitNanos() {
        if (purpose.role() == Role.HEDGE) return ExpectedWait.NOTICEABLE_NANOS;
        return patient ? SearchHost.ANY_WAIT : longestWaitNanos;
    }

    private void replied(Reply reply, NodeQuery query, CallPace pace) {
        long now = peers.now();
        peer.expectWait(search.task().wide(), reply.expectedWait().usualNanos(), now);
        if (reply.answer() == null) {
            long quoted = reply.expectedWait().nowNanos();
            peer.declined(search.task().wide(), quoted, now);
            List<Target> again = targets.stream()
                    .map(target -> target.declinedBy(peer.name, quoted))
                    .toList();
            Cancellable.forward(fanOut.cover(again, purpose), result);
            return;
        }
        // Waiting for a token says nothing about other calls.
        if (!patient) peers.onSearchTook(search.task().wide(), now - sentNanos);
        pace.answered(now - sentNanos);
        if (search.task().wide()) Trace.CALL.tookNanos(now - sentNanos, peer.name);
        Congestion congestion = ofShards(reply.congestion());
        peers.onCongestion(peer.name, targets.stream().map(Target::shard), search, congestion);
        answered(reply.answer(), congestion, query);
    }

    /** A node that stood still after it took the call has a long queue, though the other copies have none. */
    private Congestion ofShards(Congestion ofNode) {
        return ofNode.atMost(TRUSTED_GROWTH * kind().levelOf(longestWaitNanos()));
    }

    /** For a node that gives no quote, since another has answered in its place. */
    private void expectLongerWait() {
        long now = peers.now();
        long before = peer.waitNanos(search.task().wide(), now);
        peer.expectWait(search.task().wide(), Math.max(before + ExpectedWait.NOTICEABLE_NANOS, now - sentNanos), now);
    }

    private void answered(NodeAnswer answer, Congestion congestion, NodeQuery query) {
        try {
            search.memory().add(answer.nodeResult().memoryBytes());
        } catch (SluiceException noRoom) {
            fanOut.fail(noRoom);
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
        PartialResult.Answered part = new PartialResult.Answered(peer, answer, sent, congestion);
        if (usable) fanOut.onAnswered(part, query);
        List<PartialResult> own = usable ? List.of(part) : List.of();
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
                fanOut.cover(again, purpose)
                        .thenApply(rest ->
                                Stream.concat(own.stream(), rest.stream()).toList()),
                result);
    }

    private Target refused(Target target, Refusal refusal) {
        if (refusal.cause() == Cause.BEHIND_TOKEN && !patient) return target.madePatient();
        // A stricter limit than the usual one says nothing about other searches.
        if (refusal.cause() != Cause.BEHIND_TOKEN && search.task().maxAgeMillis() >= Freshness.LIMIT_MILLIS)
            peer.refused(target.shard().id(), peers.now());
        return target.missed(new Miss(
                peer.name, refusal.cause() == Cause.NOT_READY ? Why.NOT_READY : Why.REFUSED, refusal.reason()));
    }

    private void broke(Throwable failure, Round round) {
        int status = failure instanceof SluiceException known ? known.status() : 500;
        if (!(failure instanceof SluiceException)) LOG.warn("a search failed on {}", peer.name, failure);
        if (status < 500 && status != 429) {
            fanOut.fail(failure);
            return;
        }
        List<Target> missed = missed(
                status == 429 ? Why.BUSY : endedMeanwhile(failure) ? Why.ENDED : Why.REFUSED,
                (status == 429 ? "refused: " : "failed: ")
                        + (failure instanceof SluiceException ? failure.getMessage() : failure));
        // When every node is overloaded, trying each of them would multiply the load. But giving up wastes the
        // search's other calls, so it may borrow as many.
        if (purpose.role() == Role.HEDGE
                || (status == 429
                        && !backupStarted.get()
                        && !(hasEqualCopies(missed) && peers.takeExtraCalls(1, round.calls() - 1))))
            result.complete(fanOut.failed(missed, purpose));
        else Cancellable.forward(startBackup(missed, purpose), result);
    }

    private boolean endedMeanwhile(Throwable failure) {
        return failure instanceof UnreachableException closed
                && !closed.timedOut()
                && peers.now() - sentNanos >= LEAST_NANOS_TO_END_A_NODE;
    }

    @Override
    public void waiting(long nowNanos) {
        fanOut.onWaiting(nowNanos);
    }

    @Override
    public void slow() {
        if (patient || purpose.role() == Role.HEDGE || backupStarted.get()) return;
        List<Target> missed = missed(Why.REFUSED, "was slow");
        if (missed.stream().anyMatch(this::wouldDeclineHedge)) return;
        if (search.task().lease() == null && hasEqualCopies(missed) && peers.takeExtraCalls(1, 0))
            race(fanOut.cover(missed, new Purpose(Role.HEDGE, result)));
    }

    /** Every call to a full shard is late, and asking in vain takes the time of the very nodes that are short of it. */
    private boolean wouldDeclineHedge(Target target) {
        if (peers.admission().levelOf(target.shard().id()) == 0) return false;
        Choice next = fanOut.nextChoice(target);
        return next != null
                && next.peer().waitNanos(search.task().wide(), peers.now())
                        > Selector.muchLongerThan(ExpectedWait.NOTICEABLE_NANOS);
    }

    @Override
    public void silent() {
        if (purpose.role() != Role.HEDGE)
            race(startBackup(missed(Why.REFUSED, "is silent"), new Purpose(Role.BACKUP, result)));
    }

    /** A copy may have come since the backup found none, as when the shard has failed over. */
    @Override
    public void stillSilent() {
        if (purpose.role() == Role.HEDGE || !latestBackup.isDone()) return;
        List<Target> again = missed(Why.REFUSED, "is silent").stream()
                .map(Target::afterAWhile)
                .toList();
        latestBackup = fanOut.cover(again, new Purpose(Role.BACKUP, result));
        if (search.allowPartial() && peers.now() - sentNanos >= PARTIAL_PATIENCE_NANOS)
            Cancellable.forward(latestBackup, result);
        else race(latestBackup);
    }

    @Override
    public void expired() {
        result.complete(fanOut.failed(missed(Miss.timedOut(peer.name, search.timeout())), purpose));
    }

    private void race(CompletableFuture<List<PartialResult>> rival) {
        rival.thenAccept(parts -> {
            if (result.isDone() || !parts.stream().allMatch(PartialResult.Answered.class::isInstance)) return;
            expectLongerWait();
            result.complete(parts);
        });
    }

    private CompletableFuture<List<PartialResult>> startBackup(List<Target> missed, Purpose why) {
        if (backupStarted.compareAndSet(false, true)) Cancellable.forward(fanOut.cover(missed, why), backup);
        return backup;
    }

    /** Whether each shard has another copy that is liked as well, so that haste moves no search onto a primary. */
    private boolean hasEqualCopies(List<Target> missed) {
        int worstTier = search.preference().worstTierInHaste(tier);
        for (Target target : missed) {
            Choice next = fanOut.nextChoice(target);
            if (next == null || next.tier() > worstTier) return false;
        }
        return true;
    }

    private List<Target> missed(Why why, String reason) {
        return missed(new Miss(peer.name, why, reason));
    }

    private List<Target> missed(Miss miss) {
        return targets.stream().map(target -> target.missed(miss)).toList();
    }
}
