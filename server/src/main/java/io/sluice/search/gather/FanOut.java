package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.search.gather.Selector.Choice;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.ShardRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One search's query phase. It ends with every shard in exactly one {@link PartialResult}: a node's answer mixes all its shards, so an
 * answer is used whole or not at all.
 */
final class FanOut {
    private final ResolvedSearch search;
    private final CopyChooser chooser;
    private final Peers peers;
    private final long seed;
    private final long deadlineNanos;
    private final CallWording queries;
    private final FetchHolds holds;
    private final CompletableFuture<List<PartialResult>> outcome = new CompletableFuture<>();

    /** Set before any call is sent. A call that stands in for another is judged as one of these. */
    private volatile @Nullable Round firstRound;

    record Round(int calls, CallPace pace, long deadlineNanos) {}

    /** Why shards are being asked for. */
    enum Role {
        /** No other call may answer for them, so their failure is the search's. */
        ONLY,
        /** Another call may still answer, though its node is silent. */
        BACKUP,
        /** Another call is late. This one would only feed an overload unless it starts at once. */
        HEDGE
    }

    /** @param until when it is done, these calls are no longer wanted */
    record Purpose(Role role, CompletableFuture<?> until) {}

    FanOut(ResolvedSearch search, CopyChooser chooser, Peers peers, long deadlineNanos, CallWording queries) {
        this.search = search;
        this.chooser = chooser;
        this.peers = peers;
        this.seed = chooser.seedFor(search);
        this.deadlineNanos = deadlineNanos;
        this.queries = queries;
        this.holds = new FetchHolds(search, outcome);
    }

    /** Fails for a request that no copy could take, or for a shard that must not be missing. Then it cancels the other calls. */
    CompletableFuture<List<PartialResult>> run() {
        List<Target> targets = new ArrayList<>(search.shards().size());
        for (ShardRef shard : search.shards()) targets.add(Target.of(shard));
        Cancellable.forward(cover(targets, new Purpose(Role.ONLY, outcome)), outcome);
        return outcome;
    }

    /** The same in two levels. A section's relay is a node that would be called in any case. */
    CompletableFuture<List<PartialResult>> runThrough(Sections sections) {
        Purpose purpose = new Purpose(Role.ONLY, outcome);
        firstRound = new Round(sections.groups(), peers.paceOf(1, true), deadlineNanos);
        Round relays = new Round(sections.groups(), peers.paceOf(sections.all().size(), true), deadlineNanos);
        List<CompletableFuture<List<PartialResult>>> parts = new ArrayList<>();
        for (Sections.Section section : sections.all()) {
            Choice relay = nextChoice(chooser.hostOfRelay(section.targets()));
            parts.add(
                    relay == null
                            ? cover(section.targets(), purpose)
                            : new RelayCall(this, search, peers, relay.peer(), section, purpose)
                                    .start(queries.forRelay(section.targets(), sections.groups()), relays));
        }
        Cancellable.forward(all(parts), outcome);
        return outcome;
    }

    CompletableFuture<List<PartialResult>> cover(List<Target> targets, Purpose purpose) {
        if (purpose.until().isDone()) return CompletableFuture.failedFuture(new CancellationException());
        Map<Peer, NodeCall> attempts = new LinkedHashMap<>();
        List<CompletableFuture<List<PartialResult>>> parts = new ArrayList<>();
        long now = peers.now();
        for (Target target : targets) {
            Choice choice = chooser.choose(
                    target,
                    search,
                    seed,
                    now,
                    peer -> attempts.containsKey(peer) ? attempts.get(peer).shards() : 0);
            if (choice == null
                    || (purpose.role() == Role.HEDGE && target.declines().containsKey(choice.peer().name)))
                parts.add(CompletableFuture.completedFuture(failed(List.of(target), purpose)));
            else
                attempts.computeIfAbsent(choice.peer(), peer -> new NodeCall(this, search, peers, peer, purpose))
                        .add(target, choice);
        }
        if (firstRound == null)
            firstRound = new Round(
                    attempts.size(), peers.paceOf(attempts.size(), search.task().wide()), deadlineNanos);
        for (NodeCall attempt : attempts.values()) parts.add(attempt.start(firstRound));
        return all(parts);
    }

    private static CompletableFuture<List<PartialResult>> all(List<CompletableFuture<List<PartialResult>>> parts) {
        if (parts.size() == 1) return parts.getFirst();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        parts.stream().flatMap(part -> part.join().stream()).toList());
    }

    List<PartialResult> failed(List<Target> targets, Purpose purpose) {
        for (Target target : targets) {
            if (purpose.role() == Role.ONLY && !search.allowPartial() && !target.mayComeSoon())
                outcome.completeExceptionally(target.failure(search.preference()));
        }
        return targets.stream().<PartialResult>map(PartialResult.Failed::new).toList();
    }

    void practise(Peer asked, List<Target> targets, NodeQuery query) {
        Peer understudy = chooser.understudyOf(asked, targets, search);
        if (understudy != null) PracticeCall.send(peers, understudy, query, deadlineNanos);
    }

    void onAnswered(PartialResult.Answered part, NodeQuery query) {
        if (query.holdsViews()) holds.keep(part, peers.now());
    }

    void onWaiting(long nowNanos) {
        holds.renewIfDue(nowNanos);
    }

    void fail(Throwable failure) {
        outcome.completeExceptionally(failure);
    }

    @Nullable
    Choice nextChoice(Target target) {
        return chooser.choose(target, search, seed, peers.now(), _ -> 0);
    }

    NodeQuery query(List<Target> targets, Round round, boolean patient) {
        return queries.forNode(targets, round.calls(), patient);
    }
}
